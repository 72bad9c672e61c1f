package estimate

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
)

const (
	// MostKinds bounds a Table. A Learner holds as many again unpublished, and as many again that it has just met.
	MostKinds = 1024
	// knownAnswers is the evidence at which a kind speaks for itself.
	knownAnswers, knownPrompts = 8, 3
	// Until knownS after its first, only a kind's shortest answers have been heard of.
	knownS = 4.0
	// leastToldTokens is the length from which gates tell of a running answer's growth.
	leastToldTokens = 128
	// A band of lengths is a quarter of an octave.
	bandShift = 1
	// A kind has changed if, over about changeS, under changeShare of the expected answers end, and that is changeDeviations beyond chance.
	// They must also be under pilingShare of those that begin.
	changeS, changeShare, changeDeviations, pilingShare = 3.0, 0.5, 4, 0.7
	// A new kind cannot change before pastS. Its short answers are heard of seconds before its long ones,
	// so until then its table expects too many ends, and a lull in them is no sign.
	pastS = 20.0
	// A kind forgets over memoryS, or sooner where it has seen over mostAnswers or mostPrompts.
	memoryS, mostAnswers, mostPrompts = 300.0, 1000, 200
	// tierSlack is how far past its bounds a kind keeps its tier, so that noise does not move it to and fro.
	tierSlack = 0.5
	// A prompt's count is taken to lie within spreads standard deviations of its kind's mean.
	promptDeviations = 2.5
	// In a prompt of longPromptTokens, the tokens that a chat template adds no longer matter.
	longPromptTokens = 1000
)

// Growth says that an answer has gone from one length to another.
type Growth struct {
	_                    struct{} `cbor:",toarray"`
	Class                fleet.ClassID
	Lineage              Lineage
	FromTokens, ToTokens uint32
	// Prompt has what has become known since the last Growth.
	Prompt PromptCount
}

// WorthTelling reports whether a running answer has grown enough for a Growth: at all, and then
// into each new band once it is no longer short.
func WorthTelling(fromTokens, toTokens int) bool {
	return toTokens > fromTokens && (fromTokens == 0 || toTokens > leastToldTokens && PointOf(toTokens) > PointOf(fromTokens))
}

// PromptCount sets the engine's counts of a prompt beside what was expected of it.
type PromptCount struct {
	_ struct{} `cbor:",toarray"`
	// Estimated is the router's figure, from the prompt's size. Counted is 0 if the engine did not say.
	Estimated, Counted uint32
	// Warm is how much of it the engine had lately seen, and Cached how much it took from its cache. Both are 0 if it did not say.
	Warm, Cached uint32
	// Returned is the Prediction's ReturnedTokens. It comes with Counted.
	Returned uint32
	// Repeat is set if most of it was counted in an earlier turn. It then says nothing new of how dense its kind's text is.
	Repeat bool
}

// Kind is the evidence on one kind of request.
type Kind struct {
	_     struct{} `cbor:",toarray"`
	ID    uint32
	Class fleet.ClassID
	Tier  Tier
	// recent is what Lives has yet to take in. Ended and Expected are fading sums of the ends there, and of what Lives made of them.
	recent          lengths.LifeTable
	Ended, Expected float32
	// Changed is set once its answers have turned longer. Until they are known again it is a stranger.
	Changed bool
	// Begun counts its answers, and Heard those that have ended or outgrown leastToldTokens.
	Begun, Heard float32
	// PerS is its recent rate, and started counts toward that.
	PerS, started float32
	AgeS          float32
	Lives         lengths.LifeTable
	// Fading sums over prompts, each weighted by its estimate: of one, of the engine's count over the estimate, and of that squared.
	Prompts, Weight, Ratio, RatioSquared float32
	// Sent counts all prompts, of which Returned of SentTokens had been sent before.
	Sent, SentTokens, Returned float32
	Warm, Cached               float32

	// owner numbers its API key, or is 0 until a lineage has said which. Trials are scored against its odds.
	owner uint32
	odds  odds
	// densest is the greatest count over estimate of its recent long prompts.
	densest float32
}

