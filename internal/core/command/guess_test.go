package command

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// guess has the site reboot with clocks that read nowS, and lets that time pass.
func (s *site) guess(nowS float64) {
	_, err := s.Apply(Entry{At: at(nowS), Guess: &Guess{Term: 2, Floor: s.Floor()}})
	require.NoError(s.t, err)
	s.order(nowS)
}

// correct steps the site's time so that it reads nowS.
func (s *site) correct(nowS, stepS float64) {
	correction := s.Guess.Correction.With(time.Duration(stepS*float64(time.Second)), false)
	_, err := s.Apply(Entry{At: at(nowS), Correction: &correction, Baseline: s.baseline()})
	require.NoError(s.t, err)
	s.order(nowS)
}

func onFeed(r *Request) {
	ceiling(r)
	r.Feed = "east"
}

// The same operators act at two sites. One reboots with a wrong clock, which is corrected later.
func TestOnceTheTimeIsCorrectedEachCommandStandsAsIfItHadBeenRight(t *testing.T) {
	const bootS, correctedS = 1000.5, 1400.5
	var differed int
	for seed := range uint64(2000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		right, wrong := newSite(t), newSite(t)
		skewS := []float64{-50_000, -700, -40, 40, 700, 5000, 50_000}[dice.IntN(7)]
		var ids []string
		act := func(nowS, skewS float64) {
			if id := fmt.Sprint("c", dice.IntN(len(ids)+1)); dice.IntN(3) == 0 && right.findAny(id) != nil {
				right.order(nowS)
				wrong.order(nowS + skewS)
				right.release(nowS, id)
				wrong.release(nowS+skewS, id)
				return
			}
			r := cut(fmt.Sprint("c", len(ids)), 100, float64(100*(1+dice.IntN(30))+50), alongside)
			if skewS == 0 && dice.IntN(2) == 0 {
				from(float64(1000 + 100*dice.IntN(60)))(&r)
			}
			if dice.IntN(4) == 0 {
				onFeed(&r)
			}
			right.submit(nowS, r)
			wrong.submit(nowS+skewS, r)
			ids = append(ids, r.ID)
		}
		for _, nowS := range []float64{0, 100, 200, 300, 900} {
			act(nowS, 0)
		}
		right.order(bootS)
		wrong.guess(bootS + skewS)
		act(1100, skewS)
		act(1200, skewS)
		right.order(correctedS)
		wrong.order(correctedS + skewS)
		if right.Situation(at(correctedS)) != wrong.Situation(at(correctedS+skewS)) {
			differed++
		}
		wrong.correct(correctedS, -skewS)
		for nowS := correctedS; nowS < 11_000; nowS += 100 {
			right.order(nowS)
			wrong.order(nowS)
			requireSameStanding(t, right, wrong, fmt.Sprintf("seed %d, at %v after a skew of %v", seed, nowS, skewS))
		}
	}
	assert.Greater(t, differed, 500)
}

func requireSameStanding(t *testing.T, right, wrong *site, what string) {
	for want := range right.every() {
		got := wrong.findAny(want.ID)
		require.Equal(t, want.Open(), got.Open(), "%s: %s", what, got.ID)
		if want.Open() {
			require.Equal(t, want.End, got.End, "%s: %s", what, got.ID)
			require.Equal(t, want.Outcome == Active, got.Outcome == Active && !got.Ahead, "%s: %s", what, got.ID)
			require.Equal(t, got.Outcome == Active && got.Feed == "", slices.Contains(wrong.Running, got.ID), "%s: %s", what, got.ID)
		}
	}
}

func TestACutThatWasReplacedTooEarlyIsBack(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("first", 500, 9000))
	s.submit(1, cut("second", 200, 9000, from(5000), replacing("first")))
	s.guess(6000)
	require.Equal(t, Replaced, s.outcome("first"))
	s.correct(100, -5950)
	assert.Equal(t, "first", s.order(100).CommandID)
	assert.Equal(t, Scheduled, s.outcome("second"))
	assert.Equal(t, "second", s.order(5000).CommandID)
}

func TestAnEntryThatWasTimedBeforeACorrectionUndoesNothing(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 500, 600))
	s.guess(10_000)
	s.correct(50, -9950)
	_, err := s.Apply(Entry{At: at(10_000), Correction: &Correction{}})
	require.NoError(t, err)
	assert.Equal(t, Active, s.outcome("a"))
}

func TestAReleaseThatTakesEffectLateCountsAsAChange(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 500, 600))
	s.guess(10_000)
	s.release(10_001, "a")
	before := s.Agenda()
	s.correct(50, -9951)
	assert.Nil(t, s.order(51))
	assert.True(t, s.Agenda().Includes(before.Epoch, before.Digest, before.Marks), "or nodes would take the ledger for a restored one")
}

func TestEntriesOfAnEarlierReleaseTakeNothingBack(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 500, 600, from(100)))
	for _, e := range []Entry{{At: at(10_000)}, {At: at(10_001), By: "bo", Release: new("a")}, {At: at(50)}} {
		e.Format = 5
		_, err := s.Apply(e)
		require.NoError(t, err)
	}
	assert.Equal(t, Missed, s.outcome("a"))
	assert.Empty(t, s.find("a").EndedBy)
}

func TestALongCutComesBackThoughTheClocksWereWrongForOverADay(t *testing.T) {
	const dayS = 86400
	s := newSite(t)
	s.submit(0, cut("a", 500, 7*dayS))
	s.guess(30 * dayS)
	assert.False(t, s.correctedBy(at(32*dayS), at(dayS)), "two days have passed")
	assert.False(t, s.correctedBy(at(38*dayS), at(8*dayS)), "the cut would be over anyway")
	require.True(t, s.correctedBy(at(32*dayS), at(2*dayS)))
	s.correct(2*dayS, -30*dayS)
	assert.Equal(t, Active, s.outcome("a"))
}

func TestNoStepOfTheClocksSkipsACommandOfAnyKind(t *testing.T) {
	forArea := func(r *Request) { r.Area = "south" }
	for name, e := range map[string]Entry{
		"site":           {Submit: new(cut("a", 500, 3600))},
		"feed":           {Submit: new(cut("a", 500, 3600, onFeed))},
		"scheduled feed": {Submit: new(cut("a", 500, 600, onFeed, from(4800)))},
		"area":           {Submit: new(cut("a", 500, 3600, forArea)), Parts: []Part{{Site: "b", KW: 500}}},
	} {
		s := newSite(t)
		e.At, e.ClockScale, e.Baseline = at(0), 1, s.baseline()
		_, err := s.Apply(e)
		require.NoError(t, err)
		var clock Clock
		clock.Set(0, at(0))
		clock.Now(0, at(7200), time.Second)
		step, _ := clock.FollowStep(1000*time.Second, at(8200), &s.State)
		assert.Zero(t, step, name)
		step, _ = clock.FollowStep(6000*time.Second, at(13200), &s.State)
		assert.Equal(t, 2*time.Hour, step, name)
	}
}

func TestTimesThatAWrongClockLeftInTheRecordBlockNoLaterCorrection(t *testing.T) {
	s := newSite(t)
	s.submit(0, cut("a", 500, 3600))
	s.guess(10_000)
	s.submit(10_001, cut("test", 1, 1, alongside))
	s.guess(100)
	require.Equal(t, Active, s.outcome("a"))
	s.guess(10_200)
	require.True(t, s.correctedBy(at(10_210), at(210)))
	s.correct(210, -10_000)
	assert.Equal(t, Active, s.outcome("a"))
}
