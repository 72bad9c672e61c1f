{{- if and .Values.monitors.enabled (not .Values.trial) }}
{{- $own := .Values.monitors }}
{{- $engines := 1 }}
{{- range concat (values .Values.machines) (values .Values.attached) }}
{{- $engines = max $engines (default 1 .engines) }}
{{- end }}
{{- range $role := list "controller" "router" "gate" }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{ toJson $own.labels }}
spec:
  selector:
    matchLabels: {{- include "ebbgate.roleLabels" (dict "top" $ "role" $role) | nindent 6 }}
  podMetricsEndpoints:
    - port: ebbgate
      # The alerts know Ebbgate's nodes by their job.
      relabelings: [{action: replace, targetLabel: job, replacement: ebbgate-{{ $role }}s}]
      {{- if eq $role "controller" }}
      interval: 5s # a cut has 10 s to arrive
      {{- end }}
      {{- if and $.Values.publicTLS (ne $role "gate") }}
      scheme: https
      tlsConfig: {{ toJson $own.tlsConfig }}
      {{- end }}
    {{- if eq $role "gate" }}
    {{- range until (int $engines) }}
    - port: ebbgate
      path: /engines/{{ . }}/metrics
      relabelings:
        - {action: replace, targetLabel: job, replacement: engines}
        - {action: replace, targetLabel: engine_index, replacement: "{{ . }}"}
    {{- end }}
    {{- end }}
{{- end }}
{{- with $own.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $.Release.Name }}
  labels: {{ toJson $own.labels }}
spec: {{- nindent 2 . }}
{{- end }}
{{- end }}
