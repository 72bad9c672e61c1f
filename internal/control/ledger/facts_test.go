package ledger

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestOldLedgersAreComparedByWhatOperatorsDid(t *testing.T) {
	found, err := storedGroup(new(command.State)).Facts(func(_ uint64, _ func(uint64, io.Reader) error, apply func([]byte) error) error {
		for _, change := range []string{
			`"submit": {"id": "peak", "limit_kw": 5, "for_s": 600}`, `"release": "peak"`,
			`"cordon": {"selector": "m1"}`, `"cordon": {"selector": "m2", "retired": true}`,
		} {
			require.NoError(t, apply([]byte(`{"format": 6, "body": {"at": "2027-01-01T00:00:00Z", "by": "ops", "clock_scale": 1, `+change+`}}`)))
		}
		return nil
	})
	require.NoError(t, err)
	assert.Equal(t, []string{"the command peak of 2027-01-01T00:00:00Z", "the end of peak by ops", "the cordon of m1", "the retirement of m2"}, found)
}
