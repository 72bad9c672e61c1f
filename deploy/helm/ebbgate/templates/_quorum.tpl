{{/*
Refuses to restart controllers while none can be spared. One that restarts waits to hear from the missing one, so the site would
have no leader. "digest" names what the pods are made from. A rollout that is under way may be what needs mending, so it is let be.
*/}}
{{- define "ebbgate.keepQuorum" -}}
{{- $live := lookup "apps/v1" "StatefulSet" .top.Release.Namespace (printf "%s-controller" .top.Release.Name) }}
{{- if and $live (not .own.stopped) (ne .digest (dig "metadata" "annotations" "ebbgate/pods" "" $live)) }}
{{- $all := int $live.spec.replicas }}
{{- $ready := int $live.status.readyReplicas }}
{{- $settled := eq (toString $live.status.currentRevision) (toString $live.status.updateRevision) }}
{{- if and $settled (lt $ready $all) (eq $ready (add1 (div $all 2))) }}
{{- fail (printf "only %d of %d controllers are ready, and this change would restart another, leaving no leader: bring the missing one back first, or keep controller.image and the other controller values as they are" $ready $all) }}
{{- end }}
{{- end }}
{{- end }}
