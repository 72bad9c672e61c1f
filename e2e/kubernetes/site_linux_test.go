//go:build long

package kubernetes_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
)

const (
	// slotsPerNode is how many engines, of four GPUs each, fit on a node.
	slotsPerNode = 8
	meterURL     = "http://" + hostAddress + ":8090"
	routerURL    = "http://ebbgate-router:8080"
	routers      = "deployment/ebbgate-router"
	engines      = "deployment/ebbgate-large-pod"
)

// engineContainer meets Pod Security's "restricted". It takes the address at which to listen.
const engineContainer = `{name: engine, image: "localhost/engine:1", args: [--meter, "` + meterURL + `", --listen, %q],
      env: [{name: NODE_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}], resources: {limits: {nvidia.com/gpu: 4}},
      securityContext: {runAsNonRoot: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}, seccompProfile: {type: RuntimeDefault}}}`

const values = `
image: localhost/ebbgate:1
controller: {replicas: 3, resources: {requests: {cpu: 100m}}}
router: {resources: {requests: {cpu: 100m}}}
gate:
  nodeLabels: {rack: example.com/rack}
  powerURL: http://$(NODE_IP):9400/metrics
  resources: {requests: {cpu: 100m}}
attached:
  large-pod: {engineContainer: engine, revision: v1}
machines:
  large-pod:
    replicas: 10
    revision: v1
    strategy: {rollingUpdate: {maxSurge: 25%%, maxUnavailable: 1}}
    engine: ` + engineContainer

// site is an Ebbgate site on a cluster, set up as docs/kubernetes.md says.
type site struct {
	*cluster
	// chart is its path, and the flags that the last release's chart does not take.
	chart    string
	operator *api.Client
	traffic  *load
}

// newSite has initCommand write the site's files. It publishes their config map, which is all that a trial needs.
func newSite(c *cluster, initCommand string) *site {
	chart, err := filepath.Abs("../../deploy/helm/ebbgate")
	require.NoError(c.t, err)
	c.shell("kubectl label namespace default pod-security.kubernetes.io/enforce=restricted")
	c.shell(`%s --dir site --controllers "$(echo ebbgate-controller-{0..2}.ebbgate-controller | tr ' ' ,)" \
		--large-model larkspur-large --meter %s/power >operator.token`, initCommand, meterURL)
	c.t.Setenv("EBBGATE_CONFIG", c.dir+"/site/ebbgate.yaml")
	c.t.Setenv("EBBGATE_TOKEN", c.shell("cat operator.token"))

	// A GPU draws power whether or not a pod has it, so the meter meets every slot before any pod starts.
	c.start("meter", fmt.Sprintf("ebbgate meter --listen %s:8090 --machines %d", hostAddress, nodeCount*slotsPerNode))
	for node := range c.nodes {
		for slot := range slotsPerNode {
			simulator := c.start("slots", fmt.Sprintf("ebbgate sim --large 0 --listen 127.0.0.1:0 --meter %s --name %s-%d", meterURL, node, slot))
			defer func() { require.NoError(c.t, simulator.Kill()) }()
		}
	}
	c.eventually(func() error {
		_, err := trueKW(c.t.Context())
		return err
	})

	s := &site{cluster: c, chart: chart + " --set allowPlainHTTP=true", operator: api.NewClient(controllerURLs(), os.Getenv("EBBGATE_TOKEN"), http.DefaultClient)}
	s.configure(`machine_types: {large-pod: {engines: [{url: "http://127.0.0.1:8000/large/0", profile: larkspur-large, gpus: [0, 1, 2, 3]}]}}`)
	return s
}

func controllerURLs() (urls []string) {
	for i := range 3 {
		urls = append(urls, fmt.Sprintf("http://ebbgate-controller-%d.ebbgate-controller:7400", i))
	}
	return urls
}

// configure adds a setting to the config, and publishes that.
func (s *site) configure(setting string) {
	s.write("site/ebbgate.yaml", strings.TrimSuffix(s.shell("cat site/ebbgate.yaml"), "# end")+setting+"\n# end\n")
	s.shell("kubectl create configmap ebbgate-config --from-file site/ebbgate.yaml --dry-run=client --output yaml | kubectl apply --filename -")
}

const publishRoutersToken = "kubectl create secret generic ebbgate-router-join --from-env-file=site/router-join.env"

const replaceCredentials = "kubectl create secret generic ebbgate-credentials --from-file site/credentials.yaml --dry-run=client --output yaml" +
	" | kubectl replace --filename -"

func (s *site) install(chart, values string) {
	s.write("values.yaml", fmt.Sprintf(values, "127.0.0.1:8000"))
	s.shell(`ebbgate keys add first-client >client.key
		cd site
		kubectl create secret generic ebbgate-credentials --from-file=credentials.yaml
		kubectl create secret generic ebbgate-certificates --from-file=certs/ca.crt $(printf -- '--from-file=%%s ' certs/*.pem)
		kubectl create secret generic ebbgate-join --from-env-file=join.env
		helm install ebbgate %s --values ../values.yaml`, chart)
	s.settle()
}

// upgrade changes some values, and waits until the change has rolled out.
func (s *site) upgrade(changed string) {
	s.t.Helper()
	s.write("changed.yaml", changed)
	s.shell("helm upgrade ebbgate %s --reuse-values --values changed.yaml", s.chart)
	s.settle()
}

// settle waits until every pod is up to date and ready, and the site's machines are exactly the pods that have a gate.
func (s *site) settle() {
	s.t.Helper()
	s.await("for one in $(kubectl get deployments,statefulsets --output name); do kubectl rollout status --timeout 20s $one; done")
	s.eventually(func() error {
		list, err := s.operator.Machines(s.t.Context())
		if err != nil {
			return err
		}
		pods := s.pods("ebbgate/role=gate")
		for _, machine := range list.Machines {
			if _, exists := pods[machine.Name]; !exists || machine.State != "serving" {
				return fmt.Errorf("%s is %s", machine.Name, machine.State)
			}
		}
		if len(pods) != len(list.Machines) {
			return fmt.Errorf("%d pods are %d machines", len(pods), len(list.Machines))
		}
		return nil
	})
}

type pod struct {
	Metadata struct{ Name, ResourceVersion, DeletionTimestamp string }
	Spec     struct{ NodeName string }
	Status   struct{ PodIP string }
}

// pods leaves out those on lost nodes, which Kubernetes lists for ever.
func (c *cluster) pods(selector string) map[string]pod {
	var list struct{ Items []pod }
	require.NoError(c.t, json.Unmarshal([]byte(c.shell("kubectl get pods --output json --selector %s", selector)), &list))
	pods := map[string]pod{}
	for _, p := range list.Items {
		if p.Spec.NodeName == "" || c.nodes[p.Spec.NodeName] != nil {
			pods[p.Metadata.Name] = p
		}
	}
	return pods
}

// get returns the body of a 200, or else an error. The key may be empty.
func get(ctx context.Context, url, key string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", url, response.Status)
	}
	return string(body), err
}

func trueKW(ctx context.Context) (float64, error) {
	var reading struct{ KW float64 }
	body, err := get(ctx, meterURL+"/truth", "")
	if err == nil {
		err = json.Unmarshal([]byte(body), &reading)
	}
	return reading.KW, err
}
