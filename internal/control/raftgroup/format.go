package raftgroup

import "slices"

// OneFormat reports whether every other member, when it last answered, had this one's EntryFormat.
func (m *Member) OneFormat() bool {
	return !slices.ContainsFunc(m.cfg.others(), func(name string) bool { return m.peers.lastPosition(name).Format != m.cfg.EntryFormat })
}
