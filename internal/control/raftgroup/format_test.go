package raftgroup

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFlipInEitherMetaPageOfABoltFileIsDamage(t *testing.T) {
	packed, err := os.ReadFile("../ledger/testdata/format-1/ledger.db.gz")
	require.NoError(t, err)
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	require.NoError(t, err)
	data, err := io.ReadAll(unpacker)
	require.NoError(t, err)
	for _, meta := range []int{0, int(native.Uint32(data[boltPageSizeAt:]))} {
		data[meta+boltTransactionAt] ^= 1
		_, err = readBolt("ledger.db", data)
		require.ErrorIs(t, err, ErrDamaged, "bbolt would go by the other")
		data[meta+boltTransactionAt] ^= 1
	}
}

func TestDataFromALaterReleaseIsRefusedAndLeftAlone(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		cfg := c.config("c0")
		require.NoError(t, os.Mkdir(cfg.Dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(cfg.Dir, "ledger.db"), logHeader{Magic: logMagic, Format: 2}.encode(), 0o600))
		for range 2 {
			_, err := c.open(cfg)
			assert.ErrorContains(t, err, "from a later release")
		}
	})
}

// A loss of power in a write may leave any part of the change, with the header from before or after.
func TestWithOneSyncOnlyAnUnfinishedWriteIsDropped(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	open := func() *logFile {
		return &logFile{path: path, format: 1, oneSync: true, sync: func(*os.File) error { return nil }}
	}
	var files [][]byte
	log := open()
	for index := range uint64(3) {
		require.NoError(t, log.StoreLog(&raft.Log{Index: index + 1, Data: []byte("entry")}))
		require.NoError(t, log.scrub(func(err error) { t.Error(err) }))
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		files = append(files, data)
	}
	before, after := files[1], files[2]
	for _, header := range [][]byte{before[:logHeaderBytes], after[:logHeaderBytes]} {
		for size := len(before); size <= len(after); size++ {
			log = open()
			require.NoError(t, log.load(slices.Concat(header, after[logHeaderBytes:size])))
			assert.Len(t, log.held.Entries, 2+size/len(after))
		}
	}
	for at := range before {
		flipped := slices.Clone(after)
		flipped[at] ^= 1
		assert.ErrorIs(t, open().load(flipped), ErrDamaged, "at %d", at)
	}
}
