package cli

import (
	"time"

	"github.com/ebbgate/ebbgate/internal/base/units"
)

// seconds is a flag for a length of time, as operators write it.
type seconds float64

func (*seconds) Type() string { return "duration" }

func (s *seconds) String() string {
	if *s == 0 {
		return "0"
	}
	return time.Duration(float64(*s) * float64(time.Second)).String()
}

func (s *seconds) Set(text string) error {
	value, err := units.DurationS(text)
	*s = seconds(value)
	return err
}
