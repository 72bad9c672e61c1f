package api

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/area"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// Peers is the way to other sites' leaders.
type Peers interface {
	// Locations has this site's and its peers', as the config now gives them.
	Locations() (here fleet.Location, peers []fleet.Location)
	Summary(ctx context.Context, site string) (area.Summary, error)
	// Deliver returns nil once the site's ledger has the delivery.
	Deliver(ctx context.Context, delivery command.Delivery) error
	// Evidence reads a page of a site's record of its part.
	Evidence(ctx context.Context, site string, ask area.EvidenceAsk) (Evidence, error)
}

// These are in real time. A call that waits for both still ends within a forwarded request's patience.
const (
	askTimeout = time.Duration(area.AskS * float64(time.Second))
	// durableWait is how long a reply waits for sites to acknowledge.
	durableWait = 1500 * time.Millisecond
)

// areas is what a controller holds in memory about other sites. None of it is needed to deliver a part.
type areas struct {
	// dividing guards watch. It is also held from reading the command that a new one replaces until the new one is recorded.
	dividing sync.Mutex
	watch    area.Watch
	cover    area.Cover
	// wake makes runDeliveries read the ledger at once.
	wake chan struct{}

	mu    sync.Mutex
	heard map[string]heard
	// sending has the deliveries that are under way, with the last failure of each, or "".
	sending map[command.Ack]string
	// strays has the withdrawals that the last comparison with the sites found to be needed, less those since taken.
	strays []command.Delivery
}

// heard is what is known of a site, with the time at which it was last asked.
type heard struct {
	area.Site
	askedAt time.Time
	// ahead is how far its time was ahead of this site's, or 0 if it did not say.
	ahead time.Duration
}

// submitForArea records a command and its division. Only then does any site hear of it.
func (s *Server) submitForArea(ctx context.Context, entry command.Entry, request command.Request) (command.Result, error) {
	if err := request.ValidateForArea(); err != nil {
		return command.Result{}, err
	}
	receivedS := s.cfg.Clock.NowS()
	if !s.awaitPlanning(&entry) {
		return command.Result{}, ledger.ErrNotLeader
	}
	entry.Submit = &request
	var sites []area.Site
	if _, unknown := s.cfg.Ledger.Command(request.ID); unknown != nil { // a repeat stands, whatever has become of its area
		if sites = s.askSites(ctx, request.Area); len(sites) == 0 {
			entry.Refusal = command.RefusalOf(fmt.Errorf("%w: area is %q, but neither this site nor any of its peers is in it", command.ErrInvalid, request.Area))
		}
	}
	s.areas.dividing.Lock()
	if len(sites) > 0 {
		entry.Parts = s.divide(request, sites)
		entry.Refusal = command.RefusalOf(area.CheckUnused(command.PartID(s.SiteName(), request.ID), sites))
		if request.StartAt.After(s.now()) {
			entry.Warning = area.OutOfReach(request, sites)
		}
	}
	result, err := s.changeSince(ctx, receivedS, entry)
	s.areas.dividing.Unlock()
	if err != nil {
		return result, err
	}
	if c := result.Command; !result.Repeat {
		s.cfg.Log.Info("command recorded", "id", c.ID, "by", entry.By, "area", c.Area, "start", c.Start, "end", c.End, "parts", c.Parts)
	}
	result.Command = s.awaitParts(ctx, result.Command)
	return result, nil
}

// CallPreview is what a call for an area would do, by what sites last said.
type CallPreview struct {
	// Parts is nil if no site is known in the area.
	Parts []command.Part
	// Warning says why it looks out of reach.
	Warning string
	// Held has the ids of the parts that the area's sites hold already, but for those of the call that it replaces.
	Held []string
}

// PreviewCall divides a request without recording it.
func (s *Server) PreviewCall(request command.Request) CallPreview {
	sites := s.areas.heardIn(request.Area)
	if sites == nil {
		return CallPreview{}
	}
	replaced := command.PartID(s.SiteName(), request.Replaces)
	held := slices.DeleteFunc(area.HeldIDs(sites), func(id string) bool { return id == replaced })
	return CallPreview{s.divide(request, sites), area.OutOfReach(request, sites), held}
}

