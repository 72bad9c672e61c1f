package node

import (
	"bufio"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestALogThatNobodyReadsHoldsNothingUp(t *testing.T) {
	collector, pipe, err := os.Pipe()
	require.NoError(t, err)
	defer collector.Close()
	defer pipe.Close()
	stderr := os.Stderr
	os.Stderr = pipe
	n, err := NewStandalone(Flags{}, 1)
	os.Stderr = stderr
	require.NoError(t, err)

	logged := make(chan struct{})
	go func() {
		defer close(logged)
		for i := range 20_000 {
			n.Log.Info(strings.Repeat("x", 100), "line", i)
		}
	}()
	select {
	case <-logged:
	case <-time.After(20 * time.Second):
		require.Fail(t, "logging waits for its reader")
	}
	first, err := bufio.NewReader(collector).ReadString('\n')
	require.NoError(t, err)
	assert.Contains(t, first, `"line":0}`)
}
