package feed

import (
	"context"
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
	// StateDir, if set, is where the roster is kept, so that a router that
	// restarts while every controller is down can still find the gates. A hub
	// also keeps the leader's memory there. Losing it costs only time.
	StateDir string
	Log      *slog.Logger
	// OnChange, if set, gets each new View, in order. It must be quick.
	OnChange func(*View)
	// About, if set, is told to the leader each second.
	About func() report.About
	// Shared is for a process that runs many nodes. It may be nil.
	Shared *Shared
}

// View is what a node holds at one moment. It is never modified.
type View struct {
	// Held may have only a gate's own slots.
	Held plan.Held
	// Seat is set on gates, once the roster lists them.
	Seat plan.Seat
	// Roster is set on routers and hubs. The pointer changes when the roster does.
	Roster *plan.Roster
	// Loads belongs to Roster's numbering, and was current at LoadsAtS.
	Loads    plan.Loads
	LoadsAtS float64
	// Kinds is set on routers, which keep the last one for as long as no other comes.
	Kinds *estimate.Table

	// sealed is the newest whole plan, made at sealedAtS. Only on a gate can it be older than Held.
	sealed    *sealed
	sealedAtS float64
	// slotCount is that of the whole of Held.
	slotCount int
	roster    *packedRoster
	// loads is Loads as it is sent.
	loads *table
	kinds *packedKinds
}

type packedKinds struct{ bytes []byte }

// confirmedRoster is the roster, unless the plan held names another or there is no plan.
func (v *View) confirmedRoster() *packedRoster {
	if v.sealed == nil || v.sealed.Roster != v.roster.name() {
		return nil
	}
	return v.roster
}

func (v *View) setRoster(roster *packedRoster) {
	if v.roster != nil && v.roster.Numbering != roster.Numbering {
		v.Loads, v.loads = nil, nil
	}
	v.roster, v.Roster = roster, roster.Roster
}

// wholeVersion is that of the newest plan which the node could give a router.
func (v *View) wholeVersion() plan.Version {
	if v.sealed == nil {
		return plan.Version{}
	}
	return v.sealed.plan.Version
}

// setPlan takes a plan that is newer than any whole one held.
func (v *View) setPlan(p *sealed, madeAtS float64) {
	v.sealed, v.sealedAtS = p, madeAtS
	if p.plan.Version.Compare(v.Held.Version()) >= 0 {
		v.Held, v.slotCount = plan.Held{Plan: p.plan, MadeAtS: madeAtS}, p.SlotCount
	}
}

func (v *View) setLoads(loads *table, atS float64) {
	v.loads, v.LoadsAtS, v.Loads = loads, atS, convert[plan.Load](loads.bytes)
}

// preamble is what a stream has sent ahead of its next plan. It takes effect only
// together with a plan that it fits, so a stale hub cannot undo a newer roster.
type preamble struct {
	roster *packedRoster
	seat   *plan.Seat
	// detail and loads stay after their plan, for the next patches to start from. freshLoads and excerpt do not.
	detail, loads *table
	// patch has yet to be applied to detail. It waits, since its plan may be no news.
	patch      []byte
	freshLoads bool
	excerpt    *plan.Excerpt
}

func (b *preamble) applyPatch(shared *Shared) (err error) {
	if b.patch != nil {
		b.detail, err = shared.patched(b.detail, b.patch)
		b.patch = nil
	}
	return err
}

// holder keeps the newest plan, whichever way it came.
type holder struct {
	Options
	trust trust
	// changed tells the holder's owner of a new view.
	changed func(*View)
	unsaved signal

	mu   sync.Mutex // orders changes of view
	view atomic.Pointer[View]
}

func newHolder(options Options, changed func(*View)) *holder {
	if options.Log == nil {
		options.Log = slog.Default()
	}
	h := &holder{Options: options, trust: trust{options.Identity}, changed: changed, unsaved: newSignal()}
	h.view.Store(&View{})
	return h
}

