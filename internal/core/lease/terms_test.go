package lease_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAPeerMustGiveAllThatARequestWouldGetAtHome(t *testing.T) {
	site := func() (*fleet.Class, *plan.Instance) {
		class := fleet.DefaultClasses()[0]
		class.Adapters = []string{"sql"}
		in := &plan.Instance{Pool: class.Pools[0], Model: "big", Revision: "v1", Adapters: class.Adapters, AdapterVersions: map[string]string{"sql": "a"}}
		in.Profile.ContextTokens = 8192
		return &class, in
	}
	for mismatch, change := range map[string]func(*fleet.Class, *plan.Instance){
		"^$":                   func(_ *fleet.Class, in *plan.Instance) { in.Profile.ContextTokens++ },
		"no context":           func(_ *fleet.Class, in *plan.Instance) { in.Profile.ContextTokens-- },
		"max_gap_s":            func(c *fleet.Class, _ *plan.Instance) { c.MaxGapS++ },
		"does not list":        func(c *fleet.Class, _ *plan.Instance) { c.Adapters = nil },
		"may not be served by": func(c *fleet.Class, _ *plan.Instance) { c.Only = []string{"other"} },
		"has loaded":           func(_ *fleet.Class, in *plan.Instance) { in.Adapters, in.AdapterVersions = nil, nil },
		"v1@b.*v1@a":           func(_ *fleet.Class, in *plan.Instance) { in.AdapterVersions["sql"] = "b" },
	} {
		class, in := site()
		terms := lease.TermsOf(class, "sql", 0, []*plan.Instance{in})
		class, in = site()
		change(class, in)
		assert.Regexp(t, mismatch, terms.Mismatch(class, []*plan.Instance{in}))
	}
}
