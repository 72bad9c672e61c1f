package place

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

func TestAWorkerServesADecoderOfALaterRelease(t *testing.T) {
	worker := plan.Instance{Pool: fleet.Large.Workers(), Model: "big", Revision: "@weights"}
	for revision, serves := range map[string]bool{"@weights": true, "@weights@template": true, "@other@template": false} {
		decoder := plan.Instance{Pool: fleet.Large, Model: "big", Revision: revision}
		asked, _ := askedOf(Request{Class: large, Decoder: &Decoder{Pool: fleet.Large, Model: "big", Revision: revision}}, nil, worker, decoder)
		assert.Equal(t, serves, len(asked) > 0, revision)
		assert.Equal(t, serves, (&pool{workerSpecs: []*plan.Instance{&worker}}).hasWorkersFor(&decoder), revision)
	}
}
