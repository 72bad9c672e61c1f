//go:build long

package kubernetes_test

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// tryACanary has too few requests to tell 5% from 6%, which e2e's canary test does. It tells it from a packed pod's share, and from none.
func (s *site) tryACanary() {
	const answers = 10
	s.configure("canaries: {large: {v2: 0.05}}")
	engine := strings.Replace(fmt.Sprintf(engineContainer, "127.0.0.1:8000"), "engine:1", "engine:2", 1)
	s.upgrade("machines: {canary: {machineType: large-pod, replicas: 1, revision: v2, engine: " + engine + "}}")
	all, second := s.traffic.whole.Load(), s.traffic.fromV2.Load()
	require.Eventually(s.t, func() bool { return s.traffic.fromV2.Load() >= second+answers }, patience, 100*time.Millisecond)
	all = s.traffic.whole.Load() - all
	s.t.Logf("the canary gave %d of %d answers", answers, all)
	assert.Greater(s.t, all, int64(5*answers))
}

func (s *site) rollOutTheCanarysRevision() {
	s.shell("sed --in-place /^canaries:/d site/ebbgate.yaml")
	s.configure("")
	s.write("changed.yaml", `
attached: {large-pod: {revision: v2}}
machines:
  large-pod: {revision: v2, engine: {image: "localhost/engine:2"}}
  canary: {replicas: 0}`)
	s.shell("helm upgrade ebbgate %s --reuse-values --values changed.yaml", s.chart)
	s.shell("kubectl rollout pause deployment/own; kubectl set image deployment/own engine=localhost/engine:2; %s; kubectl rollout resume deployment/own", patchOwnPods)
	s.settle()
}
