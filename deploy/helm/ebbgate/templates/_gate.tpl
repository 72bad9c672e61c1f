{{/* A gate's container, for the machine type "type". "revisionEnv" sets EBBGATE_REVISION. */}}
{{- define "ebbgate.gate" -}}
{{- $gate := .top.Values.gate }}
{{- $args := list "gate" "--machine-type" (default .type .own.machineType) "--listen" ":7410" "--link-listen" ":7411" "--label" "node=$(NODE)" }}
{{- /* A pod's /dev/shm outlasts a restart of the gate's container. Unlike an emptyDir, it does not hold up a node's drain. */}}
{{- $args = concat $args (list "--data-dir" "/dev/shm/ebbgate") }}
{{- $mounts := dict "ebbgate-site" "/etc/ebbgate" }}
{{- if $gate.nodeLabels }}
{{- $args = concat $args (list "--labels-file" "/etc/pod/labels") }}
{{- $_ := set $mounts "ebbgate-pod" "/etc/pod" }}
{{- end }}
{{- with $gate.powerURL }}
{{- $args = concat $args (list "--power-url" . "--power-pod" "$(NAMESPACE)/$(POD)") }}
{{- end }}
{{- if contains "--observe" (toJson $gate.extraArgs) }}
{{- fail "gate.extraArgs has --observe, but a container that fails takes its pod out of service: use the value `trial`" }}
{{- end }}
{{- $env := list }}
{{- range $name, $field := dict "EBBGATE_ADVERTISE" "status.podIP" "NAMESPACE" "metadata.namespace" "NODE" "spec.nodeName" "NODE_IP" "status.hostIP" }}
{{- $env = append $env (dict "name" $name "valueFrom" (dict "fieldRef" (dict "fieldPath" $field))) }}
{{- end }}
{{- include "ebbgate.container" (dict "top" .top "role" "gate" "containerName" .containerName "port" 7410 "args" $args "mounts" $mounts "env" (concat $env .revisionEnv) "join" .top.Values.joinSecret) }}
{{- end }}

{{- define "ebbgate.gateVolumes" -}}
- name: ebbgate-site
  configMap: {name: {{ .top.Values.configMap | quote }}}
{{- if .top.Values.gate.nodeLabels }}
- name: ebbgate-pod
  downwardAPI:
    items: [{path: labels, fieldRef: {fieldPath: "metadata.annotations['ebbgate/labels']"}}]
{{- end }}
{{- range concat (default list .top.Values.gate.volumes) (default list .own.volumes) }}
- {{ toJson . }}
{{- end }}
{{- end }}
