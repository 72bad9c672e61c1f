{{/*
Each of these takes a dict with the chart's context as "top", the pod's "role", and the values of that role or machine type as "own".
*/}}

{{- define "ebbgate.labels" -}}
app.kubernetes.io/name: ebbgate
app.kubernetes.io/instance: {{ .top.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- with .type }}
ebbgate/machine-type: {{ quote . }}
{{- end }}
{{- if .enrolled }}
ebbgate/enrolled: "true"
{{- end }}
{{- end }}

{{/* The annotator and the monitors find pods by these, since a site's own pods have their own values for the usual labels. */}}
{{- define "ebbgate.roleLabels" -}}
ebbgate/release: {{ .top.Release.Name | quote }}
ebbgate/role: {{ .role }}
{{- end }}

{{- define "ebbgate.podMetadata" -}}
{{- $fixed := print (include "ebbgate.labels" .) "\n" (include "ebbgate.roleLabels" .) | fromYaml -}}
labels: {{ toJson (merge $fixed (default dict .own.podLabels) (default dict .top.Values.podLabels)) }}
annotations: {{ toJson (merge dict (default dict .own.podAnnotations) (default dict .top.Values.podAnnotations)) }}
{{- end }}

{{/* The settings of a pod's spec. "defaults" has those of its role, which its values replace. */}}
{{- define "ebbgate.pod" -}}
{{- $spec := dict "automountServiceAccountToken" false "enableServiceLinks" false "imagePullSecrets" .top.Values.imagePullSecrets }}
{{- $security := dict }}
{{- if ne .role "gate" }}
{{- $security = dict "fsGroup" 65532 "fsGroupChangePolicy" "OnRootMismatch" }}
{{- $selector := dict "matchLabels" (include "ebbgate.labels" . | fromYaml) }}
{{- $spread := dict "maxSkew" 1 "topologyKey" "kubernetes.io/hostname" "whenUnsatisfiable" "ScheduleAnyway" "labelSelector" $selector }}
{{- /* Pods that a rollout is about to remove must not push their replacements onto one node. */}}
{{- $_ := set $spec "topologySpreadConstraints" (list (set $spread "matchLabelKeys" (list "pod-template-hash"))) }}
{{- end }}
{{- $_ := set $spec "securityContext" (merge dict (default dict .own.podSecurityContext) $security) }}
{{- $given := pick .own "nodeSelector" "tolerations" "affinity" "topologySpreadConstraints" "priorityClassName" "runtimeClassName" "schedulerName" "serviceAccountName" }}
{{- if has .role (list "controller" "router" "annotator") }}
{{- /* These pods start in seconds, so they leave a lost node sooner than the usual 5 minutes. A toleration in the values comes first, and so prevails. */}}
{{- range list "node.kubernetes.io/unreachable" "node.kubernetes.io/not-ready" }}
{{- $_ := set $given "tolerations" (append (default list $given.tolerations) (dict "key" . "operator" "Exists" "effect" "NoExecute" "tolerationSeconds" 10)) }}
{{- end }}
{{- end }}
{{- toYaml (mergeOverwrite $spec (default dict .defaults) $given) }}
{{- end }}

{{/*
An Ebbgate container, which meets Pod Security's "restricted". It has "args", and may have "env", "mounts", a "join" secret
and a "port" for probes. "container" stands in for its role's values.
*/}}
{{- define "ebbgate.container" -}}
{{- $own := default (get .top.Values .role) .container -}}
name: {{ default .role .containerName }}
image: {{ required "image must name one that was built from the Dockerfile" (default .top.Values.image $own.image) | quote }}
{{- with .top.Values.imagePullPolicy }}
imagePullPolicy: {{ . }}
{{- end }}
args: {{ toJson (concat .args (default list $own.extraArgs)) }}
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: EBBGATE_NAME, value: "$(POD){{ .suffix }}"}
  {{- if and .top.Values.allowPlainHTTP (has .role (list "controller" "router")) }}
  - {name: EBBGATE_ALLOW_PLAIN_HTTP, value: "1"}
  {{- end }}
  {{- range concat (default list .env) (default list $own.env) }}
  - {{ toJson . }}
  {{- end }}
