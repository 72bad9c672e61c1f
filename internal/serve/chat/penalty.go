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

var penaltyFields = []string{"frequency_penalty", "presence_penalty", "repetition_penalty"}

// penalizesOwnOutput reports whether one of the penaltyFields is switched on, and counts nothing in this engine's prompt.
func penalizesOwnOutput(name string, value gjson.Result, s *Settings) bool {
	if name == "repetition_penalty" { // vLLM's covers the prompt, and SGLang's does not
		return given(value) && value.Float() != 1 && !s.Tokenizer.Proved && !s.PenalizesPrompt
	}
	return value.Float() != 0 && !s.PenalizesPrompt
}

func (a *Answer) hasPenalty(name string) bool {
	return penalizesOwnOutput(name, a.request.field(name), &a.settings)
}

// penalties are what the gate does for a call's.
type penalties struct {
	// firstMade is set if it applies the presence penalty. It has the call's count at each token's first use, or 0 for one that is in its bias.
	firstMade map[int64]int
}

// planPresence follows the lookup of the client's output. A new call must be cheap, since there is one for about every 25 tokens.
func (a *Answer) planPresence() {
	r := a.request
	redraws := a.kind == callIDs || a.kind == callParsed && !a.rereads
	cheap := a.settings.CachesPrompts || a.handover == nil && !a.readsSlowly()
	if !redraws || !cheap || r.field("presence_penalty").Num <= 0 || !a.asksForIDs() && !r.wantsIDs {
		return
	}
	a.firstMade = map[int64]int{}
	for _, id := range gjson.Parse("[" + a.givenIDs + "]").ForEach {
		a.firstMade[id.Int()] = 0
	}
}

// checkPresence takes each step of a call from ids. No draw is turned down inside a tool call, which redraw.go sees to,
// or while the model writes an overlap again.
func (a *Answer) checkPresence(c *chunk) error {
	if a.firstMade == nil || !view(a.chunkIDs).IsArray() {
		return nil
	}
	mayRedraw := !a.inTail && a.expected == "" && !slices.ContainsFunc(c.items, func(i item) bool { return i.beyondText })
	for _, id := range view(a.chunkIDs).ForEach {
		first, repeated := a.firstMade[id.Int()]
		if !repeated {
			a.firstMade[id.Int()] = c.completionTokens
		}
		if sent := a.tokensBefore+first <= a.at.Tokens; first > 0 && sent && mayRedraw && rand.Float64() >= a.request.presenceOdds() { // the next bias has only what was sent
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

// carriesPenalty reports whether the present call has a penaltyBias.
func (a *Answer) carriesPenalty() bool {
	knowsIDs := a.fromIDs() || a.continues() && a.givenIDs != "" && !a.rereads // a reread has no second try if its bias is refused
	return knowsIDs && (a.firstMade != nil || a.hasPenalty("frequency_penalty"))
}

// refusedBias reports whether an engine's error is about that. vLLM takes no bias under speculative decoding, and may say so in its stream.
// Its later releases take only so many tokens in one.
func (a *Answer) refusedBias(told *Error) bool {
	if told == nil || !a.carriesPenalty() || a.tokensHere > 0 || a.LooksUp() {
		return false
	}
	return strings.Contains(told.Message, "logit_bias") || !a.fromIDs() && told.ClientFault() && told.Code != CodePastContext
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
		bias[id.Raw] -= top["frequency_penalty"].Float()
	}
	const most = 100 // vLLM's limit
	object := []byte("{")
	for _, id := range slices.Sorted(maps.Keys(bias)) {
		object = appendMember(object, string(quote(id)), strconv.FormatFloat(min(max(bias[id], -most), most), 'f', -1, 32))
	}
	return string(object) + "}"
}
