package area

import (
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Cover deepens a site's own parts while their givers are silent, since nobody else can then move a shortfall.
// The zero value is ready.
//
// Every site works out the same move from what all of them say, and takes only its own share. None eases a part, so the sites
// need not agree: at worst the area cuts too deep. The giver gives the old parts again once it is back, and no longer short.
type Cover struct{ spells }

// Covered lists a site's parts in force of the cuts that other sites took.
func Covered(state *command.State, here string) (parts []command.Command) {
	for _, part := range state.HeldParts() {
		if part.Outcome == command.Active && part.CutKW != nil && part.Origin.Giver != here && slices.Contains(part.Origin.Sites, part.Origin.Giver) {
			parts = append(parts, *part)
		}
	}
	return parts
}

// Review returns the deeper parts to record. held is what Covered gave before the sites were asked.
func (v *Cover) Review(here string, held []command.Command, sites []Site, now time.Time) (entries []command.Entry) {
	v.begin()
	for _, own := range held {
		giver, key := own.Origin.Giver, command.PartID(own.Origin.Giver, own.Origin.ID)
		// A site that has never told of its part may only be refusing to, and may well be cutting.
		untold := func(name string) bool {
			summary := find(sites, name).Summary
			return summary == nil || summary.Parts[key].Outcome == ""
		}
		if find(sites, giver).answers() || slices.ContainsFunc(own.Origin.Sites, untold) {
			continue
		}
		c := asSitesTell(own.Whole(now), sites)
		accounts := v.accounts(c, key, sites, now)
		discountCovered(accounts, *c.CutKW)
		for _, part := range move(c, accounts, math.Inf(1)) {
			if part.Site == here && !part.Eased && part.Revision == own.Origin.Revision+1 {
				entries = append(entries, own.Revised(part.KW, here))
			}
		}
	}
	return entries
}

// discountCovered takes from what sites lack all that the parts have already been deepened by.
func discountCovered(accounts []account, wholeKW float64) {
	coveredKW := -wholeKW
	for _, a := range accounts {
		coveredKW += a.KW
	}
	for i := range accounts {
		lessKW := min(accounts[i].lackKW, max(coveredKW, 0))
		accounts[i].lackKW, coveredKW = accounts[i].lackKW-lessKW, coveredKW-lessKW
	}
}

// spareCovers leaves sites the parts that they have deepened by themselves, while the giver's own site is still short.
func spareCovers(c command.Command, giver string, accounts []account) {
	if c.CutKW == nil || !slices.ContainsFunc(accounts, func(a account) bool { return a.Site == giver && a.said.ShortfallKW > 0 }) {
		return
	}
	for i := range accounts {
		if a := &accounts[i]; a.said.open() && a.said.HeldRevision > a.Revision && a.said.HeldKW > a.KW {
			a.forgot = false
		}
	}
}
