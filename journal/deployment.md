# Kubernetes, host names and a firm's certificates

## The problem

A trial of 0.8.0 as a platform team would make it found these, each with a script.

| Trial | 0.8.0 | Now |
| --- | --- | --- |
| The configuration is a read-only mount. | No node starts. | They start, and `certs renew` works. |
| Five coordinators and an owner restart at new addresses, by `/readyz`, while DNS lags by 30 s. | No write for 15 to 23 s. | At most 0.3 s between writes. Each node is ready after 31 s. |
| An owner is killed while DNS is silent. | No write for 6.7 s. | At most 0.3 s between writes, in the chart's test. |
| A certificate's files are replaced. | Unused after 75 s. | Used within 5 s. |
| A certificate lasts two days. | Never healthy. | Healthy. |

## Ready means reached

A node that returns at a new address can call everybody at once, so it caught up and said that it was ready while nobody could call it. The roll then went on, and took the coordinators' majority.

| Option | Why not |
| --- | --- |
| Learn a node's address from its calls, and spread that by gossip | It hides the lag, and so makes rolls quicker. But it is a second name service, and is wrong behind NAT. |
| Wait a fixed time | Nobody knows the lag. |
| Have every node call it back | One bad link would hold up every restart. |
| **Have most coordinators call it back** | Built. A node that is listed by its address skips it. |

Another node's DNS may lag further than the coordinators'. It then treats the node as cut off, which the cluster survives.

## One resolver

Each dial asked DNS, and a failover dials. `internal/names` dials the last answer at once and asks meanwhile. A cache with a lifetime would have made a moved node wait for that to end, on top of DNS's own lag.

Two cases needed care, because failure detection goes by how quickly a dial fails. If the remembered address refuses, the dial fails without waiting for DNS. If the name has been withdrawn and the address is silent, as when a pod is deleted, it fails after 250 ms.
A failover may dial a node that its new owner has never called, so each node also looks up the whole node list ahead of need.

## State beside a read-only configuration

`known.json` lies beside `node.toml` so that a node can tell a disk that is not mounted from a new one. With a read-only folder and only `--data-dir`, it goes into the data directory, and that node then knows no more than a reinstalled one. `--state-dir` keeps the protection.
A node never leaves a folder that has the file, or a system disk that was remounted read-only would make it forget.

Renewed certificates go there too, and the later of the two copies is used. An issuer's file has its key, so that is not stored on what may be a data disk.

## A firm's authority

Strake's own layout has an issuer on each coordinator below the clients' authority. Firms hand out intermediates that may have none below them. Clusters from before the issuers had one authority and no short-lived certificates, and that code was still there, so a firm's authority uses it.
Only the intermediate is trusted, and never its root, or any certificate of the firm's would make a member.

Programs that renew certificates do so when a third of the life is left. A warning at a third would flicker at each renewal, so it comes at a quarter.

## The chart

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who makes the secrets? | `strake kubernetes secrets`, which draws them only with `--new`. | Helm's own functions. `helm template` would draw a new master key at each run. |
| One certificate for each pod? | One for all, so that growing is a change of `replicas`. No removal revokes it. | One each. A StatefulSet mounts the same Secret in every pod, so each would see the others' keys anyway. |
| How do racks update? | `OnDelete`. | `RollingUpdate`. Each StatefulSet rolls by itself, and a disruption budget does not bind it, so five racks would lose a pod at once. The coordinators are one StatefulSet for the same reason. |
| What founds the cluster? | An ordinary job. | A hook. `helm install --wait` runs it only once the pods are ready, which they never are before it. |
| What stops a second founding? | The mark in the operator's directory, on a volume that outlasts the release. | Running the job only at an install. Tools that render the chart run it at each change. |

The configuration's `format` is fixed at 9. Nodes spread the highest that they hear, so a chart that raised it would finalize an upgrade by itself.

`make test-kubernetes` uses the real control plane, and a stand-in for the kubelet. With DNS 8 s behind, and clients that never retry, 1,821 and 2,201 writes in two runs, and as many reads, had no failure while all ten pods were replaced.
Removing a node failed 4 requests and 1, since the node stops before the Service knows. The first run failed at its last step, because the stand-in had not noticed that finished pods are deleted at once.

## Attempts to break it

An independent trial followed the manual on real processes, once for each row. Every node ran from a read-only mount, with `--data-dir` and `--state-dir`. One site had seven racks, a firm's intermediate authority, and a master key from a command. Its account came from the manual's own file for `strake apply`.
Python's SDKs stored blobs, rows and messages with a marker, and read them back after the steps. No byte was wrong. No data directory had the marker, an account's key, the master key, a webhook's URL or a private key.

| What was done | What happened |
| --- | --- |
| The seven scripts of the first trial were run. | None showed its fault. |
| Certificates were renewed at both sites, a coordinator was replaced at each, and they were renewed again. Every node of one site was then killed and started. | All held, and so did the link. |
| A node was added and another removed, while blobs were coded and replicated. | The same. |
| The sites failed over and back, and the file was applied at both each time. | The secondary was left alone but for its issuer, and the primary had nothing to change. |
| The coordinators were rebuilt. | The link went on, and the file changed nothing. |
| A backup was restored into a third cluster, and the file was applied. | It brought back the keys, the issuer, the grant, the webhook and the copy source. |
| The file was applied first, and the backup restored afterwards. | The restore was refused, and said why. The chart does just that, so its page now gives the order. |
| A cluster of 0.8.0 was upgraded node by node, and each node came back with a read-only folder. | It stayed healthy. The file was refused until the finalize, and then gave an existing account its keys and settings. |
| The configurations for HAProxy and nginx were run. | Both passed. |
| The chart was to make a backup, and to link a second site. | **Neither could be done.** The operator's pod could mount no place, no key and no other cluster's directory. `operator.volumes` mends that. |
| A pod of a linked site was removed. This was found by reading, while the chart's test was extended. | **The other site would [forget its only URL](bugs/shared-url-forgotten.md).** |
| Both sites showed clients a certificate of the firm's. | **[Nothing was replicated.](bugs/own-certificate-stops-link.md)** |
| The chart lost all its coordinators' volumes, and was rebuilt. It then restored a container, and failed over and back. | No request failed during the rebuild, and both sites had every blob. `make test-kubernetes` now does all that. |
| The apply file was saved in 29 ways, a key set in 22, and a key, a URL and a master key in 10 each. | None was misread. An empty apply file passed as "nothing to change", an issuer's mistakes had the line of its table, and a wrong type was explained in Go's names. Those three are mended. |

These pairs were tried only on real processes, and not in the simulation. Applied files and renewed certificates [have since met the faults of `strake chaos`](installing.md#commands-during-faults). A chart with `tls.httpsSecret` or seven racks was not run.

That trial also found the master key beside a coordinator's data by default. [It has been moved](encryption.md#where-the-key-lies).

`strake certs renew --valid-for 2d` leaves a warning, even under a firm's authority. Each certificate is dated a week back for slow clocks, so a quarter of its life is over two days. That is left, since which of two certificates is the later goes by that date.

The pods still share one certificate. A StatefulSet mounts the same Secret in each, so keys of their own would have to be drawn in the pod and certified by something that knows which pod asks. That is a service of its own, and was left out.
