package attempt

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// guest is the part of a request that has come from another site. A guest never waits for room: its first router can do better.
type guest struct {
	terms lease.Terms
	// neighbour is set if it comes from this site's own area.
	neighbour bool
	// byS is the last moment at which its first run may start.
	byS float64
	// verdict is nil until it has started or been declined. told is set once the shell has taken that.
	verdict *Verdict
	told    bool
	// run and join are the Forward's.
	run  RunID
	join *Join
	// heirs have yet to be asked for that run, and fate is what its own gate said.
	heirs []reach.Gate
	fate  Fate
	// more is the verdict's.
	more bool
}

// BeginGuest is Begin for a Forward, and fills in the Spec. from is the site that the link's certificate names, never one that
// the message does. class is this site's of the name in the Forward, or nil.
func (r *Request) BeginGuest(nowS float64, router *Router, from string, class *fleet.Class, f *Forward) {
	r.router, r.nowS, r.ArrivedS, r.progressS, r.entered = router, nowS, nowS, nowS, true
	r.guest = &guest{terms: f.terms(), byS: nowS + f.DecideS, run: f.Run, join: f.Join}
	r.knownTokens = f.KnownTokens
	r.progress = Progress{Model: f.Begun, Tokens: f.Tokens, PromptTokens: f.CountedTokens}
	r.Spec = Spec{
		Class: cmp.Or(class, &fleet.Class{}), Adapter: f.Adapter, PromptTokens: f.PromptTokens, MaxTokens: f.MaxTokens, Choices: f.Choices,
		Batch: f.Batch, Prompts: f.Prompts, Chain: f.Chain, Traits: f.Traits, Conversation: f.Conversation, Returning: f.Returning,
		NeverDowngrade: true, NoHandover: f.NoHandover, Tenant: f.Tenant, Repeated: f.Moved, WaitedS: f.WaitedS,
	}
	r.strikes, r.deadEngines, r.id = f.Harm.Strikes, f.Harm.Dead, f.Reader
	r.Traits.Waits = false // its turn has come
	if f.Run != 0 || f.Seal != 0 {
		r.Key = guestKey(from, f.Seal)
	}
	if refusal, reason := r.unwelcome(from, f); refusal != fleet.Admitted {
		r.decline(refusal, reason)
		return
	}
	r.guest.neighbour = fleet.InArea.Permits(router.peer(from).Location, router.here)
	if f.Join != nil {
		r.joinGuest()
		return
	}
	r.chargeLease(router.peer(from), f)
	if f.Moved {
		r.Resumed = f.Begun != nil
		r.raise(doubted)
		if f.owed() {
			r.raise(committed)
		}
		r.restart(0)
		return
	}
	r.WaitedS = max(class.FirstTokenS(r.PromptTokens)-f.FirstLeftS, 0)
	r.Deadlines.sentS = nowS - r.WaitedS
	r.start(starting)
}

// guestKey stands for one private key of a peer or, with no seal, for all its callers' keys.
// It is private, so that gates keep its runs for repeats and the key table has no part.
// No client's key and no other peer's equals it, so only that peer can join those runs.
func guestKey(site string, seal uint64) (key Key) {
	sum := hash([]byte(site))
	binary.BigEndian.PutUint64(key[:], sum^seal)
	binary.BigEndian.PutUint32(key[TenantAt:], uint32(sum))
	return key.WithPrivate(true)
}

// OfPeersCallers reports whether the key is a guestKey with no seal.
func (k Key) OfPeersCallers() bool {
	return k.Private() && binary.BigEndian.Uint32(k[4:]) == k.Tenant() && [3]byte(k[8:]) == [3]byte{}
}

// joinGuest passes a Join on to its gate.
func (r *Request) joinGuest() {
	g := r.guest
	gate, found := r.router.Gates.find(cmp.Or(g.join.Handle, NewHandle(g.join.Gate, g.run)))
	if g.join.Finished {
		g.heirs = r.router.Heirs(r.Key, gate)
		if all := r.router.Gates.all; g.join.Gate == "" { // the first site has only a lost copy's gate in its record
			g.heirs = all[min(max(g.join.Skip, 0), len(all)):]
			g.more = len(g.heirs) > maxGuestHeirs
		}
		g.heirs = slices.DeleteFunc(slices.Clone(g.heirs[:min(len(g.heirs), maxGuestHeirs)]), r.router.Reach.IsDown)
	}
	if found {
		r.attach(Pointer{Gate: gate, Run: g.run})
	} else {
		r.missedRun(Lost)
	}
}

