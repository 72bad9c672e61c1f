package attempt

import (
	"github.com/ebbgate/ebbgate/internal/core/admit"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// State is what a request waits for its shell to do.
type State uint8

// The states. The package's comment says what each asks for.
const (
	Entering State = iota
	Locating
	Proposing
	Consulting
	Attaching
	Streaming
	Pausing
	Hailing
	Withdrawing
	Forwarding
	Copying
	Queued
	Ended
)

// standing is what a request has been promised. It only rises.
type standing uint8

const (
	// A fresh request may be refused.
	fresh standing = iota
	// A doubted one waits for room, since its client says that an earlier try may have started.
	// That is only its word, so it is placed as new work.
	doubted
	// For a committed one a commit may have been sent, by any router.
	committed
	// A worked one may have been started by an engine.
	worked
)

// goal says why a request is being placed or looked up, and so what follows if that comes to nothing.
type goal uint8

const (
	finding     goal = iota // the run of a repeat
	starting                // its first run
	checking                // that it is no repeat, before it is refused
	queuing                 // that it is no repeat, before it is queued
	leaving                 // an engine that never started it
	reattaching             // to its run, after the link broke
	recovering              // a new run of an accepted request
	waiting                 // to ask the key table again
)

// A request that only says that it was accepted cannot be refused, nor always be disproved. Honest
// ones are at most a cap's worth, beside a cap's worth of others, so this bounds only forgeries.
const claimedRepeatsFactor = 2

// Spec is what a router knows of a request.
type Spec struct {
	Class *fleet.Class
	// Adapter names the LoRA adapter that it asks for, if any.
	Adapter string
	// PromptTokens is an estimate. MaxTokens is 0 for no bound, and Choices 0 for one.
	PromptTokens, MaxTokens, Choices int
	// Batch is set if PromptTokens is the sum of several prompts.
	Batch bool
	// Prompts is how many of them share out the choices.
	Prompts int
	// NoHandover is set if the engine that answers must read the prompt itself.
	NoHandover bool
	// Chain names the prompt's prefixes.
	Chain prefix.Chain
	// Traits, Conversation, Turns, Returning and NeverDowngrade are place.Request's.
	Traits                    estimate.Traits
	Conversation              uint64
	Turns                     *[]uint64
	Returning, NeverDowngrade bool
	Tenant                    admit.Tenant
	// MayRunIn is the API key's setting when the request came. MayRunInNow, if set, narrows it whenever the prompt could leave. It must not wait.
	MayRunIn    fleet.Residency
	MayRunInNow func() fleet.Residency
	// KeyAlias stands for the API key at other sites.
	KeyAlias string
	// Seal stands for a private key and its body at other sites, which keep its run for a Join with the same. BodyBytes is what a Forward carries.
	Seal      uint64
	BodyBytes int
	// MayWaitS is the API key's setting, or 0 to take the class's. AgeS is how long ago its client first sent it to any router.
	MayWaitS, AgeS float64
	// OnTurn tells the shell of a Queued request to call Called. It must not wait.
	OnTurn func()
	// Cap is the API key's cap of concurrent requests, or 0.
	Cap int
	// Key is zero for a request with no idempotency key. Digest identifies its body.
	Key    Key
	Digest uint64
	// Unscoped, if set, is what the table gave in place of the scope of a caller's key, so that Key is only a guess.
	Unscoped *keytable.Result
	// Try is what its client calls it.
	Try Try
	// Repeated is set if the client says that an earlier try may have started work.
	Repeated bool
	// NeverResumes is set if its client is known not to go on from a broken stream.
	NeverResumes bool
	// HomeContextTokens has each pool's longest context at the site that a client has left for this one, if it has.
	HomeContextTokens map[fleet.Pool]int
	// WaitedS is how long the client says that it has gone without a token: for a repeat, or at routers that were busy.
	WaitedS float64
	// BlindS is how long the client says that the key table has not answered its earlier tries.
	BlindS float64
	// UnreadS is how long it lay on the router's host before it was begun, as in a stall. That counts only toward its being late.
	UnreadS float64
	// ClientQueue, if set, reads the present wait in the network between the router and this client. It must not wait.
	// A request that cannot be refused pauses while that path is congested, so a reading from its arrival would hold it for good.
	ClientQueue func() reach.Queue
	// Placer, if set, searches in place of the router's.
	Placer Placer
}

// Keyed reports whether the request has an idempotency key.
func (s *Spec) Keyed() bool { return s.Key != Key{} }

// Request is one client's request at one router. Its exported fields are for the shell to read.
type Request struct {
	Spec
	// Router must be set before the first step.
	Router *Router
	State  State
	// These say how to do what the state asks for.
	Limit    int
	Gate     reach.Gate
	Wait     reach.Wait
	Proposal Proposal
	Op       keytable.Op
	Attach   Attach
	Forward  Forward
	Source   Pointer
	End      End

	// ArrivedS is when the request came, and FirstS, if not 0, when its client first got any of the answer.
	ArrivedS, FirstS float64
	// QueuedS is how long after that it last had its turn, if it has waited.
	QueuedS float64
	// Resumed is set if the answer began under an earlier request.
	Resumed bool
	// Recoveries counts the runs that failed under it, and Silences those whose engine fell silent.
	Recoveries, Silences int
	Deadlines            Deadlines

	router   *Router
	nowS     float64
	standing standing
	goal     goal
	progress event.Progress
	// progressS is when the client last got anything, or came.
	progressS float64
	entered   bool
	// retries is set if the client has shown that it repeats a request which a router gives up.
	retries bool
	// refusal is why the last try found no room.
	refusal fleet.Refusal
	locating
	placing
	handover
	recording
	following
	attaching
	recovery
	forwarding
	seeking
	copying
	queueing
	stepping
	// guest is nil unless another site has forwarded the request.
	guest *guest
}

// Begin finds the answer of a repeated request, or starts a new one.
func (r *Request) Begin(nowS float64, router *Router, progress event.Progress) {
	r.router, r.nowS, r.progress, r.Resumed = router, nowS, progress, progress.Model != nil
	r.ArrivedS, r.progressS, r.entered = nowS, nowS, r.Cap == 0
	r.retries = r.Resumed || r.Repeated || r.Try.Call != 0
	r.narrow()
	r.beginWaiting()
	r.Deadlines.sentS = nowS - r.WaitedS - r.UnreadS - router.Reach.SiteS(r.queue())/2
	switch {
	case router.Stopping:
		r.refuseStopping()
	case !r.meetsHomeContext():
		r.refuseWith(End{Outcome: Unavailable, Refusal: fleet.RefusedContext, Reason: shorterReason, RetryAfterS: r.retryAfterS()})
	case r.Unscoped != nil && r.recorded():
		r.unscoped()
	case r.Key.Private() && r.Resumed:
		r.resume()
	case r.Key.Shared() && (r.Resumed || r.Repeated):
		r.lookUp(finding)
	case r.Key.Shared() && router.table.trouble != "": // a reservation would keep room from others while the request waited in vain
		r.lookUp(finding)
	default:
		r.admit()
	}
}

// Accepted reports whether the request will wait for room instead of being refused.
func (r *Request) Accepted() bool { return r.standing > fresh }

// Reserved reports whether the last reservation that a gate gave is still wanted.
func (r *Request) Reserved() bool { return r.reservation != nil }

func (r *Request) raise(to standing) {
	r.standing = max(r.standing, to)
	r.countResumable(r.standing >= committed && r.State != Ended)
}

// admit starts a request that has no run, under its key's cap.
func (r *Request) admit() {
	switch {
	case !r.entered && r.Accepted():
		r.State, r.Limit = Entering, claimedRepeatsFactor*r.Cap
	case !r.entered:
		r.State, r.Limit = Entering, r.Cap
	case r.Accepted():
		r.restart(r.resumedTurnS())
	case !r.waitsFirst():
		r.start(starting)
	}
}

// Entered says whether the API key had a place.
func (r *Request) Entered(nowS float64, entered bool) {
	r.nowS, r.entered = nowS, entered
	switch {
	case entered:
		r.admit()
	case r.Accepted():
		r.end(Interrupted, "this API key is far past its cap of concurrent requests: repeat this one later")
	default:
		r.goal = starting
		r.noRoom(fleet.RefusedKeyCap)
	}
}

// noRoom goes on from a try that has started no run.
func (r *Request) noRoom(refusal fleet.Refusal) {
	r.dropReservation()
	r.refusal, r.passOver, r.full = refusal, false, nil
	if r.waitsForRoom(refusal) {
		return
	}
	if r.Repeated && (refusal.Overload() || r.onlyPeerServes()) {
		r.raise(doubted)
	}
	r.refusable = r.goal == leaving || r.refusable && r.standing < worked
	switch {
	case r.guest != nil:
		r.decline(refusal, "")
	case r.refusable && refusal == fleet.RefusedDown, r.goal == leaving && r.overloads > 0:
		r.State = Withdrawing
	case r.goal == recovering && r.recorded() && !r.leavesIsland() && r.nowS > r.consultedS+renewEveryS:
		r.lookUp(recovering) // another request may have moved the answer meanwhile
	case r.goal == recovering:
		r.pause()
	case r.Accepted():
		r.admit()
	case r.overflow():
	case r.recorded() && !r.Resumed && !r.Repeated: // a repeat looks like any request until its key is looked up, and must not be refused
		r.lookUp(checking)
	default:
		r.refuse()
	}
}

// noRun goes on from a search for an earlier run that has found none to serve the client.
func (r *Request) noRun() {
	if r.progress.Finished { // any gate can close the stream, with no work
		r.raise(committed)
	}
	switch {
	case r.goal == recovering:
		r.pause()
	case r.goal == queuing && r.canWait():
		r.enqueue(false)
	case r.goal == checking && !r.Accepted():
		r.refuse()
	default:
		r.admit()
	}
}

// Unanswered says that the gate of a proposal or an attach, or the peer of a forward, gave no reply.
// The shell has closed the stream, so a proposal can never start work.
func (r *Request) Unanswered(nowS float64, found reach.Symptom) {
	r.nowS = nowS
	switch r.State {
	case Proposing:
		r.proposalUnanswered(found)
	case Forwarding:
		r.forwardUnanswered()
	default:
		r.attachUnanswered(found)
	}
}
