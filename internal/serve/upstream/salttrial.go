package upstream

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// A trial sends one prompt as several senders, and looks for a hit by every sign that there is: the reply's count of cached tokens,
// the engine's counters, and the time to the first token. Every gate uses the same prompt, so a store that engines share
// shows even on one that only reads from it.

// finding is what a trial has shown.
type finding uint8

const (
	unfinished finding = iota
	keptApart
	shared
	// untold means that the trial has ended, and could have missed a hit.
	untold
)

const (
	// One read is quicker than another if it takes under quickShare of the other's time, and at least quickBy less.
	quickShare, quickBy = 0.75, 3 * time.Millisecond
	// A busy host makes some reads slow by chance. Times that are not clear at once are compared over so many rounds.
	leastTimedRounds, mostTimedRounds = 6, 64
	// mostTrialFailures are taken for an engine's last word on an API. Some give a 500 for one that they lack.
	mostTrialFailures = 3
	// mostCrowdedReads are made again. On an engine that is never quiet for one read, the times must tell.
	mostCrowdedReads = 16
)

type trialSettings struct {
	// words is the length of the prompt.
	words int
	// caches is how many separate caches a call may land in, and rank is as in a Call.
	caches int
	rank   *int
	// slots is set if the cache holds only the last prompt of each of so many slots, as llama.cpp's does.
	slots int
	// claimsCache is set if the engine says that it has a prefix cache, and hidesTier if it has a tier that no trial would reach.
	claimsCache, hidesTier bool
}

// saltTrial tries one Isolation on one API.
type saltTrial struct {
	trialKey
	trialSettings
	engine *Engine
	model  string
	// owner is the first sender.
	owner string
	// owners are the owner's reads of the prompt, and strangers those of a new sender each. colds are of new prompts.
	owners, strangers, colds []promptRead
	promptTokens             int
	// counters are as of the last read.
	counters cacheCounters
	// rejection is set if the engine will never take the trial's requests.
	rejection *chat.Error
	failures  int
	// crowdedReads counts those that have been made again.
	crowdedReads int
}

// promptRead is how an engine read one prompt.
type promptRead struct {
	// hit is set if a count shows that much of the prompt was cached, and inReply if that was the reply's, which covers every tier.
	hit, inReply bool
	// crowded is set if the counters show a hit that may be this read's or another request's.
	crowded bool
	took    time.Duration
}

func isHit(read promptRead) bool { return read.hit }

// ownerIsDone reports whether the owner has had a hit, or has come back to one of the caches and had none.
func (t *saltTrial) ownerIsDone() bool {
	return len(t.owners) > t.caches || slices.ContainsFunc(t.owners, isHit)
}

// finding judges the reads so far.
func (t *saltTrial) finding() finding {
	switch {
	case t.rejection != nil:
		return untold
	case slices.ContainsFunc(t.strangers, isHit), len(t.owners) > 0 && t.owners[0].hit:
		return shared
	case !t.ownerIsDone():
		return unfinished
	}
	repeat := t.owners[len(t.owners)-1]
	// Two strangers then meet in one cache, and a tier that is written in the background has had time.
	enough := len(t.strangers) > t.caches
	switch {
	case t.hidesTier && t.isolation.Method != ByMark, t.claimsCache && !repeat.hit && !repeat.crowded:
		return untold
	case repeat.inReply && enough:
		return keptApart
	case len(t.colds) == 0:
		return unfinished
	}
	timed := t.timedFinding(repeat, enough)
	if timed == keptApart && t.claimsCache && !repeat.hit && t.quickerShare(t.owners) == 0 { // no sign has shown even the owner's hit
		return untold
	}
	return timed
}

// timedFinding is for an engine whose replies have no count of cached tokens. Its counters may leave out an offload tier.
func (t *saltTrial) timedFinding(repeat promptRead, enough bool) finding {
	rounds, strangers := len(t.colds), t.quickerShare(t.strangers)
	ownHitShows := t.quickerShare(t.owners) > 0
	// With no hits, a stranger's read is the quicker in at most half of the pairs. Chance spreads that share as in the Mann-Whitney test.
	beyondChance := 0.5 + 4/math.Sqrt(6*float64(rounds))
	switch {
	case strangers > beyondChance:
		return shared
	case strangers == 0 && !ownHitShows && !repeat.hit: // it shows no cache at all
		return keptApart
	case !enough:
		return unfinished
	case strangers == 0 && ownHitShows, strangers <= 0.5 && rounds >= max(leastTimedRounds, 2*t.caches), rounds >= max(mostTimedRounds, 8*t.caches):
		return keptApart
	}
	return unfinished
}

// quickerShare compares each of some reads with each read of a new prompt, and returns the share of those pairs in which it was the quicker.
func (t *saltTrial) quickerShare(reads []promptRead) float64 {
	quicker := 0
	for _, read := range reads {
		for _, cold := range t.colds {
			if float64(read.took) < quickShare*float64(cold.took) && read.took+quickBy < cold.took {
				quicker++
			}
		}
	}
	return float64(quicker) / float64(len(reads)*len(t.colds))
}

