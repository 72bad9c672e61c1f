package keygroup

import "github.com/ebbgate/ebbgate/internal/core/keytable"

// capacity is what a leader sets the table's to. A controller of 0.7.0 would drop the keys beyond its own most, and then let them
// run again. Its ledger has another format, so the table grows past that only once the ledger's members all have this one's.
func (s *Server) capacity(table *summary) uint32 {
	most := keytable.DefaultCapacity
	if table.capacity > most || s.Ledger.OneFormat() {
		most = keytable.MostCapacity
	}
	return uint32(max(min(s.MemoryBytes/RecordBytes, most), 1))
}

// moreRoom says what to do about a table that fills.
func moreRoom(capacity int) string {
	if capacity == keytable.MostCapacity {
		return "it can grow no more, so have the busiest clients send private keys, which it does not hold"
	}
	return "give the controllers more memory"
}
