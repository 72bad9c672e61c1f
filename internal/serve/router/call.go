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
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/tracing"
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
	// from is the client's host, and trace the headers that name its trace. spans is nil unless the router has a Tracer.
	from  string
	trace map[string]string
	spans *tracing.Request
	// eventIDs is set for a request from another site that has an idempotency key there.
	eventIDs bool

	// awaited is the action that the request waits for. It is nil once the request has ended, with end.
	awaited action.Awaited
	end     wire.End
	// source is the run that was last relayed.
	source wire.Pointer
	// holding is set while a relay keeps a piece back until the key table has decided.
	holding bool
	// sendVerdict is nil but for a request from another site.
	sendVerdict func(wire.Verdict)

	// mark and text are how much of the answer the client has, and tokens is its length.
	mark, text []byte
	tokens     int
	// unvouchedTokens is the part of that length for which there is only the client's word.
	unvouchedTokens int
	// textTokens is the length at its last text. It and the engine's count of the prompt are for the request log.
	textTokens, enginePromptTokens int
	model                          wire.Model
	uncounted                      uncounted
	// ranAt names the other site that had its last run, if one did.
	ranAt string
	// replyBytes is what a gate should set aside for the answer.
	replyBytes int
	// outgrown is set once output that was held back has outgrown a gate. The next must have room for the largest answer.
	outgrown  bool
	proposals proposals
	// attached is the open stream of an attach.
	attached *gatelink.Stream
	away     away
	// cannotContinue says why no new run could carry on the answer, and reason is the last engine's for turning it down.
	cannotContinue, reason *chat.Error
	// turn is nil for a request that cannot wait.
	turn chan struct{}
	// releasePlace gives back the place under the API key's cap. It is nil if none is held.
	releasePlace func()
	// stopRenewals ends the last renewals of the record of its key.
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
	c.UnreadS = c.rt.Clock.Seconds(socket.SinceData(node.Conn(c.client.request.Context())) + c.client.handshakeWait)
	c.Screened = c.charge.screened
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
	c.ClientQueue = func() reach.Queue { return c.rt.path.clients.Queue(c.from) } // decisions hold Router.mu
	c.drive(event.Arrived{Progress: c.progress()})
	return c.verdict()
}

// progress reads how far the client has got.
func (c *call) progress() event.Progress {
	from, err := chat.ParseProgress(string(c.mark), string(c.text))
	c.cannotContinue = err
	if err == nil {
		c.cannotContinue = from.CheckContinuable()
	}
	progress := event.Progress{PromptTokens: c.enginePromptTokens, CannotContinue: c.cannotContinue != nil, Finished: err == nil && from.Finished()}
	progress.Tokens, progress.Handle = c.vouched(from.Tokens), wire.Handle(from.Handle)
	progress.Reasoned = from.HasTextAfterReasoning()
	if from.Started() {
		progress.Model = &wire.Model{Pool: from.Pool, Name: from.Model, Revision: from.Revision}
	}
	return progress
}

// vouched is what counts of an answer's length, for all that other requests share.
func (c *call) vouched(tokens int) int { return max(tokens-c.unvouchedTokens, 0) }

// verdict puts the request's end in the API's words.
func (c *call) verdict() *chat.Error {
	end := c.end
	retryAfter := c.rt.Clock.Real(end.RetryAfterS)
	if end.Refused() {
		c.rt.metrics.refusals[end.Refusal].Inc()
		if !c.Status().Accepted {
			c.tellSearch()
		}
	}
	switch end.Outcome {
	case wire.Completed:
		return nil
	case wire.Busy:
		c.client.w.Header().Set(chat.HeaderBusy, "1")
		return chat.Overloaded(end.Message, retryAfter).Because(end.Reason)
	case wire.Overloaded:
		return chat.Overloaded(end.Message, retryAfter).Because(end.Reason)
	case wire.Unavailable:
		return chat.Unavailable(end.Message, retryAfter).Because(end.Reason)
	case wire.Rejected:
		c.reason = cmp.Or(c.reason, chat.ParseError(0, nil))
		if c.reason.Worked || c.reason.Code == chat.CodeFailed {
			return chat.Failed("%s", c.reason.Message)
		}
		if !c.reason.ClientFault() { // clients, proxies and balancers repeat a request after a 5xx, 408 or 409, whatever its headers say
			c.reason.Status = http.StatusBadRequest
		}
		return c.reason
	case wire.KeyReused:
		return chat.Errorf(http.StatusUnprocessableEntity, "idempotency_key_reused",
			"this %s was used for a request with another body", chat.HeaderIdempotencyKey)
	case wire.Interrupted:
		return chat.Interrupted("%s", end.Message).Because(end.Reason)
	case wire.Failed:
		return chat.Failed("%s", end.Message).Because(end.Reason)
	case wire.CannotContinue:
		return c.cannotContinue
	default:
		return errCancelled
	}
}
