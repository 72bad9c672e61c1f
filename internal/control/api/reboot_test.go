package api_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/metering"
)

// reboot restarts every controller on a host whose clock is out. Their first plan waits for recall, which gives them the gates' time.
func (s *site) reboot(skew time.Duration) (recall func()) {
	s.Stop(s.Names...)
	s.Skew.Store(int64(skew))
	planned := make(chan struct{})
	s.FirstPlan.Store(&planned)
	for _, name := range s.Names {
		s.Start(name)
	}
	s.leader, s.followers = s.Leader()
	return func() {
		s.Node(s.leader).Ledger.RecallTime(time.Now().UTC())
		close(planned)
	}
}

func TestReadingsFromBeforeTheTimeWasCorrectedAreNotStored(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		code, _ := s.call(s.leader, "POST /v1/curtailments", cutA)
		require.Equal(t, http.StatusCreated, code)
		recall := s.reboot(45 * time.Second)
		time.Sleep(2 * time.Second)
		for _, name := range s.Names {
			s.Node(name).Server.Meter(1, metering.Verdict{})
		}
		recall()
		from := time.Now().UnixMilli()
		time.Sleep(time.Minute)
		since := 0
		for _, sample := range s.evidence("a").Samples {
			assert.NotEqual(t, 1.0, sample.KW)
			if sample.AtMS >= from {
				since++
			}
		}
		assert.InDelta(t, 60, since, 2)
	})
}

func TestACorrectionOfTheTimeIsNotCountedAsACommandsWait(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		time.AfterFunc(time.Second, s.reboot(-3*time.Hour))
		made, err := s.Client(s.leader).Curtail(t.Context(), cut("a", 100, 100))
		require.NoError(t, err)
		assert.InDelta(t, 1, made.Command.WaitedS, 0.2)
	})
}

func TestACutThatAWrongTimePassedOverCanBeCancelledOnceThatIsCorrected(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		client, request := s.Client(s.Names...), cut("a", 100, 600)
		request.StartAt = time.Now().Add(time.Minute)
		_, err := client.Curtail(t.Context(), request)
		require.NoError(t, err)
		outcome := func() any {
			_, reply := s.call(s.leader, "GET /v1/curtailments/a", "")
			return reply["outcome"]
		}
		s.Stop(s.Names...)
		s.Skew.Store(int64(3 * time.Hour))
		for _, name := range s.Names {
			s.Start(name)
		}
		s.leader, _ = s.Leader()
		require.Equal(t, "missed", outcome())

		s.Node(s.leader).Ledger.RecallTime(time.Now().UTC())
		assert.Equal(t, "scheduled", outcome())
		code, _ := s.call(s.leader, "DELETE /v1/curtailments/a", "")
		require.Equal(t, http.StatusOK, code)
		time.Sleep(70 * time.Second)
		assert.Equal(t, "cancelled", outcome())
	})
}

func TestACutThatAWrongTimeEndedComesBackUnlessItWasReleased(t *testing.T) {
	for released, want := range map[bool]string{false: "active", true: "released"} {
		t.Run(want, func(t *testing.T) {
			withSite(t, func(t *testing.T, s site) {
				_, err := s.Client(s.Names...).Curtail(t.Context(), cut("a", 100, 600))
				require.NoError(t, err)
				outcome := func() any {
					_, reply := s.call(s.leader, "GET /v1/curtailments/a", "")
					return reply["outcome"]
				}
				s.Stop(s.Names...)
				s.Skew.Store(int64(3 * time.Hour))
				for _, name := range s.Names {
					s.Start(name)
				}
				s.leader, _ = s.Leader()
				require.Equal(t, "completed", outcome())
				if released {
					code, _ := s.call(s.leader, "DELETE /v1/curtailments/a", "")
					require.Equal(t, http.StatusOK, code)
				}
				s.Skew.Store(0)
				time.Sleep(3 * time.Second)
				assert.Equal(t, want, outcome())
				if from := time.Now().UnixMilli(); !released {
					time.Sleep(time.Minute)
					since := slices.DeleteFunc(s.evidence("a").Samples, func(sample command.Sample) bool { return sample.AtMS < from })
					assert.InDelta(t, 60, len(since), 3)
				}
			})
		})
	}
}
