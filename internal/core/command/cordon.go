package command

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// MaxCordons is how many cordons may stand at once.
const MaxCordons = 10000

// Selector is a machine's name, or a label as key=value.
type Selector string

// Cordon keeps new requests off the machines that it selects, present and future.
type Cordon struct {
	Selector Selector  `json:"selector"`
	Note     string    `json:"note,omitempty"`
	By       string    `json:"by,omitempty"`
	At       time.Time `json:"at,omitzero"`
	// Retired also keeps the named machine out of the roster, once its answers have ended.
	Retired bool `json:"retired,omitempty"`
}

// Validate returns an ErrInvalid that names the first bad field.
func (c Cordon) Validate() error {
	const maxSelectorBytes = 256
	key, value, isLabel := strings.Cut(string(c.Selector), "=")
	switch {
	case key == "" || isLabel && value == "":
		return invalid("selector must be a machine's name, or a label as key=value")
	case isLabel && c.Retired:
		return invalid("only a machine can be retired, not a label")
	case len(c.Selector) > maxSelectorBytes:
		return invalid("selector is longer than %d bytes", maxSelectorBytes)
	case len(c.Note) > MaxNoteBytes:
		return invalid("note is longer than %d bytes", MaxNoteBytes)
	}
	return nil
}

// Selected returns the names of the members that any of the cordons selects.
func Selected(members []plan.Member, cordons ...Cordon) []string {
	if len(cordons) == 0 {
		return nil
	}
	selectors := make(map[string]bool, len(cordons))
	for _, cordon := range cordons {
		selectors[string(cordon.Selector)] = true
	}
	var names []string
	for _, member := range members {
		selected := selectors[member.Name]
		for key, value := range member.Labels {
			selected = selected || selectors[key+"="+value]
		}
		if selected {
			names = append(names, member.Name)
		}
	}
	return names
}

// RetiredMachines names the machines that must stay out of the roster, oldest first.
func (s *State) RetiredMachines() (names []string) {
	for _, cordon := range s.Cordons {
		if cordon.Retired {
			names = append(names, string(cordon.Selector))
		}
	}
	return names
}

func (s *State) findCordon(selector Selector) int {
	return slices.IndexFunc(s.Cordons, func(c Cordon) bool { return c.Selector == selector })
}

func (s *State) cordon(e Entry) (Result, error) {
	cordon := *e.Cordon
	if err := cordon.Validate(); err != nil {
		return Result{}, err
	}
	replaced := s.findCordon(cordon.Selector)
	if replaced >= 0 && (s.Cordons[replaced].Retired || !cordon.Retired) {
		return Result{Repeat: true}, nil
	}
	if replaced < 0 && len(s.Cordons) >= MaxCordons {
		replaced = slices.IndexFunc(s.Cordons, func(c Cordon) bool { return c.Retired }) // the oldest is long gone
	}
	if replaced >= 0 {
		s.Cordons = slices.Delete(s.Cordons, replaced, replaced+1)
	}
	if len(s.Cordons) >= MaxCordons {
		return Result{}, conflict("%d cordons already stand; cordon by label instead", MaxCordons)
	}
	cordon.By, cordon.At = e.By, e.At
	s.Cordons = append(s.Cordons, cordon)
	return Result{}, nil
}

func (s *State) uncordon(selector Selector) (Result, error) {
	i := s.findCordon(selector)
	if i < 0 {
		return Result{}, fmt.Errorf("%w: no cordon has the selector %q", ErrNotFound, selector)
	}
	s.Cordons = slices.Delete(s.Cordons, i, i+1)
	return Result{}, nil
}
