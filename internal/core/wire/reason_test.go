package wire_test

import (
	"bytes"
	"os"
	"regexp"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A client of 0.7.0 has these words compiled in.
func TestTheMessagesThatOldClientsReadNeverChange(t *testing.T) {
	for message, reason := range map[string]wire.Reason{
		"this router is stopping: use another":                                             wire.RouterStopping,
		"the router stopped before the answer ended":                                       wire.RouterStopped,
		"most gates do not answer this router":                                             wire.RouterCutOff,
		"the instance serving the request failed, and no other could take it over in 20 s": wire.NoReplacement,
		"the table of idempotency keys does not answer":                                    wire.TableSilent,
		"the table of idempotency keys is closed":                                          wire.TableUnavailable,
		"no instance of this model can be reached":                                         "",
	} {
		assert.Equal(t, reason, wire.ReasonOfOldMessage(message), message)
	}
}

func TestEveryReasonIsDocumented(t *testing.T) {
	source, err := os.ReadFile("reason.go")
	require.NoError(t, err)
	page, err := os.ReadFile("../../../docs/chat-api.md")
	require.NoError(t, err)
	reasons := regexp.MustCompile(`Reason = "(\w+)"`).FindAllSubmatch(source, -1)
	require.NotEmpty(t, reasons)
	for _, reason := range reasons {
		assert.True(t, bytes.Contains(page, []byte("`"+string(reason[1])+"`")), "%s", reason[1])
	}
}

func TestAnEndCrossesBetweenASiteOfThisReleaseAndOneOfTheLast(t *testing.T) {
	type oldEnd struct {
		Outcome uint8
		Reason  string
		Harm    *struct{ Strikes, Dead int }
	}
	end := wire.Failure(wire.BreaksInstances, "it failed")
	sent, err := cbor.Marshal(end)
	require.NoError(t, err)
	var old oldEnd
	require.NoError(t, cbor.Unmarshal(sent, &old))
	assert.Equal(t, oldEnd{8, "it failed", &struct{ Strikes, Dead int }{}}, old)

	sent, err = cbor.Marshal(old)
	require.NoError(t, err)
	var back wire.End
	require.NoError(t, cbor.Unmarshal(sent, &back))
	end.Reason = ""
	assert.Equal(t, end, back)
}