// Learner keeps the evidence on a bounded number of kinds. Its zero value knows none.
type Learner struct {
	// Absent is set while other sites serve much of the traffic. A kind that is not seen is then remembered, since it may be one of theirs.
	Absent bool

	kinds []Kind
	index map[uint32]int
	// met counts, by owner, the kinds that were added since the last Table.
	met    map[uint32]int
	trials trials
	round  uint32
}

// learn counts a growth toward the kinds of its lineage, except new ones that there is no room for until the next Table.
func (l *Learner) learn(g *Growth, ended bool) {
	if l.index == nil {
		l.reindex()
	}
	lineage, owner := g.Lineage, g.Lineage.owner()
	if owner != 0 {
		lineage[ownerPlace] = 0
		if !l.try(g, ended) {
			lineage[trialPlace] = 0
		}
		if lineage[basisPlace] == lineage[0] {
			lineage[basisPlace] = 0
		}
	}
	for place, id := range lineage {
		k := l.findOrAdd(id, g.Class, owner)
		if k == nil {
			continue
		}
		k.owner = cmp.Or(owner, k.owner)
		k.learnPrompt(&g.Prompt)
		if place != basisPlace || !g.Lineage.narrowed() {
			k.learnAnswer(g, ended)
		}
	}
}

// try counts a growth toward its lineage's trial, and reports whether that has been won.
func (l *Learner) try(g *Growth, ended bool) bool {
	id := g.Lineage[trialPlace]
	if _, won := l.index[id]; won {
		return true
	}
	rival, known := l.index[g.Lineage[0]]
	return known && id != 0 && l.trials.score(id, g.Lineage.owner(), &l.kinds[rival], g, ended)
}

func (l *Learner) reindex() {
	l.index, l.met = make(map[uint32]int, len(l.kinds)), map[uint32]int{}
	for at := range l.kinds {
		l.index[l.kinds[at].ID] = at
	}
}

// Grow records a running answer.
func (l *Learner) Grow(g *Growth) { l.learn(g, false) }

// End records an answer's last growth.
func (l *Learner) End(g *Growth) { l.learn(g, true) }

func (k *Kind) learnAnswer(g *Growth, ended bool) {
	if ended {
		k.recent.End(g.FromTokens, g.ToTokens)
	} else {
		k.recent.Grow(g.FromTokens, g.ToTokens)
	}
	outcomes(g, ended, k.AgeS, k.odds.add)
	if g.FromTokens == 0 && g.ToTokens > 0 {
		k.started, k.Begun = k.started+1, k.Begun+1
	}
	if g.FromTokens <= leastToldTokens && (ended || g.ToTokens > leastToldTokens) {
		k.Heard++
	}
}

func (k *Kind) learnPrompt(prompt *PromptCount) {
	k.Warm, k.Cached = k.Warm+float32(prompt.Warm), k.Cached+float32(min(prompt.Cached, prompt.Warm))
	if prompt.Estimated > 0 {
		k.Sent, k.SentTokens = k.Sent+1, k.SentTokens+float32(prompt.Estimated)
		k.Returned += float32(min(prompt.Returned, prompt.Estimated))
	}
	if prompt.Estimated > 0 && prompt.Counted > 0 && !prompt.Repeat {
		weight, ratio := float32(prompt.Estimated), float32(prompt.Counted)/float32(prompt.Estimated)
		k.Prompts++
		if prompt.Estimated >= longPromptTokens {
			k.densest = max(k.densest, min(ratio, stranger.Most))
		}
		k.Weight += weight
		k.Ratio += weight * ratio
		k.RatioSquared += weight * ratio * ratio
	}
}

