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
	// Parts has the highest revision of each of its parts, by command.PartID, until their planned ends.
	Parts map[string]Progress `cbor:"parts" json:"-"`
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
}

func (p Progress) open() bool { return p.Outcome == command.Active || p.Outcome == command.Scheduled }

// Summarize describes a site to its peers.
func Summarize(status *planner.Status, state *command.State, now time.Time) Summary {
	summary := Summary{
		State: status.State, PowerKW: status.PowerKW, BaselineKW: status.NextBaselineKW(),
		AvailableKW: status.AvailableKW, AvailableAloneKW: status.AvailableAloneKW, AvailableWithNoticeKW: status.AvailableWithNoticeKW,
		Parts: map[string]Progress{},
	}
	for i := range state.Commands {
		c := &state.Commands[i]
		if !c.IsPart() || now.Sub(c.StartAt) > c.Real(c.ForS) {
			continue
		}
		progress := Progress{
			Outcome: c.Outcome, HeldKW: c.SizeKW(), HeldRevision: c.Origin.Revision, AgeS: c.SinceStartS(now), AllowedKW: c.Baseline.KW - c.TargetKW(),
		}
		if c.ID == status.CommandID {
			progress.TargetKW, progress.DeliveredKW = status.TargetKW, status.DeliveredKW
			if status.State == planner.Short {
				progress.ShortfallKW, progress.Reason = status.ShortfallKW, status.Reason
			}
		} else if c.Started() {
			progress.TargetKW, progress.DeliveredKW = c.TargetKW(), c.Baseline.KW-status.PowerKW
			if at := slices.IndexFunc(status.OthersShort, func(s planner.Shortfall) bool { return s.CommandID == c.ID }); at >= 0 {
				progress.ShortfallKW, progress.Reason = status.OthersShort[at].KW, status.OthersShort[at].Reason
			}
		}
		summary.Parts[command.PartID(c.Origin.Giver, c.Origin.ID)] = progress
	}
	return summary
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
	// Confirmed is set if the site has just said that the part is scheduled or in force.
	Confirmed bool `json:"confirmed"`
}

// Standings judges the open commands for areas that the site here took, and those of other sites in which it has a part.
// refusals gives why each site last failed to take its part of a command, if it did.
func Standings(state *command.State, here string, sites []Site, refusals func(id string) map[string]string, now time.Time) []Standing {
	standings := []Standing{}
	for _, c := range state.AreaCommands {
		if c.Open() {
			standings = append(standings, Judge(c, here, sites, refusals(c.ID)))
		}
	}
	for _, c := range state.Commands {
		if c.Open() && c.IsPart() && c.Origin.Giver != here {
			standings = append(standings, Judge(asSitesTell(c.Whole(now), sites), c.Origin.Giver, sites, nil))
		}
	}
	return standings
}

// asSitesTell fills in the division of a call that another site took. The sites that do not give their parts share the rest equally.
func asSitesTell(c command.Command, sites []Site) command.Command {
	var untold []*command.Part
	restKW := c.SizeKW()
	for i := range c.Parts {
		part, said := &c.Parts[i], Progress{}
		if summary := find(sites, part.Site).Summary; summary != nil {
			part.BaselineKW, said = summary.BaselineKW, summary.Parts[command.PartID(c.Origin.Giver, c.ID)]
		}
		part.KW, part.Revision, part.Durable, restKW = said.HeldKW, said.HeldRevision, said.Outcome != "", restKW-said.HeldKW
		if !part.Durable {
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
		site, p := find(sites, part.Site), PartStanding{Part: part}
		if site.answers() {
			p.Progress = site.Summary.Parts[command.PartID(giver, c.ID)]
		}
		p.Confirmed = p.open()
		if p.Outcome != command.Active {
			p.Progress = Progress{Outcome: p.Outcome, TargetKW: convert(c.Request, part, part.KW)}
		} else if deeperKW := convert(c.Request, part, part.KW) - convert(c.Request, part, p.HeldKW); deeperKW != 0 {
			p.TargetKW, p.ShortfallKW = p.TargetKW+deeperKW, max(p.ShortfallKW+deeperKW, 0)
			p.Reason = cmp.Or(refusals[part.Site], "it does not have its new part yet")
		}
		if !p.Confirmed {
			p.Reason = cmp.Or(site.Trouble, refusals[part.Site], "it does not have its part yet")
			if p.Outcome != "" {
				p.Reason = fmt.Sprintf("its part is %s there", p.Outcome)
			}
			if c.Outcome == command.Active {
				p.ShortfallKW = max(p.TargetKW, 0)
			}
		}
		standing.TargetKW += p.TargetKW
		standing.DeliveredKW += p.DeliveredKW
		standing.ShortfallKW += p.ShortfallKW
		standing.Parts = append(standing.Parts, p)
	}
	return standing
}
