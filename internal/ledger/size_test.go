package ledger

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// BenchmarkFullRecord gives the size of a snapshot whose record is at its bounds, with a shortfall all the time.
func BenchmarkFullRecord(b *testing.B) {
	const someMS = 1_800_000_000_000
	var state command.State
	for i := range int64(command.MaxSamples) {
		state.Record.Samples = append(state.Record.Samples, command.Sample{AtMS: someMS + i, KW: 5501.2345})
	}
	users := command.Users{Accepted: 12500, Finished: 12500, Flex: 5000, FlexSmall: 1000, FirstTokenS: 1e4 / 7.0, PerTokenS: 1e3 / 7.0}
	for i := range int64(command.MaxPeriods) {
		state.Record.Periods = append(state.Record.Periods, command.Period{
			FromMS: someMS + i, ToMS: someMS + i, Users: users, CommandID: "20270105-120450-irakmz", ShortfallKW: 1e3 / 7.0,
			Reason: "the traffic needs more power than the command leaves, with work packed as tightly as latency targets allow",
		})
	}
	for b.Loop() {
		text, err := json.Marshal(snapshot{format, state})
		require.NoError(b, err)
		b.ReportMetric(float64(len(text))/1e6, "MB")
	}
}
