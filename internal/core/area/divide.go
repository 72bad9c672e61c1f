// Package area divides a command among the sites of a grid area, and judges how its parts stand.
// The record of such a command, and what is owed to each site, are in package command.
package area

import (
	"fmt"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// The giver's timing, in real seconds.
const (
	// AskS is how long a silent site delays the others' parts.
	AskS = 0.7
	// RetryS is the pause before a part is sent again.
	RetryS = 0.25
	// WatchS is how often every controller asks its peers. The leader then reviews its calls, and a new one has figures for a silent site.
	WatchS = 2.0
	// UrgentWatchS replaces that for a leader whose site has a call in force.
	UrgentWatchS = 0.5
)

// Site is what is known of one site.
type Site struct {
	Name, Area string
	// Summary is the last that it gave, or nil.
	Summary *Summary
	// Trouble is why it did not answer when it was last asked, or empty.
	Trouble string
}

func (s Site) answers() bool { return s.Summary != nil && s.Trouble == "" }

func find(sites []Site, name string) Site {
	if at := slices.IndexFunc(sites, func(s Site) bool { return s.Name == name }); at >= 0 {
		return sites[at]
	}
	return Site{Name: name, Trouble: "it is not among this site's peers"}
}

// Divide gives each site a part. sites must not be empty. earlier is the division of a command of the same kind that this one
// takes over from, or nil. Only the difference from that is divided, so no site's power rises for a deeper command, or falls for a weaker.
//
// Sites that answer give first, by their offers. Silent ones then give by their last offers. Past all offers each gives by how
// much deeper it can go in five minutes, and past that by what it would still draw. So a cut rests on a silent site only
// if it must, and a ceiling keeps room for all that such a site draws.
func Divide(request command.Request, sites []Site, earlier []command.Part) []command.Part {
	parts := figures(sites)
	// A cut counts down from the baseline, so a ceiling over it is a negative one.
	cutsKW, totalKW, leftKW := make([]float64, len(parts)), 0.0, 0.0
	for i, part := range parts {
		if at := slices.IndexFunc(earlier, func(p command.Part) bool { return p.Site == part.Site }); at >= 0 {
			cutsKW[i] = convert(request, part, earlier[at].KW)
		}
		totalKW, leftKW = totalKW+part.BaselineKW, leftKW-cutsKW[i]
	}
	leftKW += request.CutFromKW(totalKW)
	// spread moves as much of leftKW as fits, in proportion to the room that each site has for it.
	spread := func(sign float64, roomKW func(part command.Part, cutKW float64) float64) {
		rooms, sumKW := make([]float64, len(parts)), 0.0
		for i, part := range parts {
			rooms[i] = max(roomKW(part, cutsKW[i]), 0)
			sumKW += rooms[i]
		}
		if movedKW := min(sign*leftKW, sumKW); movedKW > 0 {
			for i := range parts {
				cutsKW[i] += sign * movedKW * rooms[i] / sumKW
			}
			leftKW -= sign * movedKW
		}
	}
	spread(1, func(part command.Part, cutKW float64) float64 {
		if part.Basis != command.FromOffer {
			return -cutKW
		}
		return part.OfferKW - cutKW
	})
	spread(1, func(part command.Part, cutKW float64) float64 { return part.OfferKW - cutKW })
	spread(1, func(part command.Part, cutKW float64) float64 { return part.DeepestKW - cutKW })
	spread(1, func(part command.Part, cutKW float64) float64 { return part.BaselineKW - cutKW })
	spread(-1, func(_ command.Part, cutKW float64) float64 { return cutKW })
	for i := range parts {
		part := &parts[i]
		part.RampShare = part.BaselineKW / totalKW
		part.KW = min(max(convert(request, *part, cutsKW[i]+leftKW*part.RampShare), 0), command.MaxKW)
		if request.CutKW != nil { // Even the least cut holds a site to its baseline, so that it does not undo the others'.
			part.KW = max(part.KW, command.LeastPositive)
		}
	}
	return parts
}

// OutOfReach says why a call looks like more than its sites can cut even with full notice, or is empty.
func OutOfReach(request command.Request, sites []Site) string {
	var baselineKW, deepestKW float64
	known := false
	for at, part := range figures(sites) {
		if part.Basis != command.FromOthers && sites[at].Summary.ReachKW > part.DeepestKW {
			part.DeepestKW = min(sites[at].Summary.ReachKW, part.BaselineKW)
		}
		baselineKW, deepestKW, known = baselineKW+part.BaselineKW, deepestKW+part.DeepestKW, known || part.Basis != command.FromOthers
	}
	switch cutKW := request.CutFromKW(baselineKW); {
	case !known || cutKW <= deepestKW:
		return ""
	case cutKW > baselineKW:
		return fmt.Sprintf("the cut of %.1f kW exceeds the area's whole draw of %.1f kW", cutKW, baselineKW)
	default:
		return fmt.Sprintf("the cut of %.1f kW looks out of reach: the area's present traffic would give %.1f kW with notice", cutKW, deepestKW)
	}
}

// convert turns a part's own figure into a cut, and back.
func convert(request command.Request, part command.Part, kw float64) float64 {
	if request.CutKW != nil {
		return kw
	}
	return part.BaselineKW - kw
}

// figures returns parts that have only what a division starts from. A site that has given none gets the mean of the others'.
func figures(sites []Site) []command.Part {
	parts := make([]command.Part, len(sites))
	var sum command.Part
	known := 0.0
	for i, site := range sites {
		parts[i] = command.Part{Site: site.Name, Basis: command.FromOthers}
		if s := site.Summary; s != nil && s.BaselineKW >= command.LeastPositive {
			parts[i].Basis, parts[i].BaselineKW, parts[i].OfferKW = command.FromOffer, s.BaselineKW, min(max(s.AvailableKW, 0), s.BaselineKW)
			parts[i].DeepestKW = min(max(s.AvailableWithNoticeKW, parts[i].OfferKW), s.BaselineKW)
			sum.DeepestKW += parts[i].DeepestKW
			if site.Trouble != "" {
				parts[i].Basis = command.FromLastOffer
			}
			sum.BaselineKW, sum.OfferKW, known = sum.BaselineKW+parts[i].BaselineKW, sum.OfferKW+parts[i].OfferKW, known+1
		}
	}
	if known == 0 { // Any one size gives equal parts.
		sum.BaselineKW, known = 1, 1
	}
	for i := range parts {
		if parts[i].Basis == command.FromOthers {
			parts[i].BaselineKW, parts[i].OfferKW, parts[i].DeepestKW = sum.BaselineKW/known, sum.OfferKW/known, sum.DeepestKW/known
		}
	}
	return parts
}
