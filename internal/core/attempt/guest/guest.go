// Package guest is the receiving router's side of a request that another site has forwarded. It checks the Forward by this site's
// own config and plan, and gives the one verdict. A guest never waits for room, since its first router can do better, and is never forwarded again.
package guest

import (
	"cmp"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/attempt/job"
	"github.com/ebbgate/ebbgate/internal/core/attempt/peers"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lease"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// maxSetbacks failures in a row send a guest back. The fault may be this whole site's, or the request's own.
const maxSetbacks = 2

type phase uint8

const (
	deciding phase = iota
	// decided lasts until the end of the step.
	decided
	told
)

// Guest is the part of a request that has come from another site.
type Guest struct {
	job   *job.Job
	terms lease.Terms
	// startByS is the last moment at which the guest's first run may start.
	startByS float64
	charged  peers.Charge
	// run, reader and join are the Forward's.
	run    wire.RunID
	reader uint64
	join   *wire.Join

	phase phase
	// notice has the verdict. While a Join is being decided, it has the word of the run's own gate.
	notice action.SendVerdict
	// backups have yet to be asked for the run of a Join.
	backups []reach.Gate
}

// New fills in a job and its Spec from a Forward.
func New(j *job.Job, arrived event.GuestArrived) *Guest {
	f := arrived.Forward
	j.Origin, j.ArrivedS, j.ProgressS = job.FromOtherArea, j.NowS, j.NowS
	j.Progress = event.Progress{Model: f.Begun, Tokens: f.Tokens, PromptTokens: f.CountedTokens}
	*j.Spec = job.Spec{
		Class: cmp.Or(arrived.Class, &fleet.Class{}), Adapter: f.Adapter, PromptTokens: f.PromptTokens, MaxTokens: f.MaxTokens, Choices: f.Choices,
		Batch: f.Batch, Prompts: f.Prompts, Chain: f.Chain, Traits: f.Traits, Conversation: f.Conversation, Returning: f.Returning,
		NeverDowngrade: true, NoHandover: f.NoHandover, Tenant: f.Tenant, Repeated: f.Moved, WaitedS: f.WaitedS,
	}
	j.KnownTokens = f.KnownTokens
	j.Traits.Waits = false // its turn has come
	if f.Run != 0 || f.Seal != 0 {
		j.Key = wire.GuestKey(arrived.From, f.Seal)
	}
	return &Guest{job: j, terms: f.Terms(), startByS: j.NowS + f.DecideS, run: f.Run, reader: f.Reader, join: f.Join}
}

// Admit checks all that the first router should have, and charges the lease for a new run. message is empty for a refusal that is only for lack of room.
func (g *Guest) Admit(known *peers.Set, from string, f *wire.Forward) (refusal fleet.Refusal, message string) {
	j, sender := g.job, known.Find(from)
	switch {
	case sender == nil:
		return fleet.RefusedClosed, "this site does not list " + from + " as a peer"
	case len(j.Class.Pools) == 0:
		return fleet.RefusedModel, "this site has no class of that name"
	case f.Join != nil: // it brings no prompt, and starts no work
	default:
		if refusal, message := g.checkRun(known, sender, f); refusal != fleet.Admitted {
			return refusal, message
		}
		g.charged = sender.Lease(j).Charge(j, f)
	}
	if fleet.InArea.Permits(sender.Location, known.Here()) {
		j.Origin = job.FromOwnArea
	}
	return fleet.Admitted, ""
}

func (g *Guest) checkRun(known *peers.Set, sender *peers.Peer, f *wire.Forward) (fleet.Refusal, string) {
	j := g.job
	switch {
	case !f.MayRunIn.Permits(sender.Location, known.Here()):
		return fleet.RefusedModel, "the key's may_run_in does not allow this site"
	case min(f.PromptTokens, f.MaxTokens, f.Choices, f.Prompts, f.Tokens, f.CountedTokens, f.Harm.Strikes, f.Harm.Dead) < 0,
		!(f.DecideS >= 0) || !lease.Sane(&f.Load):
		return fleet.RefusedModel, "a count or a time is negative"
	}
	switch mismatch := g.terms.Mismatch(j.Class, sender.Lease(j).Kinds(j)); {
	case mismatch != "":
		return fleet.RefusedModel, mismatch
	case j.PromptTokens+f.Tokens >= j.LongestContext():
		return fleet.RefusedContext, "this site has no context long enough"
	case known.JustLostNeighbour():
		return fleet.RefusedClosed, "this site keeps its room for the clients of a site that has just been lost"
	case j.Site.Stopping:
		return fleet.RefusedDown, "this router is stopping"
	}
	switch allowance, granted := j.Site.Plan().Hosts(j.NowS, j.Pool())[sender.Site]; {
	case !granted:
		return fleet.RefusedClosed, "this site grants " + sender.Site + " no room now"
	case !sender.Lease(j).Fits(j, allowance, f.Owed()):
		return fleet.RefusedBatch, ""
	}
	return fleet.Admitted, ""
}

// Run is the id that the guest's own site has recorded for its run, or 0.
func (g *Guest) Run() wire.RunID { return g.run }

// Decided reports whether the guest has a verdict. Until then its first router is waiting.
func (g *Guest) Decided() bool { return g.phase != deciding }

// Terms are the Forward's, held to the model that has begun to serve the guest.
func (g *Guest) Terms() *lease.Terms {
	t := g.terms
	if begun := g.job.Progress.Model; begun != nil {
		t.Models, t.Begun = []lease.Model{begun.Weights()}, true
	} else if g.Decided() {
		t.Models = []lease.Model{g.notice.Verdict.Model.Weights()}
	}
	return &t
}

// StartByS is the last moment at which a run may start, given the failed runs since the last token.
// A guest with a caller's key gets no second run, since only its first router can move the key's record.
func (g *Guest) StartByS(setbacks int) float64 {
	switch {
	case !g.Decided():
		return g.startByS
	case g.run == 0 && setbacks < maxSetbacks:
		return math.Inf(1)
	}
	return math.Inf(-1)
}

// Started gives the verdict, unless the guest has had an earlier run here.
func (g *Guest) Started(run wire.Pointer) {
	g.decide(wire.Verdict{Model: run.Model, Gate: run.Gate.Name})
}

// Decline returns the End of a guest for which this site has no room: before any work, or else with its answer left to its first router.
func (g *Guest) Decline(refusal fleet.Refusal, message string) wire.End {
	if !g.Decided() {
		g.charged.Refund()
		g.decide(wire.Verdict{Refusal: refusal, Reason: message})
	}
	return wire.Interruption(wire.NoRoom, cmp.Or(message, "this site has no room for the answer (limit: "+refusal.String()+")"))
}

func (g *Guest) decide(verdict wire.Verdict) {
	if !g.Decided() {
		g.phase, g.notice.Verdict = decided, verdict
	}
}

// AppendNotices adds the verdict, in the step that has decided it.
func (g *Guest) AppendNotices(actions []action.Action) []action.Action {
	if g.phase != decided {
		return actions
	}
	g.phase = told
	return append(actions, &g.notice)
}
