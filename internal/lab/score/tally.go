package score

import (
	"math/bits"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// tally keeps the figures that describe a run without judging it.
type tally struct {
	run    *record.Run
	faults *faults
	orders *orders

	classes                [larkspur.ClassCount]Admissions
	prompts                [bits.UintSize + 1]Admissions
	tokens                 [larkspur.PoolCount]int
	before, during, around phase
	refusalS               histogram
	flex                   flexAhead
	paces                  []pace
}

func newTally(run *record.Run, faults *faults, orders *orders) *tally {
	return &tally{run: run, faults: faults, orders: orders}
}

func (t *tally) add(r *record.Request) {
	t.classes[r.Class].add(r)
	settled := r.SentS >= settledS(t.run)
	if settled && r.Class != larkspur.ClassSmall {
		t.prompts[bits.Len(uint(max(0, r.PromptTokens)))].add(r)
	}
	if r.Outcome == record.Refused {
		t.refusalS.add(r.EndS - r.SentS)
	}
	if r.Outcome != record.Completed {
		return
	}
	if settled {
		t.tokens[r.Pool] += r.Tokens
	}
	if settled && r.SentS < t.orders.firstS() && r.Class == larkspur.ClassFlex {
		t.flex.add(r, &t.run.Physics[r.Pool])
	}
	if order := t.orders.inForce(r.SentS); order != nil {
		t.during.add(r)
		if r.Class == larkspur.ClassFlex {
			order.flexServed[r.Pool]++
		}
	} else if settled && r.EndS < t.orders.firstS() {
		t.before.add(r)
		if comparedByRequest(t.run) && r.Streams() && r.Tokens > 1 {
			t.paces = append(t.paces, paceOf(r))
		}
	}
	if t.faults.around(r) {
		t.around.add(r)
	}
}

func (a *Admissions) add(r *record.Request) {
	a.Sent++
	if r.Outcome == record.Refused {
		a.Refused++
	}
}

func (t *tally) finish(report *Report) {
	report.paces = t.paces
	report.Classes = map[larkspur.Class]Admissions{}
	for _, class := range larkspur.Classes {
		report.Classes[class] = t.classes[class]
	}
	for length, admissions := range t.prompts {
		if admissions.Sent > 0 {
			report.Prompts = append(report.Prompts, PromptBand{UnderTokens: 1 << length, Admissions: admissions})
		}
	}
	report.TokensPerS = map[larkspur.Pool]float64{}
	for _, pool := range larkspur.Pools {
		if t.tokens[pool] > 0 && t.run.DurationS > 0 {
			report.TokensPerS[pool] = float64(t.tokens[pool]) / (t.run.DurationS - settledS(t.run))
		}
	}
	report.Latency = Latencies{
		Before: t.before.latency(), During: t.during.latency(), AroundFaults: t.around.latency(),
		RefusalS: t.refusalS.quantiles(),
	}
}

// phase is each pool's latency in one part of the run.
type phase [larkspur.PoolCount]struct{ firstS, perTokenS, longPerTokenS, maxGapS histogram }

const longAnswerTokens = 500

func (p *phase) add(r *record.Request) {
	if !r.Streams() {
		return // it has no first token or pace of its own
	}
	pool := &p[r.Pool]
	if r.MayWaitS == 0 {
		pool.firstS.add(r.FirstS)
	}
	if r.Tokens > 1 {
		p.addPace(paceOf(r))
		pool.maxGapS.add(r.MaxGapS)
	}
}

// pace is a request's mean time a token after the first.
type pace struct {
	id        uint64
	perTokenS float32
	pool      uint8
	long      bool
}

func paceOf(r *record.Request) pace {
	perTokenS := (r.LastS - r.FirstS) / float64(r.Tokens-1)
	return pace{id: r.ID, perTokenS: float32(perTokenS), pool: uint8(r.Pool), long: r.Tokens > longAnswerTokens}
}

func (p *phase) addPace(one pace) {
	p[one.pool].perTokenS.add(float64(one.perTokenS))
	if one.long {
		p[one.pool].longPerTokenS.add(float64(one.perTokenS))
	}
}

func (p *phase) latency() map[larkspur.Pool]Latency {
	latency := map[larkspur.Pool]Latency{}
	for _, pool := range larkspur.Pools {
		if h := &p[pool]; h.firstS.count+h.perTokenS.count > 0 {
			latency[pool] = Latency{
				Requests: h.firstS.count, FirstTokenS: h.firstS.quantiles(), MaxGapS: h.maxGapS.quantiles(),
				PerTokenS: h.perTokenS.quantiles(), LongPerTokenS: h.longPerTokenS.quantiles(),
			}
		}
	}
	return latency
}
