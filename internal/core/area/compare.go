package area

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// An acknowledgement says only what a site once held. It may since have been recovered from an old copy, and the site that
// owed it a change may be lost. So every leader keeps comparing what sites say that they hold with its own record.
// Watch does that for open calls, and this file for the rest.

// Strays returns a withdrawal for each site that still holds a call, or its part of one, which the site here knows to have
// ended early.
func Strays(state *command.State, here Site, sites []Site, now time.Time) (owed []command.Delivery) {
	withdrawals, yields := state.Withdrawals(here.Name, now), state.Yields(now)
	for _, site := range sites {
		if !site.answers() {
			continue
		}
		for _, key := range site.openKeys() {
			d, ended := withdrawals[key]
			if yield := yields[key]; !ended && yield.Origin.Giver == site.Name && site.Name != here.Name {
				d, ended = yield, true
			}
			giver := cmp.Or(d.Origin.Giver, here.Name)
			if !ended || giver != here.Name && d.Request.Area != here.Area {
				continue
			}
			// A site keeps its part of a call that was replaced until it has its part of the new one.
			if _, replaced := site.Summary.Parts[command.PartID(giver, d.ReplacedBy)]; d.ReplacedBy == "" || replaced {
				d.Site = site.Name
				owed = append(owed, d)
			}
		}
	}
	return owed
}

// openKeys has the command.PartID of each call that is open at a site, or whose part is.
func (s Site) openKeys() (keys []string) {
	for _, id := range s.Summary.Calls {
		keys = append(keys, command.PartID(s.Name, id))
	}
	for key, part := range s.Summary.Parts {
		if part.open() {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// Outrank gives a new call's parts revisions above any that their sites hold under its key. They hold some if the giver has
// lost the call in a recovery, and is given it again.
func Outrank(parts []command.Part, key string, sites []Site) {
	for i := range parts {
		if summary := find(sites, parts[i].Site).Summary; summary != nil {
			if held, found := summary.Parts[key]; found {
				parts[i].Revision = held.HeldRevision + 1
			}
		}
	}
}

// CheckUnused refuses a new call if a site knows of one under its key that has ended early, which the giver has lost in a
// recovery. A release stands, so no site would run the new one.
func CheckUnused(key string, sites []Site) error {
	for _, site := range sites {
		if site.Summary != nil && site.Summary.Parts[key].CallEnded {
			return fmt.Errorf("%w: %s knows of an earlier call with this id, which has ended; give a new id", command.ErrConflict, site.Name)
		}
	}
	return nil
}

// Unrecorded returns the ids of the calls of which a site holds a part from giver, although known does not report them.
func (s Site) Unrecorded(giver string, known func(id string) bool) (ids []string) {
	if !s.answers() {
		return nil
	}
	for _, key := range s.openKeys() {
		if id, given := strings.CutPrefix(key, command.PartID(giver, "")); given && !known(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// HeldIDs returns the command.PartID of each call of which some of the sites hold open parts.
func HeldIDs(sites []Site) (ids []string) {
	for _, site := range sites {
		if site.answers() {
			ids = append(ids, slices.DeleteFunc(site.openKeys(), func(key string) bool { return !site.Summary.Parts[key].open() })...)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
