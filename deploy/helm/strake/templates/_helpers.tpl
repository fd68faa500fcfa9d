{{- define "strake.labels" -}}
app.kubernetes.io/name: strake
app.kubernetes.io/instance: {{ quote .Release.Name }}
{{- end }}

{{/* The labels of one component. The argument is a list of the root and the component's name. */}}
{{- define "strake.component" -}}
{{ include "strake.labels" (first .) }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* What follows a pod's name in its host name. */}}
{{- define "strake.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "strake.service" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "strake.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- end }}

{{- define "strake.container" -}}
image: {{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
command: [/strake]
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/strake, readOnly: true}
  - {name: data, mountPath: /data}
{{- end }}

{{/*
The volume of the configuration. The argument is a list of the root and the component's name.
Of two files with one name Kubernetes keeps the later, so a Secret that Strake has not made gives only the files that are named here.
A node's own file comes from its pod's annotation. The ConfigMap changes under a running pod, whose image and Secrets do not.
*/}}
{{- define "strake.config" -}}
{{- $root := first . -}}
name: config
projected:
  defaultMode: 288  # Its owner and its group may read it.
  sources:
    - configMap: {name: {{ quote $root.Release.Name }}}
    {{- if ne (last .) "operator" }}
    - downwardAPI: {items: [{path: {{ last . }}.toml, fieldRef: {fieldPath: "metadata.annotations['strake/configuration']"}}]}
    {{- end }}
    - secret: {name: {{ $root.Release.Name }}-nodes}
    {{- if eq (last .) "coordinator" }}
    - secret: {name: {{ $root.Release.Name }}-coordinators}
    {{- else if $root.Values.tls.httpsSecret }}
    - secret: {name: {{ quote $root.Values.tls.httpsSecret }}, items: [{key: tls.crt, path: tls.crt}, {key: tls.key, path: tls.key}]}
    {{- end }}
    {{- if eq (last .) "operator" }}
    - secret: {name: {{ $root.Release.Name }}-operator}
    {{- end }}
{{- end }}

{{/* The volume of the file for strake apply, and of its Secrets. It has none of the cluster's own files. */}}
{{- define "strake.declared" -}}
name: declared-accounts
projected:
  defaultMode: 288
  sources:
    {{- range compact .Values.apply.secrets }}
    - secret: {name: {{ quote . }}}
    {{- end }}
    - configMap: {name: {{ quote .Release.Name }}, items: [{key: apply.toml, path: apply.toml}]}
{{- end }}

{{/* What a node's container has besides. The argument is a list of the root, its configuration and its rack. */}}
{{- define "strake.node" -}}
name: strake
{{ include "strake.container" (first .) }}
args: [node, --config, /etc/strake/{{ index . 1 }}, --id, "$(POD)", --rack, {{ last . | quote }}, --host, "$(POD).{{ include "strake.domain" (first .) }}"]
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
readinessProbe:
  httpGet: {scheme: HTTPS, port: admin, path: /readyz}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 2
livenessProbe:
  httpGet: {scheme: HTTPS, port: admin, path: /healthz}
  periodSeconds: 20
  timeoutSeconds: 10
  failureThreshold: 15
{{- end }}

{{- define "strake.claim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ .size }}}}
{{- with .storageClassName }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}

{{/* A node.toml. The argument is a list of the root and "storage" or "coordinator". */}}
{{- define "strake.toml" -}}
{{- $root := first . }}
{{- $stores := eq (last .) "storage" -}}
format = 1
cluster = 'file:cluster-id'
admin_token = 'file:admin-token'
data_dir = '/data'
state_dir = '/data/state'
pid_file = 'pid'
{{- if $stores }}
roles = ['frontend', 'partition', 'extent']
trusted_proxies = {{ toJson $root.Values.storage.trustedProxies }}
{{- else }}
roles = ['coordinator']
master_key = 'file:master.key'
{{- end }}

[network]
listen = '0.0.0.0'
admin_port = 10003
rpc_port = 10004
{{- if $stores }}
client_host = '{{ include "strake.service" $root }}'
blob_port = 10000
queue_port = 10001
table_port = 10002

[[accounts]]
name = {{ quote $root.Values.account }}
keys = ['file:key1', 'file:key2']
{{- else }}
raft_port = 10002
{{- end }}

[tls]
ca_file = 'node-ca.pem'
cert_file = 'node.pem'
key_file = 'node.key'
{{- if not $root.Values.tls.ownAuthority }}
short_lived_cert_file = 'short-lived.pem'
{{- if not $stores }}
issuer_file = 'issuer.pem'
{{- end }}
{{- end }}
{{- if and $stores $root.Values.tls.httpsSecret }}
https_cert_file = 'tls.crt'
https_key_file = 'tls.key'
{{- end }}

[coordinators]
version = 1
format = 9  # A higher one here would finalize every upgrade by itself. The job raises a cluster that it founds.
{{- range until (int $root.Values.coordinators.replicas) }}
{{- $pod := printf "%s-coordinator-%d" $root.Release.Name . }}

[[coordinators.seats]]
id = '{{ $pod }}'
address = '{{ $pod }}.{{ include "strake.domain" $root }}:10004'
raft_address = '{{ $pod }}.{{ include "strake.domain" $root }}:10002'
{{- end }}
{{- end }}
