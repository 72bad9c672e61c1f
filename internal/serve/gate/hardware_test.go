package gate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/config"
)

func TestHardwareIsKnownByItsHostAndItsEngines(t *testing.T) {
	engines := []config.Engine{{Name: "a", URL: "http://127.0.0.1:8000"}}
	own := hardwareID("boot", engines)
	assert.Equal(t, own, hardwareID("boot", []config.Engine{{Name: "b", URL: engines[0].URL}}))
	assert.NotEqual(t, own, hardwareID("another", engines))
	assert.NotEqual(t, own, hardwareID("boot", []config.Engine{{URL: "http://127.0.0.1:8001"}}))
	assert.Zero(t, hardwareID("", engines))
}

func TestPodsOnOneHostDoNotShareEnginesThoughTheirURLsAreAlike(t *testing.T) {
	engines := []config.Engine{{URL: "http://127.0.0.1:8000"}}
	own := enginesID("boot", 1, engines)
	assert.NotZero(t, own)
	assert.NotEqual(t, own, enginesID("boot", 2, engines))
	assert.NotEqual(t, own, enginesID("another", 1, engines))
	assert.Zero(t, enginesID("boot", 0, engines))
	assert.Zero(t, enginesID("", 1, engines))
}

func TestGatesGiveTheSameAcceleratorIDsOnlyForTheSameAccelerators(t *testing.T) {
	own := vantage{gate: "a", bootID: "host", network: 1}
	beside, inAnotherPod, onAnotherHost := vantage{"b", "host", 1}, vantage{"b", "host", 2}, vantage{"b", "other", 1}
	for name, c := range map[string]struct {
		engine config.Engine
		uuids  []string
		same   []vantage
	}{
		"loopback":              {config.Engine{URL: "http://localhost:8000"}, nil, []vantage{beside}},
		"a machine type's":      {config.Engine{URL: "http://engine:8000", OfType: true}, nil, []vantage{beside, inAnotherPod}},
		"a gate's own":          {config.Engine{URL: "http://gpu-7:8000"}, nil, []vantage{beside, inAnotherPod, onAnotherHost}},
		"named by the exporter": {config.Engine{URL: "http://localhost:8000"}, []string{"x", "y"}, []vantage{beside, inAnotherPod, onAnotherHost}},
	} {
		ids := own.acceleratorIDs(&c.engine, c.uuids, 2)
		assert.NotEqual(t, ids[0], ids[1], name)
		for _, other := range []vantage{beside, inAnotherPod, onAnotherHost} {
			assert.Equal(t, slices.Contains(c.same, other), slices.Equal(ids, other.acceleratorIDs(&c.engine, c.uuids, 2)), "%s, %v", name, other)
		}
	}
	declared := config.Engine{URL: "http://localhost:8001", AcceleratorIDs: []string{"x"}}
	assert.Equal(t, own.acceleratorIDs(&config.Engine{}, []string{"x"}, 1), own.acceleratorIDs(&declared, []string{"z"}, 1))
}
