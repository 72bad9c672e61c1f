package chat

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// vLLM and SGLang penalize nothing in a prompt, so a continuation is given the penalties that the client's output has earned as a bias.
//
// A presence penalty counts once, and the engine would count it again for a biased token. So the engine is given none. A token that is
// new in the call is then too likely to come again, by a known factor. The gate turns such a draw down by that factor, and has the
// next call draw anew, with the token in its bias. That is rejection sampling, and gives each token its right odds.

// errRedraw ends a call whose last step has been turned down.
var errRedraw = errors.New("the engine repeated a token without its presence penalty")

// mostBiased is a limit that later releases of vLLM are reported to have.
const mostBiased = 1024

// penalties are what the gate does for a call's.
type penalties struct {
	// firstMade is set if it applies the presence penalty. It has the call's count at each token's first use, or 0 for one that is in its bias.
	firstMade map[int64]int
	// biasesMessage is set if a message has a bias for the frequency penalty.
	biasesMessage bool
}

// planPresence follows the lookup of the client's output. A new call must be cheap, and cannot go on from inside a tool call.
func (a *Answer) planPresence() {
	r := a.request
	redraws := a.kind == callIDs || a.kind == callParsed && r.streamsText() && !r.Tools
	cheap := a.settings.CachesPrompts || a.handover == nil && !a.readsSlowly()
	if !redraws || !cheap || r.field("presence_penalty").Num <= 0 || !a.asksForIDs() && !r.wantsIDs || a.refusesBias {
		return
	}
	made := map[int64]int{}
	for _, id := range gjson.Parse("[" + a.givenIDs + "]").ForEach {
		made[id.Int()] = 0
	}
	if len(made)+len(r.field("logit_bias").Map()) <= mostBiased {
		a.firstMade = made
	}
}

// checkPresence takes each step of a call from ids.
func (a *Answer) checkPresence(c *chunk) error {
	if a.firstMade == nil || !view(a.chunkIDs).IsArray() {
		return nil
	}
	for _, id := range view(a.chunkIDs).ForEach {
		first, repeated := a.firstMade[id.Int()]
		if !repeated {
			a.firstMade[id.Int()] = c.completionTokens
		}
		if sent := a.tokensBefore+first <= a.at.Tokens; first > 0 && sent && rand.Float64() >= a.request.presenceOdds() { // the next bias has only what was sent
			return errRedraw
		}
	}
	return nil
}

// presenceOdds is the factor by which the penalty lowers a token's odds.
func (r *Request) presenceOdds() float64 {
	if r.greedy() {
		return 0
	}
	return math.Exp(-r.field("presence_penalty").Num / cmp.Or(r.field("temperature").Num, 1))
}

// planFrequency has a message's earlier output tokenized, for its bias. Its chat names no ids, so a presence penalty is left to the engine.
func (a *Answer) planFrequency() {
	s, isMessage := &a.settings, a.kind == callText || a.kind == callReasoning
	mayBias := (s.Tokenizer.Proved || s.Tokenizes) && !a.refusesBias && !a.rereads // a reread has no second try if its bias is refused
	if !isMessage || !mayBias || a.request.field("frequency_penalty").Float() == 0 {
		return
	}
	a.biasesMessage = true
	a.lookups = []lookup{{
		body: func() []byte { return a.textLookupBody(string(a.reasoning) + a.given) },
		take: func(reply gjson.Result) error {
			if a.givenIDs = idsIn(reply); strings.Trim(a.givenIDs, "0123456789, \n") != "" {
				return errNoIDs
			}
			return nil
		},
	}}
}

// carriesPenalty reports whether the present call needs a penaltyBias.
func (a *Answer) carriesPenalty() bool {
	return (a.fromIDs() || a.biasesMessage) && !a.refusesBias && (a.firstMade != nil || a.request.field("frequency_penalty").Float() != 0)
}

// refusedBias reports whether an engine's error is about that. vLLM takes no bias under speculative decoding, and may say so in its stream.
// Older releases of SGLang have no tokenizer to ask.
func (a *Answer) refusedBias(told *Error) bool {
	switch {
	case !a.carriesPenalty() || a.tokensHere > 0:
		return false
	case a.biasesMessage && a.LooksUp():
		return errors.Is(a.failure, errNoIDs) || told != nil && !told.Refusal()
	}
	return told != nil && (strings.Contains(told.Message, "logit_bias") || a.biasesMessage && told.ClientFault() && told.Code != CodePastContext)
}

// penaltyBias is the request's logit_bias, with the penalties that the client's output has earned so far.
func (a *Answer) penaltyBias(top Fields) string {
	bias := map[string]float64{}
	for id, value := range top["logit_bias"].Map() {
		bias[id] = value.Float()
	}
	for id := range a.firstMade {
		bias[strconv.FormatInt(id, 10)] -= top["presence_penalty"].Num
	}
	for _, id := range gjson.Parse("[" + a.givenIDs + "]").ForEach {
		if _, listed := bias[id.Raw]; listed || len(bias) < mostBiased {
			bias[id.Raw] -= top["frequency_penalty"].Float()
		}
	}
	const most = 100 // vLLM's limit
	object := []byte("{")
	for _, id := range slices.Sorted(maps.Keys(bias)) {
		object = appendMember(object, string(quote(id)), strconv.FormatFloat(min(max(bias[id], -most), most), 'f', -1, 32))
	}
	return string(object) + "}"
}