// takeRecent reports whether the kind's answers have turned longer. It then starts again, since
// its past would speak for the lengths that the new answers have yet to reach.
func (k *Kind) takeRecent(elapsedS float64) (changed bool) {
	ended, expected := k.Lives.ExpectedEnds(&k.recent)
	keep := float32(math.Exp(-elapsedS / changeS))
	k.Ended, k.Expected = keep*k.Ended+float32(ended), keep*k.Expected+float32(expected)
	// Answers that still end as fast as they come are not piling up, however much longer they are than a few tokens.
	piling := k.Ended < min(changeShare*k.Expected, pilingShare*k.PerS*changeS)
	hasPast := k.knowsAnswers() && (k.Changed || k.AgeS >= pastS)
	changed = hasPast && piling && k.Expected-k.Ended > changeDeviations*float32(math.Sqrt(float64(k.Expected)))
	if changed {
		k.Lives, k.Changed = lengths.LifeTable{Shift: bandShift}, true
		k.AgeS, k.Begun, k.Heard, k.Ended, k.Expected = 0, 0, 0, 0, 0
	}
	k.Lives.Add(&k.recent)
	k.recent = lengths.LifeTable{Shift: bandShift, Ended: k.recent.Ended[:0], Passed: k.recent.Passed[:0]}
	return changed
}

func (k *Kind) fade(keep float64) {
	k.Lives.Fade(keep, mostAnswers)
	k.densest *= float32(keep)
	k.Begun, k.Heard = float32(keep)*k.Begun, float32(keep)*k.Heard
	share := min(float32(keep), mostPrompts/max(k.Prompts, 1))
	for _, sum := range []*float32{&k.Prompts, &k.Weight, &k.Ratio, &k.RatioSquared} {
		*sum *= share
	}
	share = min(float32(keep), mostPrompts/max(k.Sent, 1))
	for _, sum := range []*float32{&k.Sent, &k.SentTokens, &k.Returned, &k.Warm, &k.Cached} {
		*sum *= share
	}
}

func (k *Kind) evidence() float64 { return max(k.Lives.Answers(), float64(k.Prompts)) }

// knowsAnswers waits until most answers have either ended or been heard of as long, so that the first to end do not speak for all.
func (k *Kind) knowsAnswers() bool {
	const mostly = 0.6
	return k.Heard >= knownAnswers && k.AgeS >= knownS && k.Heard >= mostly*k.Begun
}

func (k *Kind) describeAnswers(p *Profile, survival *lengths.Survival, quickTokens float64) {
	rank := tierRank(survival.Past(quickTokens))
	if rank < float64(k.Tier)-tierSlack || rank > float64(k.Tier)+1+tierSlack {
		k.Tier = Tier(rank)
	}
	p.Tier = k.Tier
	p.Curve = curveOf(survival)
	p.UsualTokens = uint32(2*survival.MeanAgeTokens) + 1
	p.Means = MeansOf(survival, quickTokens)
}

func (k *Kind) describeReuse(p *Profile) {
	if k.Warm > 0 {
		p.CachedShare = max(k.Cached/k.Warm, math.SmallestNonzeroFloat32)
	}
	p.Returned, p.Prompts = k.Returned/k.SentTokens, k.Sent
}

func (k *Kind) describePrompts(p *Profile) {
	p.Mean = k.Ratio / k.Weight
	// A few prompts may agree by chance, so one of a stranger's spread is counted among them.
	prior := (stranger.Most - 1) / promptDeviations * p.Mean
	spread := promptDeviations * float32(math.Sqrt(float64(max(k.RatioSquared/k.Weight-p.Mean*p.Mean, 0)+prior*prior/(1+k.Prompts))))
	p.Least, p.Most = max(p.Mean-spread, stranger.Least*p.Mean), p.Mean+spread
}

// densestByOwner is the densest long prompt that each API key has lately sent. On a key that tenants share, a rare one's
// text may lie far outside the spread of the busy ones', and its class and settings say nothing of that.
func (l *Learner) densestByOwner() map[uint32]float32 {
	densest := map[uint32]float32{}
	for at := range l.kinds {
		if k := &l.kinds[at]; k.owner != 0 {
			densest[k.owner] = max(densest[k.owner], k.densest)
		}
	}
	return densest
}

// Known describes a kind in a new Table.
type Known struct {
	Class fleet.ClassID
	Waits bool
	// Was is its tier in the last one.
	Tier, Was Tier
	PerS      float64
	// Answers is nil if they have just turned longer.
	Answers *lengths.Survival
}

