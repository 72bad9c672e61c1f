package config

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/profiles"
)

func TestImpossibleLayoutsAreNamed(t *testing.T) {
	check := func(edit func(worker, decoder *Engine, group *model.Profile)) error {
		group := profiles.Larkspur(fleet.Large)
		group.Ranks = 2
		worker := Engine{URL: "http://127.0.0.1:8000", Pool: "large", Role: RolePrefill, Profile: "larkspur-large"}
		decoder := Engine{URL: worker.URL, Pool: "large", Profile: filepath.Join(t.TempDir(), "group.yaml")}
		edit(&worker, &decoder, &group)
		require.NoError(t, profiles.Save(decoder.Profile, group, ""))
		c := Config{
			Models:       Models{"large": {"m"}, "small": {"s"}},
			MachineTypes: map[string]Machine{"reader": {Engines: []Engine{worker}}},
			Gates:        map[string]Gate{"g": {Machine: Machine{Engines: []Engine{decoder}}}},
		}
		var found problems
		c.validateMachines(&found)
		return errors.Join(found...)
	}
	require.NoError(t, check(func(_, _ *Engine, _ *model.Profile) {}))
	for want, edit := range map[string]func(worker, decoder *Engine, group *model.Profile){
		`reader.engines[0].role: is "Prefill", but must be decode or prefill`: func(w, _ *Engine, _ *model.Profile) { w.Role = "Prefill" },
		"no engine of the large pool decodes":                                 func(_, d *Engine, _ *model.Profile) { d.Role = RolePrefill },
		"no engine of the small pool decodes":                                 func(w, _ *Engine, _ *model.Profile) { w.Pool = "small" },
		`unknown pool "large/prefill"`:                                        func(w, _ *Engine, _ *model.Profile) { w.Pool, w.Role = "large/prefill", "" },
		`revision: is "v2", which no decoder`:                                 func(w, _ *Engine, _ *model.Profile) { w.Revision = "v2" },
		"has 5 ranks on 4 accelerators":                                       func(_, _ *Engine, g *model.Profile) { g.Ranks, g.ContextTokens = 5, 8192 },
		"112500 tokens of KV memory, less than one context of 131072":         func(_, _ *Engine, g *model.Profile) { g.Ranks = 4 },
	} {
		assert.ErrorContains(t, check(edit), want)
	}
}
