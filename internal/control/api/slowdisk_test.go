package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A disk that is held to 20 operations a second takes a second for a write's two syncs.
const slowWrite, hungWrite = time.Second, time.Hour

func (s site) warnings(controller string) string {
	status, err := s.Client(controller).Status(s.t.Context())
	require.NoError(s.t, err)
	return strings.Join(status.Warnings, "\n")
}

func TestALeaderWithASlowDiskHandsOver(t *testing.T) {
	for _, takes := range []time.Duration{slowWrite, hungWrite} {
		for _, after := range []time.Duration{0, 700 * time.Millisecond, 1200 * time.Millisecond} {
			for _, direct := range []bool{true, false} {
				t.Run(fmt.Sprint(takes, after, direct), func(t *testing.T) {
					withSite(t, func(t *testing.T, s site) {
						through := map[bool]string{true: s.leader, false: s.followers[0]}[direct]
						code, _ := s.call(through, "POST /v1/curtailments", cutA)
						require.Equal(t, http.StatusCreated, code)
						s.WriteTimes.Store(s.leader, takes)
						time.Sleep(after)

						began := time.Now()
						code, reply := s.call(through, "POST /v1/curtailments", `{"id": "b", "cut_kw": 1300, "for_s": 7200}`)
						assert.Equal(t, http.StatusCreated, code, reply)
						assert.Less(t, time.Since(began), time.Second, "on fake time")

						time.Sleep(2 * time.Second)
						status, err := s.Client(through).Status(t.Context())
						require.NoError(t, err)
						assert.Contains(t, s.followers, status.Leader)
						assert.Equal(t, "b", status.CommandID)
						assert.Contains(t, s.warnings(through), "the disk of controller "+s.leader+" is slow")
					})
				})
			}
		}
	}
}

func TestStatusNeverWaitsForADisk(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		_, err := s.Client(s.leader).Curtail(t.Context(), cut("a", 1200, 3))
		require.NoError(t, err)
		for _, name := range s.Names {
			s.WriteTimes.Store(name, hungWrite)
		}
		for range 60 {
			began := time.Now()
			status, err := s.Client(s.followers[0]).Status(t.Context())
			require.NoError(t, err)
			require.Equal(t, "a", status.CommandID)
			require.Less(t, time.Since(began), 100*time.Millisecond, "on fake time")
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestALeaderStaysIfNoQuorumIsQuicker(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.Stop(s.followers[0])
		s.WriteTimes.Store(s.leader, slowWrite)
		for i := range 5 {
			began := time.Now()
			_, err := s.Client(s.leader).Curtail(t.Context(), cut(fmt.Sprint("c", i), 1200, 7200))
			require.NoError(t, err)
			assert.LessOrEqual(t, time.Since(began), 2*time.Second, "on fake time")
			time.Sleep(1700 * time.Millisecond)
		}
		assert.Contains(t, s.warnings(s.followers[1]), s.leader+" is slow, at 1.0 s for a write: commands wait for it")
	})
}

func TestASlowDiskIsFoundAndForgivenWithNoCommand(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.ProbePeriod = 4 * time.Second
		s.Stop(s.Names...)
		for _, name := range s.Names {
			s.Start(name)
		}
		slow, others := s.Leader()
		s.WriteTimes.Store(slow, slowWrite)
		time.Sleep(8 * time.Second)
		leader, _ := s.Leader()
		assert.Contains(t, others, leader)
		assert.Contains(t, s.warnings(slow), slow+" is slow")
		s.WriteTimes.Delete(slow)
		time.Sleep(8 * time.Second)
		assert.Empty(t, s.warnings(slow))
	})
}

func TestSlowDisksStillElectALeader(t *testing.T) {
	for _, takes := range []time.Duration{120 * time.Millisecond, 350 * time.Millisecond, slowWrite, 2500 * time.Millisecond} {
		for _, count := range []int{1, 2} {
			t.Run(fmt.Sprint(takes, count), func(t *testing.T) {
				withSite(t, func(t *testing.T, s site) {
					for _, name := range s.followers[:count] {
						s.WriteTimes.Store(name, takes)
					}
					s.Cut(s.leader, s.followers...)
					client := s.Client(s.followers...)
					client.Patience = time.Minute
					time.Sleep(time.Second)
					s.Leader()
					_, err := client.Curtail(t.Context(), cut("a", 1200, 7200))
					assert.NoError(t, err)
				})
			})
		}
	}
}

