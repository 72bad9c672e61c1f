package gate

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/budget"
	"github.com/ebbgate/ebbgate/internal/base/contain"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/core/wire"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// run carries one run's bytes from its engine to its readers. Its state machine decides when and why it ends.
type run struct {
	// rank is nil unless its engine is told which of its ranks to use. It may then wait until startS, to begin with others.
	rank   *int
	startS float64

	kept keeping

	id      wire.RunID
	key     wire.Key
	digest  uint64
	in      *instance
	model   wire.Model
	adapter string
	// engine makes only calls that its model and adapter will serve.
	engine *upstream.Engine
	// generated is how many tokens of earlier runs the account holds beside the prompt.
	generated int
	// shortages is its instance's count of them when it was reserved.
	shortages int
	// state is guarded by the instance's mutex.
	state  core.Run
	origin origin
	// From the commit, fetch is set if a prefill worker is to read the prompt, and context if this is that worker's run.
	fetch   *fetch
	context *heldContext
	// marked is set if its revision marks chat prompts. The commit of another API's request clears it.
	marked bool
	// cacheName is part of its mark, and salt is added to its cache salt. Both keep it from what other weights have cached.
	cacheName, salt string

	mu sync.Mutex
	// answer is nil until the commit.
	answer     *chat.Answer
	stopEngine context.CancelFunc
	readers    []*reader
	streamer   wire.Streamer
	tokens     int
	// eventS is the last event of a call that awaits its first text, on the awake clock. It is infinite while the prompt is read.
	eventS float64
	// unheard is set if events have been taken that the state machine has not been told of. heardTokens is what it knows.
	unheard     bool
	heardTokens int
	// served is set once the present call has shown a model at work. blank is set if the answer ended without that.
	served, blank bool
	// choicesBegun is set once the account knows that each of several choices has had a token.
	choicesBegun bool
	// begun is set if its engine had started on it before it was found to be full.
	begun bool
	// keptBytes is about what the run holds in memory, and outputBytes the part of that which a replay may copy.
	keptBytes, outputBytes int
	// releasedBytes of its output have been given to its readers.
	releasedBytes int
	// body is what was set aside for it of the gate's memory, and growth what it has taken since.
	body   budget.Share
	growth growth
	// reason is what the client will be told, if the run fails by its request's own fault.
	reason  *chat.Error
	ended   bool
	failure *gatelink.Failure
	untold  untold
}

func (r *run) keyed() bool { return r.key != wire.Key{} }

// start commits the run, if the reservation still stands. It returns the committing router's reader, and the work for the caller to do.
func (r *run) start(stream *gatelink.Stream, commit *gatelink.Commit) (_ *reader, work func()) {
	request, answer, from, rejection := r.prepare(commit)
	r.mu.Lock()
	defer r.mu.Unlock()
	rd := r.addReader(stream, from)
	r.reason, rd.wantsUsage = rejection, commit.WantsUsage
	if rejection != nil {
		r.end(fleet.CauseRejected)
	} else {
		work := core.Work{MayPause: request.MayPause, Media: request.MediaTokens > 0, StopBytes: request.LongestStop(), Silences: commit.Silences}
		work.Unstreamed = !request.Stream && commit.Endpoint != chat.Embeddings // those are all prefill
		if commit.Endpoint == chat.Embeddings {
			work.VectorBytes = request.ReplyBytes()
		}
		r.step(func(now core.Now) {
			r.origin = origin{commit.Owner, commit.RequestID, now.S}
			if r.in.state.Commit(now, &r.state, work); r.state.State() == core.Awaiting {
				atWorker := core.Work{MayPause: request.Constrained, Media: work.Media, Silences: work.Silences}
				r.fetch = &fetch{run: r, router: rd, work: atWorker, streamsOne: request.Stream && request.Choices == 1}
			}
		})
	}
	if r.ended {
		r.deliver(rd, nil)
		return rd, func() {}
	}
	if from.Started() {
		r.engine = r.engine.Doubting()
	}
	var ctx context.Context
	ctx, r.stopEngine = context.WithCancel(r.in.gate.life)
	r.answer, r.keptBytes = answer, len(commit.Body)+len(commit.Text)
	call := upstream.Call{Endpoint: commit.Endpoint, RequestID: commit.RequestID, Trace: commit.Trace, Body: answer.EngineBody()}
	call.MaxReplyBytes, call.Rank = r.in.gate.memory.maxReplyBytes, r.rank
	call.ForClient, call.Marked = true, r.marked
	return rd, func() { r.work(ctx, call) }
}

