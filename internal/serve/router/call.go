package router

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// errCancelled ends a call whose client has gone, or whose router has stopped.
var errCancelled = chat.Interrupted("the request was cancelled")

// call does for one request what package attempt decides. Only its own goroutine uses it, or a link's while that one waits.
type call struct {
	attempt.Request
	rt        *Router
	ctx       context.Context
	id        string
	apiKey    *auth.Key
	request   *chat.Request
	charge    *charge
	commandID string
	// to gets the answer. client is the same, or nil for a request from another site.
	to     recipient
	client *client
	// from is the client's host, and trace the headers with which the engine joins its trace.
	from  string
	trace map[string]string
	// eventIDs is set for a request from another site that has an idempotency key there.
	eventIDs bool

	// mark and text are how much of the answer the client has, and tokens is its length.
	mark, text []byte
	tokens     int
	// unvouchedTokens is the part of that length for which there is only the client's word.
	unvouchedTokens int
	// textTokens is the length at its last text. It and the engine's count of the prompt are for the request log.
	textTokens, enginePromptTokens int
	model                          attempt.Model
	// ranAt names the other site that had its last run, if one did.
	ranAt string
	// replyBytes is what a gate should set aside for the answer.
	replyBytes int
	// outgrown is set once output that was held back has outgrown a gate. The next must have room for the largest answer.
	outgrown bool
	// reservation and attached are the open streams of a proposal and of an attach.
	reservation, attached *gatelink.Stream
	// workerReservation is that of a proposal to a prefill worker.
	workerReservation *gatelink.Stream
	away              away
	// stranded says why no new run could carry on the answer, and reason is the last engine's for turning it down.
	stranded, reason *chat.Error
	// turn is nil for a request that cannot wait.
	turn chan struct{}
	// releasePlace gives back the place under the API key's cap. It is nil if none is held.
	releasePlace func()
	// stopRenewals is nil unless the record of its key is being renewed.
	stopRenewals func()
}

// recipient is where a call's answer goes: to a client, or to the router of another site.
type recipient interface {
	// pass may wait, and reports false if the recipient has gone. passNow never waits, and reports false if it has done nothing.
	pass(*gatelink.Events) bool
	passNow(*gatelink.Events) bool
	gone() bool
	// copies is how many of a large piece are live while it is passed.
	copies() int
	answersWithin(ctx context.Context, wait time.Duration) bool
	withdraw() (unsent bool)
}

// describe fills in the part of the request's Spec that its body, its headers and its API key give.
func (c *call) describe(hintTokens int) {
	c.PromptTokens = c.request.PromptTokens
	c.MaxTokens = c.request.MaxTokens
	c.Choices = c.request.Choices
	c.Traits = estimate.Traits{
		Key: c.apiKey.Sender(), SystemHash: c.request.SystemHash, Effort: uint8(c.request.Effort), Tools: c.request.Tools,
		MaxTokens: c.request.MaxTokens, MinTokens: c.request.MinTokens, LastAnswerBytes: c.request.LastAnswerBytes,
		Media: c.request.MediaTokens > 0, UserHash: c.request.UserHash, CacheKeyHash: c.request.CacheKeyHash, HintTokens: hintTokens,
	}
	c.Batch, c.Prompts = c.request.Batch, c.request.Prompts()
	c.Tenant.ID, c.Tenant.Rank = c.apiKey.Standing().Among, c.apiKey.Standing().Rank
	c.Conversation, c.Turns = c.request.Conversation, &c.request.Turns
	c.Returning = c.request.Returning
	c.Chain = c.request.Chain
	waitedMS, _ := strconv.ParseUint(c.client.request.Header.Get(chat.HeaderWaited), 10, 32) // without it, the wait is guessed
	c.WaitedS = c.rt.Clock.Seconds(time.Duration(waitedMS) * time.Millisecond)
	c.UnreadS = c.rt.Clock.Seconds(socket.SinceData(node.Conn(c.client.request.Context())))
	c.replyBytes = c.request.ReplyBytes()
	c.NeverResumes = !c.request.Stream || c.client.translator != nil || chat.FromOfficialSDK(c.client.request.Header)
	c.readHomeContexts()
	if c.apiKey.StreamUnsafe && c.client.translator != nil {
		c.client.translator.StreamCalls()
	}
	c.NeverDowngrade, c.Cap, c.MayRunIn = c.apiKey.NeverDowngrade, c.apiKey.MaxConcurrent, c.apiKey.MayRunIn
	if c.MayRunIn == fleet.InArea || c.MayRunIn == fleet.Anywhere {
		c.KeyAlias = c.apiKey.Alias()
		c.tellContexts()
	}
}

// serve gives the client the whole answer, or returns why not.
func (c *call) serve() *chat.Error {
	defer c.leave()
	hintTokens, invalid := chat.ExpectedTokens(c.client.request.Header)
	if invalid != nil {
		return invalid
	}
	if c.Key.Shared() {
		defer c.scopeKey()()
	}
	c.describe(hintTokens)
	c.describeWait()
	c.rt.Advise(c.client.w.Header(), c.client.request)
	progress, accepted := c.progress(), false
	c.ClientQueue = func() reach.Queue { return c.rt.path.clients.Queue(c.from) } // decisions hold Router.mu
	c.drive(func(nowS float64) { c.Begin(nowS, c.rt.core, progress) }, func() {
		if c.State != attempt.Ended && c.Accepted() && !accepted {
			accepted = true
			c.charge.endWait()
			c.client.accept()
			c.rt.heartbeats.start(c.client)
		}
	})
	return c.verdict()
}

