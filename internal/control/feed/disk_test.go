package feed

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The file is from 0.2.0.
func TestAnEarlierFormatOfRosterIsDropped(t *testing.T) {
	_, err := unpackRoster(must(os.ReadFile("testdata/roster-1.bin")))
	assert.Error(t, err)
}

func TestASavedFileIsReadWholeOrNotAtAll(t *testing.T) {
	want := savedHandover{Format: format, GatesHeard: 7, Memory: []byte("what a leader has learned")}
	read := func(file []byte) (savedHandover, error) {
		data, err := checked(file)
		if err != nil {
			return savedHandover{}, err
		}
		return unpack[savedHandover](data)
	}
	file := withChecksum(pack(want))
	got, err := read(file)
	require.NoError(t, err)
	assert.Equal(t, want, got)
	for bit := range 8 * len(file) {
		flipped := bytes.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		_, flipErr := read(flipped)
		_, cutErr := read(file[:bit/8])
		require.Error(t, flipErr, "bit %d", bit)
		require.Error(t, cutErr, "%d bytes", bit/8)
	}
}
