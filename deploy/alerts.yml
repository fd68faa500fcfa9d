# Example alerts for one cluster. Each runbook says what to do.
groups:
  - name: strake
    rules:
      - alert: StrakeNoLeader
        expr: absent(strake_coordinator_leading == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No coordinator leads, so nothing fails over or is repaired."
          runbook: docs/reference/runbook.md#no-leader

      - alert: StrakeExtentsLost
        expr: max(strake_cluster_problem{cause="extents-lost"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some data has no copy on any node that is up."
          runbook: docs/reference/runbook.md#extents-lost

      - alert: StrakeSealWaiting
        expr: max(strake_cluster_problem{cause="seal-waiting"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Too few replicas answer to tell where an extent ends."
          runbook: docs/reference/runbook.md#seal-waiting

      - alert: StrakeCoordinatorsOutdated
        expr: max(strake_cluster_problem{cause="coordinators-outdated"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The coordinators have gone back to an old copy of the metadata, and must be rebuilt."
          runbook: docs/reference/runbook.md#coordinators-outdated

      - alert: StrakeMirrorBehind
        expr: max(strake_cluster_problem{cause="mirror-behind"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Writes wait for the storage nodes to take the latest changes to the metadata."
          runbook: docs/reference/runbook.md#mirror-behind

      - alert: StrakeRecoveryWaiting
        expr: max(strake_cluster_problem{cause="recovery-waiting"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Ranges wait for nodes that have not answered since the coordinators were recovered."
          runbook: docs/reference/runbook.md#recovery-waiting

      - alert: StrakeJoinWaiting
        expr: max(strake_cluster_problem{cause="join-waiting"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "New nodes cannot join, since earlier nodes in fewer than two racks are working."
          runbook: docs/reference/runbook.md#join-waiting

      - alert: StrakeWritesForgotten
        expr: max(strake_cluster_problem{cause="writes-forgotten"}) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The coordinators were recovered from metadata that may have been behind."
          runbook: docs/reference/runbook.md#writes-forgotten

      - alert: StrakeWrongFragments
        expr: sum(increase(strake_cluster_failed_proofs_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Fragments came out wrong and were refused, so a node may have bad memory or a bad disk."
          runbook: docs/reference/runbook.md#wrong-fragments

      - alert: StrakeMirrorShort
        expr: max(strake_cluster_problem{cause="mirror-short"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Too few storage nodes hold the metadata from which the coordinators could be rebuilt."
          runbook: docs/reference/runbook.md#mirror-short

      - alert: StrakeReplicasUnexplained
        expr: max(strake_cluster_problem{cause="replicas-unexplained"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Nodes hold replicas that no record explains, so metadata may have been lost."
          runbook: docs/reference/runbook.md#replicas-unexplained

      - alert: StrakeTooFewRacks
        expr: max(strake_cluster_problem{cause="too-few-racks"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Fewer than three racks work, so writes are refused."
          runbook: docs/reference/runbook.md#too-few-racks

      - alert: StrakeClusterFull
        expr: max(strake_cluster_problem{cause="cluster-full"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Fewer than three racks have room."
          runbook: docs/reference/runbook.md#cluster-full

      - alert: StrakeRangesUnserved
        expr: max(strake_cluster_problem{cause="ranges-unserved"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Some ranges are not fully served."
          runbook: docs/reference/runbook.md#ranges-unserved

      - alert: StrakeAccountsClosed
        expr: max(strake_cluster_problem{cause="accounts-closed"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A loss of data has closed some accounts, whose requests get 503."
          runbook: docs/reference/runbook.md#accounts-closed

      - alert: StrakeFrontEndsDown
        expr: max(strake_cluster_problem{cause="frontends-down"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No front-end is up to take requests."
          runbook: docs/reference/runbook.md#frontends-down

      - alert: StrakeRequestsFailing
        expr: sum(rate(strake_requests_total{outcome=~"busy|failed"}[5m])) / sum(rate(strake_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "More than 1% of requests get a 5xx."
          runbook: docs/reference/runbook.md#requests-failing

      - alert: StrakeRequestsSlow
        expr: histogram_quantile(0.99, sum by (le, service) (rate(strake_request_duration_seconds_bucket{service!="blob"}[5m]))) > 0.064
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of {{ $labels.service }} requests take over 64 ms."
          runbook: docs/reference/runbook.md#requests-slow

      - alert: StrakeNodesDown
        expr: max(strake_cluster_problem{cause="nodes-down"}) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Storage nodes are down."
          runbook: docs/reference/runbook.md#nodes-down

      - alert: StrakeLinksFailing
        expr: max(strake_cluster_problem{cause="links-failing"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A link between two nodes is cut or too slow."
          runbook: docs/reference/runbook.md#links-failing

      - alert: StrakeNodesLimping
        expr: max(strake_cluster_problem{cause="nodes-limping"}) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A node is much slower than its peers, and its work has gone to them."
          runbook: docs/reference/runbook.md#nodes-limping

      - alert: StrakeCoordinatorsDown
        expr: max(strake_cluster_problem{cause="coordinators-down"}) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A coordinator is down."
          runbook: docs/reference/runbook.md#coordinators-down

      - alert: StrakeNodeNotReady
        expr: strake_node_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs, but does not serve."
          runbook: docs/reference/runbook.md#node-not-ready

      - alert: StrakeDiskFailed
        expr: max(strake_cluster_problem{cause="disk-failed"}) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A disk has failed, and takes no writes."
          runbook: docs/reference/runbook.md#disk-failed

      - alert: StrakeDiskFull
        expr: max(strake_cluster_problem{cause="disk-full"}) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A disk is full."
          runbook: docs/reference/runbook.md#disk-full

      - alert: StrakeHardDisksFull
        expr: max(strake_cluster_problem{cause="hard-disks-full"}) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The hard disks are full, so old blobs stay on the SSDs."
          runbook: docs/reference/runbook.md#hard-disks-full

      - alert: StrakeHardDisksRunningOut
        expr: sum(strake_extent_hard_free_bytes) / sum(strake_extent_hard_free_bytes + strake_extent_hard_used_bytes) < 0.25
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Less than a quarter of the hard disks' space is free."
          runbook: docs/reference/runbook.md#hard-disks-full

      - alert: StrakeRemovalUnfinished
        expr: max(strake_cluster_problem{cause="removal-unfinished"}) == 1
        for: 24h
        labels: {severity: ticket}
        annotations:
          summary: "A node's removal has not been finished."
          runbook: docs/reference/runbook.md#removal-unfinished

      - alert: StrakeSpaceRunningOut
        expr: sum(strake_extent_free_bytes) / sum(strake_extent_free_bytes + strake_extent_used_bytes) < 0.25
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Less than a quarter of the cluster's space is free."
          runbook: docs/reference/runbook.md#cluster-full

      - alert: StrakeUnderReplicated
        expr: max(strake_cluster_problem{cause="under-replicated"}) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Extents have been short of copies for an hour."
          runbook: docs/reference/runbook.md#under-replicated

      - alert: StrakeTimeUnknown
        expr: max(strake_cluster_problem{cause="time-unknown"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The machines that are up cannot settle what time it is, so no range opens on a server that restarts."
          runbook: docs/reference/runbook.md#time-unknown

      - alert: StrakeTimeInDoubt
        expr: max(strake_cluster_problem{cause="time-in-doubt"}) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Most machines' clocks disagree with the cluster's time."
          runbook: docs/reference/runbook.md#time-in-doubt

      - alert: StrakeSiteFrozen
        expr: max(strake_cluster_problem{cause="site-frozen"}) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "An account with a second site is frozen here, and takes no writes."
          runbook: docs/reference/runbook.md#site-frozen

      - alert: StrakeSiteLagging
        expr: max(strake_cluster_problem{cause="site-lagging"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "An account's second site is over a minute behind."
          runbook: docs/reference/runbook.md#site-lagging

      - alert: StrakeRowsUnreadable
        expr: max(strake_cluster_problem{cause="rows-unreadable"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A range cannot read some of its rows."
          runbook: docs/reference/runbook.md#rows-unreadable

      - alert: StrakeMaintenanceFailing
        expr: max(strake_cluster_problem{cause="maintenance-failing"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A range's flushes, compactions or garbage collections keep failing."
          runbook: docs/reference/runbook.md#maintenance-failing

      - alert: StrakeEventsDelayed
        expr: max(strake_cluster_problem{cause="events-delayed"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Blob events are waiting for a queue, a webhook or the change feed."
          runbook: docs/reference/runbook.md#events-delayed

      - alert: StrakeEventsDeadLettered
        expr: sum(increase(strake_blob_events_total{outcome="dead_lettered"}[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A webhook would not take some blob events, which are now in its dead-letter queue."
          runbook: docs/reference/runbook.md#events-delayed

      - alert: StrakeClockOffset
        expr: max(strake_cluster_problem{cause="clock-offset"}) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A node's clock is wrong."
          runbook: docs/reference/runbook.md#clock-offset

      - alert: StrakeCertificatesExpiring
        expr: max(strake_cluster_problem{cause="certificates-expiring"}) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A node's certificate is overdue for renewal."
          runbook: docs/reference/runbook.md#certificates-expiring

      - alert: StrakeNewLeader
        expr: max(strake_cluster_problem{cause="new-leader"}) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The leader keeps changing."
          runbook: docs/reference/runbook.md#new-leader

      - alert: StrakeAccountFull
        expr: max by (account) (strake_cluster_account_full) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The account {{ $labels.account }} holds more than it may, so its writes get 403."
          runbook: docs/reference/runbook.md#account-full

      - alert: StrakeBackupOverdue
        expr: time() - max(strake_cluster_last_backup_timestamp_seconds) > 2 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "No good backup has begun in the last two days."
          runbook: docs/reference/runbook.md#backup-overdue
