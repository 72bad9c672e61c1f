package wire

import (
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
)

const (
	// KeepS is how long a gate keeps an answer after its end, or after it was last read.
	// The key's record must lapse first, though ticks come late, and a gate is slow to notice that they have stopped.
	KeepS = keytable.KeepS + 25.0
	// TakeOverS is how long the client that holds a key's record has to move a lost run, before a client with no text starts afresh.
	TakeOverS = 10.0
)

// These are values of a record's Copies while its run is at a peer. A later value outranks an earlier one.
const (
	// PeerGateCopies says that the record's place has the name of the peer's gate.
	PeerGateCopies = 1
	// HomeCopies says that the whole answer has been copied to a gate of the record's own site.
	HomeCopies = 2
)

// PlaceOf is how a record names a gate.
func PlaceOf(gate reach.Gate) keytable.Place { return keytable.Place(gate.HostPort + " " + gate.Name) }

// sitePrefix begins the place of a run at a peer, which has the site's name for an address.
const sitePrefix = "@"

// Place is how a record names the run's gate and site.
func (p *Pointer) Place() keytable.Place {
	if p.Site == "" {
		return PlaceOf(p.Gate)
	}
	return PlaceOf(reach.Gate{HostPort: sitePrefix + p.Site, Name: p.Gate.Name})
}

// RunOf says where a record has its run.
func RunOf(record *keytable.Record) Pointer {
	address, name, _ := strings.Cut(string(record.Place), " ")
	if site, away := strings.CutPrefix(address, sitePrefix); away {
		return Pointer{Site: site, Gate: reach.Gate{Name: name}, Run: record.Run}
	}
	return Pointer{Gate: reach.Gate{Name: name, HostPort: address}, Run: record.Run}
}
