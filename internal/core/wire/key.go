package wire

import (
	"encoding/binary"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

// Key is a hash of an idempotency key and the API key that sent it. The zero Key is none.
type Key keytable.Key

const (
	// The lowest bit of privateByte is set in a private key.
	privateByte = 11
	// TenantAt is where a Key's last bytes begin, which are the same for all keys of one API key.
	TenantAt = 12
)

// Private reports whether the key has only one client, which made it for one call.
func (k Key) Private() bool { return k[privateByte]&1 != 0 }

// Shared reports whether a caller chose the key, so that several clients may send it.
func (k Key) Shared() bool { return k != Key{} && !k.Private() }

// WithPrivate returns the key with that set or cleared.
func (k Key) WithPrivate(private bool) Key {
	k[privateByte] &^= 1
	if private {
		k[privateByte] |= 1
	}
	return k
}

// Tenant stands for the API key, so that gates and the table can share out their memory fairly.
func (k Key) Tenant() uint32 { return binary.BigEndian.Uint32(k[TenantAt:]) }

type (
	// RunID names one attempt at an answer, from its reservation to its end. It is random, and never 0.
	RunID = keytable.RunID
	// Try names one try of a client's call.
	Try = keytable.Try
)

// Handle names a run and its gate, in each event id of a private key. The zero Handle is none.
// A client can edit a handle. So it holds no address, and a gate gives a run only to a request with that run's key and body.
type Handle [12]byte

// NewHandle is for a run at the gate of that name.
func NewHandle(gateName string, run RunID) (h Handle) {
	binary.BigEndian.PutUint32(h[:], uint32(Hash([]byte(gateName))))
	binary.BigEndian.PutUint64(h[4:], uint64(run))
	return h
}

// GateHash is the low half of the Hash of the gate's name.
func (h Handle) GateHash() uint32 { return binary.BigEndian.Uint32(h[:]) }

// Run is the run that the handle names.
func (h Handle) Run() RunID { return RunID(binary.BigEndian.Uint64(h[4:])) }

// GuestKey stands for one private key of a peer or, with no seal, for all its callers' keys.
// It is private, so that gates keep its runs for repeats and the key table has no part.
// No client's key and no other peer's equals it, so only that peer can join those runs.
func GuestKey(site string, seal uint64) (key Key) {
	sum := Hash([]byte(site))
	binary.BigEndian.PutUint64(key[:], sum^seal)
	binary.BigEndian.PutUint32(key[TenantAt:], uint32(sum))
	return key.WithPrivate(true)
}

// OfPeersCallers reports whether the key is a GuestKey with no seal.
func (k Key) OfPeersCallers() bool {
	return k.Private() && binary.BigEndian.Uint32(k[4:]) == k.Tenant() && [3]byte(k[8:]) == [3]byte{}
}
