package allocate

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWorkThatCanWaitPaysForTheHeadroomOfAPoolThatDeclinesOften(t *testing.T) {
	for name, limit := range map[string]func(r *rig, kw float64) func(seconds int){
		"command": func(r *rig, kw float64) func(int) {
			return func(seconds int) { r.run(seconds, r.ceiling("a", kw)) }
		},
		"standing limit": func(r *rig, kw float64) func(int) {
			r.LimitKW = kw
			return func(seconds int) { r.run(seconds, nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(shedding("wait", 1, 0.3, Traits{fine: true}), shedding("harsh", 2, 0.3, Traits{}))
			run := limit(r, r.levelFor(Uses{"wait": 0.25}))
			r.e.Pools[large].DeclinesPerAdmission = aimedDeclines / 2
			run(20)
			calm := r.chosen.uses["wait"]
			assert.Zero(t, r.Lanes[large].Headroom)

			r.e.Pools[large].DeclinesPerAdmission = 4
			run(20)
			assert.InDelta(t, mostHeadroom, r.Lanes[large].Headroom, 1e-9)
			assert.Greater(t, r.chosen.uses["wait"], calm+0.2)
			assert.Zero(t, r.chosen.uses["harsh"], "no harsher lever is pulled for headroom")

			r.e.Pools[large].DeclinesPerAdmission = 0
			run(40)
			assert.Zero(t, r.Lanes[large].Headroom)
			assert.InDelta(t, calm, r.chosen.uses["wait"], 0.05)
		})
	}
}

func TestDeclinesWithNoLimitGiveNoHeadroom(t *testing.T) {
	r := twoLevers()
	r.e.Pools[large].DeclinesPerAdmission = 4
	r.run(20, nil)
	assert.Zero(t, r.Lanes[large].Headroom)
}
