package api_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

var fleetSeeds = flag.Uint64("fleet-seeds", longtest.Seeds[uint64](10), "how many random histories of calls for an area to play")

// history is a fleet's operators, with what they have been told.
type history struct {
	t     *testing.T
	dice  *rand.Rand
	sites []*apitest.Site
	// calls has, by full name, each call as it was acknowledged. ended has those whose release or replacement was.
	calls map[string]givenCall
	ended map[string]bool
	// cancelled has those whose release was acknowledged as coming before their start.
	cancelled map[string]bool
	// declined has, by site and full name, the parts that their own operators released.
	declined map[[2]string]bool
	// recoverSite recovers backedUp from an old copy. It takes no calls or releases, since a recovery may lose those.
	backedUp    *apitest.Site
	recoverSite func()
}

type givenCall struct {
	command.Command
	giver *apitest.Site
}

// Calls, replacements and releases are given at any site, among lost givers, partitions, recoveries and wrong clocks.
func TestEachSiteComesToHoldWhatWasLastAcknowledged(t *testing.T) {
	for seed := range *fleetSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHistory(t, seed)
				for range 50 {
					h.step()
					time.Sleep(time.Duration(h.dice.IntN(3000)) * time.Millisecond)
				}
				h.endFaults()
				time.Sleep(30*time.Second + 100*time.Millisecond)
				h.checkHoldings()
				h.checkWarnings()
			})
		})
	}
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{
		t: t, dice: rand.New(rand.NewPCG(seed, 0)), sites: apitest.NewFleet(t, "east-1", "south-1", "south-2", "south-3"),
		calls: map[string]givenCall{}, ended: map[string]bool{}, cancelled: map[string]bool{}, declined: map[[2]string]bool{},
	}
	h.backedUp = h.sites[3]
	h.recoverSite = h.backedUp.BackUp()
	return h
}

func (h *history) endFaults() {
	for _, s := range h.sites {
		s.CutOff.Store(false)
		if s.Skew.Store(0); !s.Up() {
			s.Reboot(0)
		}
	}
}

func (h *history) step() {
	s := h.sites[h.dice.IntN(len(h.sites))]
	roll := h.dice.IntN(14)
	h.t.Log(time.Now().UTC().Format(time.TimeOnly), s.Site, "up:", s.Up(), "cut off:", s.CutOff.Load(), "skew:", time.Duration(s.Skew.Load()), "roll:", roll)
	switch {
	case !s.Up():
		s.Reboot(0)
	case roll == 0:
		s.Halt()
	case roll == 1:
		s.CutOff.Store(true)
	case roll == 2 && s.OpenParts() != nil: // With no command to lose, a site doubts the correction for a quarter of an hour.
		s.Reboot(3 * time.Hour)
	case roll < 5:
		s.CutOff.Store(false)
		s.Skew.Store(0)
		time.Sleep(time.Second)
	case roll < 7:
		h.checkFigures(s)
	case s == h.backedUp && roll < 10:
		h.recoverSite = s.BackUp()
	case s == h.backedUp:
		h.recoverSite()
	case roll < 11 && s.Skew.Load() == 0:
		h.call(s)
	default:
		h.release(s, h.pick())
	}
}

func (h *history) pick() (name string) {
	if names := slices.Sorted(maps.Keys(h.calls)); names != nil {
		name = names[h.dice.IntN(len(names))]
	}
	return name
}

// call takes its id from a few, so that sites share them.
func (h *history) call(at *apitest.Site) {
	request := cut(fmt.Sprint("call-", h.dice.IntN(8)), float64(300+h.dice.IntN(2000)), 3600)
	request.Area, request.Alongside = "south", true
	if h.dice.IntN(3) == 0 {
		request.StartAt = time.Now().Add(10 * time.Second)
	}
	if earlier := h.calls[h.pick()]; earlier.giver == at {
		request.Replaces = earlier.ID
	}
	result, err := at.Operator().Curtail(h.t.Context(), request)
	h.t.Log("call", request.ID, "from", request.StartAt, "replaces", request.Replaces, err)
	if err == nil {
		h.calls[request.ID+"@"+at.Site] = givenCall{result.Command, at}
	}
}