// prepare reads what a client has sent. No lock is held while it does.
func (r *run) prepare(commit *gatelink.Commit) (request *chat.Request, answer *chat.Answer, from chat.Progress, rejection *chat.Error) {
	defer contain.Panic(func() { rejection = chat.Bug() })
	if request, rejection = r.parse(commit); rejection == nil {
		answer, from, rejection = r.newAnswer(request, commit)
	}
	return request, answer, from, rejection
}

func (r *run) newAnswer(request *chat.Request, commit *gatelink.Commit) (*chat.Answer, chat.Progress, *chat.Error) {
	from, err := chat.ParseProgress(commit.Mark, string(commit.Text))
	if err != nil {
		return nil, from, err
	}
	proved := r.in.proved.Load()
	seams := proved.seams
	seams.Tokenizer = r.usableTokenizer(seams.Tokenizer)
	seam := seams.For(request, from)
	capTokens := proved.capTokens
	if request.MaxTokens > 0 && r.engine.LiftsOwnCap() {
		capTokens = 0
	}
	seam.CallsAfterText = r.in.callsAfterText.Load()
	answer, err := chat.NewAnswer(request, chat.Settings{
		Pool: r.model.Pool, Model: r.model.Name, Revision: r.model.Revision, Adapter: r.adapter,
		CreatedUnix: r.in.gate.Clock.UTC().Unix(), EventIDs: r.keyed() || commit.EventIDs,
		Handle: r.handle(), StreamUnsafe: commit.StreamUnsafe,
		Seam: seam, AdapterNaming: proved.adapters, CapTokens: capTokens, ContextTokens: int(r.in.engineContextTokens.Load()),
		GrammarField: r.in.engine.GrammarField(), GivesUsage: r.in.engine.GivesUsage(),
		SeamKnown: !proved.pending(), HoldsForStops: proved.holdsForStops, NamesNoStop: r.in.engine.NamesNoStop(),
		Ignored: proved.seams.Ignored, CachesPrompts: from.Started() && r.in.cachesPrompts(), Tokenizes: r.in.engine.Tokenizes(),
		Tokenizer: seams.Tokenizer, CutsAtLastMatch: r.in.engine.CutsAtLastMatch(), PenalizesPrompt: r.in.engine.PenalizesPrompt(),
	}, from)
	return answer, from, err
}

// work reads the engine's stream to its end. It never waits for a reader.
func (r *run) work(ctx context.Context, call upstream.Call) {
	defer r.stopEngine()
	var calls, events int
	var err error
	for ; call.Body != nil; calls++ {
		var more int
		more, err = r.read(ctx, call)
		events += more
		call.Body, err = r.next(err)
	}
	if broke := r.finish(calls, events, err); broke {
		r.in.tick()
	}
}

// next returns the body of the answer's next call to the engine, if it needs one.
func (r *run) next(cause error) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended || errors.Is(cause, errOutgrown) {
		return nil, cause
	}
	body, err := r.answer.Next(cause)
	if body == nil {
		return nil, err
	}
	r.in.update(func(core.Now) { r.state.NextCall() })
	return body, err
}

// read makes one call to the engine. It returns how many events were taken, and the error or io.EOF that ended them.
func (r *run) read(ctx context.Context, call upstream.Call) (events int, err error) {
	r.mu.Lock()
	if r.ended { // its answer has been trimmed
		r.mu.Unlock()
		return 0, context.Canceled
	}
	looksUp := r.answer.LooksUp()
	call.Path, call.Trimmer = r.answer.Path(), r.answer.StopTrimmer()
	r.served = r.served && looksUp || call.Endpoint == chat.Embeddings // a reply of theirs is too large to look through
	if r.eventS = math.Inf(1); r.answer.AwaitsText() {
		var stopCall context.CancelFunc
		ctx, stopCall = context.WithCancel(ctx)
		defer stopCall()
		go r.awaitText(ctx, stopCall)
	}
	r.mu.Unlock()
	var first []byte
	p := &pump{run: r}
	if _, generates := chat.EndpointAt(call.Path); r.fetch == nil || !generates {
		p.stream, err = r.engine.Start(ctx, call)
	} else {
		p.stream, first, err = r.fetch.start(ctx, call)
	}
	if err != nil {
		return 0, err
	}
	defer p.stream.Close()
	err = r.awaitReply(ctx, p.stream.ReplyBytes())
	if err == nil && first != nil {
		err = p.take(first)
	}
	if err != nil {
		return 0, err
	}
	events, err = p.follow()
	if looksUp {
		return 0, err
	}
	return events, err
}

