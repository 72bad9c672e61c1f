package main

import (
	"fmt"
	"maps"
	"math"
"slices"
"github.com/ebbgate/ebbgate/internal/lab/scenario"
"github.com/ebbgate/ebbgate/internal/lab/score"

	"github.com/ebbgate/ebbgate/internal/core/numeric"
)

func dump() {
	for _, k := range slices.Sorted(maps.Keys(numeric.Counts)) {
		fmt.Printf("C %s %.0f\n", k, numeric.Counts[k])
	}
}

var calls, gapS = numeric.Knob("CALLS", 0), numeric.Knob("GAP", 110)

func repeatCalls(s *scenario.Scenario) {
	if calls == 0 {
		return
	}
	s.Events = nil
	for k := range int(calls) {
		s.Events = append(s.Events, scenario.Event{AtS: *callS + gapS*float64(k), Curtail: &scenario.Command{CutKW: 3000 * float64(s.Fleet.Large) / 1900, ForS: *holdS}})
	}
	s.DurationS = *callS + gapS*(calls-1) + *holdS + 2
}

func describeCalls(r *score.Report, scale float64, w *witness) {
	if calls == 0 {
		return
	}
	var base, cut, offer, gap, sq, stuck, busy mean
	least := math.Inf(1)
	for k, c := range r.Commands {
		base.add(c.BaselineKW / scale)
		cut.add(c.At10KW / scale)
		offer.add(c.AvailableKW / scale)
		d := (c.At10KW/0.9 - c.AvailableKW) / scale
		gap.add(d)
		sq.add(d * d)
		least = min(least, d)
		at := *callS + gapS*float64(k)
		n := 0.0
		var m15, m30 mean
		for s := 13; s < 17; s++ {
			m15.add(c.BaselineKW - r.PowerKW[int(at)+s])
		}
		for s := 26; s < min(34, int(*holdS)); s++ {
			m30.add(c.BaselineKW - r.PowerKW[int(at)+s])
		}
		fmt.Printf("T %.0f base %.0f cut10 %.0f 15 %.0f 30 %.0f firm %.0f dip %.0f offer %.0f busy30 %.0f\n", at, c.BaselineKW/scale, c.At10KW/scale, m15.value()/scale, m30.value()/scale, c.SupportedKW/scale, c.DipKW/scale, c.AvailableKW/scale, float64(len(w.ledger.at(at+30)))/scale)
		for _, runs := range w.ledger.at(at) {
			if lastEndS(runs) > at+10 {
				n++
			}
		}
		stuck.add(n / scale)
		busy.add(float64(len(w.ledger.at(at+10))) / scale)
	}
	fmt.Printf("CALLS base %.0f cut10 %.0f at10 %.0f stuck %.0f busy10 %.0f offer %.0f spare %.0f sd %.0f least %.0f\n", base.value(), cut.value(), base.value()-cut.value(), stuck.value(), busy.value(), offer.value(), gap.value(), math.Sqrt(sq.value()-gap.value()*gap.value()), least)
}
var loaded = map[uint64]bool{}
