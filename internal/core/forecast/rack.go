package forecast

import "github.com/ebbgate/ebbgate/internal/core/numeric"

// rereadS is the time in which survivors must read a lost machine's contexts, of the 3 s that a moved answer may wait.
const rereadS = 2

// RackLossKW is the power that losing the worst rack would add for a few seconds, while an allocation is held.
// An instance in no rack fails alone. Its answers' contexts must be read again on instances that were idle.
func (f *Forecaster) RackLossKW(a Allocation) (worstKW float64) {
	var racksKW []float64
	for id, p := range f.Pools {
		busy := p.Instances[:min(a.Busy[id], len(p.Instances))]
		load := p.SteadyLoad(a.Moves)
		held := load.Needs(&p.Typical, p.PaceWithin(load, p.PackedS()))
		readS := held.Running * p.Profile.PrefillSpanS(0, numeric.Ratio(held.KVTokens, held.Running))
		readingKW := (p.BusyGain*p.Profile.PrefillW - p.IdleGain*p.Profile.IdleW) / 1000
		kw := readS / float64(len(busy)) / rereadS * readingKW
		kw += held.KVTokens * p.Workers.TokenJ / float64(len(busy)) / rereadS / 1000
		for _, i := range busy {
			for int(i.Rack) >= len(racksKW) {
				racksKW = append(racksKW, 0)
			}
			if i.Rack != 0 {
				racksKW[i.Rack] += kw
			}
			worstKW = max(worstKW, racksKW[i.Rack], kw)
		}
	}
	return worstKW
}
