package planner

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

var knobs = func() map[string]float64 {
	m := map[string]float64{}
	for _, e := range os.Environ() {
		k, v, _ := strings.Cut(e, "=")
		if f, err := strconv.ParseFloat(v, 64); err == nil {
			m[k] = f
		}
	}
	return m
}()

func knob(name string, usual float64) float64 {
	if v, ok := knobs[name]; ok {
		return v
	}
	return usual
}

func (p *Planner) dbg(nowS float64, busy []int) {
	every := knob("DBG", 0)
	if every == 0 || int(nowS/every) == int((nowS-p.latest.ElapsedS)/every) || !p.latest.Learned {
		return
	}
	pool := p.pools[0]
	roles, clusters := map[int]int{}, ""
	for _, i := range pool.usable {
		roles[int(i.Role)]++
		if i.tiedTurns > 0.3 && len(pool.usable) < 100 {
			clusters += fmt.Sprintf(" %d:%.1f", i.Role, i.tiedTurns)
		}
	}
	c := p.allocator.Deepest()
	fmt.Printf("%s t %.0f kw %.1f chosen %d busy %d steady %.1f expo %.2f ws %.2f priced %v prefill %.1f offer %.1f f10 %.1f±%.1f f30 %.1f±%.1f decl %.2f head %.2f roles %v |%s\n", p.peers.here.Site, nowS, p.latest.Site.KW, busy[0], pool.Busy, pool.SteadyFewest(nil), pool.Tied.Exposure, pool.Tied.WorkShare, pool.Priced, pool.Present(nil).PrefillS(&pool.Profile),
		p.offer.availableKW, c.At(10).Mean, c.At(10).Deviation(), c.At(30).Mean, c.At(30).Deviation(), pool.DeclinesPerAdmission, p.allocator.Lanes[0].Headroom, roles, clusters)
}
