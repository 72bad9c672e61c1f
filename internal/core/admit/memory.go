package admit

import (
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/lengths"
)

// An engine that runs out of KV memory evicts an answer, which is then late. All running answers grow by one token a step,
// so their memory can be forecast for every number of steps ahead, from the chance that each one is still running.
// A request is admitted if the forecast stays under the limit, allowing for chance, and for two ways of being wrong:
//
//   - An answer that is already unusual for its kind is taken to go on.
//   - A change in a kind's lengths cannot show until answers fail to end. So those that no later,
//     finished answer of their tier vouches for must also fit if they are ten times longer.

const (
	// chanceSpreads is how many standard deviations are allowed for chance. A recovery cannot be refused, so it takes more of one.
	chanceSpreads, recoverySpreads = 3.2, 2
	// An answer of over unusualFactor times the usual length suggests that traffic has changed.
	unusualFactor = 2
	// An answer that ends within vouchingFactor times it shows that traffic has not.
	vouchingFactor = 1.2
	// A surprise is answers of surpriseFactor times the usual length. So that long
	// answers can still be packed, each is at most mostSurpriseShare of KV memory.
	surpriseFactor    = 10
	mostSurpriseShare = 1.0 / 80
	// Unusual answers are a sign of a surprise when they are over suspectShare of their tier's.
	suspectShare = 0.1
	// An instance that would still admit as a last resort reports lastResortShare of its memory, which routers try before they refuse.
	lastResortShare = 0.7
	// A forecast serves for forecastS, but a refusal rests on one no older than refusalS.
	forecastS, refusalS = 1.0, 0.1
	// An answer is ending if under endingShare of its like reach the next point of their curve.
	endingShare = 0.1
	// A stalled answer takes memory that will last for only stalledSteps, which is about half a minute.
	stalledSteps = 1024
	// Under unlikely, the chance that an answer still runs is taken as none.
	unlikely = 1e-3
)

// kind is the latest prediction for the requests of one kind that an instance holds. Each proposal revises it.
type kind struct {
	profile estimate.Profile
	tickets int
	// ended is the latest serial of any that has ended. Its tier's will not do, since a kind changes tiers.
	ended uint64
}

type memory struct {
	// kinds are few enough that a search of their IDs is quicker than a map.
	kindIDs []uint32
	kinds   []*kind
	// vouchers are, by tier, the serials of the two latest requests to end at a usual
	// length, the earlier first. One alone could be a client that hung up.
	vouchers [estimate.TierCount][2]uint64
	// ended is, by tier, the latest serial of any request that has ended.
	ended [estimate.TierCount]uint64
	// blind is set while plans have stopped during a cut: work is packed, and nobody can warn of a change.
	blind bool
	// longestTokens is more than any running answer is likely to reach.
	longestTokens int
	forecast      *forecast
}

// kindOf revises the kind of a proposal, or returns a new one that is not yet kept.
func (m *memory) kindOf(expect *estimate.Prediction) *kind {
	at := slices.Index(m.kindIDs, expect.Lineage[0])
	if at < 0 {
		return &kind{profile: expect.Profile}
	}
	m.kinds[at].profile = expect.Profile
	return m.kinds[at]
}

func (m *memory) enter(t *Ticket, a *Account) {
	if at := slices.Index(m.kindIDs, t.lineage[0]); at >= 0 {
		t.kind = m.kinds[at]
	} else {
		m.kindIDs = append(m.kindIDs, t.lineage[0])
		m.kinds = append(m.kinds, t.kind)
	}
	t.kind.tickets++
	m.longestTokens = max(m.longestTokens, a.longestTokens(t))
	if m.forecast != nil && t.rank == m.forecast.rank && t.proposedS < m.forecast.atS+forecastS {
		a.foresee(m.forecast, t)
	}
}

func (m *memory) leave(t *Ticket) {
	t.kind.tickets--
	if t.kind.tickets == 0 {
		at := slices.Index(m.kinds, t.kind)
		m.kindIDs, m.kinds = slices.Delete(m.kindIDs, at, at+1), slices.Delete(m.kinds, at, at+1)
	}
	if m.forecast != nil && t.rank == m.forecast.rank {
		m.forecast.peakTokens -= float64(t.kvTokens())
	}
	if len(m.kinds) == 0 {
		m.longestTokens, m.forecast = 0, nil
	}
}

