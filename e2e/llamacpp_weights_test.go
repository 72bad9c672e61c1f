//go:build long

package e2e_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

func TestLlamaCppsWeightsAreToldApartUnderOnePath(t *testing.T) {
	site := &llamaSite{program: needProgram(t, "llama-server"), model: filepath.Join(t.TempDir(), "tiny.gguf")}
	load := func(file []byte, flags ...string) (listed string, computed fleet.Fingerprint) {
		require.NoError(t, os.WriteFile(site.model+".new", file, 0o600))
		require.NoError(t, os.Rename(site.model+".new", site.model))
		address := freeAddress(t)
		site.serve(t, address, "tiny", flags...)
		engine, err := upstream.New("http://"+address, "")
		require.NoError(t, err)
		defer engine.Close()
		models, err := engine.Models(t.Context())
		require.NoError(t, err)
		require.NoError(t, engine.IsolationProof("tiny").Try(t.Context(), upstream.Shape{}))
		return models[0].Weights, engine.Proved().Fingerprint
	}
	var file bytes.Buffer
	require.NoError(t, tinymodel.Write(&file))
	tunedRows, err := binary.Append(nil, binary.LittleEndian, slices.Repeat([]float32{30, -30, 20}, 4096))
	require.NoError(t, err)
	tuned := slices.Concat(file.Bytes()[:file.Len()-len(tunedRows)], tunedRows)

	listed, own := load(file.Bytes())
	_, rounded := load(file.Bytes(), "--cache-type-k", "q8_0", "--ubatch-size", "2")
	tunedListed, other := load(tuned)
	require.Equal(t, listed, tunedListed, "the engine says the same of both")
	require.NotEmpty(t, own)
	assert.True(t, own.Matches(rounded), "%s and %s", own, rounded)
	assert.False(t, own.Matches(other), "%s and %s", own, other)
}
