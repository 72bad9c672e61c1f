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
	// Parts has those that the peer gave, by its ids, until their own ends.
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
}

// Summarize describes a site to the site giver.
func Summarize(status *planner.Status, state *command.State, giver string, now time.Time) Summary {
	summary := Summary{
		State: status.State, PowerKW: status.PowerKW, BaselineKW: status.NextBaselineKW(),
		AvailableKW: status.AvailableKW, AvailableAloneKW: status.AvailableAloneKW, Parts: map[string]Progress{},
	}
	for i := range state.Commands {
		c := &state.Commands[i]
		from, id, isPart := c.PartOf()
		if !isPart || from != giver || c.SinceStartS(now) > c.ForS {
			continue
		}
		progress := Progress{Outcome: c.Outcome}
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
		summary.Parts[id] = progress
	}
	return summary
}

// Validate refuses figures that no site has, since they come from another.
func (s *Summary) Validate() error {
	figures := []float64{s.PowerKW, s.BaselineKW, s.AvailableKW, s.AvailableAloneKW}
	for _, part := range s.Parts {
		figures = append(figures, part.TargetKW, part.DeliveredKW, part.ShortfallKW)
	}
	if slices.ContainsFunc(figures, func(kw float64) bool { return !(math.Abs(kw) <= command.MaxKW) }) {
		return errors.New("it gives figures that are out of range")
	}
	return nil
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

// Judge counts nothing as delivered that a site has not just confirmed. Once the command has started, such a part is a shortfall.
// refusals has why each site last failed to take its part, if it did.
func Judge(c command.Command, sites []Site, refusals map[string]string) Standing {
	standing := Standing{Command: c}
	for _, part := range c.Parts {
		site := Site{Trouble: "it is no longer a peer"}
		if at := slices.IndexFunc(sites, func(s Site) bool { return s.Name == part.Site }); at >= 0 {
			site = sites[at]
		}
		p := PartStanding{Part: part}
		if site.Summary != nil && site.Trouble == "" {
			p.Progress = site.Summary.Parts[c.ID]
		}
		p.Confirmed = p.Outcome == command.Active || p.Outcome == command.Scheduled
		if p.Outcome != command.Active {
			p.Progress = Progress{Outcome: p.Outcome, TargetKW: convert(c.Request, part, part.KW)}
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
