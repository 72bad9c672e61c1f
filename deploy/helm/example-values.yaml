# helm install ebbgate deploy/helm/ebbgate --values deploy/helm/example-values.yaml
image: registry.example/ebbgate:0.8.0
publicTLS: true
controller: {replicas: 3}
machines:
  large-pod:
    replicas: 2
    engine:
      image: vllm/vllm-openai
      args: [--model, meta-llama/Llama-3.1-70B-Instruct, --tensor-parallel-size, "4", --host, 127.0.0.1]
      resources: {limits: {nvidia.com/gpu: 4}}
      volumeMounts: [{name: shm, mountPath: /dev/shm}]
    volumes: [{name: shm, emptyDir: {medium: Memory}}]