// drive does what the decisions ask for, from begin until the request has ended. It calls decided after each of them.
func (c *call) drive(begin func(nowS float64), decided func()) {
	defer c.away.close()
	c.NoHandover = !c.request.CanHandOver()
	c.rt.decide(begin)
	for decided(); c.State != attempt.Ended; decided() {
		report := c.act()
		if report == nil || c.ctx.Err() != nil && c.State != attempt.Streaming {
			report = func(float64) { c.Cancel() }
		}
		c.rt.decide(report)
		c.sendEntry()
		if c.State != attempt.Ended {
			c.leaveRecord()
		}
		if !c.Reserved() {
			closeStream(&c.reservation)
		}
		if c.Site() == "" {
			c.away.close()
		}
		if !c.WorkerReserved() {
			closeStream(&c.workerReservation)
		}
		if c.State != attempt.Streaming {
			closeStream(&c.attached)
		} else if c.attached != nil {
			c.rt.metrics.attaches.Inc()
		}
	}
}

func closeStream(stream **gatelink.Stream) {
	if *stream != nil {
		(*stream).Close()
		*stream = nil
	}
}

// act does what the request's state asks for, and returns the call that reports how it went, or nil if the client has gone.
func (c *call) act() func(nowS float64) {
	switch c.State {
	case attempt.Entering:
		entered := c.enter(c.Limit)
		return func(nowS float64) { c.Entered(nowS, entered) }
	case attempt.Locating:
		return c.locate()
	case attempt.Proposing:
		return c.propose()
	case attempt.Consulting:
		return c.consult()
	case attempt.Attaching:
		return c.attach()
	case attempt.Pausing:
		c.rt.Clock.Sleep(c.ctx, c.Wait.LeastS)
		return c.Woke
	case attempt.Queued:
		return c.awaitTurn()
	case attempt.Hailing:
		heard := c.to.answersWithin(c.ctx, c.rt.Clock.Real(c.Wait.MostS))
		return func(nowS float64) { c.Hailed(nowS, heard) }
	case attempt.Withdrawing:
		unsent := c.to.withdraw()
		return func(nowS float64) { c.Withdrawn(nowS, unsent) }
	case attempt.Forwarding:
		return c.forward()
	case attempt.Copying:
		return c.copyHome()
	default:
		if c.Site() != "" {
			return c.relayAway()
		}
		return c.relay()
	}
}

// progress reads how far the client has got.
func (c *call) progress() attempt.Progress {
	from, err := chat.ParseProgress(string(c.mark), string(c.text))
	c.stranded = err
	if err == nil {
		c.stranded = from.CheckContinuable()
	}
	progress := attempt.Progress{PromptTokens: c.enginePromptTokens, Stranded: c.stranded != nil, Finished: err == nil && from.Finished()}
	progress.Tokens, progress.Handle = c.vouched(from.Tokens), attempt.Handle(from.Handle)
	if from.Started() {
		progress.Model = &attempt.Model{Pool: from.Pool, Name: from.Model, Revision: from.Revision}
	}
	return progress
}

// vouched is what counts of an answer's length, for all that other requests share.
func (c *call) vouched(tokens int) int { return max(tokens-c.unvouchedTokens, 0) }

// verdict puts the request's end in the API's words.
func (c *call) verdict() *chat.Error {
	end := c.End
	retryAfter := c.rt.Clock.Real(end.RetryAfterS)
	if end.Refused() {
		c.rt.metrics.refusals[end.Refusal].Inc()
	}
	switch end.Outcome {
	case attempt.Completed:
		return nil
	case attempt.Busy:
		c.client.w.Header().Set(chat.HeaderBusy, "1")
		return chat.Overloaded(end.Reason, retryAfter)
	case attempt.Overloaded:
		return chat.Overloaded(end.Reason, retryAfter)
	case attempt.Unavailable:
		return chat.Unavailable(end.Reason, retryAfter)
	case attempt.Rejected:
		c.reason = cmp.Or(c.reason, chat.ParseError(0, nil))
		if c.reason.Worked || c.reason.Code == chat.CodeFailed {
			return chat.Failed("%s", c.reason.Message)
		}
		if !c.reason.ClientFault() { // clients, proxies and balancers repeat a request after a 5xx, 408 or 409, whatever its headers say
			c.reason.Status = http.StatusBadRequest
		}
		return c.reason
	case attempt.KeyReused:
		return chat.Errorf(http.StatusUnprocessableEntity, "idempotency_key_reused",
			"this %s was used for a request with another body", chat.HeaderIdempotencyKey)
	case attempt.Interrupted:
		return chat.Interrupted("%s", end.Reason)
	case attempt.Failed:
		return chat.Failed("%s", end.Reason)
	case attempt.Stranded:
		return c.stranded
	default:
		return errCancelled
	}
}
