{{/* Each takes a dict of the chart's context as "top" and the node's "role". */}}

{{- define "ebbgate.labels" -}}
app.kubernetes.io/name: ebbgate
app.kubernetes.io/instance: {{ .top.Release.Name }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* What every Ebbgate container has. "port", if any, serves its probes. */}}
{{- define "ebbgate.container" -}}
name: {{ .role }}
image: {{ required "image must name one that was built from the Dockerfile" (default .top.Values.image (get .top.Values .role).image) | quote }}
resources: {{ toJson (get .top.Values .role).resources }}
securityContext:
  runAsNonRoot: true
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
{{- if .port }}
readinessProbe:
  httpGet: {path: /readyz, port: {{ .port }}, scheme: {{ ternary "HTTPS" "HTTP" (and .top.Values.publicTLS (ne .role "gate")) }}}
  periodSeconds: 2
{{- end }}
{{- end }}

{{/* Where a pod may run. It takes the values of its role or its machine type as "own". */}}
{{- define "ebbgate.placement" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .top.Values.imagePullSecrets }}
nodeSelector: {{ toJson (default dict .own.nodeSelector) }}
tolerations: {{ toJson (default list .own.tolerations) }}
{{- end }}

{{/* Spreads a role's pods over the nodes. */}}
{{- define "ebbgate.spread" -}}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "ebbgate.labels" . | nindent 8 }}
{{- end }}

{{/*
A StatefulSet of "replicas" controllers or routers. A pod's name is its certificate's, with "suffix" after it.
The site's files are one projected volume, with no subPath, so that changes arrive.
*/}}
{{- define "ebbgate.statefulSet" -}}
{{- $own := get .top.Values .role }}
{{- $name := printf "%s-%s" .top.Release.Name .role -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ if $own.stopped }}0{{ else }}{{ .replicas }}{{ end }}
  # A new site's controllers wait for each other.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "ebbgate.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "ebbgate.labels" . | nindent 8 }}
    spec:
      {{- include "ebbgate.placement" (dict "top" .top "own" $own) | nindent 6 }}
      terminationGracePeriodSeconds: {{ .graceSeconds }}
      securityContext: {fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      {{- include "ebbgate.spread" . | nindent 6 }}
      containers:
        - {{- include "ebbgate.container" . | nindent 10 }}
          args: {{ toJson .args }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: EBBGATE_NAME, value: "$(POD){{ .suffix }}"}
          volumeMounts:
            - {name: site, mountPath: /etc/ebbgate, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: site
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: {{ .top.Values.configMap | quote }}}
              - secret: {name: {{ .top.Values.credentialsSecret | quote }}}
              - secret:
                  name: {{ .top.Values.certificatesSecret | quote }}
                  items:
                    - {key: ca.crt, path: certs/ca.crt}
                    {{- range until (int .replicas) }}
                    {{- $file := printf "%s-%d%s.pem" $name . $.suffix }}
                    - {key: {{ $file }}, path: certs/{{ $file }}}
                    {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $own.storage }}}
{{- end }}

{{- define "ebbgate.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .top.Release.Name }}-{{ .role }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "ebbgate.labels" . | nindent 6 }}
{{- end }}
