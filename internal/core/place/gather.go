package place

import "github.com/ebbgate/ebbgate/internal/core/plan"

// A cut can shed only the instances that empty by its deadline. Where a tier lets long contexts move, they get ready for one as
// other requests do in lanes. The turns that are likeliest to end in time run alone, and keep as many instances busy as spreading would.
// The rest share as few as the allowed pace lets them. See journal/gathering-agents.md.

const (
	// A gathered turn is charged gatherShare of the energy of keeping an instance awake past a cut's deadline. That outweighs a load.
	gatherShare = 4
	// For taking steps to twice the allowed pace, it would be charged slowingShare of the energy of its answer alone.
	slowingShare = 12
)

// gathering says how a request takes part in that.
type gathering uint8

const (
	notGathered gathering = iota
	// A solo request first tries to be alone. If it finds no vacant instance, it shares one as a packed request does.
	solo
	packed
)

// gatheringUnder leaves out a context that would have to be read again, and a moved answer, which has no time to spare.
func (s *Search) gatheringUnder(nowS float64, prices *plan.Prices) gathering {
	terms, cachedTokens := s.placer.lanesOf(nowS, s.pool).terms, s.cachedTokens()
	if prices.GatheredStepS == 0 || terms == nil || s.request.Recovery != nil || cachedTokens > 0 && s.worthWaiting() {
		return notGathered
	}
	job := s.job
	job.PrefillTokens -= float32(cachedTokens)
	price := terms.Price(&job, s.blur)
	if price.PrefillS > s.request.Class.FirstS || terms.SoloPrice(&price) < float64(terms.SoloBelow) { // a long reading would stall all the others
		return solo
	}
	return packed
}

// fillsVacancy reports whether the request is meant to run alone on an instance. Outside a cut, a home costs nothing to wake.
func (s *Search) fillsVacancy(nowS float64, i *instance, room *plan.Room, prices *plan.Prices) bool {
	return s.quotes.gathering == solo && room.LeftTokens == 0 &&
		(s.placer.role(nowS, i) != plan.Closed || i == s.context.home && prices.Packing == 0)
}

// gatheredJ takes the place of answerJ.
func (s *Search) gatheredJ(nowS float64, i *instance, room *plan.Room, prices *plan.Prices) (joules float64) {
	profile, answer := &i.spec.Profile, &s.job.Answer
	awakeJ := awakeShare * plan.AwakeJ(profile, float64(answer.Tokens))
	if s.fillsVacancy(nowS, i, room, prices) {
		return -awakeJ
	}
	joules = gatherShare * plan.AwakeJ(profile, float64(answer.PastTokens))
	if s.placer.role(nowS, i) == plan.Closed {
		joules += awakeJ
	}
	stepS := profile.DecodeS(1) + profile.ReadKVS(room.HeldShare*float64(profile.KVTokens)+float64(s.job.PromptTokens))
	return joules*s.aloneShare(room) + slowingShare*awakeJ*max(stepS/float64(prices.GatheredStepS)-1, 0)
}
