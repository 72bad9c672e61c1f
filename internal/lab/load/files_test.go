package load

import (
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestADialerLeavesFilesForTheRecords(t *testing.T) {
	server := httptest.NewServer(nil)
	defer server.Close()
	d := &dialer{most: 0}
	_, err := d.dial(t.Context(), "tcp", server.Listener.Addr().String())
	require.ErrorIs(t, err, errOutOfFiles)
	d.most = newDialer().most
	conn, err := d.dial(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	assert.True(t, reflect.TypeOf(conn).Comparable(), "package resume compares connections")
	require.NoError(t, conn.Close())
	assert.EqualValues(t, 1, d.denied.Load())
}
