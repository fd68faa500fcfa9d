{{- $config := include "strake.config" (list . "operator") -}}
# This is the cluster's directory. It outlasts the release, because its record of the founding keeps an emptied cluster from being founded again.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ .Release.Name }}-operator
  labels: {{ include "strake.labels" . | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep, argocd.argoproj.io/sync-options: Delete=false}
spec: {{ include "strake.claim" .Values.operator | nindent 2 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-operator
  labels: {{ include "strake.component" (list . "operator") | nindent 4 }}
spec:
  strategy: {type: Recreate}
  selector:
    matchLabels: {{ include "strake.component" (list . "operator") | nindent 6 }}
  template:
    metadata:
      labels: {{ include "strake.component" (list . "operator") | nindent 8 }}
    spec: {{ include "strake.pod" . | nindent 6 }}
      containers:
        - name: strake {{ include "strake.container" . | nindent 10 }}
            {{- range $name, $_ := .Values.operator.volumes }}
            - {name: {{ quote $name }}, mountPath: /mnt/{{ $name }}}
            {{- end }}
          args: [kubernetes, describe, /etc/strake/pods, --dir, /data, --stay]
          resources: {{ toJson .Values.operator.resources }}
      volumes:
        {{- range $name, $source := .Values.operator.volumes }}
        - {{ merge (dict "name" $name) $source | toJson }}
        {{- end }}
        - {{ $config | nindent 10 }}
        - {name: data, persistentVolumeClaim: {claimName: {{ .Release.Name }}-operator}}
---
# It is no hook, since no pod is ready before it has run. Each change of the values makes a new one, which founds nothing again.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-set-up-{{ list .Values .Chart.Version .Release.Revision | toJson | sha256sum | trunc 8 }}
  labels: {{ include "strake.component" (list . "set-up") | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{ include "strake.component" (list . "set-up") | nindent 8 }}
    spec: {{ include "strake.pod" . | nindent 6 }}
      restartPolicy: Never
      affinity:
        podAffinity:  # The two share a volume.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "strake.component" (list . "operator") | nindent 18 }}
      initContainers:
        - name: describe {{ include "strake.container" . | nindent 10 }}
          args: [kubernetes, describe, /etc/strake/pods, --dir, /data]
      {{- if not .Values.apply.file }}
      containers:
      {{- end }}
        - name: found {{ include "strake.container" . | nindent 10 }}
          args: [coordinator, found, --finalize, --dir, /data, --wait, 10m]
      {{- if .Values.apply.file }}
      containers:
        - name: apply {{ include "strake.container" . | nindent 10 }}
            - {name: declared-accounts, mountPath: /etc/declared, readOnly: true}
          args: [apply, /etc/declared/apply.toml, --dir, /data, --prune={{ .Values.apply.prune }}]
      {{- end }}
      volumes:
        {{- if .Values.apply.file }}
        - {{ include "strake.declared" . | nindent 10 }}
        {{- end }}
        - {{ $config | nindent 10 }}
        - {name: data, persistentVolumeClaim: {claimName: {{ .Release.Name }}-operator}}
