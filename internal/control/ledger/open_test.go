package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestACutOutlastsAClockStepThatNoNodeLivesThrough(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		outcome := c.submit(c.rebootInACut(3*time.Hour), "a").Outcome
		knownbug.Expect(t, "AR5", func(t knownbug.T) { assert.Equal(t, command.Active, outcome) })
	})
}

func TestACutThatIsGivenBetweenTwoRebootsKeepsItsLength(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.submit(c.rebootInACut(3*time.Hour), "b")
		wantEnd := time.Now().Add(2 * time.Hour)
		c.Crash(c.Names...)
		c.Skews.Clear()
		leader, _ := c.StartAll()
		end := c.submit(leader, "b").End
		assert.WithinDuration(t, wantEnd, end, time.Minute)
	})
}

func TestACutKeepsItsTimesIfTheSecondRebootHadTheWrongClocks(t *testing.T) {
	for _, thirdReboot := range []bool{false, true} {
		t.Run(fmt.Sprint(thirdReboot), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				want := c.submit(c.rebootInACut(0), "b")
				c.Crash(c.Names...)
				for _, name := range c.Names {
					c.Skews.Store(name, -3*time.Hour)
				}
				leader, _ := c.StartAll()
				if c.submit(leader, "b"); thirdReboot {
					c.Crash(c.Names...)
					c.Skews.Clear()
					leader, _ = c.StartAll()
				}
				assert.Zero(t, c.offOncePutRight(leader))
				got := c.submit(leader, "b")
				assert.Equal(t, []any{command.Active, want.Start, want.End}, []any{got.Outcome, got.Start, got.End})
			})
		})
	}
}

// Until then, a reboot with clocks that are ahead cannot be told from a long outage.
func TestACutThatClocksEndedAtABootIsBackOnceTheyArePutRight(t *testing.T) {
	for _, leaderChanges := range []bool{false, true} {
		t.Run(fmt.Sprint(leaderChanges), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				leader := c.rebootInACut(3 * time.Hour)
				_, err := c.Member(leader).Apply(t.Context(), command.Entry{})
				require.NoError(t, err)
				require.Nil(t, c.Member(leader).Order())
				if leaderChanges {
					c.Crash(leader)
					leader = c.Leader(c.Except(leader)...)
				}
				assert.Zero(t, c.offOncePutRight(leader))
				assert.Equal(t, command.Active, c.submit(leader, "a").Outcome)
				assert.Equal(t, "a", c.Member(leader).Order().CommandID)
			})
		})
	}
}

func TestACutThatClocksEndedOutlastsASecondReboot(t *testing.T) {
	for name, putRight := range map[string]func(c *cluster) (leader string){
		"the clocks are right at the second boot": func(c *cluster) string {
			c.Skews.Clear()
			leader, _ := c.StartAll()
			return leader
		},
		"they are put right after it": func(c *cluster) string {
			leader, _ := c.StartAll()
			return leader
		},
		"nodes confirm the wrong time first": func(c *cluster) string {
			leader, _ := c.StartAll()
			c.Member(leader).RecallTime(time.Now().Add(3 * time.Hour))
			c.offOnceStepIsSeen(leader)
			return leader
		},
	} {
		for _, released := range []bool{false, true} {
			t.Run(fmt.Sprint(name, released), func(t *testing.T) {
				withCluster(t, 3, func(t *testing.T, c *cluster) {
					entry, want := command.Entry{}, command.Active
					if released {
						entry, want = command.Entry{Release: new("a")}, command.Released
					}
					_, err := c.Member(c.rebootInACut(3*time.Hour)).Apply(t.Context(), entry)
					require.NoError(t, err)
					c.Crash(c.Names...)
					leader := putRight(c)
					assert.Zero(t, c.offOncePutRight(leader))
					assert.Equal(t, want, c.submit(leader, "a").Outcome)
				})
			})
		}
	}
}

