package controller

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestASiteIsNewOnlyOnceAndOnlyIfThatCanBeNoted(t *testing.T) {
	dir := t.TempDir()
	assert.False(t, siteIsNew(25*time.Hour, filepath.Join(dir, "old.founded")))
	assert.False(t, siteIsNew(time.Hour, filepath.Join(dir, "cannot be written", "c0.founded")))
	assert.True(t, siteIsNew(time.Hour, filepath.Join(dir, "c0.founded")))
	assert.False(t, siteIsNew(time.Hour, filepath.Join(dir, "c0.founded")))
}
