package raftgroup

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"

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
