// Package powerhook carries the leader's orders to the operator's power hook over HTTP. It has the leader's Client, and a
// Server that is a whole hook but for the way in which one machine is switched. Package redfish supplies that.
// docs/power-hook.md describes the protocol, and package hook has the Server's decisions.
package powerhook

import (
	"errors"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/rest"
)

const (
	// Path is the protocol's one resource, which the leader PUTs.
	Path = "/v1/rests"
	// freshS is how long after a reply the hook takes a call that quotes it. The times in Orders count from when they were
	// made, so this bounds how wrong a call's delay can make them.
	freshS = 30
	// maxBodyBytes fits a call, or a reply with a problem, for each of 50,000 machines.
	maxBodyBytes = 32 << 20
	// maxProblemBytes bounds the text that a hook can put into status.
	maxProblemBytes = 300
)

// call is the body of a PUT.
type call struct {
	rest.Orders
	// SeenS is the ClockS of the last reply.
	SeenS *float64 `json:"seen_s,omitempty"`
}

// reply is the body of every answer to a caller with the right token.
type reply struct {
	// ClockS is the hook's own time, in seconds from any origin.
	ClockS float64 `json:"clock_s"`
	rest.Readings
	Error *refusal `json:"error,omitempty"`
}

type refusal struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// codeLate answers a call that quotes no recent reply. The caller sends its orders again at once.
const codeLate = "late"

// validate refuses orders that would leave a machine off for ever, or wake all by an oversight.
func (c *call) validate() error {
	if c.Machines == nil {
		return errors.New("machines is required, even if it is empty")
	}
	const maxWakeInS = 2 * 366 * 24 * 3600
	named := make(map[string]bool, len(c.Machines))
	for _, order := range c.Machines {
		switch {
		case named[order.Machine]:
			return fmt.Errorf("machines has %.80q twice", order.Machine)
		case order.Off && !(order.WakeInS > 0 && order.WakeInS <= maxWakeInS):
			return fmt.Errorf("wake_in_s is %g for %.80q, but must be above 0 and at most %d", order.WakeInS, order.Machine, maxWakeInS)
		case order.BeginInS > rest.BeginOffS:
			return fmt.Errorf("begin_in_s is %g for %.80q, but must be at most %g", order.BeginInS, order.Machine, rest.BeginOffS)
		}
		named[order.Machine] = true
	}
	return nil
}
