{{- $scaledPools := dict }}
{{- range $type, $machine := .Values.machines }}
{{- $node := dict "top" $ "role" "gate" "type" $type "own" $machine }}
{{- /* Answers move only within a revision, so a rollout must not mix old weights with new. */}}
{{- $weights := list (pick $machine.engine "image" "command" "args" "env" "envFrom" "volumeMounts") $machine.volumes }}
{{- $revision := $machine.revision | default (toJson $weights | sha256sum | trunc 8) }}
{{- $_ := set $node "revisionEnv" (list (dict "name" "EBBGATE_REVISION" "value" $revision)) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $type }}
spec:
  {{- include "ebbgate.replicas" $node | nindent 2 }}
  {{- /* There may be no spare accelerators for a new pod until an old one has gone. */}}
  strategy: {{ toJson (default (dict "rollingUpdate" (dict "maxSurge" 0 "maxUnavailable" 1)) $machine.strategy) }}
  selector:
    matchLabels: {{- include "ebbgate.labels" $node | nindent 6 }}
  template:
    metadata: {{- include "ebbgate.podMetadata" $node | nindent 6 }}
    spec:
      {{- include "ebbgate.pod" $node | nindent 6 }}
      terminationGracePeriodSeconds: {{ $.Values.drainSeconds }}
      initContainers:
        # A sidecar is stopped only after the gate has drained.
        - {{ toJson (merge (dict "name" "engine" "restartPolicy" "Always") $machine.engine) }}
      containers:
        - {{- include "ebbgate.gate" $node | nindent 10 }}
      volumes: {{- include "ebbgate.gateVolumes" $node | nindent 8 }}
---
{{ include "ebbgate.disruptionBudget" $node }}
{{- with $machine.autoscaling }}
{{- if not .metrics }}
{{- $pool := required (printf "machines.%s.autoscaling needs its engines' pool, or metrics" $type) .pool }}
{{- if hasKey $scaledPools $pool }}
{{- fail (printf "machines.%s and machines.%s would each grow to all that the pool %s needs: give one of them replicas" (get $scaledPools $pool) $type $pool) }}
{{- end }}
{{- $_ := set $scaledPools $pool $type }}
{{- $metric := dict "name" "ebbgate_pool_needed_instances" "selector" (dict "matchLabels" (dict "pool" $pool)) }}
{{- $target := dict "type" "AverageValue" "averageValue" (toString (default 1 $machine.engines)) }}
{{- $_ := set $node "metric" (dict "type" "External" "external" (dict "metric" $metric "target" $target)) }}
{{- end }}
{{- include "ebbgate.autoscaler" $node }}
{{- end }}
{{- end }}