// View returns what is held now.
func (h *holder) View() *View { return h.view.Load() }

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
	if next.roster != before.roster && next.sealed != nil {
		h.unsaved.raise()
	}
	h.changed(&next)
	if h.OnChange != nil {
		h.OnChange(&next)
	}
}

// take handles the frames that carry a plan and its preamble.
func (h *holder) take(k kind, payload []byte, ahead *preamble) (err error) {
	switch k {
	case kindPlan:
		return h.takePlan(payload, ahead)
	case kindRoster:
		ahead.roster, err = h.Shared.unpackRoster(payload)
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

// takePlan takes a plan if it is newer than the one held and a controller signed it. An older one costs next to nothing and is no error.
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
	var install func(*View)
	if isNews(h.View()) {
		if install, err = h.open(aged[ageBytes:], madeAtS, ahead, excerpt); err != nil {
			return err
		}
	}
	if h.Identity.Role == pki.Gate {
		ahead.detail, ahead.patch = nil, nil // a gate's details come whole
	}
	h.change(func(view *View) bool {
		taken := install != nil && isNews(view)
		if taken {
			install(view)
		}
		return view.Held.Plan != nil && ahead.applyTo(view, version, madeAtS) || taken
	})
	return nil
}

// open checks and decodes a plan, and returns the change that it makes to a view.
func (h *holder) open(data []byte, madeAtS float64, ahead *preamble, excerpt *plan.Excerpt) (func(*View), error) {
	signed, err := h.Shared.unseal(h.trust, data)
	if err != nil {
		return nil, err
	}
	if excerpt != nil {
		brief, err := signed.brief(excerpt)
		return func(view *View) {
			view.Held, view.slotCount = plan.Held{Plan: brief, MadeAtS: madeAtS}, signed.SlotCount
		}, err
	}
	if err := ahead.applyPatch(h.Shared); err != nil {
		return nil, err
	}
	whole, err := h.Shared.whole(signed, ahead.detail)
	return func(view *View) { view.setPlan(whole, madeAtS) }, err
}

// appendWhole appends a view's whole plan, for a peer that holds the detail base, or none.
func (h *holder) appendWhole(frames []byte, view *View, base *table) []byte {
	return h.appendOutline(appendFrame(frames, kindDetail, view.sealed.detail.patchFrom(base)), view)
}

// appendBrief appends what concerns a gate, which is nothing but the outline if member is nil.
func (h *holder) appendBrief(frames []byte, view *View, member *plan.Member) []byte {
	var excerpt plan.Excerpt
	if member != nil {
		excerpt = view.sealed.plan.Excerpt(member.FirstSlot, len(member.Instances))
	}
	return h.appendOutline(appendFrame(frames, kindExcerpt, encode(excerpt)), view)
}

func (h *holder) appendOutline(frames []byte, view *View) []byte {
	return appendFrame(frames, kindPlan, age(h.Clock.NowS()-view.sealedAtS), view.sealed.bytes)
}

// applyTo moves into view whatever fits its plan, and reports whether anything did.
// version and madeAtS are those of the plan that the preamble came with.
func (b *preamble) applyTo(view *View, version plan.Version, madeAtS float64) (changed bool) {
	unheld := b.roster != nil && b.roster.digest != view.roster.name()
	if unheld && view.sealed != nil && (b.roster.digest == view.sealed.Roster || view.roster == nil) {
		view.setRoster(b.roster)
		changed = true
	}
	newest := version == view.Held.Version()
	if b.seat != nil && *b.seat != view.Seat && (newest || b.seat.Numbering == view.Held.Plan.Numbering) {
		view.Seat, changed = *b.seat, true
	}
	if b.freshLoads && newest && view.confirmedRoster() != nil {
		view.setLoads(b.loads, madeAtS)
		changed = true
	}
	b.freshLoads = false
	return changed
}

// signal wakes one goroutine. Raises that it has not yet seen count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports false if ctx ended first.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}
