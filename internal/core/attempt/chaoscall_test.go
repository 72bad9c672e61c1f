package attempt_test

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// chaosCall is one request in chaos. It checks the package's invariants at each step.
type chaosCall struct {
	request
	c        *chaos
	progress event.Progress
	isGuest  bool
	called   bool
	// worked is set once the client has tokens, or a run has failed that an engine may have started.
	worked bool
	// record is the key's, as the table last gave it. named is the last run that the table made the key's at this request's wish.
	record keytable.Record
	named  wire.RunID
	// accepted is the run whose Finish by this request the table has accepted.
	accepted wire.RunID
}

func (c *chaos) arrive() {
	call := &chaosCall{c: c}
	c.open = append(c.open, call)
	if c.chance("resumes") {
		served := usual(c, "resumed model", big, big, big, wire.Model{Pool: fleet.Small, Name: big.Name})
		call.progress = event.Progress{Model: &served, Tokens: oneOf(c, 1, 40), Handle: wire.NewHandle(c.gateName(), 7)}
		call.progress.CannotContinue, call.progress.Finished = c.chance("cannot continue"), c.seldom("finished")
	}
	if call.isGuest = c.seldom("guest"); call.isGuest {
		f := c.forward(call.progress)
		class := usual(c, "guest's class", &c.classes[0], &c.classes[0], &c.classes[0], &c.classes[0], nil)
		from := usual(c, "sender", east.Site, east.Site, east.Site, southToo.Site, southToo.Site, west.Site, "north-1")
		call.do(func() { call.BeginGuest(c.nowS, c.router, from, class, &f) })
		return
	}
	if call.Spec = c.spec(); !call.Keyed() {
		call.progress = event.Progress{}
	}
	call.OnTurn = func() { call.called = true }
	call.do(func() { call.Begin(c.nowS, c.router, call.progress) })
}

func (c *chaos) gateName() string { return fmt.Sprint("gate-", c.random.IntN(4)) }

func (c *chaos) spec() attempt.Spec {
	s := attempt.Spec{
		Class: &c.classes[usual(c, "class", 0, 0, 0, 2)], PromptTokens: usual(c, "prompt", 50, 50, 3000, 7000, 20_000),
		MaxTokens: usual(c, "cap", 0, 30, 6000), Batch: c.seldom("batch"), Prompts: 2, NoHandover: c.seldom("no handover"),
		Returning: c.chance("returning"), NeverDowngrade: c.chance("never downgrade"), NeverResumes: c.chance("never resumes"),
		MayRunIn: usual(c, "residency", fleet.InSite, fleet.InArea, fleet.Anywhere, fleet.Anywhere), KeyAlias: oneOf(c, "a", "b"),
		BodyBytes: usual(c, "body", 100, 100, 100, 3<<20), WaitedS: usual(c, "waited", 0, 0, 0.2, 1.5, 3.5, 8), Digest: 5,
	}
	s.Traits.Key, s.Tenant.Rank = s.KeyAlias, uint8(c.random.IntN(3))
	s.Key = usual(c, "key", wire.Key{}, wire.Key{1}.WithPrivate(true), wire.Key{1}, wire.Key{1})
	if s.Repeated = s.Keyed() && c.chance("repeated"); s.Keyed() && c.chance("names its tries") {
		s.Try = wire.Try{Call: 1, Number: 2}
	}
	if s.Key.Private() && c.chance("sealed") {
		s.Seal = 9
	}
	if s.Key.Shared() && c.random.IntN(4) == 0 && c.chance("unscoped") {
		s.Unscoped = &keytable.Result{Outcome: oneOf(c, keytable.Unknown, keytable.Held)}
	}
	if c.chance("conversation") {
		s.Conversation, s.Chain = c.random.Uint64N(1000), prefix.Chain{1, 2, 3}
	}
	if c.chance("may wait") {
		s.MayWaitS, s.AgeS = usual(c, "wait", 1.0, 5, 300), oneOf(c, 0.0, 0, 2)
	}
	if c.chance("capped") {
		s.Cap = 3
	}
	if c.seldom("has left home") {
		s.HomeContextTokens = map[fleet.Pool]int{oneOf(c, fleet.Large, fleet.Small): oneOf(c, 4096, 16384, 65536)}
	}
	if fromS := c.nowS + 3*c.paceS*float64(c.random.IntN(8)); c.seldom("narrows") {
		narrower := oneOf(c, fleet.InSite, fleet.InArea)
		s.MayRunInNow = func() fleet.Residency {
			return map[bool]fleet.Residency{false: fleet.Anywhere, true: narrower}[c.nowS > fromS]
		}
	}
	if queue := reach.Queue(oneOf(c, 0.06, 0.12, 0.5)); c.seldom("slow client") {
		s.ClientQueue = func() reach.Queue { return queue }
	}
	s.BlindS = usual(c, "blind", 0.0, 0, 0, 40)
	return s
}

