//go:build long

package kubernetes_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	cutKW        = 5.0
	requestsPerS = 6
)

func TestASiteLivesThroughAClustersRoutineUnderLoadInACut(t *testing.T) {
	inSandbox(t, lastRelease(t), func(dir string) {
		started := time.Now()
		oldChart := filepath.Join(dir, previousDir, "deploy/helm/ebbgate")
		_, noOldChart := os.Stat(oldChart)
		s := newSite(startCluster(t, dir), "ebbgate init --enrol")
		s.runATrial()
		s.shell(publishRoutersToken)
		if noOldChart == nil {
			s.install(oldChart+" --set image=localhost/previous:1", values)
		} else {
			s.install(s.chart, values)
		}
		s.serveExternalMetrics()
		s.attachToTheSitesOwnPods()
		s.traffic = startLoad(t, s.shell("cat client.key"), requestsPerS)
		s.checkWhatPodsLearn()
		baselineKW := s.cut()
		t.Logf("%3.0f s: cutting %g kW from %.1f", time.Since(started).Seconds(), cutKW, baselineKW)

		step := func(name string, do func()) (leastCutKW float64) {
			meanKW, peakKW := watchPower(t.Context(), do)
			t.Logf("%3.0f s: %s, with %.1f kW cut, and %.1f at the least", time.Since(started).Seconds(), name, baselineKW-meanKW, baselineKW-peakKW)
			assert.GreaterOrEqual(t, baselineKW-meanKW, 0.9*cutKW, name)
			return baselineKW - peakKW
		}
		if noOldChart == nil {
			s.upgradeFromLastRelease(oldChart, step)
		} else {
			s.traffic.sendCallersKeys()
		}
		step("changed keys", s.addAndRevokeAKey)
		step("scaled engines down and routers up", s.scaleEnginesDown)
		assert.GreaterOrEqual(t, step("scaled engines up", s.scaleEnginesUp), 0.9*cutKW, "pods that start must not dent the cut")
		step("tried a canary", s.tryACanary)
		s.traffic.awaitCallersKeys()
		step("rolled out its revision", s.rollOutTheCanarysRevision)
		step("lost a node", s.loseANode)
		step("scaled routers down", s.scaleRoutersDown)
		step("drained a node", s.drainANode)
		step("upgraded the chart", func() { s.upgrade("image: localhost/ebbgate:2") })
		step("restarted the controllers while one was missing", s.restartControllersBesideAMissingOne)

		s.traffic.stop()
		t.Logf("%d answers were whole, %d requests refused and %d lost; %d had their callers' own keys",
			s.traffic.whole.Load(), s.traffic.refused.Load(), s.traffic.lost.Load(), s.traffic.keyed.Load())
		assert.Zero(t, s.traffic.lost.Load())
		assert.Greater(t, s.traffic.whole.Load(), 1000*max(s.traffic.refused.Load(), 1))

		s.addAPrefillWorker()
	})
}

// runATrial observes engine pods that are the site's own, with no controller or secret in the cluster.
func (s *site) runATrial() {
	const requests = 10
	s.apply(fmt.Sprintf(`
apiVersion: apps/v1
kind: Deployment
metadata: {name: own}
spec:
  replicas: 2
  selector: {matchLabels: {app: own}}
  template:
    metadata: {labels: {app: own}}
    spec: {containers: [`+engineContainer+`]}`, ":8000"))
	s.await("kubectl rollout status --timeout 20s deployment/own")
	s.shell("kubectl expose deployment/own --port 8000")
	before := s.pods("app=own")
	send := func() {
		response, err := http.Post("http://own:8000/large/0/v1/chat/completions", "application/json",
			strings.NewReader(`{"sim_output_tokens": 3, "messages": [{"role": "user", "content": "hello"}]}`))
		require.NoError(s.t, err)
		response.Body.Close()
		require.Equal(s.t, http.StatusOK, response.StatusCode)
	}

	s.shell("helm install trial %s --set image=localhost/ebbgate:1,trial.large-pod.app=own", s.chart)
	s.await(`[ "$(kubectl logs trial-large-pod-0 | grep -c '"observing"')" = 2 ]`)
	for range requests {
		send()
	}
	s.start("port-forward", "kubectl port-forward trial-large-pod-0 7410")
	s.eventually(func() error {
		if log, err := get(s.t.Context(), "http://127.0.0.1:7410/observed.csv", ""); strings.Count(log, "\n") != 1+requests {
			return errors.Join(err, fmt.Errorf("the trial's log is %q", log))
		}
		return nil
	})

	s.shell("helm upgrade trial %s --reuse-values --set image=localhost/missing:1,imagePullPolicy=Never", s.chart)
	s.await("kubectl get pod trial-large-pod-0 | grep ErrImageNeverPull")
	send()
	s.shell("helm uninstall trial")
	assert.Equal(s.t, before, s.pods("app=own"), "nothing may change the site's pods, or even their status")
}

const patchOwnPods = `kubectl patch deployment/own --patch "$(kubectl get configmap ebbgate-patches --output 'jsonpath={.data.large-pod}')"`

