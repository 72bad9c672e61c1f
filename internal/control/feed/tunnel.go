package feed

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/detour"
)

// A tunnel carries one short TLS exchange with a voter in notes, so that a node on a detour can renew its certificate.
// Carriers cannot read it. A note that is dropped fails the exchange, which is then tried again.

const (
	// tunnelLife is real time, as an enrolment's patience is.
	tunnelLife = 10 * time.Second
	// These bound what neighbours can make a node hold. A tunnel's pieces are those that wait to be read.
	mostTunnels, tunnelPieces, pieceBytes = 64, 16, 4 << 10
)

// piece is a part of a tunnel. The first only opens it, and an empty one after that closes it.
type piece struct {
	ID   uint64
	Open *opening `cbor:",omitempty"`
	Data []byte   `cbor:",omitempty"`
}

// opening starts a tunnel. Turn picks among the carrier's own voters, so that a neighbour cannot choose another address.
type opening struct{ Turn, HopsLeft uint }

type tunnelEnd struct {
	neighbour io.Writer
	id        uint64
}

type tunnels struct {
	mu   sync.Mutex
	open map[tunnelEnd]chan []byte
}

// DialAround connects to a voter through the neighbour on the node's detour or, with no detour, through any neighbour. It
// returns errors.ErrUnsupported if there is none.
func (n *Node) DialAround(ctx context.Context, turn int) (net.Conn, error) {
	return n.dialAround(ctx, opening{Turn: uint(turn), HopsLeft: detour.MostHops}, nil)
}

func (n *Node) dialAround(ctx context.Context, open opening, notBy io.Writer) (net.Conn, error) {
	n.detours.mu.Lock()
	via, found := n.detours.route.Via(n.Clock.NowS())
	neighbours := n.detours.neighbours
	n.detours.mu.Unlock()
	if !found && notBy == nil { // its stream goes to a relay, or no controller plans
		if all := neighbours(); len(all) > 0 {
			via, found = all[rand.N(len(all))], true
		}
	}
	if !found || via == notBy {
		return nil, errors.ErrUnsupported
	}
	end := tunnelEnd{via, rand.Uint64()}
	pieces := n.tunnels.add(end)
	if pieces == nil {
		return nil, errors.New("too many tunnels are open")
	}
	end.send(piece{Open: &open})
	near, far := net.Pipe()
	go n.tunnels.carry(ctx, end, pieces, func(context.Context) net.Conn { return far })
	return near, nil
}

// dialOnward connects a neighbour's tunnel to a voter. If this node is on a detour too, the tunnel takes another hop.
func (n *Node) dialOnward(ctx context.Context, open opening, from io.Writer) (net.Conn, error) {
	if hops := min(open.HopsLeft, detour.MostHops); hops > 1 {
		if conn, err := n.dialAround(ctx, opening{open.Turn, hops - 1}, from); err == nil {
			return conn, nil
		}
	}
	if len(n.Voters) == 0 {
		return nil, errors.ErrUnsupported
	}
	return cmp.Or(n.Dialer, &net.Dialer{}).DialContext(ctx, "tcp", n.Voters[open.Turn%uint(len(n.Voters))])
}

func (n *Node) takePiece(payload []byte, from io.Writer) error {
	next, err := decode[piece](payload)
	if err != nil {
		return err
	}
	end := tunnelEnd{from, next.ID}
	if next.Open == nil {
		n.tunnels.deliver(end, next.Data)
	} else if pieces := n.tunnels.add(end); pieces == nil {
		end.send(piece{})
	} else {
		go n.tunnels.carry(context.Background(), end, pieces, func(ctx context.Context) net.Conn {
			conn, err := n.dialOnward(ctx, *next.Open, from)
			if err != nil {
				n.Log.Warn("cannot carry a node's renewal to a controller", "error", err)
			}
			return conn
		})
	}
	return nil
}

func (e tunnelEnd) send(next piece) {
	next.ID = e.id
	sendNote(e.neighbour, appendFrame(nil, kindPiece, encode(next)))
}

// add returns nil if there is no room.
func (t *tunnels) add(end tunnelEnd) chan []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.open) >= mostTunnels || t.open[end] != nil {
		return nil
	}
	t.open[end] = make(chan []byte, tunnelPieces)
	return t.open[end]
}

func (t *tunnels) deliver(end tunnelEnd, data []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(data) <= pieceBytes {
		select {
		case t.open[end] <- data:
		default:
		}
	}
}

// carry joins a tunnel to a connection, until either ends. dial returns nil if it fails.
func (t *tunnels) carry(ctx context.Context, end tunnelEnd, pieces <-chan []byte, dial func(context.Context) net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, tunnelLife)
	defer func() {
		cancel()
		end.send(piece{})
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.open, end)
	}()
	conn := dial(ctx)
	if conn == nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		defer cancel()
		buffer := make([]byte, pieceBytes)
		for count, err := conn.Read(buffer); err == nil; count, err = conn.Read(buffer) {
			if count > 0 {
				end.send(piece{Data: buffer[:count]})
			}
		}
	}()
	for {
		select {
		case data := <-pieces:
			if len(data) == 0 {
				return
			}
			if _, err := conn.Write(data); err != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
