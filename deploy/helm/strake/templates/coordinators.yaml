# Each coordinator counts as a rack of its own.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{ include "strake.component" (list . "coordinator") | nindent 4 }}
  annotations:
    strake/members: {{ quote .Values.coordinators.replicas }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.coordinators.replicas }}
  podManagementPolicy: Parallel  # None is ready before a majority runs.
  updateStrategy: {type: OnDelete}  # Kubernetes would stop one though another is down.
  selector:
    matchLabels: {{ include "strake.component" (list . "coordinator") | nindent 6 }}
  template:
    metadata:
      labels: {{ include "strake.component" (list . "coordinator") | nindent 8 }}
      annotations:
        strake/configuration: {{ include "strake.toml" (list . "coordinator") | quote }}
    spec: {{ include "strake.pod" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.coordinators.nodeSelector }}
      tolerations: {{ toJson .Values.coordinators.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ quote .Values.topologyKey }}
              labelSelector:
                matchLabels: {{ include "strake.component" (list . "coordinator") | nindent 18 }}
      containers:
        - {{ include "strake.node" (list . "coordinator.toml" "$(POD)") | nindent 10 }}
          ports:
            - {name: raft, containerPort: 10002}
            - {name: admin, containerPort: 10003}
            - {name: rpc, containerPort: 10004}
          resources: {{ toJson .Values.coordinators.resources }}
      volumes:
        - {{ include "strake.config" (list . "coordinator") | nindent 10 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{ include "strake.claim" .Values.coordinators | nindent 8 }}