func (c *chaos) forward(progress event.Progress) wire.Forward {
	f := wire.Forward{
		MayRunIn: usual(c, "guest's residency", fleet.Anywhere, fleet.Anywhere, fleet.InArea), Class: "large", PerTokenMs: 50, MaxGapS: 1,
		Models: []wire.Model{big}, WaitedS: 0.1, FirstLeftS: 0.9, DecideS: usual(c, "decide", 0.05, 0.3, 5, 5, 5, -1),
		Moved: progress.Model != nil || c.seldom("moved"), Doubted: c.chance("doubted"), Begun: progress.Model, Tokens: progress.Tokens,
		PromptTokens: usual(c, "guest's prompt", 50, 50, 3000, 40_000), Harm: wire.Harm{Strikes: c.random.IntN(3)}, Returning: c.chance("returning"),
	}
	if c.chance("guest's record") {
		f.Run, f.Reader = 77, 4
	} else if c.chance("sealed") {
		f.Seal = 9
	}
	if (f.Run != 0 || f.Seal != 0) && c.chance("joins") {
		f.Join = &wire.Join{Gate: oneOf(c, c.gateName(), c.gateName(), ""), Yields: c.chance("yields"), GraceS: 2, Finished: c.chance("whole")}
	}
	return f
}

// do takes a step, and checks what must hold after it.
func (r *chaosCall) do(step func()) {
	t := r.c.t
	step()
	recorded := r.Key.Shared() && !r.progress.Finished
	switch r.State {
	case streaming:
		require.True(t, r.Accepted())
		require.True(t, !recorded || !r.Relay.Commit || r.named == r.Source.Run, "a run starts only after the table has named it")
		require.True(t, !recorded || r.Relay.Hold != action.HoldNothing || r.accepted != 0, "the end waits for the table")
	case forwarding:
		require.False(t, r.isGuest, "a guest goes no further")
		require.True(t, !recorded || r.Forward.Join != nil || r.named == r.Forward.Run, "a run starts only after the table has named it")
		require.Empty(t, r.open)
	case proposing:
		require.True(t, !r.Proposal.Prefill || r.reservations(false) == 1 && len(r.open) == 2, "a worker is asked alone, for one decoder")
		for at, p := range r.open {
			sameGate := func(other *proposal) bool {
				return other.Gate == p.Gate && other.Proposal.Prefill == p.Proposal.Prefill
			}
			require.False(t, r.isGuest && slices.ContainsFunc(r.open[:at], sameGate), "a guest has one proposal open at a gate")
		}
	case ended:
		require.False(t, r.worked && r.End.Refused(), "a request is never refused after work")
		require.False(t, len(r.open) > 0 || r.holding)
		r.checkReason()
		r.steppedS = r.c.nowS + oneOf(r.c, 0, 3.0)
		r.Farewell()
		r.c.line("    status", r.Status())
	default:
		require.True(t, r.State == consulting || len(r.open) == 0, "a proposal was left open")
	}
	if r.State != proposing {
		require.True(t, len(r.unreplied()) == 0 && r.reservations(false) <= 1 && r.reservations(true) <= 1, "one reservation and its worker's are left")
	}
}

// checkReason also shows that a client of 0.7.0, which reads the message, decides as one that reads the reason.
func (r *chaosCall) checkReason() {
	t, end := r.c.t, r.End
	require.Equal(t, end.Refused() || end.Outcome == wire.Interrupted || end.Outcome == wire.Failed, end.Reason != "", "%+v", end)
	if slices.Contains([]wire.Reason{wire.RouterStopping, wire.RouterCutOff, wire.NoReplacement, wire.TableSilent, wire.TableUnavailable}, end.Reason) {
		require.Equal(t, end.Reason, wire.ReasonOfOldMessage(end.Message))
	} else {
		require.Empty(t, wire.ReasonOfOldMessage(end.Message))
	}
}

// answer gives the request an event that its action allows.
func (r *chaosCall) answer() {
	c := r.c
	if c.random.IntN(50) == 0 && c.chance("cancels") {
		r.do(r.Cancel)
		return
	}
	if r.State == proposing {
		if c.seldom("gates are slow") {
			r.do(r.wake)
			return
		}
		r.turnTo(oneOf(c, r.unreplied()...))
	}
	talks := r.State == proposing || r.State == attaching || r.State == forwarding
	if talks && c.seldom("no reply when "+string(r.State)) {
		r.worked = r.worked || r.State == forwarding && r.Forward.Join == nil
		r.do(func() { r.Unanswered(c.nowS, usual(c, "symptom", reach.NoReply, reach.DialRefused, reach.LinkBroken)) })
		return
	}
	r.do(map[state]func(){
		entering:       func() { r.Entered(c.nowS, !c.seldom("at its cap")) },
		checkingClient: func() { r.ClientChecked(c.nowS, c.chance("client present")) },
		withdrawing:    func() { r.Withdrawn(c.nowS, c.chance("unsent")) },
		copying:        func() { r.Copied(c.nowS, c.chance("copied")) },
		attaching:      func() { r.Attached(c.nowS, r.attached()) },
		locating:       r.locate, proposing: r.reply, consulting: r.consult, forwarding: r.decide,
		streaming: r.relay, pausing: r.wake, queued: r.wait,
	}[r.State])
}