func (h *history) release(at *apitest.Site, name string) {
	released, err := at.Operator().Release(h.t.Context(), name)
	if h.t.Log("release", name, released.Outcome, err); err != nil {
		return
	}
	h.ended[name], h.cancelled[name] = true, h.cancelled[name] || released.Outcome == command.Cancelled
	for _, part := range released.Parts {
		s := h.site(part.Site)
		if unheard := s == h.backedUp && (s.CutOff.Load() || at.CutOff.Load()); part.Withdrawn && s.Up() && !unheard {
			assert.NotContains(h.t, held(s), name, "%s is said to have ended its part", s.Site)
		}
	}
}

func (h *history) site(name string) *apitest.Site {
	return h.sites[slices.IndexFunc(h.sites, func(s *apitest.Site) bool { return s.Site == name })]
}

// held has a site's open parts, by their calls' full names.
func held(s *apitest.Site) map[string][]command.Command {
	parts := map[string][]command.Command{}
	for _, part := range s.OpenParts() {
		name := part.Origin.ID + "@" + part.Origin.Giver
		parts[name] = append(parts[name], part)
	}
	return parts
}

// checkFigures holds a site to claiming nothing for a part that is not in force.
func (h *history) checkFigures(at *apitest.Site) {
	inForce := map[string]bool{}
	look := func() {
		for _, s := range h.sites {
			if s.Up() {
				for name, parts := range held(s) {
					inForce[s.Site+name] = inForce[s.Site+name] || parts[0].Outcome == command.Active
				}
			}
		}
	}
	look()
	view, err := at.Operator().Fleet(h.t.Context())
	require.NoError(h.t, err)
	look()
	for _, standing := range view.Commands {
		for _, part := range standing.Parts {
			if c := standing.Command; c.Outcome == command.Active && !inForce[part.Site+c.FullName(at.Site)] {
				assert.LessOrEqual(h.t, part.DeliveredKW, 0.0)
				assert.InDelta(h.t, part.KW, part.ShortfallKW, 0.01)
			}
		}
	}
}

func (h *history) checkHoldings() {
	for name, call := range h.calls {
		now, err := call.giver.Operator().Command(h.t.Context(), call.ID)
		require.NoError(h.t, err)
		next := now.EndedBy + "@" + call.giver.Site
		replaced := now.Outcome == command.Replaced && h.calls[next].Replaces == call.ID && (!h.cancelled[next] || !now.Started())
		whole := true
		stands, sumKW := !h.ended[name] && !replaced, 0.0
		assert.Equal(h.t, stands, now.Open(), "%s is %s", name, now.Outcome)
		for _, s := range h.sites[1:] {
			if parts := held(s)[name]; !stands {
				assert.Empty(h.t, parts, "%s at %s", name, s.Site)
			} else if h.declined[[2]string{s.Site, name}] {
				assert.Empty(h.t, parts, "%s at %s", name, s.Site)
				whole = false
			} else if assert.Len(h.t, parts, 1, "%s at %s", name, s.Site) {
				assert.Equal(h.t, call.End, parts[0].End)
				sumKW += parts[0].SizeKW()
			}
		}
		if stands && whole { // A step of evening the parts out may be under way.
			assert.GreaterOrEqual(h.t, sumKW, call.SizeKW()-0.01, name)
			assert.LessOrEqual(h.t, sumKW, 1.05*call.SizeKW()+0.01, name)
		}
	}
}

func (h *history) checkWarnings() {
	for _, s := range h.sites {
		status, err := s.Operator().Status(h.t.Context())
		require.NoError(h.t, err)
		assert.Empty(h.t, status.Warnings, s.Site)
	}
}

func TestASiteCoversForAGiverThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := apitest.NewFleet(t, "south-1", "south-2")
		giver, other := sites[0], sites[1]
		const wholeKW = 0.8 * apitest.AvailableKW
		_, err := giver.Operator().Curtail(t.Context(), command.Request{ID: "call", Area: "south", CutKW: new(wholeKW), ForS: 3600})
		require.NoError(t, err)
		cutAfter := func(wait time.Duration) float64 {
			time.Sleep(wait)
			kw, _ := other.CutKW()
			return kw
		}
		require.InDelta(t, wholeKW/2, cutAfter(20*time.Second), 0.01)
		giver.CutOff.Store(true)
		assert.InDelta(t, wholeKW, cutAfter(4*time.Second), 0.01, "the giver can cut nothing alone")
		giver.CutOff.Store(false)
		otherKW := cutAfter(2 * time.Second)
		giverKW, _ := giver.CutKW()
		assert.InDelta(t, wholeKW, giverKW+otherKW, 0.01, "the giver's division holds again")
	})
}
