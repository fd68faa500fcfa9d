{{- range .Values.racks }}
{{- $rack := .rack | default .name }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ .name }}
  labels: {{ include "strake.component" (list $ "storage") | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ .replicas }}
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}  # Kubernetes would restart a pod in every rack at once.
  selector:
    matchLabels: {{ include "strake.component" (list $ "storage") | nindent 6 }}
      strake/set: {{ quote .name }}
  template:
    metadata:
      labels: {{ include "strake.component" (list $ "storage") | nindent 8 }}
        strake/set: {{ quote .name }}
        strake/rack: {{ quote $rack }}
      annotations:
        strake/configuration: {{ include "strake.toml" (list $ "storage") | quote }}
    spec: {{ include "strake.pod" $ | nindent 6 }}
      nodeSelector: {{ .nodeSelector | default dict | toJson }}
      tolerations: {{ toJson $.Values.storage.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ quote $.Values.topologyKey }}
              labelSelector:
                matchLabels: {{ include "strake.component" (list $ "storage") | nindent 18 }}
                matchExpressions: [{key: strake/rack, operator: NotIn, values: [{{ quote $rack }}]}]
      terminationGracePeriodSeconds: 30
      containers:
        - {{ include "strake.node" (list $ "storage.toml" $rack) | nindent 10 }}
          ports:
            - {name: blob, containerPort: 10000}
            - {name: queue, containerPort: 10001}
            - {name: table, containerPort: 10002}
            - {name: admin, containerPort: 10003}
            - {name: rpc, containerPort: 10004}
          lifecycle:
            preStop: {sleep: {seconds: 5}}  # It serves until the Service has let go of it.
          resources: {{ toJson $.Values.storage.resources }}
      volumes:
        - {{ include "strake.config" (list $ "storage") | nindent 10 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{ include "strake.claim" $.Values.storage | nindent 8 }}
{{- end }}
