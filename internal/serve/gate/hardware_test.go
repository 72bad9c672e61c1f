package gate

import (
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
