package feed

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// Options are what every end of the feed needs.
type Options struct {
	Clock clock.Clock
	// Identity also gives the node its name.
	Identity *pki.Identity
	// Dialer may be nil.
	Dialer *net.Dialer
	// Controllers are the feed addresses to stream to. A voting controller leaves
	// it empty and calls Hub.Follow.
	Controllers []string
	// Voters are the feed addresses to which a node carries its neighbours' renewals of their certificates.
	Voters []string
	// StateDir, if set, is a cache. A router keeps its roster and plan there, so that it can serve if it restarts
	// while every controller is down. A gate notes there which changes its plan had. A hub keeps the leader's memory there.
	StateDir string
	Log      *slog.Logger
	// About, if set, is told to the leader each second.
	About func() report.About
	// Revoked, if set, takes each plan's list of revoked tokens in the place of Identity.
	Revoked func(pki.Revocations)
	// Shared is for a process that runs many nodes. It may be nil.
	Shared *Shared
}

// holder keeps the newest plan, whichever way it came.
//
// Invariants: a published View is never modified. The version of its plan falls only by a correction, and a plan never
// replaces one that has a change which it lacks.
type holder struct {
	Options
	trust trust
	// changed tells the holder's owner of a new view.
	changed func(*View)
	unsaved signal
	// unwritten has the names of the files whose last save failed.
	unwritten sync.Map
	// saved is the plan that a router found on its disk, or the little that a gate keeps of one.
	saved        atomic.Pointer[savedPlan]
	leadersStage atomic.Uint32
	lingering    lingering
	// unplanned is the last kindRevoked that a controller has made or a relay has taken, until there is a plan.
	unplanned atomic.Pointer[signedRevocations]

	mu   sync.Mutex // orders changes of view
	view atomic.Pointer[View]
}

func newHolder(options Options, changed func(*View)) *holder {
	if options.Log == nil {
		options.Log = slog.Default()
	}
	h := &holder{Options: options, trust: trust{options.Identity}, changed: changed, unsaved: newSignal()}
	if h.Revoked == nil {
		h.Revoked = h.takeRevocations
	}
	h.view.Store(&View{})
	return h
}

// View returns what is held now.
func (h *holder) View() *View { return h.view.Load() }

// LeadersStage says how far the signer of the last plan has come in a change of the site's authority.
func (h *holder) LeadersStage() pki.Stage { return pki.Stage(h.leadersStage.Load()) }

// change publishes the view that edit makes of the current one, if edit returns true.
func (h *holder) change(edit func(*View) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.View()
	next := *before
	if !edit(&next) {
		return
	}
	h.view.Store(&next)
	if next.roster != nil && next.whole != nil && (next.roster != before.roster || before.whole == nil) {
		h.unsaved.raise()
	}
	h.changed(&next)
}

// take handles the frames that carry a plan and its preamble.
func (h *holder) take(k kind, payload []byte, ahead *preamble) (err error) {
	switch k {
	case kindPlan:
		return h.takePlan(payload, ahead)
	case kindRoster:
		ahead.roster, err = h.Shared.unpackRoster(payload)
	case kindFirstRoster:
		return h.takeFirstRoster(payload)
	case kindRevoked:
		return h.takeUnplanned(payload)
	case kindLoads:
		ahead.loads, err = patched(ahead.loads, payload)
		ahead.freshLoads = true
	case kindDetail:
		err = ahead.applyPatch(h.Shared)
		ahead.patch = payload
	case kindExcerpt:
		ahead.excerpt, err = decode[*plan.Excerpt](payload)
	case kindKinds:
		return h.takeKinds(payload)
	case kindSeat:
		var seat plan.Seat
		seat, err = decode[plan.Seat](payload)
		ahead.seat = &seat
	default: // a frame from a later release
	}
	return err
}

// takeFirstRoster takes a roster that no plan vouches for, unless one is held already.
func (h *holder) takeFirstRoster(packed []byte) error {
	roster, err := unpackRoster(packed)
	h.change(func(view *View) bool {
		if err != nil || view.roster != nil {
			return false
		}
		view.setRoster(roster)
		return true
	})
	return err
}

