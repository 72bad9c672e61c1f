package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// expectCounted has meanwhile report one late request in a cut, and expects the cut's evidence to have it.
func expectCounted(t *testing.T, meanwhile func(s site, late report.Router)) {
	withSite(t, func(t *testing.T, s site) {
		client := s.Client(s.Names...)
		_, err := client.Curtail(t.Context(), cut("a", 100, 100))
		require.NoError(t, err)
		time.Sleep(time.Second)
		s.Node(s.leader).Server.Router(report.Router{Accepted: 1})
		time.Sleep(10 * time.Second)
		meanwhile(s, report.Router{Late: 1})
		time.Sleep(200 * time.Second)

		evidence, err := client.Evidence(t.Context(), "a")
		require.NoError(t, err)
		var users command.Users
		for _, period := range evidence.Periods {
			users.Add(period.Users)
		}
		require.Equal(t, 1, users.Accepted)
		assert.Equal(t, 1, users.Late)
	})
}

func TestRequestsAreCountedWhileThereIsNoLeader(t *testing.T) {
	expectCounted(t, func(s site, late report.Router) {
		standIn := s.Node(s.followers[0])
		s.Cut(s.leader, s.followers...)
		s.Cut(s.followers[0], s.followers[1])
		standIn.StandsIn.Store(true)
		time.Sleep(10 * time.Second)
		standIn.Server.Router(late)
		time.Sleep(10 * time.Second)
		standIn.StandsIn.Store(false)
		s.Heal()
	})
}

func TestRequestsAreCountedUpToALeadersDeath(t *testing.T) {
	expectCounted(t, func(s site, late report.Router) {
		s.Node(s.leader).Server.Router(late)
		time.Sleep(2 * time.Second)
		s.Stop(s.leader)
	})
}
