package score

import (
	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/sim/physics"
)

// noticeSilenceS is the time allowed for noticing a machine that has only fallen silent. One that is killed is noticed at once.
const noticeSilenceS = 0.65

// maxListedGaps bounds the report.
const maxListedGaps = 1000

// Moves describes the answers that ran on more than one engine.
type Moves struct {
	Answers int `json:"answers"`
	// GapS and WorstGapS are of each answer's longest wait for a token.
	GapS      Quantiles `json:"gap_s"`
	WorstGapS float64   `json:"worst_gap_s"`
	// Unavoidable counts the late ones whose context no idle instance could have had again in time.
	// WorstOverS is the most by which such a gap outlasted that reading, and WorstAvoidableS is the longest of all other gaps.
	Unavoidable     int     `json:"unavoidable"`
	WorstOverS      float64 `json:"worst_over_s"`
	WorstAvoidableS float64 `json:"worst_avoidable_s"`
	// Gaps lists the first thousand that were unavoidable.
	Gaps []Gap `json:"unavoidable_gaps,omitempty"`
}

// Gap is a moved answer's longest wait, beside the time that an idle instance takes to read its context, or to load it from a tier if that is quicker.
type Gap struct {
	RequestID     uint64  `json:"id"`
	ContextTokens int     `json:"context_tokens"`
	GapS          float64 `json:"gap_s"`
	ReadingS      float64 `json:"reading_s"`
}

type moves struct {
	Moves
	run    *record.Run
	faults *faults
	gapS   histogram
}

// readingS is how long an idle instance takes to a prompt's first token, once it has the first cachedTokens.
func readingS(engine *physics.Engine, cachedTokens, tokens int) float64 {
	steps := 1 + (tokens-cachedTokens)/max(engine.PrefillTokensPerStep, 1)
	return (engine.PrefillMs(cachedTokens, tokens) + float64(steps)*engine.DecodeMs(0, tokens)) / 1000
}

// add notes a request that ran more than once, and returns its gap if that was late and unavoidable.
func (m *moves) add(r *record.Request, runs []engineRun, late bool) (gap Gap, unavoidable bool) {
	gap = Gap{RequestID: r.ID, GapS: r.MaxGapS}
	leastS := 0.0
	for i, next := range runs[1:] {
		failure := m.faults.failureUnder(runs[i], next)
		if failure == nil {
			continue
		}
		if firstS := r.SentS + r.FirstS; r.Streams() && firstS > next.startS {
			gap.GapS = max(gap.GapS, firstS-max(failure.AtS, r.SentS))
		}
		noticedS, readS := noticeSilenceS, m.comingBackS(&runs[i], &next, failure)
		if failure.is(scenario.Kill) && !failure.silent {
			noticedS = 0
		}
		if noticedS+readS > leastS {
			leastS, gap.ContextTokens, gap.ReadingS = noticedS+readS, next.promptTokens, readS
		}
	}
	m.Answers++
	m.gapS.add(gap.GapS)
	m.WorstGapS = max(m.WorstGapS, gap.GapS)
	if !late || leastS <= onFailedGapS {
		m.WorstAvoidableS = max(m.WorstAvoidableS, gap.GapS)
		return gap, false
	}
	m.Unavoidable++
	m.WorstOverS = max(m.WorstOverS, gap.GapS-gap.ReadingS)
	if len(m.Gaps) < maxListedGaps {
		m.Gaps = append(m.Gaps, gap)
	}
	return gap, true
}

func (m *moves) report() *Moves {
	if m.Answers == 0 {
		return nil
	}
	summary := m.Moves
	summary.GapS = m.gapS.quantiles()
	return &summary
}
