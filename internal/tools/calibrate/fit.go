package calibrate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"github.com/ebbgate/ebbgate/internal/core/model"
)

const (
	// leastRise is how far above idle a working engine's power must be.
	leastRise = 1.1
	// leastCostMs stands in for a cost too small to measure, since a profile allows no zero.
	leastCostMs = 1e-4
	// leastShare is the part of some load's step that a term must explain to be more than noise.
	leastShare = 0.02
	// Engines' prefill budgets are multiples of budgetUnit, and most are powers of two.
	budgetUnit, budgetTolerance = 128, 0.05
)

// The terms of a step's time. Those from perKVToken on may be absent.
const (
	perStep = iota
	perRequest
	perPromptToken
	perKVToken
	perPosition
	termCount
)

// evenLoad is the load that a group would have if every rank had as much as its fullest, which sets the pace. Engines balance ranks by count.
func (s *Sample) evenLoad() (running, kvTokens float64) {
	if s.ranks == 0 || s.Running == 0 {
		return s.Running, s.KVTokens
	}
	ranks := float64(s.ranks)
	running = ranks * math.Ceil(s.Running/ranks)
	if s.PromptLength > 0 { // the prompt goes to the emptiest rank, and makes that the slowest
		running = ranks * math.Floor(s.Running/ranks)
	}
	return running, (s.KVTokens-s.PromptLength)*running/s.Running + ranks*s.PromptLength
}

func (s *Sample) terms() [termCount]float64 {
	running, kvTokens := s.evenLoad()
	return [...]float64{
		perStep: 1, perRequest: running, perPromptToken: s.PromptTokens,
		perKVToken: kvTokens, perPosition: s.PromptTokens * s.PromptLength / 2,
	}
}

// fit completes a profile that has its limits and its idle power.
func fit(profile model.Profile, samples []Sample, stated *StatedPower) (*Result, error) {
	fitted := slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return s.HeldOut })
	costsMs, err := fitSteps(fitted, []int{perStep, perRequest, perPromptToken, perKVToken, perPosition})
	if err != nil {
		return nil, err
	}
	setCosts(&profile, costsMs)
	prefilling := slices.DeleteFunc(slices.Clone(fitted), func(s Sample) bool { return s.PromptTokens == 0 })
	if stated != nil {
		stated.applyTo(&profile)
	} else if err := fitPower(&profile, fitted, prefilling); err != nil {
		return nil, err
	}
	profile.PrefillTokensPerStep = fitBudget(&profile, prefilling[len(prefilling)-1])
	return newResult(profile, samples, stated)
}

func setCosts(profile *model.Profile, costsMs [termCount]float64) {
	for term, cost := range []*float64{
		perStep: &profile.StepMs, perRequest: &profile.PerRequestMs, perPromptToken: &profile.PerPromptTokenMs,
	} {
		*cost = rounded(max(costsMs[term], leastCostMs))
	}
	profile.Per100kKVTokensMs = rounded(1e5 * costsMs[perKVToken])
	if costsMs[perPosition] > 0 {
		profile.PrefillDoublesAtTokens = rounded(profile.PerPromptTokenMs / costsMs[perPosition])
	}
}

func (s *StatedPower) applyTo(profile *model.Profile) {
	profile.IdleW = cmp.Or(s.IdleW, nominalW)
	profile.PrefillW = cmp.Or(s.BusyW, nominalW)
	profile.Decode = []model.PowerPoint{{Running: 1, W: profile.PrefillW}}
}

func errNoRise(idleW, busyW float64) error {
	return fmt.Errorf("power went only from %.0f to %.0f W under load, so --gpus or --power-url names other accelerators than the engine's", idleW, busyW)
}

func fitPower(profile *model.Profile, fitted, prefilling []Sample) error {
	floorW := profile.IdleW
	for _, s := range fitted {
		if n := len(profile.Decode); s.PromptTokens == 0 && (n == 0 || s.Running > profile.Decode[n-1].Running) {
			// Packing relies on power never falling as a batch grows; a dip is noise.
			floorW = max(floorW, math.Round(s.W))
			profile.Decode = append(profile.Decode, model.PowerPoint{Running: s.Running, W: floorW})
		}
	}
	if floorW < leastRise*profile.IdleW {
		return errNoRise(profile.IdleW, floorW)
	}
	profile.PrefillW = fitPrefillW(profile, prefilling)
	return nil
}

// fitSteps minimises relative error, so that long prefill steps do not drown the short ones.
func fitSteps(samples []Sample, terms []int) (costsMs [termCount]float64, err error) {
	loads := mat.NewDense(len(samples), len(terms), nil)
	ones := mat.NewVecDense(len(samples), nil)
	for row, s := range samples {
		for column, term := range terms {
			loads.Set(row, column, s.terms()[term]/s.StepMs)
		}
		ones.SetVec(row, 1)
	}
	var costs mat.VecDense
	if err := costs.SolveVec(loads, ones); err != nil {
		return costsMs, errors.New("the loads were too alike to tell a step's costs apart")
	}
	for column, term := range slices.Backward(terms) {
		costsMs[term] = costs.AtVec(column)
		if term >= perKVToken && costsMs[term]*mat.Max(loads.ColView(column)) < leastShare {
			return fitSteps(samples, slices.Delete(terms, column, column+1))
		}
	}
	return costsMs, nil
}

func fitPrefillW(profile *model.Profile, samples []Sample) float64 {
	var shares, restW []float64
	for _, s := range samples {
		decodeS, prefillS := s.predict(profile)
		share := prefillS / (prefillS + decodeS)
		shares = append(shares, share)
		restW = append(restW, s.W-(1-share)*profile.DecodeW(s.Running))
	}
	_, prefillW := stat.LinearRegression(shares, restW, nil, true)
	return rounded(prefillW)
}

// fitBudget turns the steps beside the longest prompt back into the tokens that each
// prefilled. Most tokens go in steps that spend the whole budget.
func fitBudget(profile *model.Profile, longest Sample) int {
	decodeS, _ := longest.predict(profile)
	var chunks []float64
	for _, stepsS := range longest.promptStepsS {
		position := 0.0
		for _, stepS := range stepsS {
			chunk := float64(sort.Search(profile.ContextTokens, func(tokens int) bool {
				return decodeS+profile.PrefillSpanS(position, position+float64(tokens)) >= stepS
			}))
			chunks, position = append(chunks, chunk), position+chunk
		}
	}
	slices.Sort(chunks)
	if len(chunks) == 0 {
		return profile.ContextTokens
	}
	budget := max(stat.Quantile(0.5, stat.Empirical, chunks, chunks), budgetUnit)
	if budget > (1-budgetTolerance)*longest.PromptLength {
		return profile.ContextTokens // no prompt was split, so none may be
	}
	if power := math.Exp2(math.Round(math.Log2(budget))); math.Abs(budget/power-1) < budgetTolerance {
		return int(power)
	}
	return budgetUnit * int(math.Round(budget/budgetUnit))
}

// predict splits the sample's mean step as the profile would.
func (s *Sample) predict(profile *model.Profile) (decodeS, prefillS float64) {
	if s.PromptLength > 0 {
		prefillS = profile.PrefillSpanS(0, s.PromptLength) * s.PromptTokens / s.PromptLength
	}
	running, kvTokens := s.evenLoad()
	return profile.DecodeS(running) + profile.ReadKVS(kvTokens), prefillS
}

// rounded keeps three significant digits, which is more than a sweep can measure.
func rounded(value float64) float64 {
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64) // its own output parses
	return value
}
