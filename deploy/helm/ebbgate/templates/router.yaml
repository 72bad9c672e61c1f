{{- $node := dict "top" . "role" "router" "port" 8080 "graceSeconds" .Values.drainSeconds "suffix" "" }}
{{- /* Nodes take some seconds to drop a stopping pod from a Service. */}}
{{- $args := list "router" "--data-dir" "/data" "--listen" ":8080" "--drain-notice" "10s" }}
{{- if .Values.router.requestLog }}
{{- $args = concat $args (list "--request-log" "/data/requests.csv") }}
{{- end }}
{{- include "ebbgate.statefulSet" (set $node "args" $args) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-router
spec:
  type: {{ .Values.router.serviceType }}
  selector: {{- include "ebbgate.labels" $node | nindent 4 }}
  ports:
    - {name: chat, port: 8080}
