{{- $scaledPools := dict }}
{{- range $type, $machine := .Values.machines }}
{{- $node := dict "top" $ "role" "gate" "type" $type "own" $machine }}
{{- /* Answers move only within a revision, so a rollout must not mix old weights with new. */}}
{{- /* A prefill worker serves only its own revision, so it and its decoders have one between them. */}}
{{- $decoderType := default $type $machine.prefillFor }}
{{- $decoder := get $.Values.machines $decoderType | default dict }}
{{- $engine := merge (dict "name" "engine" "restartPolicy" "Always") $machine.engine }}
{{- if $machine.prefillFor }}
{{- if or (not $decoder) $decoder.prefillFor }}
{{- fail (printf "machines.%s.prefillFor must name an entry of machines whose engines decode" $type) }}
{{- else if $machine.revision }}
{{- fail (printf "machines.%s has the revision of machines.%s: set it there" $type $decoderType) }}
{{- else if and $machine.autoscaling (not $machine.autoscaling.metrics) }}
{{- fail (printf "machines.%s.autoscaling needs metrics, since a pool's needed instances are its decoders" $type) }}
{{- end }}
{{- $host := dict "name" "VLLM_NIXL_SIDE_CHANNEL_HOST" "valueFrom" (dict "fieldRef" (dict "fieldPath" "status.podIP")) }}
{{- if not (contains $host.name (toJson $engine.env)) }}
{{- $_ := set $engine "env" (prepend (default list $engine.env) $host) }}
{{- end }}
{{- end }}
{{- $weights := list }}
{{- range $otherType, $other := $.Values.machines }}
{{- if eq (default $otherType $other.prefillFor) $decoderType }}
{{- $weights = concat $weights (list (pick $other.engine "image" "command" "args" "env" "envFrom" "volumeMounts") $other.volumes) }}
{{- end }}
{{- end }}
{{- $revision := $decoder.revision | default (toJson $weights | sha256sum | trunc 8) }}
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
        - {{ toJson $engine }}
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
