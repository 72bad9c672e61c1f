package gate

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// A site sends work only to a peer that has its own weights. So that it still knows them if its gates restart while their engines
// are down, a gate declares what its engine last had until that answers. It gives the engine no work before then.

const lastWeightsFormat = 1

type lastWeights struct {
	Format        int    `json:"format"`
	Model         string `json:"model"`
	Weights       string `json:"weights"`
	ContextTokens int    `json:"context_tokens"`
	// A gate of 0.7.0 wrote neither of these.
	Fingerprint fleet.Fingerprint `json:"fingerprint,omitempty"`
	Marks       bool              `json:"marks,omitempty"`
}

// lastWeightsPath is empty if the gate needs no such file: its operator names the weights, or it only observes.
func (in *instance) lastWeightsPath() string {
	g := in.gate
	if g.Revision != "" || g.Observed != nil || g.DataDir == "" {
		return ""
	}
	return filepath.Join(g.DataDir, "weights", fileName(g.Machine.Engines[in.index].URL))
}

func (in *instance) recallWeights() {
	var last lastWeights
	settings := &in.gate.Machine.Engines[in.index]
	data, err := os.ReadFile(in.lastWeightsPath())
	if err != nil || json.Unmarshal(data, &last) != nil || last.Format != lastWeightsFormat || last.ContextTokens <= 0 {
		return
	}
	if slices.Contains(in.gate.Models[settings.Pool], last.Model) {
		in.fingerprint, in.marks = last.Fingerprint, last.Marks
		in.spec.Model, in.spec.Revision = last.Model, in.revisionOf(last.Weights)
		in.spec.Profile.ContextTokens = min(in.spec.Profile.ContextTokens, last.ContextTokens)
	}
}

func (in *instance) recordWeights() {
	path := in.lastWeightsPath()
	if path == "" {
		return
	}
	in.mu.Lock()
	last := lastWeights{Format: lastWeightsFormat, Model: in.spec.Model, Weights: in.weights, ContextTokens: in.spec.Profile.ContextTokens}
	last.Fingerprint, last.Marks = in.fingerprint, in.marks
	in.mu.Unlock()
	data, err := json.Marshal(last)
	if err == nil {
		err = writePrivate(path, data)
	}
	if err != nil {
		in.gate.Log.Debug("the next gate will not know an engine's weights until it answers", "engine", in.name(), "reason", err)
	}
}
