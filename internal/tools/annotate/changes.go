package annotate

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	releaseLabel = "ebbgate/release"
	roleLabel    = "ebbgate/role"
	// labelsKey reaches a gate as its --labels-file.
	labelsKey = "ebbgate/labels"
	// filesKey is read by nobody. Any change to a pod makes its kubelet refresh its volumes, which otherwise takes up to 90 s.
	filesKey = "ebbgate/files-version"
	costKey  = "controller.kubernetes.io/pod-deletion-cost"
	// reportWithin is how long a live node takes to say that it has killed a pod.
	reportWithin = 5 * time.Second
	// stopWithin is how long a controller takes to stop, unless the quorum needs it.
	stopWithin = 30 * time.Second
)

// change sets one annotation of one pod.
type change struct {
	pod        metadata
	key, value string
}

// withRole lists the pods that have one of the roles and a node, and are not being deleted.
func withRole(pods map[string]object, roles ...string) (found []object) {
	for _, name := range slices.Sorted(maps.Keys(pods)) {
		if pod := pods[name]; slices.Contains(roles, pod.Metadata.Labels[roleLabel]) && pod.Spec.NodeName != "" && pod.Metadata.DeletionTimestamp.IsZero() {
			found = append(found, pod)
		}
	}
	return found
}

// stranded lists the controllers' pods that were deleted, and that should have stopped by now, with no word from their node.
// Their StatefulSet would wait for that node for ever.
//
// Deleting such a pod by force is safe even if it still runs, because its claim stays. Its successor needs the same volume,
// which one node mounts at a time and one process locks, and a controller cannot vote or confirm a record without writing to it.
func stranded(pods map[string]object, now time.Time) (found []metadata) {
	for _, pod := range pods {
		if m := pod.Metadata; m.Labels[roleLabel] == "controller" && !m.DeletionTimestamp.IsZero() && now.Sub(pod.stopsBy()) > reportWithin {
			found = append(found, m)
		}
	}
	return found
}

// stopsBy is when a deleted controller's pod should be gone. Its grace period is long, but only for one that is ready, and that
// was not evicted from a failed node.
func (pod object) stopsBy() time.Time {
	ends := pod.Metadata.DeletionTimestamp
	deleted := ends.Add(-time.Duration(pod.Metadata.DeletionGracePeriodSeconds) * time.Second)
	for _, c := range pod.Status.Conditions {
		if c.Type == "Ready" && c.Status != "True" || c.Type == "DisruptionTarget" && c.Status == "True" && c.Reason == "DeletionByTaintManager" {
			since := slices.MaxFunc([]time.Time{deleted, c.LastTransitionTime}, time.Time.Compare)
			ends = slices.MinFunc([]time.Time{ends, since.Add(stopWithin)}, time.Time.Compare)
		}
	}
	return ends
}

// labelChanges gives each gate those of the wanted labels that its node has. The node's name is always there, so that the gate stops waiting.
func labelChanges(gates []object, nodes map[string]object, wanted map[string]string) (changes []change) {
	for _, pod := range gates {
		node, known := nodes[pod.Spec.NodeName]
		labels := []string{"node=" + pod.Spec.NodeName}
		for _, name := range slices.Sorted(maps.Keys(wanted)) {
			if value := node.Metadata.Labels[wanted[name]]; value != "" {
				labels = append(labels, name+"="+value)
			}
		}
		if text := strings.Join(labels, " "); known && pod.Metadata.Annotations[labelsKey] != text {
			changes = append(changes, change{pod.Metadata, labelsKey, text})
		}
	}
	return changes
}

func fileChanges(pods []object, version string) (changes []change) {
	for _, pod := range pods {
		if version != "" && pod.Metadata.Annotations[filesKey] != version {
			changes = append(changes, change{pod.Metadata, filesKey, version})
		}
	}
	return changes
}

// costChanges takes the answers on each gate that gave a count, and puts first the pods whose cost is furthest off.
// An idle pod costs 0, as one with no annotation does. The cost rises at 1, 4, 16 and 64 answers, so that it seldom changes.
func costChanges(gates []object, answers map[string]uint) (changes []change) {
	offBy := map[string]int{}
	for _, pod := range gates {
		count, known := answers[pod.Metadata.Name]
		old, _ := strconv.Atoi(pod.Metadata.Annotations[costKey]) // none is 0
		if cost := (bits.Len(count) + 1) / 2; known && cost != old {
			offBy[pod.Metadata.Name] = max(cost-old, old-cost)
			changes = append(changes, change{pod.Metadata, costKey, strconv.Itoa(cost)})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(offBy[b.pod.Name], offBy[a.pod.Name]) })
	return changes
}