func (m *memory) finished(t *Ticket) {
	m.ended[t.tier()], t.kind.ended = max(m.ended[t.tier()], t.serial), max(t.kind.ended, t.serial)
	v := &m.vouchers[t.tier()]
	if t.kind.profile.Curve.Settled() && float64(t.generated()) <= vouchingFactor*float64(t.kind.profile.Usual()) && t.serial > v[0] {
		*v = [2]uint64{min(t.serial, v[1]), max(t.serial, v[1])}
	}
}

func (t *Ticket) tier() estimate.Tier { return min(t.kind.profile.Tier, estimate.TierCount-1) }

// surpriseTokens is the length of the request's answer in a surprise, or 0 where the forecast covers that already.
func (a *Account) surpriseTokens(t *Ticket) int {
	usual, most := t.kind.profile.Usual(), int(mostSurpriseShare*float64(a.rankKVTokens()))
	if !t.kind.profile.Curve.Settled() {
		return most
	}
	if tokens := min(surpriseFactor*usual, most); tokens > unusualFactor*usual {
		return tokens
	}
	return 0
}

func (a *Account) longestTokens(t *Ticket) int {
	if t.maxTokens > 0 {
		return int(t.maxTokens)
	}
	return max(a.surpriseTokens(t), 2*unusualFactor*t.kind.profile.Usual(), 2*t.generated())
}

// spanCount spans of future steps reach from now to any context's end. Each is a quarter of an octave.
const spanCount = 48

// spanEnds has the last step of each span.
var spanEnds = func() (ends [spanCount]int) {
	for span := range ends {
		ends[span] = int(lengths.Edge(lengths.Bin(64) + 2*span))
	}
	return ends
}()

// forecast is the KV memory that one rank uses in each span, if no more is admitted.
type forecast struct {
	rank                 int16
	atS                  float64
	mean, variance, most [spanCount]float32
	// surprise is what one would add to the mean.
	surprise [spanCount]float32
	// unusual and all count each tier's requests.
	unusual, all [estimate.TierCount]int32
	// overdue is how many should have ended, of those that began after their tier's last to end.
	overdue, knownOverdue [estimate.TierCount]float32
	// peakTokens is what the last proposal was tested at, and endingTokens is held by answers that are at the end of their kind's lengths.
	peakTokens, endingTokens float64
}

// foresee adds a request to a forecast.
func (a *Account) foresee(f *forecast, t *Ticket) {
	curve := &t.kind.profile.Curve
	capped := t.maxTokens > 0
	age := t.generated()
	tier := t.tier()
	sureTokens := 0
	doubtedTokens := 0
	dropped := curve.Drop(estimate.PointOf(age), capped)
	f.all[tier]++
	if estimate.Share(curve.Drop(estimate.PointOf(age)+1, capped)-dropped) < endingShare {
		f.endingTokens += float64(t.kvTokens())
	}
	switch {
	case age > unusualFactor*t.kind.profile.Usual():
		sureTokens = a.longestTokens(t)
		f.unusual[tier]++
	case t.serial == 0 || t.serial > a.memory.vouchers[tier][0]:
		doubtedTokens = a.surpriseTokens(t)
	}
	if t.serial > max(a.memory.ended[tier], t.kind.ended) {
		t.reviseOverdue()
		f.overdue[tier] += t.overdue
		f.knownOverdue[tier] += t.knownOverdue
	}
	from := age
	for span, steps := range spanEnds {
		to, runs := age+steps, float32(1)
		if capped {
			to = min(to, max(int(t.maxTokens), age))
		}
		if from >= sureTokens {
			runs = estimate.Share(curve.Drop(estimate.PointOf(from+1), capped) - dropped)
		}
		if span > 0 && (to == from || runs < unlikely && from >= doubtedTokens) {
			return
		}
		tokens := float32(t.promptKVTokens() + int(t.sequences)*min(to, a.profile.ContextTokens))
		f.mean[span] += runs * tokens
		f.variance[span] += runs * (1 - runs) * tokens * tokens
		f.most[span] += tokens
		if from < doubtedTokens {
			f.surprise[span] += (1 - runs) * tokens
		}
		from = to
	}
}

