package feed

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/report"
)

// The versions of the protocol, and of the roster and handover files. Adding a field
// or a kind of frame changes neither: readers skip what they do not know.
const protocol, format = 3, 2

// Limits on what a peer may send.
const (
	maxNodeFrameBytes = 4 << 20
	maxFrameBytes     = 64 << 20
	maxInflatedBytes  = 256 << 20
	maxElements       = 1 << 20
)

// A frame is a kind, a big-endian 32-bit length and a payload.
type kind byte

const (
	kindHeartbeat     kind = iota + 1 // down: a heartbeat. The first one is the greeting
	kindHello                         // up: a hello
	kindRoster                        // a packed roster, ahead of the first plan that names it
	kindPlan                          // an aged outline, behind its detail or a gate's excerpt
	kindSeat                          // down to a gate: a plan.Seat
	kindLoads                         // down to routers and hubs: a patch of the loads, ahead of their plan
	kindHandover                      // to hubs: an aged handover
	kindDeclare                       // up: []declared
	kindReports                       // up: []envelope
	kindKinds                         // down to routers and hubs: a packed estimate.Table
	kindCarriedReport                 // up, or to a neighbour: a signedReport from another node
	kindAsk                           // to a neighbour: an ask
	kindAnswer                        // from a neighbour: an answer
	kindDetail                        // a patch of the detail, ahead of its plan
	kindExcerpt                       // down to a gate: a plan.Excerpt, in place of the detail
	kindWant                          // up from a gate: it wants whole plans for a while
	kindPiece                         // between neighbours: a piece of a tunnel
	kindFirstRoster                   // down to a router, with no plan: a packed roster, by which one that has none can ask gates for theirs
	kindStanding                      // between neighbours: a standing
	kindCorrection                    // from a neighbour: a kindPlan that has changes which the receiver's later plan lacks
	kindRevoked                       // down, from controllers that send no plan since they were restored: a signedRevocations
)

const frameHeaderBytes = 5

// heartbeat tells a peer how useful this hub is to it.
type heartbeat struct {
	Format int
	// Leading asks nodes to prefer another hub.
	Leading  bool
	Plan     plan.Version
	PlanAgeS float64
	// Seeking is set by a relay that reaches a voter. If plans stop, it looks for them on its peers' behalf.
	Seeking bool
	// StandIn is set by a controller that would plan in place of a leader, if most gates came to it.
	StandIn bool
	// Elected is set by a leader that will plan once nodes come to it, though it may send nothing until then.
	Elected bool `cbor:",omitempty"`
	// UnheardS is the longest silence on any link from this peer up to the leader. It shows a stream that has failed in one
	// direction.
	UnheardS float32 `cbor:",omitempty"`
}

// hello opens a stream, once the dialler has chosen this hub.
type hello struct {
	Format int
	Roster digest
	// Commands is the Digest of the newest whole plan that a gate holds.
	Commands uint64
}

// envelope is one node's report. Hubs pass Body on without decoding it.
type envelope struct {
	_    struct{} `cbor:",toarray"`
	Name string
	// Router and Hub are false for a gate. A hub's has only About.
	Router, Hub bool
	// Boot is the process's random id. It and Seq expose a report that was repeated, or overtaken when its node changed hubs.
	Boot, Seq uint64
	// Address is a gate's, to tell it from another with its name.
	Address string
	About   *report.About
	Body    []byte
}

func (e *envelope) sender() membership.Report {
	heard := membership.Report{Role: membership.RoleGate, Name: e.Name, Process: membership.ProcessID(e.Boot), Address: e.Address, About: e.About}
	if e.Hub {
		heard.Role = membership.RoleHub
	} else if e.Router {
		heard.Role = membership.RoleRouter
	}
	return heard
}

// declared is what one process says that its gate is.
type declared struct {
	plan.Gate
	Boot uint64
	// digest is set on the gate itself.
	digest digest
}

var (
	encoding = must(cbor.EncOptions{
		Sort: cbor.SortCanonical, NilContainers: cbor.NilContainerAsEmpty, ShortestFloat: cbor.ShortestFloat16,
	}.EncMode())
	decoding = must(cbor.DecOptions{MaxArrayElements: maxElements, MaxMapPairs: maxElements}.DecMode())
)

// must is for errors that only a change to this package's types can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encode(value any) []byte { return must(encoding.Marshal(value)) }

func decode[T any](data []byte) (T, error) {
	var value T
	if err := decoding.Unmarshal(data, &value); err != nil {
		return value, fmt.Errorf("decode %T: %w", value, err)
	}
	return value, nil
}

// appendFrame appends a frame whose payload is the parts, joined.
func appendFrame(to []byte, k kind, parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	to = binary.BigEndian.AppendUint32(append(to, byte(k)), uint32(size))
	for _, part := range parts {
		to = append(to, part...)
	}
	return to
}

func readFrame(from *bufio.Reader, limitBytes int) (kind, []byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if int64(size) > int64(limitBytes) {
		return 0, nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, limitBytes)
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(from, payload)
	return kind(header[0]), payload, err
}

// readFirst reads the frame that opens a stream.
func readFirst[T any](from *bufio.Reader, want kind) (T, error) {
	k, payload, err := readFrame(from, maxNodeFrameBytes)
	if err == nil && k != want {
		err = fmt.Errorf("the stream opened with frame kind %d, not %d", k, want)
	}
	if err != nil {
		var none T
		return none, err
	}
	return decode[T](payload)
}

func checkFormat(theirs, ours int) error {
	if theirs != ours {
		return fmt.Errorf("its format is %d, but this release reads format %d", theirs, ours)
	}
	return nil
}
