package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// rebootInACut restarts every controller on a new host, half a minute into a cut of two hours.
func (s *site) rebootInACut(skew time.Duration) {
	code, _ := s.call(s.leader, "POST /v1/curtailments", cutA)
	require.Equal(s.t, http.StatusCreated, code)
	time.Sleep(30 * time.Second)
	s.Stop(s.Names...)
	s.Skew.Store(int64(skew))
	time.Sleep(20 * time.Second)
	for _, name := range s.Names {
		s.Start(name)
	}
	s.leader, s.followers = s.Leader()
	time.Sleep(10 * time.Second)
}

func (s *site) outcome(id string) any {
	_, reply := s.call(s.leader, "GET /v1/curtailments/"+id, "")
	return reply["outcome"]
}

func (s *site) timeOffBy() time.Duration {
	return time.Until(s.Node(s.leader).Ledger.Now()).Round(time.Second)
}

func (s *site) hear(off, kept time.Duration) {
	s.Node(s.leader).Ledger.ReviewTime(command.Witness{Now: time.Now().Add(off), Kept: kept})
}

func TestACutThatWrongClocksHaveEndedGoesOnOnceTheTimeIsKnown(t *testing.T) {
	for name, evidence := range map[string]func(*site){
		"a node that kept it is heard late": func(s *site) { s.hear(0, time.Minute) },
		"the clocks are put right":          func(s *site) { s.Skew.Store(0) },
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(t *testing.T, s site) {
				s.rebootInACut(3 * time.Hour)
				require.Equal(t, "completed", s.outcome("a"))
				s.Stop(s.leader) // Its successor knows that the time is a guess.
				s.leader, _ = s.Leader()
				evidence(&s)
				time.Sleep(3 * time.Second)
				assert.Zero(t, s.timeOffBy())
				_, status := s.call(s.leader, "GET /v1/status", "")
				assert.Subset(t, status, map[string]any{"state": "holding", "command_id": "a", "baseline_kw": 7000.0})
				assert.Equal(t, "active", s.outcome("a"))
			})
		})
	}
}

func TestClocksThatStartFarBehindAreFollowedOnceTheyArePutRight(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		s.rebootInACut(-1000 * time.Hour)
		s.Skew.Store(0)
		time.Sleep(3 * time.Second)
		assert.Zero(t, s.timeOffBy())
		assert.Equal(t, "active", s.outcome("a"))
	})
}

func TestAGuessOfTheTimeStandsAgainstWorseEvidence(t *testing.T) {
	for name, evidence := range map[string]func(*site){
		"a node that has it from the guess": func(s *site) { s.hear(time.Hour, 5*time.Second) },
		"a node that was frozen":            func(s *site) { s.hear(-time.Minute, time.Hour) },
		"a step ahead":                      func(s *site) { s.Skew.Store(int64(3 * time.Hour)) },
		"a step to before the outage":       func(s *site) { s.Skew.Store(int64(-time.Minute)) },
		"any node, once one has agreed": func(s *site) {
			s.hear(0, time.Minute)
			s.hear(time.Hour, time.Hour)
		},
		"any node, once a command has started by it": func(s *site) {
			s.call(s.leader, "POST /v1/curtailments", `{"id": "b", "cut_kw": 100, "for_s": 60, "alongside": true}`)
			s.hear(time.Hour, time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(t *testing.T, s site) {
				s.rebootInACut(0)
				evidence(&s)
				time.Sleep(3 * time.Second)
				assert.Zero(t, s.timeOffBy())
				assert.Equal(t, "active", s.outcome("a"))
			})
		})
	}
}
