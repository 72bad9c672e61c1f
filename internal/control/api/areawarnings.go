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
	lines := s.areas.warnings()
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

// warnings names the sites that have not taken a withdrawal, and those whose time is not this site's.
func (a *areas) warnings() (lines []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for ack, failure := range a.sending {
		if failure != "" && ack.Withdrawn {
			lines = append(lines, fmt.Sprintf("%s may still hold its part of %s, which has ended: %s", ack.Site, ack.ID, failure))
		}
	}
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
