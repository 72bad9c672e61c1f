package auth

import (
	"cmp"
	"hash/crc32"
	"slices"
)

// Priority says whose new requests are refused first in an overload. Empty means Normal.
type Priority string

// The priorities.
const (
	High   Priority = "high"
	Normal Priority = "normal"
	Low    Priority = "low"
)

var highestFirst = []Priority{High, Normal, Low}

// level is a priority's place in highestFirst, or -1 if it is none.
func (p Priority) level() int { return slices.Index(highestFirst, cmp.Or(p, Normal)) }

// Standing is a key's place among the site's chat keys.
type Standing struct {
	// Rank counts the priorities above the key's own that some key has.
	Rank uint8
	// Among is a hash of the key's name, by which gates share room within a priority. It is 0 if no other key has that priority.
	Among uint32
}

// Standing is the key's place among the others. It is zero until the key is in a Keyring.
func (k *Key) Standing() Standing { return k.standing }

func among(name string) uint32 { return max(crc32.ChecksumIEEE([]byte(name)), 1) }

// rank gives each chat key its Standing.
func rank(keys []Key) {
	counts := make([]int, len(highestFirst))
	for _, key := range keys {
		if key.Role == Chat {
			counts[key.Priority.level()]++
		}
		if key.Role == Gateway { // its tenants may have any priority, and every router must rank them alike
			for level := range counts {
				counts[level] += tenantsPerGateway
			}
		}
	}
	for at := range keys {
		key, level := &keys[at], keys[at].Priority.level()
		key.standing = Standing{}
		for _, count := range counts[:level] {
			key.standing.Rank += uint8(min(count, 1))
		}
		if counts[level] > 1 {
			key.standing.Among = among(key.Name)
		}
	}
}
