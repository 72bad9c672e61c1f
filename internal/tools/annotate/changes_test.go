package annotate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func gateOn(node, name string, annotations map[string]string) (pod object) {
	pod.Metadata = metadata{Name: name, Annotations: annotations}
	pod.Spec.NodeName = node
	return pod
}

func summary(changes []change) (lines []string) {
	for _, c := range changes {
		lines = append(lines, c.pod.Name+": "+c.value)
	}
	return lines
}

func TestAGateGetsLabelsOnlyOnceItsNodeIsKnown(t *testing.T) {
	nodes := map[string]object{"racked": {Metadata: metadata{Labels: map[string]string{"example.com/rack": "r7", "other": "x"}}}, "bare": {}}
	gates := []object{
		gateOn("racked", "a", nil), gateOn("bare", "b", nil), gateOn("unseen", "c", nil),
		gateOn("racked", "d", map[string]string{labelsKey: "node=racked rack=r7"}),
	}
	assert.Equal(t, []string{"a: node=racked rack=r7", "b: node=bare"}, summary(labelChanges(gates, nodes, map[string]string{"rack": "example.com/rack"})))
}

func TestCostsThatAreFurthestOffChangeFirst(t *testing.T) {
	costs := func(cost string) map[string]string { return map[string]string{costKey: cost} }
	gates := []object{
		gateOn("n", "new and idle", nil), gateOn("n", "emptied", costs("1")), gateOn("n", "packed", nil),
		gateOn("n", "a little busier", costs("2")), gateOn("n", "silent", costs("3")),
	}
	answers := map[string]uint{"new and idle": 0, "emptied": 0, "packed": 38, "a little busier": 15}
	assert.Equal(t, []string{"packed: 3", "emptied: 0"}, summary(costChanges(gates, answers)))
}

func TestOnlyAControllerThatOutstaysItsGracePeriodIsStranded(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	pod := func(role string, graceEnds time.Time) object {
		return object{Metadata: metadata{Labels: map[string]string{roleLabel: role}, DeletionTimestamp: graceEnds}}
	}
	pods := map[string]object{
		"running": pod("controller", time.Time{}), "stopping": pod("controller", now.Add(time.Second)), "just killed": pod("controller", now.Add(-time.Second)),
		"lost": pod("controller", now.Add(-time.Minute)), "the site's own": pod("gate", now.Add(-time.Minute)),
	}
	assert.Equal(t, []metadata{pods["lost"].Metadata}, stranded(pods, now))
}

func TestAControllerThatTheQuorumHoldsIsNotStranded(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	const graceS = 604800
	pod := func(deletedAgo time.Duration, c condition) object {
		p := object{Metadata: metadata{
			Labels: map[string]string{roleLabel: "controller"}, DeletionTimestamp: now.Add(graceS*time.Second - deletedAgo), DeletionGracePeriodSeconds: graceS,
		}}
		p.Status.Conditions = []condition{c}
		return p
	}
	hourAgo := now.Add(-time.Hour)
	for name, test := range map[string]struct {
		pod      object
		stranded bool
	}{
		"held":                    {pod(time.Hour, condition{"Ready", "True", "", hourAgo}), false},
		"held, in an election":    {pod(time.Hour, condition{"Ready", "False", "", now.Add(-5 * time.Second)}), false},
		"unready, and just asked": {pod(time.Second, condition{"Ready", "False", "", hourAgo}), false},
		"its node is silent":      {pod(time.Minute, condition{"Ready", "False", "", hourAgo}), true},
		"evicted from that node":  {pod(time.Minute, condition{"DisruptionTarget", "True", "DeletionByTaintManager", now.Add(-time.Minute)}), true},
	} {
		assert.Equal(t, test.stranded, len(stranded(map[string]object{name: test.pod}, now)) > 0, name)
	}
}
