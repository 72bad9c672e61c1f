package vllm

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/sjson"
)

// TokenizerFlags give an engine the usual tokenizer with some members of its files set. Each is named as FILE:PATH.
func TokenizerFlags(t *testing.T, members map[string]any) []string {
	t.Helper()
	dir := filepath.Join(newWorkspace(t).dir, ModelDir)
	for member, value := range members {
		name, path, _ := strings.Cut(member, ":")
		text, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		text, err = sjson.SetBytes(text, path, value)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	return []string{"--tokenizer", dir}
}

// SentencePieceFlags give an engine a tokenizer of that kind, which puts a space before a text and spells rare characters in bytes.
func SentencePieceFlags(t *testing.T) []string {
	t.Helper()
	w := newWorkspace(t)
	output, err := w.python("make_model.py", ModelDir, "pieces").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return []string{"--tokenizer", filepath.Join(w.dir, ModelDir)}
}
