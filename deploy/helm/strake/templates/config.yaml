{{- $racks := dict }}
{{- range .Values.racks }}
{{- if gt (int .replicas) 0 }}{{ $_ := set $racks (.rack | default .name) true }}{{ end }}
{{- if has .name (list "coordinator" "operator") }}{{ fail (printf "a rack cannot be called %s" .name) }}{{ end }}
{{- end }}
{{- if lt (len $racks) 3 }}{{ fail "racks must have pods in at least three racks, since every write goes to that many" }}{{ end }}
{{- if not (has (int .Values.coordinators.replicas) (list 3 5)) }}{{ fail "coordinators.replicas must be 3 or 5" }}{{ end }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-coordinator" .Release.Name) }}
{{- if ne (int (index .metadata.annotations "strake/members")) (int $.Values.coordinators.replicas) }}{{ fail "a cluster keeps its number of coordinators for life" }}{{ end }}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ quote .Release.Name }}
  labels: {{ include "strake.labels" . | nindent 4 }}
data:
  storage.toml: | {{ include "strake.toml" (list . "storage") | nindent 4 }}
  coordinator.toml: | {{ include "strake.toml" (list . "coordinator") | nindent 4 }}
  pods: |
    {{- range $rack := .Values.racks }}
    {{- range until (int $rack.replicas) }}
    {{- $pod := printf "%s-%s-%d" $.Release.Name $rack.name . }}
    {{ $pod }} {{ $rack.rack | default $rack.name }} {{ $pod }}.{{ include "strake.domain" $ }} storage.toml
    {{- end }}
    {{- end }}
    {{- range until (int .Values.coordinators.replicas) }}
    {{- $pod := printf "%s-coordinator-%d" $.Release.Name . }}
    {{ $pod }} {{ $pod }} {{ $pod }}.{{ include "strake.domain" $ }} coordinator.toml
    {{- end }}
  {{- with .Values.apply.file }}
  apply.toml: {{ quote . }}
  {{- end }}
