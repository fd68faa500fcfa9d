apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{ include "strake.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # A node is ready only once it has been reached by its name.
  selector: {{ include "strake.labels" . | nindent 4 }}
  ports:
    - {name: rpc, port: 10004}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ include "strake.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{ include "strake.component" (list . "storage") | nindent 4 }}
  ports:
    - {name: blob, port: 10000}
    - {name: queue, port: 10001}
    - {name: table, port: 10002}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {{ include "strake.labels" . | nindent 4 }}
spec:
  selector: {{ include "strake.component" (list . "coordinator") | nindent 4 }}
  ports:
    - {name: admin, port: 10003}
{{- range list "storage" "coordinator" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
  labels: {{ include "strake.labels" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "strake.component" (list $ .) | nindent 6 }}
{{- end }}
