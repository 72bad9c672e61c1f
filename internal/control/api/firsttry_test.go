package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestACommandCarriesTheTimeOfItsFirstTry(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		client := s.Client(s.Names...)
		prompt, err := client.Curtail(t.Context(), cut("prompt", 100, 100))
		require.NoError(t, err)
		assert.Zero(t, prompt.Command.WaitedS)

		s.Cut(s.leader, s.followers...)
		s.Cut(s.followers[0], s.followers[1])
		time.AfterFunc(6*time.Second, s.Heal)
		triedAt := time.Now()
		slow, err := client.Curtail(t.Context(), cut("slow", 200, 200))
		require.NoError(t, err)
		assert.Greater(t, slow.Command.WaitedS, 5.9)
		assert.WithinDuration(t, triedAt, slow.Command.BaselineTo(), 100*time.Millisecond)
		assert.Equal(t, 200*time.Second, slow.Command.End.Sub(slow.Command.Start), "the hold is as long as was asked")
	})
}
