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
      {{- $trust := dict "serverName" (include "strake.service" .) "ca" (dict "secret" (dict "name" $secret "key" "ca.pem")) }}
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