func TestALeaderStaysWhenAllDisksSlowDownTogether(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		before, _ := s.Node(s.leader).Ledger.Leading()
		for _, name := range s.Names {
			s.WriteTimes.Store(name, 500*time.Millisecond)
		}
		for i := range 5 {
			_, err := s.Client(s.leader).Curtail(t.Context(), cut(fmt.Sprint("c", i), 1200, 7200))
			require.NoError(t, err)
		}
		after, _ := s.Node(s.leader).Ledger.Leading()
		assert.Equal(t, before, after)
	})
}

// Such a command outlasts a controller's wait for the leader. The client's repeat finds it recorded.
func TestACommandIsAcknowledgedThoughEveryWriteTakesSeconds(t *testing.T) {
	for _, takes := range []time.Duration{2600 * time.Millisecond, 4 * time.Second} {
		t.Run(takes.String(), func(t *testing.T) {
			withSite(t, func(t *testing.T, s site) {
				for _, name := range s.Names {
					s.WriteTimes.Store(name, takes)
				}
				client := s.Client(s.followers...)
				client.Patience = time.Minute
				_, err := client.Curtail(t.Context(), cut("a", 1200, 7200))
				assert.NoError(t, err)
			})
		})
	}
}

func TestALeaderWhoseDiskHangsHandsOverToSlowDisks(t *testing.T) {
	for _, takes := range []time.Duration{240 * time.Millisecond, slowWrite, 3 * time.Second} {
		for _, count := range []int{1, 2} {
			t.Run(fmt.Sprint(takes, count), func(t *testing.T) {
				withSite(t, func(t *testing.T, s site) {
					for _, name := range s.followers[:count] {
						s.WriteTimes.Store(name, takes)
					}
					s.WriteTimes.Store(s.leader, hungWrite)
					client := s.Client(s.followers...)
					client.Patience = 5 * time.Minute
					answer := make(chan error, 1)
					go func() {
						_, err := client.Curtail(t.Context(), cut("a", 1200, 7200))
						answer <- err
					}()
					time.Sleep(15 * takes)
					assert.True(t, slices.ContainsFunc(s.followers, func(name string) bool {
						_, leading := s.Node(name).Ledger.Leading()
						return leading
					}), "on fake time")
					assert.NoError(t, <-answer)
				})
			})
		}
	}
}

func TestALeaderWhoseDiskHangsBeforeItsFirstEntryHandsOver(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		for _, name := range s.followers {
			s.WriteTimes.Store(name, 120*time.Millisecond)
		}
		s.Cut(s.leader, s.followers...)
		var winner string
		require.Eventually(t, func() bool {
			for _, name := range s.followers {
				if s.Node(name).Ledger.Leader() == name {
					winner = name
				}
			}
			return winner != ""
		}, 10*time.Second, time.Millisecond)
		s.WriteTimes.Store(winner, hungWrite)
		_, leading := s.Node(winner).Ledger.Leading()
		require.False(t, leading)
		s.Heal()

		began := time.Now()
		client := s.Client(slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return name == winner })...)
		client.Patience = time.Minute
		_, err := client.Curtail(t.Context(), cut("a", 1200, 7200))
		require.NoError(t, err)
		assert.Less(t, time.Since(began), 10*time.Second, "on fake time")
	})
}

func TestALeaderStaysIfAnElectionWouldTakeLongerThanItsWrite(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		before, _ := s.Node(s.leader).Ledger.Leading()
		for _, name := range s.followers {
			s.WriteTimes.Store(name, 300*time.Millisecond)
		}
		s.WriteTimes.Store(s.leader, slowWrite)
		for i := range 5 {
			_, err := s.Client(s.leader).Curtail(t.Context(), cut(fmt.Sprint("c", i), 1200, 7200))
			require.NoError(t, err)
		}
		after, _ := s.Node(s.leader).Ledger.Leading()
		assert.Equal(t, before, after)
	})
}
