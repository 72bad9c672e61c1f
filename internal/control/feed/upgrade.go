package feed

import (
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/membership"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// importSavedRoster starts a ledger's first record from the roster that a controller of 0.5.0 kept in a file, so that every gate
// keeps its slots through the upgrade. On a new site there is no such file, and the record is empty.
func (h *Hub) importSavedRoster() *membership.Record {
	record := &membership.Record{Numbering: newNumbering()}
	h.load(rosterFile, func(data []byte) error {
		roster, err := unpackRoster(data)
		if err == nil {
			// A gate of 0.4.0 did not say whether it had enrolled, so its name must not be kept from its own token.
			roster.Members = slices.DeleteFunc(roster.Members, func(member plan.Member) bool { return member.Link == "" })
			record = membership.Import(roster.Roster)
		}
		return err
	})
	return record
}
