package cli

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAnUnknownVerbIsAnError(t *testing.T) {
	for _, args := range [][]string{{"keys", "revoke", "user"}, {"config", "chek"}, {"lab", "frim"}} {
		root := newRoot()
		root.SetOut(io.Discard)
		root.SetArgs(args)
		assert.ErrorContains(t, root.ExecuteContext(t.Context()), "unknown command", args)
	}
}
