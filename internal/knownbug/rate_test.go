package knownbug_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestABudgetIsWhatChancePassesOnceInAThousand(t *testing.T) {
	half := knownbug.Rate{Missed: 1, Of: 2}
	assert.Equal(t, 9, half.Most(9), "nine heads in nine tosses come once in 512")
	assert.Equal(t, 9, half.Most(10), "ten in ten come once in 1,024")
	assert.Equal(t, 65, half.Most(100))
	assert.Equal(t, 5, knownbug.Rate{Missed: 1, Of: 600}.Most(600))
	assert.Zero(t, knownbug.Rate{Of: 10}.Most(10))
	assert.Equal(t, 6, knownbug.Rate{Missed: 3, Of: 3}.Most(6))
}

func TestOneMissOverTheBudgetFailsATest(t *testing.T) {
	for misses, fails := range map[int]bool{1: false, 65: false, 66: true} {
		var told *spy
		t.Run("runs", func(t *testing.T) {
			told = &spy{TB: t}
			budget := knownbug.AtRate(told, "X1", knownbug.Rate{Missed: 1, Of: 2})
			for run := range 100 {
				budget.Count(run < misses, "a seed")
			}
		})
		assert.Equal(t, fails, told.errors != "", "%d misses", misses)
		assert.Contains(t, told.errors+told.logs, "of 100 runs, and its budget is 65")
	}
}
