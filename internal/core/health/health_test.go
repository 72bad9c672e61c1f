package health_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/health"
)

// The verdicts on an engine are tested with its runs, in package run.

func foreignAfter(engine *health.Engine, gauges health.Gauges) int {
	engine.Scraped(0, gauges)
	running, waiting, _ := engine.Foreign()
	return running + waiting
}

func TestGaugesThatTrailAreNotTakenForAnotherBalancer(t *testing.T) {
	for lagging, want := range map[bool][]int{false: {0, 0, 6, 6}, true: {0, 0, 0, 0}} {
		engine, busy := health.New(), health.Gauges{Running: 8, KVShare: 0.2, Lagging: lagging}
		engine.AddOwn(8)
		engine.AddOwn(-6)
		var got []int
		for range want {
			got = append(got, foreignAfter(&engine, busy))
		}
		assert.Equal(t, want, got)
		busy.KVShare = 0.3
		assert.Equal(t, 6, foreignAfter(&engine, busy), "gauges that move are current")
	}
}

func TestUnseenTokensSurviveARestartAndAFailedScrape(t *testing.T) {
	engine := health.New()
	for _, gauges := range []health.Gauges{
		{Counted: true, Generated: 1000}, {Counted: true, Generated: 1050}, {}, {Counted: true, Generated: 2000},
		{Counted: true, Generated: 5}, {Counted: true, Generated: 25},
	} {
		engine.Streamed(10)
		engine.Scraped(0, gauges)
	}
	unseen, _ := engine.Unseen()
	assert.Equal(t, 40+10, unseen)
}