func (s *Server) divide(request command.Request, sites []area.Site) []command.Part {
	earlier, now := command.Command{}, s.now()
	s.cfg.Ledger.View(func(state *command.State) { earlier, _ = state.Superseded(request, now) })
	parts := area.Divide(request, sites, earlier.Parts)
	area.Outrank(parts, command.PartID(s.SiteName(), request.ID), sites)
	return parts
}

// heardIn returns what the sites of an area last said.
func (a *areas) heardIn(name string) (sites []area.Site) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, site := range slices.Sorted(maps.Keys(a.heard)) {
		if a.heard[site].Area == name {
			sites = append(sites, a.heard[site].Site)
		}
	}
	return sites
}

// awaitParts waits up to durableWait for every site to acknowledge its part of a command, and the end of the one that it
// replaces. It returns the command as it then is.
func (s *Server) awaitParts(ctx context.Context, c command.Command) command.Command {
	const pollPeriod = 10 * time.Millisecond
	select {
	case s.areas.wake <- struct{}{}:
	default:
	}
	for giveUp := time.Now().Add(durableWait); ; time.Sleep(pollPeriod) {
		owed := slices.ContainsFunc(s.owed(), func(d command.Delivery) bool {
			return d.Origin.Giver == c.Origin.Giver && (d.Request.ID == c.CallID() || d.ReplacedBy == c.ID || d.Withdraw && d.Request.ID == c.Replaces)
		})
		s.cfg.Ledger.View(func(state *command.State) {
			if now, err := state.Find(c.ID); err == nil {
				c = now
			}
		})
		if !owed || ctx.Err() != nil || !time.Now().Before(giveUp) {
			return s.AsConfirmed(c)
		}
	}
}

// AsConfirmed returns a call whose parts are Withdrawn only at the sites that are known not to hold them. A site that once
// confirmed the end may hold its part again, after a recovery, and none holds one after the call's own end.
func (s *Server) AsConfirmed(c command.Command) command.Command {
	if c.EndedBy == "" {
		return c
	}
	unconfirmed := c.Unconfirmed(s.now())
	s.areas.mu.Lock()
	defer s.areas.mu.Unlock()
	for _, d := range s.areas.strays {
		if d.Request.ID == c.CallID() && d.Origin.Giver == c.Origin.Giver {
			unconfirmed = append(unconfirmed, d.Site)
		}
	}
	c.Parts = slices.Clone(c.Parts)
	for i, part := range c.Parts {
		c.Parts[i].Withdrawn = !slices.Contains(unconfirmed, part.Site)
	}
	return c
}

// SiteName is empty if the site is in no fleet.
func (s *Server) SiteName() string {
	if s.cfg.Peers == nil {
		return ""
	}
	here, _ := s.cfg.Peers.Locations()
	return here.Site
}

// TakePart records a delivery from a site, if this controller leads.
func (s *Server) TakePart(ctx context.Context, from fleet.Location, delivery command.Delivery) error {
	entry, err := delivery.Entry(from.Site, from.Area)
	if err != nil {
		return err
	}
	now := s.now()
	entry.TriedAt, entry.CallEnd = delivery.FirstTry(now), entry.CallEnd.HeardFrom(from.Site, delivery.SentAt(), now)
	if giver := entry.Origin.Giver; giver == s.SiteName() && giver != from.Site {
		// The end of this site's call may have been given at another site, or have been lost here in a recovery.
		if call, unknown := s.cfg.Ledger.Command(entry.Origin.ID); unknown == nil && call.Origin.Giver == "" && call.Area == from.Area {
			if earlier := entry.Origin.RecordedAt; !earlier.IsZero() && earlier.Before(call.RecordedAt) && call.NeverTakenBy(from.Site) {
				return fmt.Errorf("%w: %s has since taken another call with that id, which must be released there", command.ErrConflict, giver)
			}
			if s.cfg.Ledger.View(func(state *command.State) { err = state.CheckEnding(call, entry.CallEnd, now) }); err != nil {
				return err
			}
			if _, err := s.release(ctx, command.Entry{By: entry.By, CallEnd: entry.CallEnd}, call.ID); err != nil || !slices.Contains(call.Sites(), giver) {
				return err
			}
		}
	}
	_, err = s.submit(ctx, entry, *entry.Submit)
	return err
}

