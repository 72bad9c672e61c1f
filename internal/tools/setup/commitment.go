package setup

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/profiles"
)

// checkCommitment warns only of a commitment that no traffic could meet, since the config says nothing of traffic.
func checkCommitment(out io.Writer, site *config.Config) {
	readyForKW := site.BetweenCuts.ReadyForKW(site.Commitment.KW)
	switch {
	case site.Commitment.Spans != nil:
	case readyForKW == nil:
		fmt.Fprintln(out, "commitment: not set, so as much is kept ready to cut as can be; between_cuts: save would draw less")
		return
	case *readyForKW == 0:
		fmt.Fprintln(out, "commitment: none, so no power is kept on to be cut")
		return
	}
	mostKW := *cmp.Or(readyForKW, new(0.0))
	if week := site.Week(); week != nil {
		mostKW = week.MostKW()
		fmt.Fprintf(out, "commitment: up to %.10g kW, by the hour in %s; %.10g kW now\n", mostKW, week.Zone(), week.KW(time.Now()))
	} else {
		fmt.Fprintf(out, "commitment: %.10g kW\n", mostKW)
	}
	if engines, kw := swingKW(site); engines == 0 {
		fmt.Fprintln(out, "note: no gate is listed, so the commitment is not checked against the fleet; `ebbgate offer` does that")
	} else if kw < mostKW {
		fmt.Fprintf(out, "warning: the %d engines under gates could never offer that: "+
			"from full power to idle they shed %.1f kW. Lower commitment_kw, unless more gates join by --machine-type\n", engines, kw)
	}
}

// swingKW is what the listed engines of a valid config shed from full power to idle, before cooling follows.
func swingKW(site *config.Config) (engines int, kw float64) {
	counts := map[string]int{}
	for name := range site.Gates {
		machine, _ := site.Gate(name, "")
		for _, engine := range machine.Engines {
			counts[engine.Profile]++
		}
	}
	for name, count := range counts {
		if p, err := profiles.Load(name); err == nil {
			engines += count
			kw += float64(count) * (max(p.PrefillW, p.DecodeW(float64(p.MaxRunning))) - p.IdleW) / 1000
		}
	}
	return engines, kw
}