// Table forgets what elapsedS calls for, and publishes the kinds with most evidence. It calls
// known with each one, in order of evidence. quickTokens has an entry for each class.
func (l *Learner) Table(elapsedS float64, quickTokens []float32, known func(Known)) *Table {
	keep := math.Exp(-elapsedS / memoryS)
	for at := range l.kinds {
		if k := &l.kinds[at]; k.takeRecent(elapsedS) && int(k.Class) < len(quickTokens) {
			known(Known{Class: k.Class, Waits: kindWaits(k.ID), Tier: StrangerTier, Was: k.Tier, PerS: float64(k.PerS)})
			k.Tier = StrangerTier
		}
	}
	l.kinds = slices.DeleteFunc(l.kinds, func(k Kind) bool { return int(k.Class) >= len(quickTokens) || k.evidence() < 0.5 })
	l.rank()
	l.kinds = l.kinds[:min(len(l.kinds), 2*MostKinds)]
	l.reindex()
	l.trials.expire(elapsedS)
	l.round++
	table := &Table{QuickTokens: quickTokens, Round: l.round}
	densest := l.densestByOwner()
	for at := range l.kinds {
		k := &l.kinds[at]
		if elapsedS > 0 {
			k.PerS += (k.started/float32(elapsedS) - k.PerS) * min(float32(elapsedS)/min(k.AgeS+1, knownS), 1)
			k.started = 0
		}
		var profile Profile
		if at < MostKinds && k.Sent >= knownPrompts {
			k.describeReuse(&profile)
		}
		if at < MostKinds && k.Prompts >= knownPrompts {
			k.describePrompts(&profile)
			profile.Most = max(profile.Most, k.densest, densest[k.owner])
		}
		if at < MostKinds && k.knowsAnswers() {
			survival, was := k.Lives.Survival(nil), k.Tier
			k.describeAnswers(&profile, survival, float64(quickTokens[k.Class]))
			known(Known{k.Class, kindWaits(k.ID), k.Tier, was, float64(k.PerS), survival})
		}
		if k.Changed && profile.UsualTokens == 0 {
			profile.Tier, profile.Means, profile.UsualTokens = StrangerTier, strangerMeans, StrangerTokens
		}
		if profile != (Profile{}) {
			table.Entries = append(table.Entries, Entry{Kind: k.ID, Profile: profile})
		}
		k.fade(l.kept(k, keep))
		k.AgeS += float32(elapsedS)
	}
	slices.SortFunc(table.Entries, func(a, b Entry) int { return cmp.Compare(a.Kind, b.Kind) })
	return table
}

// kept is the share of a kind's evidence to keep, where time alone would leave keep.
func (l *Learner) kept(k *Kind, keep float64) float64 {
	if l.Absent && k.PerS*memoryS < 1 {
		return 1
	}
	return keep
}

// Evidence returns a copy of what lies behind the last Table, for a successor.
func (l *Learner) Evidence() []Kind {
	kinds := slices.Clone(l.kinds[:min(len(l.kinds), MostKinds)])
	kinds = slices.DeleteFunc(kinds, func(k Kind) bool { return k.evidence() < knownPrompts })
	for at := range kinds {
		kinds[at].Lives = kinds[at].Lives.Clone()
		kinds[at].recent = lengths.LifeTable{Shift: bandShift}
	}
	return kinds
}

// Restore takes over another learner's evidence.
func (l *Learner) Restore(kinds []Kind) {
	other := Learner{kinds: kinds}
	*l = Learner{kinds: other.Evidence()}
}

func curveOf(s *lengths.Survival) Curve {
	var c Curve
	for point := range c.Drops {
		tokens := lengths.Edge(firstBin + point*binsPerPoint)
		if point > 0 && tokens > s.SeenTokens() {
			break
		}
		c.Drops[point] = uint8(min(-dropsPerHalving*math.Log2(s.Beyond(tokens)), math.MaxUint8))
		c.Seen = uint8(point + 1)
	}
	return c
}
