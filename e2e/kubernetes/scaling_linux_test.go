//go:build long

package kubernetes_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/control/api"
)

// serveExternalMetrics stands in for Prometheus and its adapter. It gives HPAs whichever metric they name, from the leader's /metrics.
func (s *site) serveExternalMetrics() {
	const version = "external.metrics.k8s.io/v1beta1"
	mux := http.NewServeMux()
	mux.HandleFunc("GET /apis/"+version, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": %q,
			"resources": [{"name": "ebbgate_pool_needed_instances", "namespaced": true, "kind": "ExternalMetricValueList", "verbs": ["get"]}]}`, version)
	})
	mux.HandleFunc("GET /apis/"+version+"/namespaces/default/{metric}", func(w http.ResponseWriter, r *http.Request) {
		series := r.PathValue("metric")
		if label, value, selects := strings.Cut(r.FormValue("labelSelector"), "="); selects {
			series += fmt.Sprintf("{%s=%q}", label, value)
		}
		for _, controller := range controllerURLs() {
			page, _ := get(r.Context(), controller+"/metrics", "") // another may lead
			if _, rest, found := strings.Cut(page, "\n"+series+" "); found {
				w.Header().Set("Content-Type", "application/json")
				fmt.Fprintf(w, `{"kind": "ExternalMetricValueList", "apiVersion": %q, "items": [{"metricName": %q, "timestamp": %q, "value": %q}]}`,
					version, r.PathValue("metric"), time.Now().Format(time.RFC3339), strings.Fields(rest)[0])
				return
			}
		}
		http.NotFound(w, r)
	})
	server := &http.Server{Addr: "127.0.0.1:6444", Handler: mux, ReadHeaderTimeout: time.Second}
	go func() { _ = server.ListenAndServeTLS(s.dir+"/api.crt", s.dir+"/api.key") }() // the wait below would fail
	s.apply(`
apiVersion: v1
kind: Service
metadata: {name: adapter}
spec: {type: ExternalName, externalName: localhost}
---
apiVersion: apiregistration.k8s.io/v1
kind: APIService
metadata: {name: v1beta1.external.metrics.k8s.io}
spec:
  group: external.metrics.k8s.io
  version: v1beta1
  groupPriorityMinimum: 100
  versionPriority: 100
  insecureSkipTLSVerify: true
  service: {namespace: default, name: adapter, port: 6444}`)
	s.await("kubectl wait --for condition=Available apiservice/v1beta1.external.metrics.k8s.io")
}

func (s *site) awaitReplicas(deployment, comparison string) {
	s.t.Helper()
	s.await(fmt.Sprintf("(( $(kubectl get %s --output 'jsonpath={.spec.replicas}') %s ))", deployment, comparison))
}

// scaleEnginesDown hands ten pods to an HPA, of which the traffic needs few. Routers are given a target that takes four.
func (s *site) scaleEnginesDown() {
	var busiest api.Machine
	s.eventually(func() error {
		list, err := s.operator.Machines(s.t.Context())
		if err != nil {
			return err
		}
		busiest = slices.MaxFunc(list.Machines, func(a, b api.Machine) int { return a.Answers - b.Answers })
		_, err = s.try("kubectl get pod " + busiest.Name + ` --output yaml | grep 'pod-deletion-cost: "[2-9]"'`)
		return err
	})
	s.shell("kubectl scale deployment/own --replicas 1") // the busiest may be one of these
	s.upgrade(`
machines:
  large-pod:
    autoscaling: {pool: large, minReplicas: 4, maxReplicas: 10, behavior: {scaleDown: {stabilizationWindowSeconds: 0}}}
router:
  autoscaling:
    maxReplicas: 4
    behavior: {scaleDown: {stabilizationWindowSeconds: 0}}
    metrics: [{type: External, external: {metric: {name: ebbgate_site_accepted_per_second}, target: {type: AverageValue, averageValue: 500m}}}]`)
	s.awaitReplicas(engines, "<= 6")
	s.awaitReplicas(routers, "== 4")
	s.settle()
	assert.Contains(s.t, s.pods("ebbgate/role=gate"), busiest.Name)
}

// scaleEnginesUp commits the site to more than it could offer.
func (s *site) scaleEnginesUp() {
	s.configure("commitment_kw: 10")
	s.awaitReplicas(engines, "== 10")
	s.settle()
}

// scaleRoutersDown gives them a target that takes two.
func (s *site) scaleRoutersDown() {
	s.upgrade(`
router:
  autoscaling:
    metrics: [{type: External, external: {metric: {name: ebbgate_site_accepted_per_second}, target: {type: AverageValue, averageValue: "50"}}}]`)
	s.awaitReplicas(routers, "== 2")
	assert.NotRegexp(s.t, `Scaled down replica set ebbgate-\S+ from \d+ to 1\b`, s.shell("kubectl events"), "no upgrade may reset a count")
}
