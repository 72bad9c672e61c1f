package main

import (
	"context"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestShardsPlayEachTrialOnceAndMergeInOrder(t *testing.T) {
	t.Parallel()
	dir, inputs := t.TempDir(), []int{1, 2, 3, 4, 5, 6, 7}
	var played atomic.Int32
	square := func(_ context.Context, n int) (int, error) {
		played.Add(1)
		return n * n, nil
	}
	for index := range 3 {
		b := &bench{keepDir: filepath.Join(dir, strconv.Itoa(index)), shard: shard{index, 3}}
		_, err := trials(t.Context(), b, "squares", inputs, square)
		require.ErrorIs(t, err, errShardDone)
	}
	merged, err := trials(t.Context(), &bench{keepDir: dir}, "squares", inputs, square)
	require.NoError(t, err)
	assert.Equal(t, []int{1, 4, 9, 16, 25, 36, 49}, merged)
	assert.EqualValues(t, 7, played.Load())

	_, err = trials(t.Context(), &bench{keepDir: dir, seed: 2}, "squares", inputs, square)
	require.NoError(t, err)
	assert.EqualValues(t, 14, played.Load(), "another seed's results are not reused")
}

func TestASectionThatNeedsADayIsSkippedWithoutOne(t *testing.T) {
	t.Parallel()
	b := &bench{dir: t.TempDir(), seed: 1, commands: 1, holdS: 1}
	require.NoError(t, regenerate(b, []string{"day", "holds", "bias"}))

	b.shard, b.keepDir = shard{0, 2}, t.TempDir()
	assert.ErrorContains(t, regenerate(b, []string{"rivals"}), "cannot be split")
	assert.Error(t, b.shard.Set("2/2"))
}
