package command

import (
	"errors"
	"fmt"
)

// ErrRestored refuses a change to a State that is known to be an old copy.
var ErrRestored = errors.New("the controllers' data is out of date, as after a restore")

// RestoredError is the ErrRestored that a node has shown.
func RestoredError(node string) error {
	return fmt.Errorf("%w: %s had a newer plan, so commands may be missing; "+
		"no change is taken and no plan is sent until you run `ebbgate recover`", ErrRestored, node)
}