// Summary describes this site to its peers, if this controller leads.
func (s *Server) Summary(ctx context.Context) (summary area.Summary, err error) {
	if s.cfg.Ledger.Confirm(ctx) != nil {
		return summary, ledger.ErrNotLeader
	}
	account := s.cfg.Site.Account()
	if account.State == "" || account.Leaderless {
		return summary, ledger.ErrNotLeader
	}
	status := account.Shown()
	s.cfg.Ledger.View(func(state *command.State) { summary = area.Summarize(&status, state, s.now()) })
	return summary, nil
}

// askSites asks the sites of an area, or all of them if that is empty. This site comes first.
func (s *Server) askSites(ctx context.Context, inArea string) []area.Site {
	if s.cfg.Peers == nil {
		return nil
	}
	here, peers := s.cfg.Peers.Locations()
	locations := slices.DeleteFunc(append([]fleet.Location{here}, peers...), func(l fleet.Location) bool {
		return l.Site == "" || inArea != "" && l.Area != inArea
	})
	// A caller that gives up must not make sites seem silent to others.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer cancel()
	sites, askedAt := make([]area.Site, len(locations)), time.Now()
	var asking sync.WaitGroup
	for i, location := range locations {
		ask := s.cfg.Peers.Summary
		if location == here {
			ask = func(ctx context.Context, _ string) (area.Summary, error) { return s.Summary(ctx) }
		}
		asking.Go(func() {
			summary, err := ask(ctx, location.Site)
			sites[i] = s.areas.note(location, askedAt, s.now(), &summary, err)
		})
	}
	asking.Wait()
	return sites
}

// note keeps the outcome of an ask, unless a later one has come back first. It returns what is then known of the site.
func (a *areas) note(location fleet.Location, askedAt, siteTime time.Time, summary *area.Summary, err error) area.Site {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := a.heard[location.Site]
	if last.askedAt.After(askedAt) {
		return last.Site
	}
	if err == nil {
		err = summary.Validate()
	}
	site := heard{Site: area.Site{Name: location.Site, Area: location.Area, Summary: summary}, askedAt: askedAt}
	if err != nil {
		site.Summary, site.Trouble = last.Summary, err.Error()
	} else if time.Since(askedAt) <= askTimeout {
		site.ahead = time.UnixMilli(summary.AtUnixMS).Sub(siteTime)
	}
	a.heard[location.Site] = site
	return site.Site
}

// Fleet is the body of GET /v1/fleet.
type Fleet struct {
	At time.Time `json:"at"`
	// Sites has this one, and then its peers.
	Sites []FleetSite `json:"sites"`
	// Commands has the open ones for areas that this site took, or in which it was given a part.
	Commands []area.Standing `json:"commands"`
}

// FleetSite has figures, or else the reason for none.
type FleetSite struct {
	Site string `json:"site"`
	Area string `json:"area"`
	*area.Summary
	Trouble string `json:"trouble,omitempty"`
}

func (s *Server) getFleet(r *http.Request) (int, any, error) {
	sites := s.askSites(r.Context(), "")
	reply := Fleet{At: s.now(), Sites: []FleetSite{}, Commands: s.standings(sites)}
	for _, site := range sites {
		if site.Trouble != "" {
			site.Summary = nil
		}
		reply.Sites = append(reply.Sites, FleetSite{site.Name, site.Area, site.Summary, site.Trouble})
	}
	return http.StatusOK, reply, nil
}

// Fleet reads how all sites stand.
func (c *Client) Fleet(ctx context.Context) (Fleet, error) {
	return call[Fleet](ctx, c, http.MethodGet, "/v1/fleet", nil)
}

func (s *Server) standings(sites []area.Site) (standings []area.Standing) {
	here, now := s.SiteName(), s.now()
	s.cfg.Ledger.View(func(state *command.State) { standings = area.Standings(state, here, sites, s.areas.refusals, now) })
	return standings
}
