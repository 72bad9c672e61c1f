package main

import (
	"fmt"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/xk"
	"os"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

func (l *ledger) tail() (text string) {
	if os.Getenv("TAIL") == "" {
		return ""
	}
	groups := map[string][]float64{}
	var names []string
	for _, p := range []string{"p<4k", "p<33k", "long"} {
		for _, t := range []string{"t<16", "t<64", "more"} {
			names = append(names, p+" "+t)
		}
	}
	names = append(names, "upto300", "upto420", "upto600")
	for m := 0; m < 10; m++ {
		names = append(names, fmt.Sprint("min", m))
	}
	for _, r := range l.requests {
		if r.Pool != larkspur.Large || r.Outcome != record.Completed || r.EndS > *callS || r.Tokens < 2 || r.HeldTokens > 0 && false {
			continue
		}
		ms := 1000 * (r.LastS - r.FirstS) / float64(r.Tokens-1)
		p, t := 0, 0
		if r.PromptTokens > 4000 {
			p++
		}
		if r.PromptTokens > 33000 {
			p++
		}
		if r.Tokens >= 16 {
			t++
		}
		if r.Tokens >= 64 {
			t++
		}
		groups[names[3*p+t]] = append(groups[names[3*p+t]], ms)
		for _, until := range []float64{300, 420, 600} {
			if r.SentS < until {
				groups[fmt.Sprint("upto", until)] = append(groups[fmt.Sprint("upto", until)], ms)
			}
		}
		m := fmt.Sprint("min", int(r.SentS/60))
		groups[m] = append(groups[m], ms)
	}
	for _, n := range names {
		over := 0
		for _, ms := range groups[n] {
			if ms > 45 {
				over++
			}
		}
		text += fmt.Sprintf("\n%s n %d over45 %d %.0f", n, len(groups[n]), over, quantiles(groups[n], .5, .9, .99))
	}
	return text
}

func why() (text string) {
	for size := range 4 {
		for r := range 20 {
			var row [5]int
			for kv := range row {
				row[kv] = xk.Counts[[3]int{size, r, kv}]
			}
			if row != [5]int{} {
				text += fmt.Sprintf("\nsize %d %v %v", size, fleet.Refusal(r), row)
			}
		}
	}
	return text
}

var curve string
