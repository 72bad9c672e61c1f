{{- if and (.Values.peers).enabled (not .Values.trial) }}
{{- $peers := .Values.peers }}
{{- range until (int .Values.controller.replicas) }}
---
# Other sites look for the leader themselves, so each controller has an address of its own.
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-controller-{{ . }}-peer
  annotations: {{ toJson $peers.serviceAnnotations }}
spec:
  type: {{ $peers.serviceType }}
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-controller-{{ . }}
  ports:
    - {name: peer, port: 7403}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-router-peer
  annotations: {{ toJson $peers.serviceAnnotations }}
spec:
  type: {{ $peers.serviceType }}
  selector: {{- include "ebbgate.labels" (dict "top" . "role" "router") | nindent 4 }}
  ports:
    - {name: peer, port: 7404}
{{- end }}
