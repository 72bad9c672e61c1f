package gatelink

import (
	"context"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/ebbgate/ebbgate/internal/core/reach"
)

// TCP sends about 14 KB in a new connection's first round trip, and twice as much in each one after. Between sites, a large prompt
// would so wait several round trips. This file makes prompts smaller, and TCP's window larger. journal/trust-and-the-link.md has the gains.

const (
	// leastPackedBytes is about where a body stops fitting into the first round trip.
	leastPackedBytes = 8 << 10
	// MaxPaddingBytes is the most that Pad may send.
	MaxPaddingBytes = gateWindowBytes
)

// Each body is compressed by itself, so that no tenant's text changes the size of another's. Neither constructor fails with these options.
var (
	packer = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(256<<10))
		return encoder
	})
	unpacker = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
		return decoder
	})
)

// pack returns a body compressed, or nil if that would gain little.
func pack(body []byte) []byte {
	if len(body) < leastPackedBytes {
		return nil
	}
	if packed := packer().EncodeAll(body, make([]byte, 0, len(body)/3)); len(packed) < len(body)*9/10 {
		return packed
	}
	return nil
}

// unpack makes no more than bodyBytes, whatever a peer has sent.
func unpack(packed []byte, bodyBytes int) ([]byte, error) {
	body, err := unpacker().DecodeAll(packed, make([]byte, 0, bodyBytes))
	if err != nil || len(body) != bodyBytes {
		return nil, fmt.Errorf("%w: a compressed body does not give its %d bytes", errMalformed, bodyBytes)
	}
	return body, nil
}

// Pad sends another site's router bytes that it drops, and returns once they have arrived.
func (c *Client) Pad(ctx context.Context, router reach.Gate, bytes int) error {
	stream, err := c.Open(ctx, router)
	if err != nil {
		return err
	}
	stream.Close()
	stream.link.send(opData, stream.id, bytes, make([]byte, bytes))
	if stream, err = c.Call(ctx, router, &PeerPing{}, &PeerPing{}); err == nil {
		stream.Close()
	}
	return err
}
