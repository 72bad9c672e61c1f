{{- if and .Values.router.httpRoute (not .Values.trial) }}
{{- $own := .Values.router.httpRoute }}
apiVersion: gateway.networking.k8s.io/v1
kind: HTTPRoute
metadata:
  name: {{ .Release.Name }}
spec:
  {{- toYaml (pick $own "parentRefs" "hostnames") | nindent 2 }}
  rules:
    # Clients that resume probe /readyz with no key, so no filter may answer for it.
    - matches: [{path: {type: Exact, value: /readyz}}]
      backendRefs: [{name: {{ .Release.Name }}-router, port: 8080}]
    - matches: [{path: {type: PathPrefix, value: /v1}}]
      backendRefs: [{name: {{ .Release.Name }}-router, port: 8080}]
      # An answer may stream for hours.
      timeouts: {request: 0s}
      {{- with $own.filters }}
      filters: {{ toJson . }}
      {{- end }}
{{- end }}