// maxGuestHeirs can be asked while the first router waits.
const maxGuestHeirs = 16

// missedGuestRun asks the gates to which a stopping one may have passed the answer. The verdict has the word of the run's own gate.
func (r *Request) missedGuestRun(fate Fate) {
	g := r.guest
	if g.fate = cmp.Or(g.fate, fate); len(g.heirs) > 0 && (fate == Void || fate == Lost || fate == Silent) {
		r.attach(Pointer{Gate: g.heirs[0], Run: g.run})
		g.heirs = g.heirs[1:]
		return
	}
	r.decline(fleet.RefusedDown, "")
	g.verdict.Fate, g.verdict.More = g.fate, g.more
}

// unwelcome checks, by this site's own config and plan, all that the first router should have.
func (r *Request) unwelcome(from string, f *Forward) (fleet.Refusal, string) {
	rt, sender := r.router, r.router.peer(from)
	switch {
	case sender == nil:
		return fleet.RefusedClosed, "this site does not list " + from + " as a peer"
	case len(r.Class.Pools) == 0:
		return fleet.RefusedModel, "this site has no class of that name"
	case f.Join != nil: // it brings no prompt, and starts no work
		return fleet.Admitted, ""
	case !f.MayRunIn.Permits(sender.Location, rt.here):
		return fleet.RefusedModel, "the key's may_run_in does not allow this site"
	case min(f.PromptTokens, f.MaxTokens, f.Choices, f.Prompts, f.Tokens, f.CountedTokens, f.Harm.Strikes, f.Harm.Dead) < 0,
		!(f.DecideS >= 0) || !lease.Sane(&f.Load):
		return fleet.RefusedModel, "a count or a time is negative"
	}
	switch mismatch := r.guest.terms.Mismatch(r.Class, r.kindsFor(sender)); {
	case mismatch != "":
		return fleet.RefusedModel, mismatch
	case r.PromptTokens+f.Tokens >= r.longestContext():
		return fleet.RefusedContext, "this site has no context long enough"
	case rt.justLostNeighbour():
		return fleet.RefusedClosed, "this site keeps its room for the clients of a site that has just been lost"
	case rt.Stopping:
		return fleet.RefusedDown, "this router is stopping"
	}
	switch allowance, granted := rt.held.Hosts(r.nowS, r.Class.Pools[0])[from]; {
	case !granted:
		return fleet.RefusedClosed, "this site grants " + from + " no room now"
	case !r.fitsLease(sender, allowance, f.owed()):
		return fleet.RefusedBatch, ""
	default:
		return fleet.Admitted, ""
	}
}

// overstays ends a guest that could not start within its time if it waited for forS more, and reports whether it has.
// It also ends one with a caller's key that needs a second run, since only its first router can move the key's record.
// Any other goes back after maxGuestSetbacks failures in a row: the fault may be this whole site's, or the request's own.
func (r *Request) overstays(forS float64) bool {
	const maxGuestSetbacks = 2
	if g := r.guest; g == nil || r.rejoins || g.verdict != nil && g.run == 0 && r.setbacks < maxGuestSetbacks || g.verdict == nil && r.nowS+forS <= g.byS {
		return false
	}
	r.decline(fleet.RefusedPrefill, "")
	return true
}

// decline ends a guest for which this site has no room: before any work, or else with its answer left to its first router.
func (r *Request) decline(refusal fleet.Refusal, reason string) {
	if r.guest.verdict == nil {
		r.guest.verdict = &Verdict{Refusal: refusal, Reason: reason}
		r.refundLease()
	}
	r.search = nil
	r.end(Interrupted, cmp.Or(reason, "this site has no room for the answer (limit: "+refusal.String()+")"))
}

// TakeVerdict returns a guest's verdict once, as soon as there is one. The shell must send it before anything of the answer.
func (r *Request) TakeVerdict() (verdict Verdict, due bool) {
	g := r.guest
	if g == nil || g.verdict == nil || g.told {
		return verdict, false
	}
	g.told = true
	return *g.verdict, true
}
