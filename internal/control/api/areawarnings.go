package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// leastShownKW is the least shortfall that is not written as 0.0 kW.
const leastShownKW = 0.05

// ownStandings judges the calls that this site took, by the sites' last summaries. Other sites warn of their own calls.
func (s *Server) ownStandings() (standings []area.Standing, sites []area.Site) {
	s.areas.mu.Lock()
	for _, site := range s.areas.heard {
		if site.Trouble == "" || site.Name != s.SiteName() { // A follower gets no figures from itself.
			sites = append(sites, site.Site)
		}
	}
	s.areas.mu.Unlock()
	return slices.DeleteFunc(s.standings(sites), func(s area.Standing) bool { return s.Command.Origin.Giver != "" }), sites
}

// AreaShortfallKW adds up the shortfalls of the calls that this site took.
func (s *Server) AreaShortfallKW() (kw float64) {
	standings, _ := s.ownStandings()
	for _, standing := range standings {
		kw += standing.ShortfallKW
	}
	return kw
}

// areaWarning warns of what is amiss with calls for areas, by the sites' last summaries.
func (s *Server) areaWarning() error {
	standings, sites := s.ownStandings()
	lines := append(s.areas.clockWarnings(), s.endWarnings()...)
	for _, standing := range standings {
		lines = append(lines, s.callWarnings(standing, sites)...)
	}
	known := func(id string) bool {
		_, err := s.cfg.Ledger.Command(id)
		return !errors.Is(err, command.ErrNotFound)
	}
	for _, site := range sites {
		for _, id := range site.Unrecorded(s.SiteName(), known) {
			lines = append(lines, fmt.Sprintf("%s holds a part of %s, which this site gave and has no record of: give it again here, or release it there",
				site.Name, id))
		}
	}
	if lines == nil {
		return nil
	}
	slices.Sort(lines)
	return errors.New(strings.Join(lines, "; "))
}

// endWarnings names the sites that may hold, or start, their parts of calls that have ended. Such a site has failed to take
// the withdrawal, or the part of the call's replacement, which comes first.
func (s *Server) endWarnings() (lines []string) {
	type held struct{ site, id string }
	failures, texts, now := map[string]string{}, map[held]string{}, s.now()
	const ended = "%s may still hold its part of %s, which has ended"
	s.areas.mu.Lock()
	for ack, failure := range s.areas.sending {
		failures[ack.Site] = max(failures[ack.Site], failure)
		if failure != "" && ack.Withdrawn {
			texts[held{ack.Site, ack.ID}] = fmt.Sprintf(ended, ack.Site, ack.ID)
		}
	}
	s.areas.mu.Unlock()
	s.cfg.Ledger.View(func(state *command.State) {
		for i := range state.AreaCommands {
			c := &state.AreaCommands[i]
			for _, site := range c.Unconfirmed(now) {
				switch key := (held{site, c.CallID()}); {
				case failures[site] == "":
				case !slices.Contains(c.Sites(), site):
					texts[key] = fmt.Sprintf("%s, which took the call %s, has yet to hear of its end", site, key.id)
				case now.Before(c.Start):
					texts[key] = fmt.Sprintf("%s may still start its part of %s at %s, although that call is cancelled",
						site, key.id, c.Start.Format(time.RFC3339))
				default:
					texts[key] = fmt.Sprintf(ended, site, key.id)
				}
			}
		}
	})
	for key, text := range texts {
		lines = append(lines, text+": "+failures[key.site])
	}
	return lines
}

// clockWarnings names the sites whose time is not this site's.
func (a *areas) clockWarnings() (lines []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, site := range a.heard {
		if site.ahead.Abs() > command.SkewS*time.Second+askTimeout && time.Since(site.askedAt) < 2*watchPeriod {
			lines = append(lines, fmt.Sprintf("the clocks of the site %s are %+.0f s from this site's, and it times its parts of calls by them",
				name, site.ahead.Seconds()))
		}
	}
	return lines
}

// callWarnings tells of the parts of a call that their sites have not taken, do not confirm or are not delivering.
func (s *Server) callWarnings(standing area.Standing, sites []area.Site) (lines []string) {
	c, refusals := standing.Command, s.areas.refusals(standing.Command.ID)
	sinceStart := s.now().Sub(c.Start)
	if sinceStart < 0 && -sinceStart < c.Real(nearS) {
		if warning := area.OutOfReach(c.Request, s.areas.heardIn(c.Area)); warning != "" {
			lines = append(lines, c.ID+" is due soon, and "+warning)
		}
	}
	for _, part := range standing.Parts {
		silent := slices.ContainsFunc(sites, func(site area.Site) bool { return site.Name == part.Site && site.Trouble != "" })
		// Its summary may be from before it had this revision, or from before the start. Only an eased part is held back for long.
		early := part.Outcome == "" || (part.Durable || !part.Eased) && part.HeldRevision < part.Revision && part.Outcome == command.Active ||
			part.AgeS < 0 && sinceStart.Abs() < watchPeriod+askTimeout
		switch {
		case !part.Durable && refusals[part.Site] != "":
			lines = append(lines, fmt.Sprintf("%s has not taken its part of %s: %s", part.Site, c.ID, refusals[part.Site]))
		case early && !silent:
		case part.ShortfallKW >= leastShownKW:
			lines = append(lines, fmt.Sprintf("%s counts as %.1f kW short of its part of %s: %s",
				part.Site, part.ShortfallKW, c.ID, cmp.Or(part.Reason, "it gives no reason")))
		case !part.Confirmed:
			lines = append(lines, fmt.Sprintf("%s does not confirm its part of %s: %s", part.Site, c.ID, part.Reason))
		}
	}
	return lines
}
