{{- if and .Values.gate.nodeLabels (not .Values.annotator.replicas) }}
{{- fail "gate.nodeLabels needs annotator.replicas, or gates would wait for their labels for ever" }}
{{- end }}
{{- if and .Values.annotator.replicas (not .Values.trial) }}
{{- $name := printf "%s-annotator" .Release.Name }}
{{- $account := default $name .Values.annotator.serviceAccountName }}
{{- $args := list "annotate" .Release.Name "--listen" ":7420" "--files" (printf "configmaps/%s,secrets/%s" .Values.configMap .Values.credentialsSecret) }}
{{- range $label, $source := .Values.gate.nodeLabels }}
{{- $args = concat $args (list "--node-label" (printf "%s=%s" $label $source)) }}
{{- end }}
{{- $node := dict "top" . "role" "annotator" "own" .Values.annotator "port" 7420 "args" $args }}
{{- $_ := set $node "defaults" (dict "serviceAccountName" $account "automountServiceAccountToken" true) }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  replicas: {{ .Values.annotator.replicas }}
  selector:
    matchLabels: {{- include "ebbgate.labels" $node | nindent 6 }}
  template:
    metadata: {{- include "ebbgate.podMetadata" $node | nindent 6 }}
    spec:
      {{- include "ebbgate.pod" $node | nindent 6 }}
      containers:
        - {{- include "ebbgate.container" $node | nindent 10 }}
      volumes: {{ toJson .Values.annotator.volumes }}
---
{{ include "ebbgate.disruptionBudget" $node }}
{{- if eq $account $name }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
{{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [watch, patch]}
  - apiGroups: [""]
    resources: [pods]
    verbs: [delete]
    resourceNames:
      {{- range until (int .Values.controller.replicas) }}
      - {{ $.Release.Name }}-controller-{{ . }}
      {{- end }}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [{{ quote .Values.configMap }}], verbs: [watch]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [{{ quote .Values.credentialsSecret }}], verbs: [watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $account }}, namespace: {{ quote .Release.Namespace }}}]
{{- if .Values.gate.nodeLabels }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ .Release.Namespace }}-{{ $name }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ .Release.Namespace }}-{{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ .Release.Namespace }}-{{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $account }}, namespace: {{ quote .Release.Namespace }}}]
{{- end }}
{{- end }}