func TestAWrongStepAfterARebootWithTrueClocksIsNotFollowed(t *testing.T) {
	for _, step := range []time.Duration{3 * time.Hour, time.Minute, -time.Minute, -3 * time.Hour} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				leader := c.rebootInACut(0)
				for _, name := range c.Names {
					c.Skews.Store(name, step)
				}
				assert.Zero(t, c.offOnceStepIsSeen(leader))
				assert.Error(t, c.Member(leader).WrongClock())
			})
		})
	}
}

func TestEvidenceThatWasStoredUnderAWrongTimeIsDatedAgain(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		const aheadS, storedS = 3 * 3600, blockSamples + 100
		leader := c.rebootInACut(aheadS * time.Second)
		want, wrong := observed(0, storedS), observed(0, storedS)
		for i := range wrong.Samples {
			wrong.Samples[i].AtMS += 1000 * aheadS
		}
		wrong.Periods, want.Periods = nil, observed(storedS, 2*storedS).Periods
		_, err := c.Member(leader).Apply(t.Context(), command.Entry{Observed: &wrong})
		require.NoError(t, err)
		require.Zero(t, c.offOncePutRight(leader))
		c.observe(leader, storedS, 2*storedS)

		got := wholeRecord(t, c.Member(leader), 1000)
		want.Samples = append(want.Samples, observed(storedS, 2*storedS).Samples...)
		require.Len(t, got.Samples, len(want.Samples))
		for i, sample := range got.Samples {
			require.Equal(t, want.Samples[i].KW, sample.KW)
			require.InDelta(t, want.Samples[i].AtMS, sample.AtMS, 10, "clocks are read over the network")
		}
		assert.Equal(t, want.Periods, got.Periods)
	})
}

func TestClocksThatBootBeforeTheRecordAreFollowedOnceTheyArePutRight(t *testing.T) {
	for _, commandMeanwhile := range []bool{false, true} {
		t.Run(fmt.Sprint(commandMeanwhile), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				const behind = 1000 * time.Hour
				leader := c.rebootInACut(-behind)
				entry := submission("b")
				entry.Submit.Alongside = true
				if commandMeanwhile {
					_, err := c.Member(leader).Apply(t.Context(), entry)
					require.NoError(t, err)
				}
				given := time.Now()
				assert.Zero(t, c.offOncePutRight(leader))
				if b, err := c.Member(leader).Command("b"); commandMeanwhile {
					require.NoError(t, err)
					assert.Equal(t, command.Active, b.Outcome)
					assert.WithinDuration(t, given.Add(7200*time.Second), b.End, time.Second, "it holds for as long as was asked")
				}
			})
		})
	}
}

func TestClocksThatBootALittleBehindAreFollowedOnceTheyArePutRight(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		off := c.offOncePutRight(c.rebootInACut(-30 * time.Second))
		assert.Zero(t, off)
	})
}

func TestClocksThatBootBehindAreFollowedByTheNextLeaderOnceTheyArePutRight(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		first := c.rebootInACut(-1000 * time.Hour)
		c.Crash(first)
		off := c.offOncePutRight(c.Leader(c.Except(first)...))
		assert.Zero(t, off)
	})
}

// rebootInACut returns the leader of controllers that have run for half a minute on clocks that are out.
func (c *cluster) rebootInACut(skew time.Duration) (leader string) {
	leader, _ = c.StartAll()
	require.Equal(c.T, command.Active, c.submit(leader, "a").Outcome)
	c.Crash(c.Names...)
	for _, name := range c.Names {
		c.Skews.Store(name, skew)
	}
	leader, _ = c.StartAll()
	time.Sleep(30 * time.Second)
	return leader
}

func (c *cluster) offOncePutRight(leader string) time.Duration {
	c.Skews.Clear()
	return c.offOnceStepIsSeen(leader)
}

func (c *cluster) offOnceStepIsSeen(leader string) time.Duration {
	time.Sleep(3 * time.Second)
	c.Member(leader).Now()
	if c.Member(leader).FollowClockStep() {
		_, err := c.Member(leader).Apply(c.T.Context(), command.Entry{})
		require.NoError(c.T, err)
	}
	return time.Until(c.Member(leader).Now()).Round(time.Second)
}
