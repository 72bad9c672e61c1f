package keygroup

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

// Protocol is what a client asks for in its TLS handshake with a controller's feed address.
const Protocol = "ebbgate-keys/1"

// These times are real, since networks and schedulers do not follow the site's clock.
const (
	statusPeriod = 200 * time.Millisecond
	// silence is how long a connection may carry nothing before it is closed. Failover does not wait for it.
	silence = 2 * time.Second
)

const (
	// A client has at most window requests unanswered, and each has at most requestOps operations.
	// So they grow as the leader slows, and the leader holds a bounded amount for each client.
	window, requestOps = 3, 1024
	maxPayloadBytes    = requestOps * keytable.MaxOpBytes
)

// A frame is a header, a four-byte length and a payload. Clients send requests, whose payload is operations.
// Servers send replies, whose payload is the results, and statuses, which have none.
type header struct {
	// ID is a request's, and its reply's. It is 0 in a status.
	ID uint64
	// In a request, Progress is the last progress that the client had from any leader. From a server it is zero unless that
	// server leads. A reply with a zero Progress has no results, and its operations may or may not have taken effect.
	Progress progress
}

// progress says how far a leader's table has come.
type progress struct {
	Generation, Term uint64
	// LeadID is random for each period of leadership, because restored controllers use their terms again.
	LeadID   uint64
	Finishes uint64
	// Vouched is false while the leader cannot rule out that its table was rolled back.
	Vouched bool
}

func (m progress) leads() bool { return m.LeadID != 0 }

func (m progress) compare(other progress) int {
	return cmp.Or(cmp.Compare(m.Generation, other.Generation), cmp.Compare(m.Term, other.Term))
}

const headerBytes = 5*8 + 1

// startFrame appends a header, and room for the length that endFrame fills in once the payload has been appended.
func startFrame(to []byte, h header) []byte {
	for _, field := range [...]uint64{h.ID, h.Progress.Generation, h.Progress.Term, h.Progress.LeadID, h.Progress.Finishes} {
		to = binary.LittleEndian.AppendUint64(to, field)
	}
	if h.Progress.Vouched {
		return append(to, 1, 0, 0, 0, 0)
	}
	return append(to, 0, 0, 0, 0, 0)
}

func endFrame(frame []byte) []byte {
	binary.LittleEndian.PutUint32(frame[headerBytes:], uint32(len(frame)-headerBytes-4))
	return frame
}

// readFrame returns a payload that uses buffer if it fits.
func readFrame(from io.Reader, buffer []byte) (h header, payload []byte, err error) {
	var raw [headerBytes]byte
	if _, err := io.ReadFull(from, raw[:]); err != nil {
		return h, nil, err
	}
	field := func(i int) uint64 { return binary.LittleEndian.Uint64(raw[8*i:]) }
	payload, err = readBlock(from, buffer, maxPayloadBytes)
	return header{field(0), progress{field(1), field(2), field(3), field(4), raw[headerBytes-1] != 0}}, payload, err
}

// readBlock reads a four-byte length, and that many bytes.
func readBlock(from io.Reader, buffer []byte, maxBytes uint32) ([]byte, error) {
	var raw [4]byte
	if _, err := io.ReadFull(from, raw[:]); err != nil {
		return nil, err
	}
	count := binary.LittleEndian.Uint32(raw[:])
	if count > maxBytes {
		return nil, fmt.Errorf("%w: a block has %d bytes, and the limit is %d", keytable.ErrMalformed, count, maxBytes)
	}
	buffer = slices.Grow(buffer[:0], int(count))[:count]
	_, err := io.ReadFull(from, buffer)
	return buffer, err
}
