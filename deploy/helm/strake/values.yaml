# docs/operations/kubernetes.md explains how to install and run this chart.

image:
  repository: localhost/strake  # `make release` builds it. Push it to a registry of your own.
  tag: ""                       # The default is the chart's appVersion.
  pullPolicy: IfNotPresent
  pullSecrets: []

clusterDomain: cluster.local

# The first storage account. Its first keys are key1 and key2 in the Secret RELEASE-nodes.
account: strake

# Each entry is a StatefulSet. No two copies of anything are kept in one rack, so racks must fail separately.
# An entry may also have `nodeSelector`, and `rack` if it adds pods to the rack of another. Never rename one.
racks:
  - {name: r1, replicas: 1}
  - {name: r2, replicas: 1}
  - {name: r3, replicas: 1}
  - {name: r4, replicas: 1}
  - {name: r5, replicas: 1}

# Pods of different racks never share a value of this label of their nodes, and nor do two coordinators.
topologyKey: kubernetes.io/hostname

storage:
  size: 100Gi
  storageClassName: ""
  resources:  # A node takes half of its memory limit as its budget, and leaves the rest to the page cache.
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  tolerations: []
  trustedProxies: []

coordinators:
  replicas: 5  # 3 or 5, for the life of the cluster.
  size: 10Gi
  storageClassName: ""
  resources:
    requests: {cpu: "1", memory: 2Gi}
  nodeSelector: {}
  tolerations: []

# The pod in which commands run, and its volume, which records that the cluster has been founded.
operator:
  size: 1Gi
  storageClassName: ""
  resources: {}
  volumes: {}  # Each is mounted at /mnt/NAME, as in: {backups: {persistentVolumeClaim: {claimName: backups}}}

service:
  type: ClusterIP
  annotations: {}

tls:
  ownAuthority: false  # True if the Secrets were made with --ca-cert.
  httpsSecret: ""      # A Secret of the type kubernetes.io/tls to show to clients, such as cert-manager renews.

# A file for `strake apply`, which is run at each install and upgrade: --set-file apply.file=accounts.toml
apply:
  file: ""
  prune: false
  secrets: []  # The files of these Secrets lie beside it, and no others, so no two of them may have one name.

monitoring:
  podMonitor: false  # It needs the Prometheus operator, as the alerts do.
  alerts: ""         # --set-file monitoring.alerts=deploy/alerts.yml
  labels: {}
  tlsConfig: {}      # The default trusts the cluster's own authority.
