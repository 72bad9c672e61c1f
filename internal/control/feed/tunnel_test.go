package feed

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

func TestAGateReachesAVoterByWayOfARouterThatIsCutOffToo(t *testing.T) {
	s := newSite(t)
	root, voter := s.hub("root"), s.listen()
	go func() {
		if conn, err := voter.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
			conn.Close()
		}
	}()
	leader := s.lead(root, 1)
	options := s.options(pki.Router, "near", root)
	options.Voters = []string{voter.Addr().String()}
	near, _ := s.router(options)
	far, _ := s.router(s.options(pki.Router, "far"))
	gate := s.gate("gate")
	_, err := gate.DialAround(t.Context(), 0)
	require.ErrorIs(t, err, errors.ErrUnsupported)
	linkTo(far, near)
	linkTo(gate, far)
	s.keepsUp(leader, gate)

	sent := make([]byte, 3*pieceBytes)
	for i := range sent {
		sent[i] = byte(i % 251)
	}
	var conn net.Conn
	echoed := make([]byte, len(sent))
	s.eventually("an exchange is carried", func() bool { // a starved node may be between neighbours
		if conn, err = gate.DialAround(t.Context(), 7); err == nil {
			_, _ = conn.Write(sent)
			_, err = io.ReadFull(conn, echoed)
		}
		return err == nil
	})
	assert.Equal(t, sent, echoed)
	conn.Close()
	s.eventually("every carrier lets go", func() bool { return gate.tunnels.count()+far.tunnels.count()+near.tunnels.count() == 0 })
}

func (t *tunnels) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.open)
}

func TestANeighbourCanOpenOnlySoManyTunnels(t *testing.T) {
	s := newSite(t)
	options := s.options(pki.Router, "router")
	options.Voters = []string{s.listen().Addr().String()}
	router := newNode(options)
	for id := range uint64(2 * mostTunnels) {
		require.NoError(t, router.takePiece(encode(piece{ID: id, Open: &opening{}}), io.Discard))
	}
	assert.Equal(t, mostTunnels, router.tunnels.count())
	for id := range uint64(2 * mostTunnels) {
		require.NoError(t, router.takePiece(encode(piece{ID: id}), io.Discard))
	}
	s.eventually("they close", func() bool { return router.tunnels.count() == 0 })
}
