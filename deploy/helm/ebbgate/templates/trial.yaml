{{- /* A trial puts nothing in the site's pods, since any container that fails makes its pod unready. It has no right to the Kubernetes API either. */}}
{{- if and .Values.trial (or .Values.machines .Values.attached (lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-controller" .Release.Name))) }}
{{- fail "a release with `trial` runs nothing else: install the trial as a release of its own" }}
{{- end }}
{{- range $type, $selector := .Values.trial }}
{{- $name := printf "%s-%s" $.Release.Name $type }}
{{- $args := list "observe" (printf "%s-observed" $name) "--machine-type" $type "--out" "/data/observed.csv" }}
{{- $node := dict "top" $ "role" "observer" "type" $type "own" $.Values.observer "args" $args "mounts" (dict "site" "/etc/ebbgate" "data" "/data") }}
---
# Its host name lists the addresses of the site's pods.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-observed
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ toJson $selector }}
  # Some DNS servers list only a Service that has a port. The engines' real ports are in the config.
  ports: [{name: unused, port: 9}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  selector:
    matchLabels: {{- include "ebbgate.labels" $node | nindent 6 }}
  template:
    metadata: {{- include "ebbgate.podMetadata" $node | nindent 6 }}
    spec:
      {{- include "ebbgate.pod" $node | nindent 6 }}
      containers:
        - {{- include "ebbgate.container" $node | nindent 10 }}
      volumes:
        - name: site
          configMap: {name: {{ $.Values.configMap | quote }}}
        {{- range $node.own.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "ebbgate.claim" $node | nindent 8 }}
{{- end }}
