package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A limit on file size makes the controllers' writes fail as on a full disk, and needs no root.
func TestFullDisksAcknowledgeOnlyWhatTheyStored(t *testing.T) {
	const roomBytes, moreThanFit = 128 << 10, 400
	cluster := startCluster(t)
	settledLeader(t, cluster)
	for _, p := range cluster.Controllers {
		require.NoError(t, unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: roomBytes, Max: roomBytes}, nil))
	}
	operator := operatorOf(cluster, cluster.Controllers...)
	operator.Patience = 5 * time.Second
	var acknowledged []string
	for i := range moreThanFit {
		request := hourLongCut(fmt.Sprint("c", i))
		request.Note = strings.Repeat("x", 500)
		if _, err := operator.Curtail(t.Context(), request); err != nil {
			break
		}
		acknowledged = append(acknowledged, request.ID)
	}
	require.NotEmpty(t, acknowledged)
	require.Less(t, len(acknowledged), moreThanFit)

	for _, p := range cluster.Controllers {
		assert.True(t, p.Running(), "%s crashed", p.Name)
		p.Kill()
	}
	for _, p := range cluster.Controllers {
		require.NoError(t, p.Start())
	}
	for _, id := range acknowledged {
		_, err := operatorOf(cluster, cluster.Controllers...).Command(t.Context(), id)
		require.NoError(t, err)
	}
}
