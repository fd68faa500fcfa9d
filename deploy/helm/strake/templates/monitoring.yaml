{{- $secret := printf "%s-nodes" .Release.Name }}
{{- if .Values.monitoring.podMonitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ include "strake.labels" . | fromYaml | merge (deepCopy .Values.monitoring.labels) | toJson }}
spec:
  selector:
    matchLabels: {{ include "strake.labels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: admin
      scheme: https
      interval: 15s
      relabelings: [{targetLabel: job, replacement: strake}]
      authorization: {credentials: {name: {{ $secret }}, key: admin-token}}
      {{- /* A pod shows the cluster's certificate to a caller that names a host which tls.httpsSecret lacks. */}}
      {{- $name := ternary "localhost" (include "strake.service" .) (and (not (empty .Values.tls.httpsSecret)) (not .Values.tls.ownAuthority)) }}
      {{- $trust := dict "serverName" $name "ca" (dict "secret" (dict "name" $secret "key" "ca.pem")) }}
      tlsConfig: {{ .Values.monitoring.tlsConfig | default $trust | toJson }}
{{- end }}
{{- with .Values.monitoring.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ quote $.Release.Name }}
  labels: {{ include "strake.labels" $ | fromYaml | merge (deepCopy $.Values.monitoring.labels) | toJson }}
spec: {{ fromYaml . | toJson }}
{{- end }}