// feed takes one engine event. If that is owned, the answer may keep it.
func (r *run) feed(data []byte, owned bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended {
		return context.Canceled
	}
	r.served = r.served || upstream.Serves(data)
	looksUp, feed := r.answer.LooksUp(), r.answer.Feed
	if owned {
		feed = r.answer.FeedOwned
	}
	out, err := feed(data)
	if err != nil || looksUp { // the tokenizer's reply shows no work on the answer
		return err
	}
	if r.answer.AwaitsText() {
		r.eventS = r.in.gate.now().AwakeS
	}
	r.tokens, r.unheard = r.tokens+out.Tokens, true
	added := r.answer.KeptBytes() - r.outputBytes
	r.keptBytes, r.outputBytes = r.keptBytes+added, r.outputBytes+added
	for _, rd := range r.readers {
		rd.add(out)
	}
	r.releasedBytes += len(out.Bytes)
	if !r.chargeKept() {
		return errOutgrown
	}
	return nil
}

// awaitText gives up the present call if its events stop before it has any text.
func (r *run) awaitText(call context.Context, stopCall context.CancelFunc) {
	for awaits := true; awaits; {
		r.in.gate.Clock.Sleep(call, core.TickS)
		r.mu.Lock()
		if awaits = call.Err() == nil && !r.ended && r.answer.AwaitsText(); awaits {
			r.in.update(func(now core.Now) {
				awaits = now.AwakeS < r.state.EventDueS(now, r.eventS, r.answer.StopBufferTokens())
			})
			if !awaits && r.answer.GiveUp() {
				stopCall()
			}
		}
		r.mu.Unlock()
	}
}

// flush passes on the events that have been taken, and returns how many sweeps the next may wait.
// eager says that they must be read as they come all the same, since the answer may be about to end.
func (r *run) flush(batch *gatelink.Batch) (sweeps int, eager bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended {
		return 0, false
	}
	flowing := r.heardTokens > 0
	sweeps, eager = r.hear(slices.ContainsFunc(r.readers, func(rd *reader) bool { return rd.stream.Pressed() }))
	if batch == nil && flowing && eager { // the next sweep sends them
		return sweeps, eager
	}
	for _, rd := range r.readers {
		r.deliver(rd, batch)
	}
	return sweeps, eager
}

// hear tells the state machine of the events that have been taken, and returns what flush does.
func (r *run) hear(pressed bool) (sweeps int, eager bool) {
	in := r.in
	nowS := in.gate.Clock.NowS()
	in.mu.Lock()
	defer in.mu.Unlock()
	if r.unheard && r.heardTokens == 0 {
		in.account.Counted(r.state.Ticket, r.answer.EngineInputTokens()-r.generated)
	}
	if r.unheard {
		in.state.Heard(nowS, &r.state, r.tokens-r.heardTokens)
	}
	if !r.choicesBegun && r.answer.ChoicesBegun() {
		r.choicesBegun = true
		in.account.ChoicesBegun(nowS, r.state.Ticket)
	}
	if r.unheard && r.tokens > 0 {
		r.state.SetMovable(r.answer.Movable())
		r.state.SetUnsent(r.answer.Unsent())
	}
	r.unheard, r.heardTokens = false, r.tokens
	r.takeUsage(nowS)
	if r.answer.Finished() { // its end is about to follow
		return 0, false
	}
	switch {
	case in.gate.NoJoin:
		return 0, false
	case !pressed && r.state.Eager(nowS):
		return 1, true
	}
	return r.state.Sweeps(nowS, pressed), false
}

// revoke ends a run that is still only a reservation.
func (r *run) revoke() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.step(func(now core.Now) { r.in.state.Revoke(now, &r.state) })
}

func (r *run) endedByTick() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.step(func(core.Now) {})
}

func (r *run) end(cause fleet.Cause) {
	r.step(func(now core.Now) { r.in.state.End(now, &r.state, cause) })
}
