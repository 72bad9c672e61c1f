package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/rest"
)

func printRests(w io.Writer, s *rest.Status) {
	if s == nil {
		return
	}
	if len(s.Machines) > 0 {
		var counts []string
		for _, state := range rest.States {
			if count := s.Count(state); count > 0 {
				counts = append(counts, fmt.Sprintf("%d %s", count, state))
			}
		}
		printFact(w, "Resting", "machines: %s. The meter shows %s saved, before cooling", strings.Join(counts, ", "), formatPower(s.SavedKW))
		if !s.WakeAt.IsZero() {
			printFact(w, "", "they wake at %s, unless their rests are renewed", formatInstant(s.WakeAt))
		}
		for _, pool := range s.Reserves {
			printFact(w, "Reserve", "%s: %d instances awake and %d waking, for a reserve of %d", pool.Pool, pool.Awake, pool.Waking, pool.Reserve)
		}
	}
	if len(s.CouldRest) > 0 {
		note := ""
		if !s.Mode.Rests() {
			note = ", if rest_machines allowed it"
		}
		printNames(w, "Could rest", fmt.Sprintf("for about %s less%s: ", formatPower(s.CouldSaveKW), note), s.CouldRest)
	}
}
