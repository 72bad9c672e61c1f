package area

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// Summary is what a site tells a peer that may give it commands.
type Summary struct {
	State   planner.State `json:"state"`
	PowerKW float64       `json:"power_kw"`
	// BaselineKW is what the offers count from.
	BaselineKW       float64 `json:"baseline_kw"`
	AvailableKW      float64 `json:"available_kw"`
	AvailableAloneKW float64 `json:"available_alone_kw"`
	// AvailableWithNoticeKW is how deep it can go in five minutes.
	AvailableWithNoticeKW float64 `json:"available_with_notice_kw"`
	// ReachKW is that with the machines that may rest. A site of 0.7.0 gives none.
	ReachKW float64 `cbor:"reach_kw,omitempty" json:"-"`
	// Parts has the highest revision of each of its parts, by command.PartID, until their planned ends.
	Parts map[string]Progress `cbor:"parts" json:"-"`
	// Calls has the ids of the open calls that it took.
	Calls []string `cbor:"calls" json:"-"`
	// AtUnixMS is its time.
	AtUnixMS int64 `cbor:"at_ms" json:"-"`
}

// Progress is how one part stands at its site.
type Progress struct {
	// Outcome is empty unless the site has said.
	Outcome command.Outcome `json:"outcome,omitempty"`
	// TargetKW is the cut that the part asks, from the site's baseline for it.
	TargetKW    float64 `json:"target_kw"`
	DeliveredKW float64 `json:"delivered_kw"`
	ShortfallKW float64 `json:"shortfall_kw"`
	Reason      string  `json:"reason,omitempty"`
	// HeldKW is the cut or ceiling of the revision that the site has had for AgeS. It lets the site draw AllowedKW.
	HeldKW       float64 `cbor:"held_kw"    json:"-"`
	HeldRevision int     `cbor:"revision"   json:"-"`
	AgeS         float64 `cbor:"age_s"      json:"-"`
	AllowedKW    float64 `cbor:"allowed_kw" json:"-"`
	// EndUnixNano is the end of that revision.
	EndUnixNano int64 `cbor:"end_ns,omitempty" json:"-"`
	// CallEnded is set once its whole call has ended early.
	CallEnded bool `cbor:"call_ended,omitempty" json:"-"`
	// ReplacesNone is set if that revision names no call to replace. None that 0.6.0 stored in a ledger does.
	ReplacesNone bool `cbor:"replaces_none,omitempty" json:"-"`
	// Yielded is command.Command.Yielded.
	Yielded bool `cbor:"yielded,omitempty" json:"-"`
}

func (p Progress) open() bool { return p.Outcome == command.Active || p.Outcome == command.Scheduled }

// Summarize describes a site to its peers.
func Summarize(status *planner.Status, state *command.State, now time.Time) Summary {
	summary := Summary{
		State: status.State, PowerKW: status.PowerKW, BaselineKW: status.NextBaselineKW(),
		AvailableKW: status.AvailableKW, AvailableAloneKW: status.AvailableAloneKW, AvailableWithNoticeKW: status.AvailableWithNoticeKW,
		ReachKW: status.ReachKW(), Parts: map[string]Progress{}, AtUnixMS: now.UnixMilli(),
	}
	for i := range state.AreaCommands {
		if c := &state.AreaCommands[i]; c.Open() {
			summary.Calls = append(summary.Calls, c.ID)
		}
	}
	for _, c := range state.HeldParts() {
		if now.Sub(c.StartAt) <= c.Real(c.ForS) {
			summary.Parts[command.PartID(c.Origin.Giver, c.Origin.ID)] = progressOf(c, status, now)
		}
	}
	return summary
}

func progressOf(c *command.Command, status *planner.Status, now time.Time) Progress {
	p := Progress{
		Outcome: c.Outcome, HeldKW: c.SizeKW(), HeldRevision: c.Origin.Revision, AgeS: c.SinceStartS(now), AllowedKW: c.Baseline.KW - c.TargetKW(),
		Yielded: c.Yielded(), CallEnded: c.Origin.Withdrawn, ReplacesNone: c.Origin.Replaces == "",
	}
	if c.Open() {
		p.EndUnixNano = c.End.UnixNano()
	}
	if c.ID == status.CommandID {
		p.TargetKW = status.TargetKW
	} else if c.Started() {
		p.TargetKW = c.TargetKW()
	}
	if deliveredKW, lacks, known := status.Delivered(c.ID); known {
		p.DeliveredKW, p.ShortfallKW, p.Reason = deliveredKW, lacks.KW, lacks.Reason
	} else if c.Started() { // Until the next plan, no fall is proven.
		p.DeliveredKW = min(c.Baseline.KW-status.PowerKW, 0)
	}
	return p
}

// Validate refuses figures that no site has, since they come from another.
func (s *Summary) Validate() error {
	figures := []float64{s.PowerKW, s.BaselineKW, s.AvailableKW, s.AvailableAloneKW, s.AvailableWithNoticeKW}
	for _, part := range s.Parts {
		figures = append(figures, part.TargetKW, part.DeliveredKW, part.ShortfallKW, part.HeldKW, part.AllowedKW)
	}
	if slices.ContainsFunc(figures, func(kw float64) bool { return !(math.Abs(kw) <= command.MaxKW) }) {
		return errors.New("it gives figures that are out of range")
	}
	return nil
}

