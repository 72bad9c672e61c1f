{{- if not .Values.trial }}
{{- /* A pod that is deleted runs on, for up to a week, while the quorum needs it. */}}
{{- $node := dict "top" . "role" "controller" "own" .Values.controller "port" 7400 "replicas" .Values.controller.replicas "graceSeconds" 604800 "suffix" (printf ".%s-controller" .Release.Name) }}
{{- $args := list "controller" "--data-dir" "/data/controller" "--listen" ":7400" "--raft-listen" ":7401" "--feed-listen" ":7402" }}
{{- if (.Values.peers).enabled }}
{{- $args = concat $args (list "--peer-listen" ":7403") }}
{{- end }}
{{- $pods := (include "ebbgate.statefulSet" (set $node "args" $args) | fromYaml).spec.template }}
{{- include "ebbgate.keepQuorum" (set $node "digest" (toJson $pods | sha256sum)) }}
{{- include "ebbgate.statefulSet" $node }}
---
{{ include "ebbgate.disruptionBudget" $node }}
---
# It gives each controller its host name. They must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-controller
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "ebbgate.labels" $node | nindent 4 }}
  ports:
    - {name: api, port: 7400}
    - {name: raft, port: 7401}
    - {name: feed, port: 7402}
{{- end }}