// takeKinds leaves the table packed on a hub, which only passes it on.
func (h *holder) takeKinds(packed []byte) (err error) {
	var table *estimate.Table
	if h.Identity.Role == pki.Router {
		table, err = unpack[*estimate.Table](packed)
	}
	h.change(func(view *View) bool {
		view.Kinds, view.kinds = table, &packedKinds{packed}
		return err == nil
	})
	return err
}

// takePlan accepts a plan that is newer than the one held, and that a controller signed. An older plan is ignored
// unchecked.
func (h *holder) takePlan(aged []byte, ahead *preamble) error {
	version, ageS, err := peekPlan(aged)
	if err != nil {
		return err
	}
	madeAtS, excerpt := h.Clock.NowS()-ageS, ahead.excerpt
	ahead.excerpt = nil
	isNews := func(view *View) bool {
		if excerpt != nil {
			return h.Identity.Role == pki.Gate && version.Compare(view.Held.Version()) > 0
		}
		return version.Compare(view.wholeVersion()) > 0
	}
	var install func(*View) bool
	if isNews(h.View()) {
		signed, err := h.Shared.verifyOutline(h.trust, aged[ageBytes:])
		if err == nil {
			install, err = h.open(signed, madeAtS, ahead, excerpt)
		}
		if err != nil {
			return err
		}
	}
	if h.Identity.Role == pki.Gate {
		ahead.detail, ahead.patch = nil, nil // a gate's details come whole
	}
	h.change(func(view *View) bool {
		taken := install != nil && isNews(view)
		if taken && !install(view) {
			return false
		}
		return view.Held.Plan != nil && ahead.applyTo(view, version, madeAtS) || taken
	})
	return nil
}

// open decodes a plan, and returns a function that installs it in a view. That function reports false if it refuses the
// plan.
func (h *holder) open(signed *outline, madeAtS float64, ahead *preamble, excerpt *plan.Excerpt) (func(*View) bool, error) {
	unlessItForgets := func(install func(*View)) func(*View) bool {
		return func(view *View) bool {
			if h.forgets(view, signed.Plan) {
				return false
			}
			install(view)
			h.leadersStage.Store(uint32(signed.Stage))
			h.Revoked(signed.Revoked)
			h.unplanned.Store(nil)
			return true
		}
	}
	if excerpt != nil {
		brief, err := signed.withExcerpt(excerpt)
		return unlessItForgets(func(view *View) {
			view.Held, view.slotCount = plan.Held{Plan: brief, MadeAtS: madeAtS}, signed.SlotCount
		}), err
	}
	if err := ahead.applyPatch(h.Shared); err != nil {
		return nil, err
	}
	whole, err := h.Shared.whole(signed, ahead.detail)
	return unlessItForgets(func(view *View) { view.setPlan(whole, madeAtS) }), err
}

// forgets reports whether next lacks a change, such as a command, that the held plan has. Before a node's first plan,
// next is compared with the saved plan. Such a plan comes from controllers that were restored from a backup.
func (h *holder) forgets(view *View, next *plan.Plan) bool {
	if saved := h.saved.Load(); saved != nil && view.Held.Version() == (plan.Version{}) {
		return next.Forgets(saved.Plan)
	}
	return next.Version.Compare(view.Held.Version()) > 0 && next.Forgets(view.Held.Plan)
}

// appendWhole appends a view's whole plan. The detail is a patch from base, which is what the peer holds, or nil.
func (h *holder) appendWhole(frames []byte, view *View, base *table) []byte {
	return h.appendOutline(appendFrame(frames, kindDetail, view.whole.detail.patchFrom(base)), view)
}

// appendExcerpt appends the outline and a gate's own slots. A gate that is not in the roster has a nil member, and no
// slots.
func (h *holder) appendExcerpt(frames []byte, view *View, member *plan.Member) []byte {
	var excerpt plan.Excerpt
	if member != nil {
		excerpt = view.whole.plan.Excerpt(member.FirstSlot, len(member.Instances))
	}
	return h.appendOutline(appendFrame(frames, kindExcerpt, encode(excerpt)), view)
}

func (h *holder) appendOutline(frames []byte, view *View) []byte {
	return appendFrame(frames, kindPlan, age(h.Clock.NowS()-view.wholeAtS), view.whole.bytes)
}
