package gatelink

import (
	"context"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// TCP sends about 14 KB in a new connection's first round trip, and twice as much in each one after. Between sites, a large prompt
// would so wait several round trips. This file makes prompts smaller, and TCP's window larger. journal/trust-and-the-link.md has the gains.

const (
	// leastPackedBytes is about where a body stops fitting into the first round trip.
	leastPackedBytes = 8 << 10
	// MaxPaddingBytes is the most that Pad may send. BBR spreads a burst out, at the pace of the largest that it has seen in one round trip.
	MaxPaddingBytes = 2 << 20
)

// pack returns a body compressed, or nil if that would gain little. Each is compressed by itself, so that no tenant's text changes the size of another's.
func pack(body []byte) []byte {
	if len(body) < leastPackedBytes {
		return nil
	}
	if packed := s2.EncodeBetter(nil, body); len(packed) < len(body)*9/10 {
		return packed
	}
	return nil
}

// unpack makes no more than bodyBytes, whatever a peer has sent.
func unpack(packed []byte, bodyBytes int) ([]byte, error) {
	if size, err := s2.DecodedLen(packed); err == nil && size == bodyBytes {
		if body, err := s2.Decode(nil, packed); err == nil {
			return body, nil
		}
	}
	return nil, fmt.Errorf("%w: a compressed body does not give its %d bytes", errMalformed, bodyBytes)
}

// Pad sends another site's router bytes that it drops, and returns once they have arrived.
func (c *Client) Pad(ctx context.Context, router reach.Gate, bytes int) error {
	stream, err := c.Open(ctx, router)
	if err != nil {
		return err
	}
	stream.Close()
	for frame := range slices.Chunk(make([]byte, bytes), gateWindowBytes) {
		stream.link.send(opData, stream.id, len(frame), frame)
	}
	if stream, err = c.Call(ctx, router, &PeerPing{}, &PeerPing{}); err == nil {
		stream.Close()
	}
	return err
}