// peaks returns the most memory that the forecast and a candidate need, on average, allowing for chance, and in a surprise.
// It looks so many steps ahead.
func (a *Account) peaks(f *forecast, candidate *Ticket, steps int) (mean, predicted, surprised float64) {
	// Chance may use the room that is kept for recoveries.
	with, spreads, share := *f, float32(chanceSpreads), float32(newWorkShare)
	if candidate.recovery {
		spreads, share = recoverySpreads, 1
	}
	a.foresee(&with, candidate)
	for span := 0; span < spanCount && with.most[span] > 0 && spanEnds[span] <= steps; span++ {
		chance := spreads * float32(math.Sqrt(float64(with.variance[span])))
		predicted = max(predicted, float64(min(max(with.mean[span], share*(with.mean[span]+chance)), with.most[span])))
		mean = max(mean, float64(with.mean[span]))
		surprised = max(surprised, float64(with.mean[span]+with.surprise[span]))
	}
	return mean, predicted, surprised
}

func (a *Account) makeForecast(nowS float64, rank int16) {
	m := &a.memory
	if m.forecast == nil {
		m.forecast = new(forecast)
	}
	*m.forecast, m.longestTokens = forecast{rank: rank, atS: nowS}, 0
	for _, t := range a.tickets {
		if t.rank == rank {
			a.foresee(m.forecast, t)
		}
		m.longestTokens = max(m.longestTokens, a.longestTokens(t))
	}
}

// memoryFits tests the candidate against its rank's part of limitTokens, with extraTokens kept for a longer prompt.
func (a *Account) memoryFits(nowS float64, candidate *Ticket, extraTokens int, limitTokens float64, lastResort bool) bool {
	m := &a.memory
	if !lastResort && !candidate.recovery && !a.unknownFits(candidate) {
		return false
	}
	// An engine evicts its newest answer first, so one that is late already risks only itself by taking room that may not last.
	// That does not hold where steps would grow too slow before memory is full.
	steps := math.MaxInt
	if candidate.stalled && limitTokens >= float64(a.profile.KVTokens) {
		steps = stalledSteps
	}
	ranks := a.profile.NamedRanks()
	limitTokens -= a.foreign.kvTokens + float64(a.foreign.requests*estimate.StrangerTokens+ranks*extraTokens)
	limitTokens /= float64(ranks)
	sequences, kvTokens := a.onRank(candidate.rank)
	growth := (sequences + int(candidate.sequences)) * max(m.longestTokens, a.longestTokens(candidate))
	if float64(kvTokens+candidate.kvTokens()+growth) <= limitTokens {
		return true
	}
	fits := func() bool {
		f, tier := m.forecast, candidate.tier()
		mean, predicted, surprised := a.peaks(f, candidate, steps)
		// With no sign of a change, its mere possibility is no reason to turn a client away from a half-empty engine.
		unsuspecting := !m.blind && float64(f.unusual[tier]) <= suspectShare*float64(f.all[tier]) && !f.failToEnd(candidate)
		roomy := float64(sequences) < roomyShare*float64(a.rankMaxRunning()) && mean < roomyShare*float64(a.rankKVTokens())
		f.peakTokens = predicted
		if predicted > limitTokens {
			return false
		}
		if surprised <= limitTokens/newWorkShare || candidate.recovery || lastResort && unsuspecting && roomy {
			return true
		}
		f.peakTokens = surprised // so that routers look elsewhere
		if unsuspecting && roomy {
			f.peakTokens = min(surprised, lastResortShare*float64(a.rankKVTokens()))
		}
		return false
	}
	if m.forecast != nil && m.forecast.rank == candidate.rank && nowS < m.forecast.atS+forecastS {
		if fit := fits(); fit || nowS < m.forecast.atS+refusalS {
			return fit
		}
	}
	a.makeForecast(nowS, candidate.rank)
	return fits()
}

// memoryTokens is the memory in use, or what was lately forecast if that is more.
func (a *Account) memoryTokens() float64 {
	tokens := float64(a.kvTokens)
	if f := a.memory.forecast; f != nil && a.observer.atS < f.atS+forecastS {
		// Answers that began together may all end before a router hears of it.
		ranks := float64(a.profile.NamedRanks())
		tokens = max(tokens, ranks*f.peakTokens) - ranks*f.endingTokens
	}
	return a.foreign.kvTokens + max(tokens, 0)
}

// Overfull reports whether the running answers may need more KV memory than there is. An engine rounds each up to whole blocks.
func (a *Account) Overfull() bool {
	const usableShare = 0.98
	kvTokens := a.kvTokens
	if a.lockstep != nil {
		for _, h := range a.holdings() {
			kvTokens = max(kvTokens, a.profile.Ranks*h.kvTokens)
		}
	}
	return a.foreign.kvTokens+float64(kvTokens) > usableShare*float64(a.profile.KVTokens)
}
