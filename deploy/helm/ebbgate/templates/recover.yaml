{{- /* A Job for each controller's volume shows what it holds. With recoverFrom, one Job recovers from its volume,
if that is as it was shown. So a rollback to this revision recovers nothing. */}}
{{- $own := .Values.controller }}
{{- $name := printf "%s-controller" .Release.Name }}
{{- $from := ternary "" (toString $own.recoverFrom) (kindIs "invalid" $own.recoverFrom) }}
{{- if and $from (not $own.stopped) }}
{{- fail "controller.recoverFrom needs controller.stopped" }}
{{- end }}
{{- $found := false }}
{{- range until (int $own.replicas) }}
{{- $pod := printf "%s-%d" $name . }}
{{- if and $own.stopped (or (not $from) (eq $from $pod)) }}
{{- $found = true }}
{{- $args := list "recover" "--name" (printf "%s.%s" $pod $name) "--data-dir" "/data/controller" "--revision" (toString $.Release.Revision) }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-recover-{{ . }}-r{{ $.Release.Revision }}
spec:
  template:
    {{- $job := dict "top" $ "role" "recover" "own" $own }}
    metadata: {{- include "ebbgate.podMetadata" $job | nindent 6 }}
    spec:
      {{- include "ebbgate.pod" $job | nindent 6 }}
      # It is refused until the controller has stopped.
      restartPolicy: OnFailure
      containers:
        {{- $_ := set $job "args" (ternary (append $args "--yes") $args (ne $from "")) }}
        {{- $_ := set $job "mounts" (dict "site" "/etc/ebbgate" "data" "/data") }}
        - {{- include "ebbgate.container" (set $job "container" (pick $own "image" "resources")) | nindent 10 }}
      volumes:
        - name: site
          configMap: {name: {{ $.Values.configMap | quote }}}
        - name: data
          persistentVolumeClaim: {claimName: data-{{ $pod }}}
{{- end }}
{{- end }}
{{- if and $from (not $found) }}
{{- fail (printf "controller.recoverFrom must name a controller's pod, such as %s-0" $name) }}
{{- end }}
