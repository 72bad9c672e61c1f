package e2e_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/tinymodel"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// The tiny model says the same each time, so a failover would look right even if it started again. This shows that it need not.
func TestLlamaCppProvesWhatItContinues(t *testing.T) {
	for name, test := range map[string]struct {
		write func(io.Writer) error
		flags []string
		want  chat.Seam
	}{
		"as it comes":         {write: tinymodel.Write, want: chat.Seam{Text: true, Prefill: true}},
		"a thinking model":    {write: tinymodel.WriteThinking, want: chat.Seam{Text: true, Reasoning: true, Prefill: true}},
		"only when asked":     {write: tinymodel.Write, flags: []string{"--no-prefill-assistant"}, want: chat.Seam{Text: true}},
		"a built-in template": {write: tinymodel.Write, flags: []string{"--no-jinja", "--no-prefill-assistant", "--chat-template", "chatml"}},
	} {
		t.Run(name, func(t *testing.T) {
			site := &llamaSite{program: needProgram(t, "llama-server"), model: filepath.Join(t.TempDir(), "tiny.gguf")}
			file, err := os.Create(site.model)
			require.NoError(t, err)
			require.NoError(t, test.write(file))
			require.NoError(t, file.Close())
			address := freeAddress(t)
			site.serve(t, address, "tiny", test.flags...)
			engine, err := upstream.New("http://"+address, "")
			require.NoError(t, err)
			_, err = engine.Models(t.Context())
			require.NoError(t, err)

			seams, err := engine.SeamProof("tiny").Try(t.Context())
			require.NoError(t, err)
			assert.Equal(t, test.want, seams.Default)
			assert.Equal(t, test.want, seams.On)
			naming, err := engine.AdapterNaming(t.Context(), "tiny", "sql")
			require.NoError(t, err)
			assert.Equal(t, chat.AdapterUnproved, naming, "it serves its one model under any name")
		})
	}
}