// EvidenceAsk asks a site for its record of its part of a call: at most Rows of each list, from a time on.
type EvidenceAsk struct {
	Giver, ID  string
	FromUnixMS int64
	Rows       int
}

// Standing is how a command for an area stands.
type Standing struct {
	Command command.Command `json:"command"`
	// The figures are the sums of the parts'. One site's excess does not offset another's shortfall.
	TargetKW    float64        `json:"target_kw"`
	DeliveredKW float64        `json:"delivered_kw"`
	ShortfallKW float64        `json:"shortfall_kw"`
	Parts       []PartStanding `json:"parts"`
}

// PartStanding is one site's part, and how it stands.
type PartStanding struct {
	command.Part
	Progress
	// Confirmed is set if the site has just said that the part is in force, or is scheduled as its call is.
	Confirmed bool `json:"confirmed"`
}

// Standings judges the open commands for areas that the site here took, and those of other sites in which it has
// or had a part.
// refusals gives why each site last failed to take its part of a command, if it did.
func Standings(state *command.State, here string, sites []Site, refusals func(id string) map[string]string, now time.Time) []Standing {
	standings := []Standing{}
	for _, c := range state.OpenCalls(here, now) {
		if c.Origin.Giver == "" {
			standings = append(standings, Judge(c, here, sites, refusals(c.ID)))
		} else {
			standings = append(standings, Judge(asSitesTell(c, sites), c.Origin.Giver, sites, nil))
		}
	}
	return standings
}

// asSitesTell fills in the division of a call that another site took. The sites that do not hold their parts share the rest equally.
func asSitesTell(c command.Command, sites []Site) command.Command {
	var untold []*command.Part
	restKW := c.SizeKW()
	for i := range c.Parts {
		part, said := &c.Parts[i], Progress{}
		if summary := find(sites, part.Site).Summary; summary != nil {
			part.BaselineKW, said = summary.BaselineKW, summary.Parts[command.PartID(c.Origin.Giver, c.ID)]
		}
		if part.Revision, part.Durable = said.HeldRevision, said.Outcome != ""; said.open() {
			part.KW, restKW = said.HeldKW, restKW-said.HeldKW
		} else {
			untold = append(untold, part)
		}
	}
	for _, part := range untold {
		part.KW, part.Basis = max(restKW, 0)/float64(len(untold)), command.FromOthers
	}
	return c
}

// Judge counts nothing as delivered that a site has not just confirmed. Once the command has started, such a part is a shortfall.
func Judge(c command.Command, giver string, sites []Site, refusals map[string]string) Standing {
	standing := Standing{Command: c}
	for _, part := range c.Parts {
		p := judgePart(c, part, find(sites, part.Site), command.PartID(giver, c.ID), refusals[part.Site])
		standing.TargetKW += p.TargetKW
		standing.DeliveredKW += p.DeliveredKW
		standing.ShortfallKW += p.ShortfallKW
		standing.Parts = append(standing.Parts, p)
	}
	return standing
}

func judgePart(c command.Command, part command.Part, site Site, key, refusal string) PartStanding {
	p, started := PartStanding{Part: part}, c.Outcome == command.Active
	if site.answers() {
		p.Progress = site.Summary.Parts[key]
	}
	p.Confirmed = p.Outcome == command.Active || p.Outcome == command.Scheduled && !started
	if p.Outcome == command.Active {
		if started && p.AgeS < 0 && p.DeliveredKW < p.TargetKW { // It sheds ahead of its start, so its site reports no shortfall.
			p.ShortfallKW, p.Reason = p.TargetKW-p.DeliveredKW, "its part is not yet due by its own clock"
		}
		if deeperKW := convert(c.Request, part, part.KW) - convert(c.Request, part, p.HeldKW); deeperKW != 0 {
			p.TargetKW, p.ShortfallKW = p.TargetKW+deeperKW, max(p.ShortfallKW+deeperKW, 0)
			p.Reason = cmp.Or(refusal, "it does not have its new part yet")
		}
		return p
	}
	p.Progress = Progress{Outcome: p.Outcome, AgeS: p.AgeS, TargetKW: convert(c.Request, part, part.KW)}
	if p.Confirmed {
		return p
	}
	p.Reason = cmp.Or(site.Trouble, refusal, "it does not have its part yet")
	if p.Outcome != "" {
		p.Reason = fmt.Sprintf("its part is %s there", p.Outcome)
	}
	if !started {
		return p
	}
	if c.LimitKW != nil && site.Summary != nil { // Nothing holds it down, so all that it has risen by counts against the ceiling.
		p.DeliveredKW = min(part.BaselineKW-site.Summary.PowerKW, 0)
	}
	p.ShortfallKW = max(p.TargetKW-p.DeliveredKW, 0)
	return p
}
