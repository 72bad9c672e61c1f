{{- /* A strategic merge patch that adds a gate to the pods of a Deployment or StatefulSet. Every name in it has a prefix, so that none replaces the site's. */}}
{{- define "ebbgate.patch" -}}
spec:
  template:
    metadata:
      labels: {{- include "ebbgate.roleLabels" . | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: {{ .top.Values.drainSeconds }}
      {{- with .top.Values.imagePullSecrets }}
      imagePullSecrets: {{ toJson . }}
      {{- end }}
      containers:
        - name: {{ quote .own.engineContainer }}
          # The engine gets its SIGTERM only when the gate's answers have ended.
          lifecycle:
            preStop: {exec: null, sleep: null, httpGet: {path: /drained, port: 7410}}
        - {{- include "ebbgate.gate" . | nindent 10 }}
      volumes: {{- include "ebbgate.gateVolumes" . | nindent 8 }}
{{- end }}

{{- with .Values.attached }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-patches
data:
  {{- range $type, $own := . }}
  {{- /* The chart cannot see the site's weights, so by default any change to its pods is a new revision. A pod has one of these labels. */}}
  {{- $env := list }}
  {{- range $name, $label := dict "DEPLOYMENT_HASH" "pod-template-hash" "STATEFULSET_HASH" "controller-revision-hash" }}
  {{- $env = append $env (dict "name" $name "valueFrom" (dict "fieldRef" (dict "fieldPath" (printf "metadata.labels['%s']" $label)))) }}
  {{- end }}
  {{- $env = append $env (dict "name" "EBBGATE_REVISION" "value" (default "$(DEPLOYMENT_HASH)$(STATEFULSET_HASH)" $own.revision)) }}
  {{ $type }}: |
    {{- include "ebbgate.patch" (dict "top" $ "role" "gate" "type" $type "own" $own "containerName" "ebbgate-gate" "revisionEnv" $env) | nindent 4 }}
  {{- end }}
{{- end }}
