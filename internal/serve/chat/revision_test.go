package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/knownbug"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAnAnswerGoesOnAtAGateThatNamesLessOfItsRevision(t *testing.T) {
	request, c := parse(t, body(streamed)), &client{t: t}
	startAt := func(revision string) (*chat.Answer, *chat.Error) {
		with := settings
		with.Revision = revision
		return chat.NewAnswer(request, with, c.progress())
	}
	first, _ := startAt(fleet.NewFingerprint(nil).In("@weights"))
	c.feed(first, role, text("One"))
	_, err := startAt(fleet.NewFingerprint(nil).In("@weights"))
	require.Nil(t, err)
	_, err = startAt("@weights")
	knownbug.Expect(t, "X9207", func(t knownbug.T) { assert.Nil(t, err) })
}
