# docs/kubernetes.md says how to make the config map and the secrets that are named here.

# An image built from the project's Dockerfile. A role's own image overrides it, so that roles can be upgraded in turn.
image: ""
imagePullSecrets: []

# ebbgate.yaml and the profiles that it names.
configMap: ebbgate-config
# credentials.yaml, and public.crt and public.key if there are any.
credentialsSecret: ebbgate-credentials
# ca.crt, and NAME.pem for each controller.
certificatesSecret: ebbgate-certificates
# The two variables that `ebbgate join-token` prints: one token for gates, and one for routers.
joinSecret: ebbgate-join
routerJoinSecret: ebbgate-router-join

# Set this if the config has public_tls, so that probes use HTTPS.
publicTLS: false

# The longest answer: 131,072 tokens at 50 ms. A router or gate exits as soon as its answers have ended.
drainSeconds: 7200

# For a site in a fleet (docs/fleet.md). It adds a Service for each controller, on port 7403, and one for the routers, on 7404.
peers:
  enabled: false
  serviceType: LoadBalancer
  serviceAnnotations: {}
  # The host at which other sites reach the routers' Service. Those of the controllers' Services go in the config, as `peer`.
  routerHost: ""

controller:
  image: ""
  # Stops every controller and keeps its volume, of which a Job then shows the contents.
  stopped: false
  # The pod whose volume a Job recovers from, while they are stopped. See docs/kubernetes.md.
  recoverFrom: ""
  # As many as the config lists. docs/recovery.md says how to change the number.
  replicas: 5
  storage: 10Gi
  storageClassName: ""
  resources:
    requests: {cpu: "2", memory: 1Gi}
    limits: {memory: 1Gi}
  nodeSelector: {}
  tolerations: []

router:
  image: ""
  # Set this to null if an autoscaler owns the number.
  replicas: 2
  serviceType: ClusterIP
  # Writes /data/requests.csv, for `ebbgate offer`. It is off because nothing in the pod rotates the file: turn it on to bid, and move the file daily.
  requestLog: false
  # More routers, as a StatefulSet. Each has a volume, on which its request log outlasts its pod, and needs a certificate in certificatesSecret.
  # The chart of 0.5.0 had only these.
  statefulReplicas: null
  storage: 20Gi
  storageClassName: ""
  resources:
    requests: {cpu: "4", memory: 2Gi}
    limits: {memory: 2Gi}
  nodeSelector: {}
  tolerations: []

gate:
  image: ""
  resources:
    requests: {cpu: "1", memory: 512Mi}
    limits: {memory: 1Gi}

# A Deployment for each entry, named after a machine type in the config. Each pod has an engine and its gate.
# `engine` is a container, which should listen on 127.0.0.1.
machines: {}
#  large-pod:
#    replicas: 2
#    # A name for the weights. The default is a digest of the engine and its volumes, so set one name on machine types that serve the same weights.
#    revision: ""
#    engine:
#      image: vllm/vllm-openai
#      args: [--model, meta-llama/Llama-3.1-70B-Instruct, --tensor-parallel-size, "4", --host, 127.0.0.1]
#      resources: {limits: {nvidia.com/gpu: 4}}
#    volumes: []
#    nodeSelector: {}
#    tolerations: []
