# docs/kubernetes.md says how to make the config map and the secrets that are named here. An unknown value is an error.
#
# controller, router, annotator, observer and each of machines also take these settings of a pod:
#   podLabels, podAnnotations, podSecurityContext, nodeSelector, tolerations, affinity, topologySpreadConstraints,
#   priorityClassName, runtimeClassName, schedulerName, serviceAccountName
# controller, router, annotator, observer and gate also take these settings of a container:
#   image, resources, extraArgs, env, envFrom, volumeMounts, volumes

# An image built from the project's Dockerfile. A role's own image overrides it, so that roles can be upgraded in turn.
image: ""
imagePullPolicy: ""
imagePullSecrets: []

# For every pod.
podLabels: {}
podAnnotations: {}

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
# Without public_tls, keys and prompts cross the cluster's network in the clear. Set this if a mesh or the network protects them.
allowPlainHTTP: false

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

router:
  image: ""
  # Upgrades leave the number alone while an HPA names the Deployment, or if this is null.
  replicas: 2
  # An HPA that keeps routers at 40% of the CPU that they request. It may also have metrics and behavior.
  # autoscaling: {minReplicas: 2, maxReplicas: 20}
  # strategy: {rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}}
  # Their disruption budget.
  maxUnavailable: 1
  serviceType: ClusterIP
  serviceAnnotations: {}
  # An HTTPRoute from your gateway to the routers. It may also have hostnames and filters.
  # httpRoute: {parentRefs: [{name: edge}]}
  # Writes /data/requests.csv, for `ebbgate offer`. It is off because nothing in the pod rotates the file: turn it on to bid, and move the file daily.
  # It is lost with its pod. The image has no shell, so use `kubectl debug --target router` as user 65532, and read /proc/1/root/data/requests.csv.
  requestLog: false
  # More routers, as a StatefulSet. Each has a volume, on which its request log outlasts its pod, and needs a certificate in certificatesSecret.
  statefulReplicas: null
  storage: 20Gi
  storageClassName: ""
  resources:
    requests: {cpu: "4", memory: 2Gi}
    limits: {memory: 2Gi}

gate:
  image: ""
  # A gate has the label `node`, and copies these from its node's labels when it starts, as in {rack: example.com/rack}.
  nodeLabels: {}
  # The DCGM exporter of a pod's own node, run with --kubernetes, such as "http://$(NODE_IP):9400/metrics".
  # The config's `gpus` then count from 0 within the pod.
  powerURL: ""
  resources:
    requests: {cpu: "1", memory: 512Mi}
    limits: {memory: 1Gi}

# A Deployment for each entry, named after a machine type in the config. Each pod has an engine and its gate.
machines: {}
#  large-pod:
#    replicas: 2
#    # In place of replicas: an HPA that follows the instances that the pool needs. It may also have metrics and behavior.
#    autoscaling: {pool: large, minReplicas: 2, maxReplicas: 40}
#    # For a second entry of one machine type, such as a canary. The default is the entry's name.
#    machineType: large-pod
#    # How many engines the machine type has. A data-parallel group is one, and goes under attached if it spans pods.
#    engines: 1
#    # A name for the weights, in quotes if it looks like a number. The default is a digest of the engine and its volumes,
#    # so set one name on all machine types and sites that serve the same weights.
#    revision: ""
#    # For a machine type whose engines have the role prefill: the entry of their decoders, whose revision they share.
#    prefillFor: ""
#    # A container, which should listen on 127.0.0.1.
#    engine:
#      image: vllm/vllm-openai
#      args: [--model, meta-llama/Llama-3.1-70B-Instruct, --tensor-parallel-size, "4", --host, 127.0.0.1]
#      resources: {limits: {nvidia.com/gpu: 4}}
#    volumes: []
#    strategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 1}}
#    # Its disruption budget.
#    maxUnavailable: 10%

# For each machine type, a patch that adds a gate to engine pods that are not this chart's. It may also have machineType, engines and revision.
# With no revision, any change to the pods' template is a new one. Their disruption budget and autoscaler stay yours.
attached: {}
#  large-pod: {engineContainer: vllm}

# For each machine type, the labels of engine pods to observe from outside. The release then runs only an observer for each.
trial: {}
#  large-pod: {app: vllm}

observer:
  storage: 20Gi
  storageClassName: ""
  resources:
    requests: {cpu: 500m, memory: 512Mi}
    limits: {memory: 2Gi}

# It gives gates their nodes' labels, has idle pods removed first, hurries changed keys to routers, and has a controller on a lost node replaced.
# It may patch any pod in the namespace, and delete the controllers' pods.
annotator:
  image: ""
  # With 0, the chart asks for no right to the Kubernetes API.
  replicas: 2
  resources:
    requests: {cpu: 100m, memory: 128Mi}
    limits: {memory: 512Mi}

# PodMonitors for the nodes and engines. They are off because they need the Prometheus Operator.
monitors:
  enabled: false
  # For a PrometheusRule too, give --set-file monitors.alerts=deploy/alerts.yaml.
  alerts: ""
  # Those by which your Prometheus selects them.
  labels: {}
  # With publicTLS, how to verify the certificate, as in {serverName: llm.example}.
  tlsConfig: {}
