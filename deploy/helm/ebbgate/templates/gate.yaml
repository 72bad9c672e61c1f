{{- range $type, $machine := .Values.machines }}
{{- $node := dict "top" $ "role" "gate" "port" 7410 "own" $machine }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $type }}
spec:
  replicas: {{ required "each of machines needs replicas" $machine.replicas }}
  # There may be no spare accelerators for a new pod until an old one has gone.
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels:
      {{- include "ebbgate.labels" $node | nindent 6 }}
      ebbgate/machine-type: {{ quote $type }}
  template:
    metadata:
      labels:
        {{- include "ebbgate.labels" $node | nindent 8 }}
        ebbgate/machine-type: {{ quote $type }}
    spec:
      {{- include "ebbgate.placement" $node | nindent 6 }}
      terminationGracePeriodSeconds: {{ $.Values.drainSeconds }}
      initContainers:
        # A sidecar is stopped only after the gate has drained.
        - {{ toJson (merge (dict "name" "engine" "restartPolicy" "Always") (required "each of machines needs an engine" $machine.engine)) }}
      containers:
        - {{- include "ebbgate.container" $node | nindent 10 }}
          args: [gate, --machine-type, {{ quote $type }}, --listen, ":7410", --link-listen, ":7411"]
          env:
            - name: EBBGATE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: EBBGATE_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            {{- /* Answers move only within a revision, so a rollout must not mix old weights with new. */}}
            {{- $weights := list (pick $machine.engine "image" "command" "args" "env" "envFrom" "volumeMounts") $machine.volumes }}
            - {name: EBBGATE_REVISION, value: {{ $machine.revision | default (toJson $weights | sha256sum | trunc 8) | toString | quote }}}
          envFrom:
            - secretRef: {name: {{ $.Values.joinSecret | quote }}}
          volumeMounts:
            - {name: site, mountPath: /etc/ebbgate, readOnly: true}
      volumes:
        - name: site
          configMap: {name: {{ $.Values.configMap | quote }}}
        {{- range $machine.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
