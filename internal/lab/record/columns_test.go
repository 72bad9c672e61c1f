package record

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnyLineComesBackFromColumns(t *testing.T) {
	lines := []string{
		`{"id":18446744073709551615,"at_s":-0.0001,"sent_s":0,"end_s":100,"last_s":1e-7,"first_s":1.50,"tokens":007}`,
		`{"id":9223372036854775807,"kw":0.123456789,"pace_s":-0,"at_s":922337203685478,"routers":[1,2],"":5}`,
		`{"error":"he said \"id\":12.5. Then -","id":-9223372036854775808,"a":-,"b":.,"c":1.2.3}`, "", "12",
	}
	for i := range linesPerBlock {
		lines = append(lines, string(text(nil).whole(`{"id":`, i))+"}")
	}
	var packed bytes.Buffer
	w := &columnWriter{out: &packed}
	for _, line := range lines {
		_, err := w.Write([]byte(line + "\n"))
		require.NoError(t, err)
	}
	require.NoError(t, w.Close())
	got, err := io.ReadAll(&columnReader{blocks: cbor.NewDecoder(bytes.NewReader(packed.Bytes()))})
	require.NoError(t, err)
	assert.Equal(t, strings.Join(lines, "\n")+"\n", string(got))

	_, err = io.ReadAll(&columnReader{blocks: cbor.NewDecoder(bytes.NewReader(packed.Bytes()[:packed.Len()-1]))})
	assert.Error(t, err, "a file that is cut short does not pass for a whole one")
}

func TestAPackedRequestTakesAFewBytes(t *testing.T) {
	const count = 20_000
	dir, dice := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	w, err := Create(filepath.Join(dir, "load.jsonl"), Header{})
	require.NoError(t, err)
	for i := range count {
		r := Request{ID: uint64(16*i + dice.IntN(50_000)), PromptTokens: dice.IntN(2000), WantTokens: dice.IntN(1000), Router: dice.IntN(40), Outcome: Completed}
		r.Timing = Timing{Tokens: r.WantTokens, FirstS: dice.Float64() / 4, LastS: 10 * dice.Float64(), MaxGapS: dice.Float64() / 10}
		r.EndS, r.PaceS = 10+float64(i)/400, r.FirstS
		r.SentS = r.EndS - r.LastS
		w.Request(r)
	}
	require.NoError(t, w.Close())
	require.NoError(t, Pack(filepath.Join(dir, HostFile), Header{}, []string{filepath.Join(dir, "load.jsonl")}))
	packed, err := os.Stat(filepath.Join(dir, HostFile))
	require.NoError(t, err)
	assert.Less(t, packed.Size(), int64(13*count))
}
