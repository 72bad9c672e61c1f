package score_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

func TestASitesFaultExplainsAMoveOnlyForAClientThatWasThereThen(t *testing.T) {
	doubled := func(second int, visited string) int {
		return scoreFleetWith(func(f *fleetStory) {
			f.blackOut(f.b)
			r := send(f.a, f.c, second, larkspur.Anywhere)
			r.Sites = []string{visited}
			runAgain(f.a, r, "c")
		}).Requests.Doubled
	}
	assert.Equal(t, []int{0, 1, 1}, []int{doubled(200, "b"), doubled(200, "c"), doubled(220, "b")})
}

func TestAnAreasCallThatNoSiteAcknowledgesMakesTheRunInvalid(t *testing.T) {
	report := scoreFleetWith(func(f *fleetStory) { f.run.AreaCalls = []record.AreaCall{{Area: "east", AtS: 60, CutKW: 1}} })
	assert.Contains(t, report.Summary(), "no site acknowledged a part of the call for east")
}
