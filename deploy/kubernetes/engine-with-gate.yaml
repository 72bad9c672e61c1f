# One engine and its gate in each pod. See docs/machines.md. First:
#   kubectl create configmap ebbgate --from-file=ebbgate.yaml --from-file=large.yaml
#   kubectl create secret generic ebbgate-join --from-env-file=join.env
apiVersion: apps/v1
kind: Deployment
metadata:
  name: large
spec:
  replicas: 2
  selector:
    matchLabels: {app: large}
  template:
    metadata:
      labels: {app: large}
    spec:
      terminationGracePeriodSeconds: 7200 # the longest answer: 131,072 tokens at 50 ms. The gate exits as soon as its answers end
      initContainers:
        # A sidecar (Kubernetes 1.29 or later) is stopped only after the gate has drained.
        - name: engine
          restartPolicy: Always
          image: vllm/vllm-openai
          args: [--model, meta-llama/Llama-3.1-70B-Instruct, --tensor-parallel-size, "4", --host, 127.0.0.1]
          resources:
            limits: {nvidia.com/gpu: 4}
      containers:
        - name: gate
          image: YOUR-REGISTRY/ebbgate # any image that holds the binary
          command: [ebbgate, gate, --listen, ":7410", --link-listen, ":7411"]
          env:
            - {name: EBBGATE_CONFIG, value: /etc/ebbgate/ebbgate.yaml}
            - {name: EBBGATE_MACHINE_TYPE, value: large-pod}
            - name: EBBGATE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: EBBGATE_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          envFrom:
            - secretRef: {name: ebbgate-join}
          volumeMounts:
            - {name: config, mountPath: /etc/ebbgate, readOnly: true} # no subPath, so that changes arrive
          readinessProbe:
            httpGet: {path: /readyz, port: 7410}
          resources:
            requests: {cpu: "1", memory: 512Mi}
          securityContext: {runAsNonRoot: true, runAsUser: 65534, readOnlyRootFilesystem: true, allowPrivilegeEscalation: false}
      volumes:
        - name: config
          configMap: {name: ebbgate}