// run sends prompts until the trial has a finding. After an error it can be called again.
func (t *saltTrial) run(ctx context.Context) error {
	if t.finding() == unfinished {
		t.counters = t.engine.cacheCounters(ctx)
	}
	for broken := 0; t.finding() == unfinished; {
		sender, dice, reads := cryptorand.Text(), rand.New(rand.NewPCG(1, 1)), &t.strangers
		switch {
		case len(t.owners) == 0: // A failed read may have left the prompt in a cache, so each try of the first has a new sender.
			t.owner, reads = sender, &t.owners
		case !t.ownerIsDone():
			sender, reads = t.owner, &t.owners
		case len(t.colds) < len(t.strangers) && !t.owners[len(t.owners)-1].inReply:
			dice, reads = nil, &t.colds
		}
		text := trialText(t.words, dice)
		var read promptRead
		var err error
		for slot := 0; slot < t.slots && reads == &t.strangers && err == nil; slot++ { // a new prompt may have taken the owner's place
			_, err = t.read(ctx, text, t.owner)
		}
		if err == nil {
			read, err = t.read(ctx, text, sender)
		}
		told, answered := errors.AsType[*chat.Error](err)
		switch {
		case err == nil && read.crowded && reads != &t.colds && t.crowdedReads < mostCrowdedReads:
			t.crowdedReads++
		case err == nil:
			*reads, broken = append(*reads, read), 0
		case answered && told.Refusal(), ctx.Err() != nil, broken >= mostTrialFailures:
			return err
		case !answered:
			broken++
		case isTooLong(told) && len(t.owners) == 0 && t.words > 1: // no client's prompt can be longer either
			t.words /= 2
		case unlessRejected(err) != nil && unlessRejected(t.engine.Canary(ctx, Canary{Model: t.model, Rank: t.rank})) != nil:
			return err // It fails every request for now, which says nothing of this API.
		default:
			if t.failures++; unlessRejected(err) == nil || t.failures >= mostTrialFailures {
				t.rejection = told
			}
		}
	}
	return nil
}

// isTooLong also knows llama.cpp's error for an input of embeddings that does not fit one step.
func isTooLong(told *chat.Error) bool {
	return told.Code == chat.CodePastContext || strings.Contains(told.Message, "too large to process")
}

// read sends a prompt as a client's would be sent.
func (t *saltTrial) read(ctx context.Context, text, sender string) (read promptRead, err error) {
	begun := time.Now()
	stream, err := t.engine.startIsolated(ctx, Call{Endpoint: t.api, Rank: t.rank, Body: t.body(text, sender)}, t.isolation)
	if err != nil {
		return read, err
	}
	defer stream.Close()
	const mostEvents = 8 // one token needs fewer
	for range mostEvents {
		data, err := stream.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return read, err
		}
		event := gjson.ParseBytes(data)
		if isError(event) {
			return read, chat.ParseError(0, data)
		}
		if read.took == 0 && Serves(data) {
			read.took = time.Since(begun)
		}
		t.promptTokens = max(t.promptTokens, int(event.Get("usage.prompt_tokens").Int()))
		read.inReply = read.inReply || t.isMuch(event.Get("usage.prompt_tokens_details.cached_tokens").Num)
	}
	read.took, read.hit = cmp.Or(read.took, time.Since(begun)), read.inReply
	if before := t.counters; before.found {
		t.counters = t.engine.cacheCounters(ctx)
		// Other requests move the counters too, and any of their tokens may have been a hit.
		hitTokens, othersTokens := t.counters.hits-before.hits, max(t.counters.asked-before.asked-float64(t.promptTokens), 0)
		read.hit = read.hit || t.isMuch(hitTokens-othersTokens)
		read.crowded = !read.hit && t.isMuch(hitTokens)
	}
	return read, nil
}

// isMuch passes over the template's own opening, which comes before a mark and is no secret.
func (t *saltTrial) isMuch(cachedTokens float64) bool { return 4*cachedTokens >= float64(t.words) }

func (t *saltTrial) body(text, sender string) []byte {
	request := fields{"model": t.model, saltField: sender}
	switch t.api {
	case chat.Embeddings:
		request["input"] = []string{text}
	case chat.Completions:
		request["prompt"] = text
	default:
		request["messages"] = []fields{{"role": "user", "content": text}}
	}
	if t.api != chat.Embeddings {
		request["max_tokens"], request["stream"], request["stream_options"] = 1, true, fields{"include_usage": true}
	}
	body, _ := json.Marshal(request) // these types always can be
	if t.isolation.Method == ByMark {
		return WithMark(body, chat.Namespace(sender))
	}
	return body
}

// trialWords are each one token in most vocabularies.
var trialWords = strings.Fields("the and for are but not you all any can had was one our out day get has how new now old see two way who did its let put say use")

// trialText returns so many words in the order that dice gives, or in a new order if dice is nil. Texts of one length take as long to read.
func trialText(words int, dice *rand.Rand) string {
	picked := make([]string, words)
	for at := range picked {
		picked[at] = trialWords[at%len(trialWords)]
	}
	shuffle := rand.Shuffle
	if dice != nil {
		shuffle = dice.Shuffle
	}
	shuffle(words, func(a, b int) { picked[a], picked[b] = picked[b], picked[a] })
	return "ping " + strings.Join(picked, " ") + " "
}

// cacheCounters count an engine's prompt tokens, and those that it has found in a cache.
type cacheCounters struct {
	asked, hits float64
	found       bool
}

var (
	askedNames     = spelled("vllm:prefix_cache_queries_total", "sglang:prompt_tokens_total")
	hitNames       = [][]string{spelled("vllm:prefix_cache_hits_total", "sglang:cached_tokens_total"), spelled("vllm:external_prefix_cache_hits_total")}
	counterMetrics = newMetricSet(slices.Concat(askedNames, hitNames[0], hitNames[1]))
)

// cacheCounters finds none if the engine's metrics cannot be read.
func (e *Engine) cacheCounters(ctx context.Context) (counters cacheCounters) {
	page, _ := e.metrics(ctx, counterMetrics)
	asked, _ := combine(page, askedNames, e.lists.model(), "")
	counters.asked, counters.found = asked.sum, asked.found
	for _, names := range hitNames {
		hits, _ := combine(page, names, e.lists.model(), "")
		counters.hits += hits.sum
	}
	return counters
}
