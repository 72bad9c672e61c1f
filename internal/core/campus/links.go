package campus

import (
	"cmp"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

const (
	// SweepS is how often a router looks for surplus links.
	SweepS = 2.0
	// MostDialled bounds the links that a router has beside those that it keeps.
	MostDialled = 8000
	// An idle link has cost as much CPU after idleS as it takes to make again. Closing it then costs at most twice the best choice.
	idleS = 100.0
)

// Dialled is a link that was made on demand.
type Dialled struct {
	Gate reach.Gate
	// IdleS is how long it has had no stream.
	IdleS float64
}

// Surplus returns those of a router's dialled links that it should close, and reorders the list. It spares any that was
// in use during the last sweep, so a router has more than most only while it is using them all.
func Surplus(links []Dialled, most int) []Dialled {
	if len(links) <= most {
		return slices.DeleteFunc(links, func(link Dialled) bool { return link.IdleS < idleS })
	}
	slices.SortFunc(links, func(a, b Dialled) int {
		return cmp.Or(cmp.Compare(b.IdleS, a.IdleS), cmp.Compare(a.Gate.Name, b.Gate.Name))
	})
	count := 0
	for count < len(links) && (links[count].IdleS >= idleS || links[count].IdleS >= SweepS && len(links)-count > most) {
		count++
	}
	return links[:count]
}
