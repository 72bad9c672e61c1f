package admit

import (
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/prefix"
)

// Regroup takes the engine's profile for another layout of its ranks. It returns false, and changes nothing, while any request holds room.
func (a *Account) Regroup(profile model.Profile) bool {
	if len(a.tickets) > 0 {
		return false
	}
	a.profile = profile
	a.prefixes = prefixes{cache: prefix.NewCache(profile.KVTokens)}
	return true
}
