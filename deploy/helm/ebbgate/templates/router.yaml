{{- $own := .Values.router }}
{{- $name := printf "%s-router" .Release.Name }}
{{- $node := dict "top" . "role" "router" "port" 8080 "own" $own "replicas" $own.statefulReplicas "graceSeconds" .Values.drainSeconds "suffix" "" }}
{{- /* Nodes take some seconds to drop a stopping pod from a Service. */}}
{{- $args := list "router" "--listen" ":8080" "--drain-notice" "10s" }}
{{- if (.Values.peers).enabled }}
{{- $host := required "peers.routerHost must be the host at which other sites reach the routers" .Values.peers.routerHost }}
{{- $args = concat $args (list "--peer-listen" ":7404" "--peer-advertise" $host) }}
{{- end }}
{{- if $own.requestLog }}
{{- $args = concat $args (list "--request-log" "/data/requests.csv") }}
{{- end }}
{{- if and (kindIs "invalid" $own.statefulReplicas) (lookup "apps/v1" "StatefulSet" .Release.Namespace $name) }}
{{- fail "this would delete the routers' StatefulSet: set router.statefulReplicas, as the upgrade in docs/kubernetes.md says" }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  {{- if not (kindIs "invalid" $own.replicas) }}
  replicas: {{ $own.replicas }}
  {{- end }}
  strategy:
    rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}
  selector:
    matchLabels:
      {{- include "ebbgate.labels" $node | nindent 6 }}
      ebbgate/enrolled: "true"
  template:
    metadata:
      labels:
        {{- include "ebbgate.labels" $node | nindent 8 }}
        ebbgate/enrolled: "true"
    spec:
      {{- include "ebbgate.placement" $node | nindent 6 }}
      terminationGracePeriodSeconds: {{ .Values.drainSeconds }}
      securityContext: {fsGroup: 65532}
      {{- include "ebbgate.spread" $node | nindent 6 }}
      containers:
        - {{- include "ebbgate.container" $node | nindent 10 }}
          args: {{ toJson $args }}
          env:
            - name: EBBGATE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          envFrom:
            - secretRef: {name: {{ .Values.routerJoinSecret | quote }}}
          volumeMounts:
            - {name: site, mountPath: /etc/ebbgate, readOnly: true}
            {{- if $own.requestLog }}
            - {name: data, mountPath: /data}
            {{- end }}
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
spec:
  type: {{ .Values.router.serviceType }}
  selector: {{- include "ebbgate.labels" $node | nindent 4 }}
  ports:
    - {name: chat, port: 8080}