func (r *chaosCall) locate() {
	r.step(r.c.nowS, event.Located{Found: prefix.Found{Place: prefix.Place{Gate: r.c.gateName()}, Tokens: oneOf(r.c, 0, 64, 5000)}})
}

func (r *chaosCall) wake() {
	r.c.nowS += r.Wait.LeastS
	r.Woke(r.c.nowS)
}

func (r *chaosCall) served() wire.Model {
	if r.c.seldom("other model") {
		return wire.Model{Pool: fleet.Large, Name: big.Name, Revision: "v3"}
	}
	return big
}

func (r *chaosCall) reply() {
	c := r.c
	c.runs++
	reply := wire.Reply{Run: 100 + c.runs, Model: r.served(), Load: 7, Stopped: c.seldom("stopped")}
	if c.chance(fmt.Sprint("gate refuses ", r.Accepted(), r.Proposal.Prefill)) {
		reply.Refusal = usual(c, "refusal", fleet.RefusedBatch, fleet.RefusedPrefill, fleet.RefusedPrefill, fleet.RefusedDown, fleet.RefusedClosed)
		reply.Awaited, reply.Draining, reply.Overdue = c.chance("awaited"), c.seldom("draining"), admit.Overdue{Answers: 1, Usual: oneOf[float32](c, 0, 1)}
	} else if r.Proposal.Workers && c.chance("hands over") {
		reply.HandoverS = 0.1
	}
	if c.seldom("lossy") {
		reply.Loss = reach.LossReport{Link: reach.Losing, Gate: true}
	}
	r.Replied(c.nowS, &reply)
}

func (r *chaosCall) attached() wire.Attached {
	c := r.c
	fate := usual(c, "fate", wire.Joined, wire.Joined, wire.Joined, wire.Void, wire.Lost, wire.Held, wire.Held, wire.Diverged)
	if c.random.IntN(20) == 0 {
		fate = oneOf(c, wire.OtherBody, wire.Joined, wire.Held)
	}
	return wire.Attached{Fate: fate, Model: r.served(), Extent: wire.Extent{Tokens: r.progress.Tokens + oneOf(c, 0, 30), Whole: c.seldom("whole")}}
}

func (r *chaosCall) decide() {
	c := r.c
	verdict := wire.Verdict{Model: r.served(), Gate: c.gateName()}
	if r.Forward.Join != nil {
		attached := r.attached()
		verdict.Fate, verdict.Extent = attached.Fate, attached.Extent
		if c.seldom("peer asks no gate") {
			verdict.Fate = oneOf(c, 0, wire.Silent)
		}
		if verdict.Fate != wire.Joined {
			verdict.Refusal, verdict.More = fleet.RefusedDown, r.Forward.Join.Gate == "" && r.Forward.Join.Handle == wire.Handle{} && c.random.IntN(3) == 0
		}
	} else if c.chance("peer declines") {
		verdict = wire.Verdict{Refusal: usual(c, "peer's refusal", fleet.RefusedBatch, fleet.RefusedBatch, fleet.RefusedClosed, fleet.RefusedModel)}
	}
	r.Forwarded(c.nowS, verdict)
}

// consult mostly does as the table would, while other clients change the record.
func (r *chaosCall) consult() {
	c, op := r.c, r.Op
	if c.seldom("table is out") {
		r.Consulted(c.nowS, keytable.Result{Outcome: usual(c, "outage", keytable.Unknown, keytable.Unknown, keytable.Closed, keytable.Full), OpensInS: 9})
		return
	}
	if r.record.Run == 0 && c.chance("has a record") || c.seldom("another client") {
		r.meddle()
	}
	if c.random.IntN(4) == 0 && c.chance("record lapses") {
		r.record = keytable.Record{}
	}
	result := keytable.Result{Outcome: keytable.Done, RecentS: oneOf[uint32](c, 0, 60)}
	switch record := &r.record; {
	case op.Verb == keytable.Claim && record.Run == 0, op.Verb == keytable.Move && record.Run == op.From:
		*record = keytable.Record{Run: op.Run, Place: op.Place, Digest: op.Digest, Turn: record.Turn + 1, By: op.Try}
		r.named = op.Run
	case record.Run == 0:
		result.Outcome = keytable.Absent
	case op.Verb == keytable.Lookup:
	case record.Run != op.Run:
		result.Outcome = keytable.Held
	case op.Verb == keytable.Release:
		*record = keytable.Record{}
	case op.Verb == keytable.Finish:
		record.Finished, record.By, r.accepted = true, op.Try, op.Run
	case !c.seldom("loses its turn"):
		record.By = op.Try
	}
	result.Record = r.record
	if op.Verb != keytable.Lookup && c.random.IntN(3) == 0 && c.chance("replies are lost") {
		result = keytable.Result{}
	}
	r.Consulted(c.nowS, result)
}

