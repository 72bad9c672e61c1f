{{/*
The "replicas" line of a Deployment. While any HPA names the Deployment, an upgrade must neither set nor reset its count.
Leaving the line out resets the count to 1, unless Helm applies on the server and another manager has taken the field over.
Until then the line repeats the live count.
*/}}
{{- define "ebbgate.replicas" -}}
{{- $name := printf "%s-%s" .top.Release.Name (default .role .type) }}
{{- $scaled := or (not (empty .own.autoscaling)) (kindIs "invalid" .own.replicas) }}
{{- range (lookup "autoscaling/v2" "HorizontalPodAutoscaler" .top.Release.Namespace "").items }}
{{- $ours := eq (dig "labels" "ebbgate/release" "" .metadata) $.top.Release.Name }}
{{- $scaled = or $scaled (and (not $ours) (eq .spec.scaleTargetRef.kind "Deployment") (eq .spec.scaleTargetRef.name $name)) }}
{{- end }}
{{- $live := lookup "apps/v1" "Deployment" .top.Release.Namespace $name }}
{{- if not $scaled -}}
replicas: {{ .own.replicas }}
{{- else if $live }}
{{- $applied := false }}
{{- $takenOver := false }}
{{- range $live.metadata.managedFields }}
{{- $applied = or $applied (eq .operation "Apply") }}
{{- $takenOver = or $takenOver (eq (default "" .subresource) "scale") }}
{{- end }}
{{- if not (and $applied $takenOver) -}}
replicas: {{ $live.spec.replicas }}
{{- end }}
{{- end }}
{{- end }}

{{/* A Deployment's HPA, if its values have "autoscaling". "metric" is the default of its metrics. */}}
{{- define "ebbgate.autoscaler" -}}
{{- $name := printf "%s-%s" .top.Release.Name (default .role .type) }}
{{- with .own.autoscaling }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- include "ebbgate.roleLabels" $ | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ default (min 2 .maxReplicas) .minReplicas }}
  maxReplicas: {{ .maxReplicas }}
  metrics: {{ toJson (default (list $.metric) .metrics) }}
  {{- with .behavior }}
  behavior: {{ toJson . }}
  {{- end }}
{{- end }}
{{- end }}