func (s *site) attachToTheSitesOwnPods() {
	s.shell(patchOwnPods)
	s.settle()
	require.Len(s.t, s.pods("app=own,ebbgate/role=gate"), 2)
}

func (s *site) checkWhatPodsLearn() {
	pods := s.pods("ebbgate/role=gate")
	list, err := s.operator.Machines(s.t.Context())
	require.NoError(s.t, err)
	for _, machine := range list.Machines {
		node := pods[machine.Name].Spec.NodeName
		assert.Equal(s.t, map[string]string{"node": node, "rack": strings.Replace(node, "node", "rack", 1)}, machine.Labels)
		for path, pattern := range map[string]string{"/metrics": `engine_measured_watts\S+ [1-9]`, "/engines/0/metrics": "vllm:num_requests_running"} {
			require.EventuallyWithT(s.t, func(t *assert.CollectT) {
				page, err := get(s.t.Context(), "http://"+pods[machine.Name].Status.PodIP+":7410"+path, "")
				require.NoError(t, err)
				assert.Regexp(t, pattern, page)
			}, patience, time.Second)
		}
	}
}

// cut returns the true power before it.
func (s *site) cut() (baselineKW float64) {
	time.Sleep(10 * time.Second) // for the first answers to end
	baselineKW, _ = watchPower(s.t.Context(), func() { time.Sleep(30 * time.Second) })
	s.t.Log(s.shell("ebbgate status | grep Available"))
	s.shell("ebbgate curtail %gkW --for 20m", cutKW)
	return baselineKW
}

// addAndRevokeAKey allows each change half of the minute for which a kubelet would keep the old secret by itself.
func (s *site) addAndRevokeAKey() {
	key := s.shell("ebbgate keys add brief")
	publish := func(works bool) {
		s.shell(replaceCredentials)
		published := time.Now()
		for _, router := range s.pods("ebbgate/role=router") {
			require.Eventually(s.t, func() bool {
				_, err := get(s.t.Context(), "http://"+router.Status.PodIP+":8080/v1/models", key)
				return works && err == nil || !works && strings.Contains(fmt.Sprint(err), "401")
			}, 30*time.Second, 200*time.Millisecond)
		}
		s.t.Logf("a change of keys took %.1f s", time.Since(published).Seconds())
	}
	publish(true)
	s.shell("ebbgate keys remove brief")
	publish(false)
}

// busiestNode is the node with the most answers, of those that have a pod of each role.
func (s *site) busiestNode(roles ...string) (busiest string) {
	list, err := s.operator.Machines(s.t.Context())
	require.NoError(s.t, err)
	answers := map[string]int{}
	for _, machine := range list.Machines {
		answers[machine.Labels["node"]] += machine.Answers
	}
	for node := range s.nodes {
		lacks := func(role string) bool {
			return len(s.pods("ebbgate/role="+role+" --field-selector spec.nodeName="+node)) == 0
		}
		if answers[node] >= answers[busiest] && !slices.ContainsFunc(roles, lacks) {
			busiest = node
		}
	}
	s.t.Logf("%s has %d answers, and %s", busiest, answers[busiest],
		s.shell("kubectl get pods --field-selector spec.nodeName=%s --output 'jsonpath={..labels.ebbgate/role}'", busiest))
	return busiest
}

func (s *site) drainANode() {
	node := s.busiestNode("controller")
	s.shell("kubectl drain %s --delete-emptydir-data --timeout %s", node, patience)
	s.settle()
	s.shell("kubectl uncordon %s", node)
}

// loseANode never tells Kubernetes that the node is off, as nobody would outside a cloud.
func (s *site) loseANode() {
	node := s.busiestNode("router", "controller")
	s.destroy(node)
	for slot := range slotsPerNode {
		response, err := http.Post(meterURL+"/power-off", "application/json", strings.NewReader(fmt.Sprintf(`{"machine": "%s-%d"}`, node, slot)))
		require.NoError(s.t, err)
		response.Body.Close()
	}
	s.await("kubectl wait --for condition=Ready=Unknown node/" + node)
	s.eventually(func() error {
		if controllers := s.pods("ebbgate/role=controller"); len(controllers) < len(controllerURLs()) {
			return errors.New("the lost controller has not been replaced")
		}
		return nil
	})
	s.settle()
}

// restartControllersBesideAMissingOne starts a rollout that Helm does not see, as Argo CD would.
func (s *site) restartControllersBesideAMissingOne() {
	s.shell(`kubectl cordon --selector kubernetes.io/hostname
		kubectl delete pod ebbgate-controller-0
		kubectl rollout restart statefulset/ebbgate-controller`)
	const held = "ebbgate-controller-2"
	s.await("kubectl logs " + held + " | grep 'the quorum needs this controller'")
	time.Sleep(3 * time.Second)
	assert.NotEmpty(s.t, s.pods("ebbgate/role=controller")[held].Metadata.DeletionTimestamp)
	s.shell("ebbgate cordon rack=none --absent; ebbgate uncordon rack=none")
	s.shell("kubectl uncordon --selector kubernetes.io/hostname")
	s.settle()
}
