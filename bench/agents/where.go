package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// This file has the table that -where prints: what the large pool's instances and the long turns spend their time on.
// It goes by the engines' and the clients' records alone.

const (
	deadlineS = 10
	// readTokenS and kvTokens are the simulated large engine's.
	readTokenS, kvTokens = 0.070 / 1000, 450_000
)

// run is one answer on one large instance.
type run struct {
	instance                               record.Instance
	startS, endS                           float64
	promptTokens, readTokens, loadedTokens int
}

// ledger keeps all that the table needs.
type ledger struct {
	runs     []run
	open     map[uint64]int
	requests []record.Request
	power    []record.Power
}

func (l *ledger) noteEngine(e *record.Engine) {
	if e.Step == record.Start {
		l.open[e.RequestID] = len(l.runs)
		l.runs = append(l.runs, run{instance: e.Instance, startS: e.AtS, endS: math.Inf(1), promptTokens: e.PromptTokens})
	} else if at, found := l.open[e.RequestID]; found {
		r := &l.runs[at]
		r.endS, r.readTokens, r.loadedTokens = e.AtS, r.promptTokens-e.CachedTokens, e.LoadedTokens
		delete(l.open, e.RequestID)
	}
}

// at groups the answers that are running at a moment by instance.
func (l *ledger) at(atS float64) map[record.Instance][]*run {
	running := map[record.Instance][]*run{}
	for at := range l.runs {
		if r := &l.runs[at]; r.startS <= atS && atS < r.endS {
			running[r.instance] = append(running[r.instance], r)
		}
	}
	return running
}

func lastEndS(runs []*run) (endS float64) {
	for _, r := range runs {
		endS = max(endS, r.endS)
	}
	return endS
}

func (l *ledger) describe(scale float64) string {
	var text strings.Builder
	holdEndS := *callS + *holdS - 30 // later answers have not all ended
	for _, span := range []struct {
		name       string
		fromS, toS float64
	}{{"before", max(*callS-120, *callS/2), *callS - deadlineS}, {"at 10 s", *callS + deadlineS - 1, *callS + deadlineS + 1}, {"hold", *callS + 30, holdEndS}} {
		if span.fromS < span.toS {
			fmt.Fprintf(&text, "\n%-7s %s\n        %s", span.name, l.describeInstances(span.fromS, span.toS, scale), l.describeTurns(span.fromS, span.toS, scale))
		}
	}
	return text.String() + "\n" + l.describeDrain(scale)
}

// describeInstances has means over a span. An instance is stuck if an answer that it has will outlast a cut's deadline.
func (l *ledger) describeInstances(fromS, toS, scale float64) string {
	var byAnswers [5]float64
	var moments, busy, stuck, answers, heldTokens, readTokens, loadedTokens float64
	for atS := fromS; atS < toS; atS++ {
		moments++
		for _, runs := range l.at(atS) {
			busy, answers = busy+1, answers+float64(len(runs))
			byAnswers[min(len(runs), len(byAnswers))-1] += 1 / ((toS - fromS) * scale)
			if lastEndS(runs) > atS+deadlineS {
				stuck++
			}
			for _, r := range runs {
				heldTokens += float64(r.promptTokens)
			}
		}
	}
	for _, r := range l.runs {
		if fromS <= r.startS && r.startS < toS {
			readTokens, loadedTokens = readTokens+float64(r.readTokens), loadedTokens+float64(r.loadedTokens)
		}
	}
	var poolKW [larkspur.PoolCount]mean
	var trueKW mean
	for _, p := range l.power {
		if fromS <= p.AtS && p.AtS < toS {
			trueKW.add(p.TrueKW / scale)
			for pool, kw := range p.PoolKW {
				poolKW[pool].add(kw / scale)
			}
		}
	}
	each, perS := moments*scale, (toS-fromS)*scale
	return fmt.Sprintf("kW %.0f (large %.0f small %.0f) busy %.0f %.0f stuck %.0f answers %.0f KV %.0f%% reading %.0f loaded %.1fM/s",
		trueKW.value(), poolKW[larkspur.Large].value(), poolKW[larkspur.Small].value(), busy/each, byAnswers, stuck/each, answers/each,
		100*heldTokens/busy/kvTokens, readTokens*readTokenS/perS, loadedTokens/perS/1e6)
}

// describeTurns has the median and the 99th percentile of the long turns that were sent in a span, and who woke closed instances.
func (l *ledger) describeTurns(fromS, toS, scale float64) string {
	var firstS, tokenMS, wholeS []float64
	var proposals mean
	var longWakes, otherWakes float64
	for _, r := range l.requests {
		if r.SentS < fromS || r.SentS >= toS || r.Outcome != record.Completed || r.Pool != larkspur.Large {
			continue
		}
		long := r.Turn && r.PromptTokens >= longTurnTokens
		if long {
			firstS, wholeS = append(firstS, r.FirstS), append(wholeS, r.LastS)
			tokenMS = append(tokenMS, 1000*r.LastS/float64(r.Tokens))
			proposals.add(float64(r.Search.Proposals))
		}
		switch {
		case r.Search.Woke && long:
			longWakes++
		case r.Search.Woke:
			otherWakes++
		}
	}
	perS := (toS - fromS) * scale
	return fmt.Sprintf("long turns: first token %.1f s, whole %.1f s, all in %.0f ms a token, %.1f proposals | wakes/s: long %.1f, other %.1f",
		quantiles(firstS, 0.5, 0.99), quantiles(wholeS, 0.5, 0.99), quantiles(tokenMS, 0.5, 0.99), proposals.value(), longWakes/perS, otherWakes/perS)
}

// describeDrain says when the instances that were busy at the call finished what they then had, and why others are busy at the deadline.
func (l *ledger) describeDrain(scale float64) string {
	var endsS []float64
	var stuck, kept, woken float64
	atCall := l.at(*callS)
	for _, runs := range atCall {
		endsS = append(endsS, lastEndS(runs)-*callS)
	}
	for instance := range l.at(*callS + deadlineS) {
		switch runs := atCall[instance]; {
		case len(runs) == 0:
			woken++
		case lastEndS(runs) > *callS+deadlineS:
			stuck++
		default:
			kept++
		}
	}
	return fmt.Sprintf("drain   half, 90%%, last %.1f s | busy at 10 s: %.0f stuck, %.0f with only new work, %.0f woken",
		quantiles(endsS, 0.5, 0.9, 1), stuck/scale, kept/scale, woken/scale)
}

func quantiles(values []float64, shares ...float64) (found []float64) {
	slices.Sort(values)
	for _, share := range shares {
		if len(values) > 0 {
			found = append(found, values[int(share*float64(len(values)-1))])
		}
	}
	return found
}