envFrom:
  {{- with .join }}
  - secretRef: {name: {{ quote . }}}
  {{- end }}
  {{- range $own.envFrom }}
  - {{ toJson . }}
  {{- end }}
volumeMounts:
  {{- range $name, $path := .mounts }}
  - {name: {{ $name }}, mountPath: {{ $path }}}
  {{- end }}
  {{- range $own.volumeMounts }}
  - {{ toJson . }}
  {{- end }}
resources: {{ toJson $own.resources }}
securityContext:
  runAsNonRoot: true
  {{- /* An engine's pod may name root as its user. */}}
  {{- if eq .role "gate" }}
  runAsUser: 65532
  {{- end }}
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
  seccompProfile: {type: RuntimeDefault}
{{- if .port }}
{{- $scheme := ternary "HTTPS" "HTTP" (and .top.Values.publicTLS (has .role (list "controller" "router"))) }}
ports: [{name: ebbgate, containerPort: {{ .port }}}]
readinessProbe:
  httpGet: {path: /readyz, port: {{ .port }}, scheme: {{ $scheme }}}
  periodSeconds: 2
  timeoutSeconds: 2
# A node may wait for controllers or labels before it listens, and a restart would not help it.
startupProbe:
  httpGet: {path: /healthz, port: {{ .port }}, scheme: {{ $scheme }}}
  periodSeconds: 1
  failureThreshold: 86400
livenessProbe:
  httpGet: {path: /healthz, port: {{ .port }}, scheme: {{ $scheme }}}
  timeoutSeconds: 10
  failureThreshold: 6
  # A hung node cannot drain, so it does not get the pod's time for that.
  terminationGracePeriodSeconds: 30
{{- if eq .role "controller" }}
lifecycle:
  preStop:
    httpGet: {path: /spared, port: {{ .port }}, scheme: {{ $scheme }}}
{{- end }}
{{- end }}
{{- end }}

{{/* A StatefulSet of "replicas" controllers or routers. A pod's name is its certificate's, with "suffix" after it. */}}
{{- define "ebbgate.statefulSet" -}}
{{- $name := printf "%s-%s" .top.Release.Name .role -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  {{- with .digest }}
  annotations: {ebbgate/pods: {{ quote . }}}
  {{- end }}
spec:
  serviceName: {{ $name }}
  replicas: {{ if .own.stopped }}0{{ else }}{{ .replicas }}{{ end }}
  # A new site's controllers wait for each other.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "ebbgate.labels" . | nindent 6 }}
  template:
    metadata: {{- include "ebbgate.podMetadata" . | nindent 6 }}
    spec:
      {{- include "ebbgate.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: {{ .graceSeconds }}
      containers:
        - {{- include "ebbgate.container" (set . "mounts" (dict "site" "/etc/ebbgate" "data" "/data")) | nindent 10 }}
      volumes:
        # The site's files are one volume, with no subPath, so that changes arrive.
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
        {{- range .own.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "ebbgate.claim" . | nindent 8 }}
{{- end }}

{{- define "ebbgate.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .own.storageClassName }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests: {storage: {{ .own.storage }}}
{{- end }}

{{- define "ebbgate.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .top.Release.Name }}-{{ default .role .type }}
spec:
  maxUnavailable: {{ toJson (dig "maxUnavailable" (ternary "10%" 1 (eq .role "gate")) .own) }}
  {{- /* A controller that is not ready may still hold a vote. Any other such pod must not block a drain. */}}
  {{- if ne .role "controller" }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  {{- end }}
  selector:
    matchLabels: {{- include "ebbgate.labels" . | nindent 6 }}
{{- end }}
