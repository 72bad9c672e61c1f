package gate

import (
	"context"
	"errors"

	"github.com/ebbgate/ebbgate/internal/core/health"
)

// mayBeBusy reports whether the engine may draw a busy one's power with no work that the gate knows of. One that is yet to be scraped
// may have others' work. A probe that times out, unlike one that is refused, does not show that an engine has stopped. The caller holds mu.
func (in *instance) mayBeBusy() bool {
	stalled := in.state.Health() == health.Unknown && in.gate.Strain.AwakeS() >= health.CheckTimeoutS // in its first probe
	return in.state.Health() == health.Hung || stalled || in.unscraped() || errors.Is(in.probeErr, context.DeadlineExceeded)
}
