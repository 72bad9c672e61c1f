{{- if not .Values.trial }}
{{- if not (or .Values.publicTLS .Values.allowPlainHTTP) }}
{{- fail "keys and prompts would travel in the clear: give the config public_tls and set publicTLS, or set allowPlainHTTP if a mesh or the network protects them" }}
{{- end }}
{{- $own := .Values.router }}
{{- $name := printf "%s-router" .Release.Name }}
{{- $node := dict "top" . "role" "router" "port" 8080 "own" $own "replicas" $own.statefulReplicas "graceSeconds" .Values.drainSeconds "suffix" "" }}
{{- /* Nodes take some seconds to drop a stopping pod from a Service. */}}
{{- $args := list "router" "--listen" ":8080" "--drain-notice" "10s" }}
{{- if (.Values.peers).enabled }}
{{- $host := required "peers.routerHost must be the host at which other sites reach the routers" .Values.peers.routerHost }}
{{- $args = concat $args (list "--peer-listen" ":7404" "--peer-advertise" $host) }}
{{- end }}
{{- $mounts := dict "site" "/etc/ebbgate" }}
{{- if $own.requestLog }}
{{- $_ := set $mounts "data" "/data" }}
{{- $args = concat $args (list "--request-log" "/data/requests.csv") }}
{{- end }}
{{- if and (kindIs "invalid" $own.statefulReplicas) (lookup "apps/v1" "StatefulSet" .Release.Namespace $name) }}
{{- fail "this would delete the routers' StatefulSet: set router.statefulReplicas, as the upgrade in CHANGELOG.md says" }}
{{- end }}
{{- $enrolled := dict "top" . "role" "router" "own" $own "enrolled" true "port" 8080 "args" $args "mounts" $mounts "join" .Values.routerJoinSecret }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  {{- include "ebbgate.replicas" $node | nindent 2 }}
  strategy: {{ toJson (default (dict "rollingUpdate" (dict "maxSurge" "25%" "maxUnavailable" 0)) $own.strategy) }}
  selector:
    matchLabels: {{- include "ebbgate.labels" $enrolled | nindent 6 }}
  template:
    metadata: {{- include "ebbgate.podMetadata" $enrolled | nindent 6 }}
    spec:
      {{- include "ebbgate.pod" $node | nindent 6 }}
      terminationGracePeriodSeconds: {{ .Values.drainSeconds }}
      containers:
        - {{- include "ebbgate.container" $enrolled | nindent 10 }}
      volumes:
        - name: site
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: {{ .Values.configMap | quote }}}
              - secret: {name: {{ .Values.credentialsSecret | quote }}}
        {{- if $own.requestLog }}
        - {name: data, emptyDir: {}}
        {{- end }}
        {{- range $own.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- if $own.statefulReplicas }}
---
{{ include "ebbgate.statefulSet" (set $node "args" (concat $args (list "--data-dir" "/data"))) }}
{{- end }}
---
{{ include "ebbgate.disruptionBudget" $node }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-router
  annotations: {{ toJson $own.serviceAnnotations }}
spec:
  type: {{ .Values.router.serviceType }}
  selector: {{- include "ebbgate.labels" $node | nindent 4 }}
  ports:
    - {name: chat, port: 8080}
{{- $cpu := dict "name" "cpu" "target" (dict "type" "Utilization" "averageUtilization" 40) }}
{{- include "ebbgate.autoscaler" (set $node "metric" (dict "type" "Resource" "resource" $cpu)) }}
{{- end }}
