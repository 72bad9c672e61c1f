package score

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// longestHoldS is how long a prefill worker may keep a context that no decoder has fetched. It is half of the time after which newer vLLM gives up on one.
const longestHoldS = 15

// holds follows the contexts that prefill workers keep for their decoders.
type holds struct {
	found  *findings
	faults *faults
	// sinceS has the time of each worker's replies to a request, for as long as it keeps those contexts.
	sinceS map[guestRun][]float64
}

// note takes a line of a worker's log.
func (h *holds) note(e *record.Engine) {
	key := guestRun{e.RequestID, e.Instance}
	switch held := h.sinceS[key]; {
	case e.Step == record.End:
		h.sinceS[key] = append(held, e.AtS)
	case e.Step == record.Free && len(held) > 0:
		h.check(key, held[0], e.AtS)
		if h.sinceS[key] = held[1:]; len(held) == 1 {
			delete(h.sinceS, key)
		}
	}
}

// check judges a context that was still held at untilS. A worker that has failed may have lost it, or be out of reach.
func (h *holds) check(key guestRun, sinceS, untilS float64) {
	if untilS > sinceS+longestHoldS && !h.faults.onInstance(key.instance, sinceS, sinceS+longestHoldS) {
		h.found.add(BlocksHeld, "prefill worker %d read request %d by %.2f s, and still held its blocks at %.2f s", key.instance.Index, key.id, sinceS, untilS)
	}
}

func (h *holds) finish(endS float64) {
	byRequest := func(a, b guestRun) int { return cmp.Or(cmp.Compare(a.id, b.id), a.instance.Index-b.instance.Index) }
	for _, key := range slices.SortedFunc(maps.Keys(h.sinceS), byRequest) {
		h.check(key, h.sinceS[key][0], endS)
	}
}

// joinLegs makes one run of each decoder's and that of the worker which read its prompt. A worker's run that no decoder took up stays a run of its own.
func joinLegs(runs []engineRun) []engineRun {
	for at := 0; at < len(runs); at++ {
		decoder := &runs[at]
		if !decoder.handed || decoder.reader != nil {
			continue
		}
		read := -1
		for other := range runs { // the latest before it, unless their hosts' clocks differ
			if runs[other].worker && runs[other].Site == decoder.Site && (other < at || read < 0) {
				read = other
			}
		}
		if read < 0 {
			continue
		}
		worker := runs[read]
		decoder.reader = &reading{worker.Instance, decoder.startS}
		decoder.startS, decoder.cachedTokens, decoder.loadedTokens = worker.startS, worker.cachedTokens, worker.loadedTokens
		runs, at = slices.Delete(runs, read, read+1), -1
	}
	return runs
}

// reading is a worker's part in a run, which was over by untilS.
type reading struct {
	record.Instance
	untilS float64
}

// onLegs lists the faults on a run's engine, and on its other leg.
func (f *faults) onLegs(run *engineRun) []int {
	own := f.instances[run.Instance]
	switch {
	case run.worker:
		return slices.Concat(own, f.onDecoderOf(run))
	case run.reader != nil:
		after := func(index int) bool { return !f.fired[index].overlaps(run.startS, run.reader.untilS) }
		return slices.Concat(own, slices.DeleteFunc(slices.Clone(f.instances[run.reader.Instance]), after))
	default:
		return own
	}
}

// A decoder may have hung unnoticedS before a worker begins to read for it. It fetches the context within fetchingS of that worker's reply.
const unnoticedS, fetchingS = 12, 1

// onDecoderOf lists the faults that can have kept a decoder from taking up a worker's run.
// If the log does not name that decoder, it is any of the site's that stopped or was cut off at about that time.
func (f *faults) onDecoderOf(run *engineRun) (indexes []int) {
	for instance, own := range f.instances {
		if instance.Site != run.Site || instance.Pool != larkspur.Large || f.workers[instance] || run.decoder != nil && instance.Index != *run.decoder {
			continue
		}
		for _, index := range own {
			span := &f.fired[index]
			meanwhile := span.AtS >= run.startS-unnoticedS && span.overlaps(run.startS, max(run.startS, run.endS)+fetchingS)
			if !span.onlySlows() && (run.decoder != nil || meanwhile) {
				indexes = append(indexes, index)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}