// meddle is another client's change to the key's record.
func (r *chaosCall) meddle() {
	c := r.c
	if r.record.Run == 0 || c.chance("moves it") {
		c.runs++
		run := wire.Pointer{Gate: reach.Gate{Name: c.gateName()}}
		if c.chance("record is away") {
			run.Site, run.Gate.Name = oneOf(c, east.Site, east.Site, west.Site, "north-1"), oneOf(c, "gate-0", "gate-0", "gate-0", "")
		}
		r.record = keytable.Record{Run: 100 + c.runs, Place: run.Place(), Digest: r.Digest, Turn: oneOf[uint16](c, 1, 2), Copies: oneOf[uint8](c, 0, 2)}
	}
	if c.random.IntN(40) == 0 {
		r.record.Digest++
	}
	r.record.Finished, r.record.AgeS = c.chance("record is finished"), usual[uint32](c, "age", 0, 2, 12, 110)
	r.record.By = usual(c, "holder", wire.Try{}, wire.Try{Number: 5}, wire.Try{Call: 1, Number: 1}, wire.Try{Call: 1, Number: 3}, wire.Try{Call: 2, Number: 1})
}

func (r *chaosCall) wait() {
	c := r.c
	switch called := r.called; {
	case c.random.IntN(10) == 0 && r.Key.Shared():
		r.step(c.nowS, oneOf[event.Event](c, event.StillWaiting{}, event.StillWaiting{}, event.StillWaiting{}, event.RecordSeen{}))
	case !called && c.random.IntN(20) == 0 && c.chance("no space"):
		r.NoSpace(c.nowS)
	case !called:
	case c.seldom("no space yet"):
		r.called = false
		r.NoSpaceYet(c.nowS)
	case c.seldom("class changes"):
		r.called = false
		r.CalledAs(c.nowS, oneOf(c, &c.classes[0], &c.classes[1], &c.classes[2], nil), "")
	default:
		r.called = false
		r.Called(c.nowS)
	}
}

func (r *chaosCall) relay() {
	c := r.c
	fails, hold := c.chance("runs fail"), r.Relay.Hold
	if hold.Holds(!fails) && c.random.IntN(8) > 0 {
		r.Finish(c.nowS, r.progress)
		return
	}
	advances := !hold.Holds(false) && (!fails || c.chance("advances"))
	if advances {
		r.advance()
	}
	switch {
	case !fails && !hold.Holds(true):
		r.Finished()
	case r.Source.Site != "" && c.chance("peer ends"):
		end := wire.End{Reason: wire.BreaksInstances, Outcome: usual(c, "peer's end", wire.Interrupted, wire.Interrupted, wire.Rejected, wire.Failed), Harm: wire.Harm{Strikes: c.random.IntN(7)}}
		r.worked, end.Superseded = true, c.chance("superseded")
		r.PeerEnded(c.nowS, end, r.progress)
	default:
		failure := event.Failure{
			Cause:     usual(c, "cause", append([]fleet.Cause{fleet.CauseLinkBroken, fleet.CauseLinkBroken, fleet.CauseLinkSilent}, fleet.Causes...)...),
			Explained: c.chance("explained"), PastContext: c.chance("past context"), Worked: c.chance("worked unseen"),
			Unstarted: !advances && c.chance("unstarted"), AtWorker: r.Relay.Worker != nil && c.chance("at worker"),
		}
		r.worked = r.worked || !failure.Unstarted && failure.Cause != fleet.CauseRejected
		r.Failed(c.nowS, failure, r.progress)
	}
}

func (r *chaosCall) advance() {
	c := r.c
	r.worked = true
	r.progress.Model, r.progress.PromptTokens = cmp.Or(r.progress.Model, new(r.Source.Model)), r.PromptTokens+3
	r.progress.Handle, r.progress.CannotContinue = wire.NewHandle(r.Source.Gate.Name, r.Source.Run), c.seldom("stops in a call")
	for range 2 {
		r.progress.Tokens += usual(c, "tokens", 1, 20)
		r.Advanced(c.nowS)
		r.Delivered(c.nowS, 0.002, r.progress.Tokens, r.progress.PromptTokens, c.chance("held back"))
		c.nowS += c.paceS * c.random.Float64()
	}
}
