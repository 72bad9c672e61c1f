// Package estimate predicts a request from the past of others like it: how long
// its answer runs, and how many tokens its prompt is. The leading controller
// learns from every gate's reports, and routers look requests up in its Table.
//
// Nothing here sees a prompt's text, only hashes and sizes.
package estimate

import (
	"cmp"
	"hash/fnv"
	"math/bits"
	"math/rand/v2"
)

// Traits are what a request carries that says something about its answer.
type Traits struct {
	// Key is the name of the API key.
	Key        string
	SystemHash uint64
	// Effort numbers the request's reasoning setting. 0 is none given.
	Effort               uint8
	Tools, Media         bool
	MaxTokens, MinTokens int
	// LastAnswerBytes is the size of the conversation's last answer.
	LastAnswerBytes int
	// UserHash and CacheKeyHash stand for the request's end user and its prompt_cache_key. 0 is none given.
	UserHash, CacheKeyHash uint64 `cbor:",omitempty"`
	// HintTokens is how long its caller expects the answer to be, or 0. It only names a kind, and is never taken for a length.
	HintTokens int `cbor:",omitempty"`
	// Waits is set if the request can wait. Such requests are kinds of their own.
	Waits bool `cbor:",omitempty"`
}

// Lineage names the kinds that a request belongs to. Gates give it back with each Growth.
//
// Until one of the sender's kinds is known, it lists them and then the general kinds, the most specific first. After that it has
// the request's most specific kind, its owner, a kind that is on trial or 0, and the known kind of the sender's that signals may narrow.
// Either way, gates of every release find the request's kind first, its sender second, and the basis of its prediction last.
type Lineage [levels]uint32

// The first senderLevels of a new sender's kinds are its key's.
const levels, senderLevels = 4, 2

// These are the places in a Lineage that has an owner.
const ownerPlace, trialPlace, basisPlace = 1, 2, 3

// narrowedBit is set beside the owner if signals have narrowed the basis, which then learns only from the request's prompt.
const narrowedBit = 4

// ownerOf numbers an API key. With or without narrowedBit, the number is a multiple of four, which no kind's is.
func ownerOf(key string) uint32 { return mix(hash(key), 0) << 3 }

// owner is the number of the request's API key, or 0 if the lineage has general kinds instead.
func (l Lineage) owner() uint32 {
	if l[ownerPlace]%4 != 0 {
		return 0
	}
	return l[ownerPlace] &^ narrowedBit
}

func (l Lineage) narrowed() bool { return l.owner() != 0 && l[ownerPlace]&narrowedBit != 0 }

// SameSender reports whether two requests have one key. While the key is new, they must also have the same class and settings.
func (l Lineage) SameSender(other Lineage) bool {
	return cmp.Or(l.owner(), l[ownerPlace]) == cmp.Or(other.owner(), other[ownerPlace])
}

func lineageOf(class string, traits *Traits, promptTokens int) Lineage {
	shape := uint64(traits.Effort)<<8 | octave(traits.MaxTokens)<<16 | octave(traits.MinTokens)<<24
	if traits.Tools {
		shape |= 1 << 32
	}
	if traits.Media {
		shape |= 1 << 33
	}
	shape ^= hash(class)
	key, system := hash(traits.Key), traits.SystemHash
	return Lineage{
		kindOf(shape^1<<40^octave(traits.LastAnswerBytes)/2<<48, key^bits.RotateLeft64(system, 1), traits.Waits),
		kindOf(shape^2<<40, key, traits.Waits),
		// Applications that give each user a key are told apart by their system prompts, or else by their prompts' size.
		kindOf(shape^3<<40^octave(promptTokens)<<48, system, traits.Waits),
		kindOf(shape^4<<40, 0, traits.Waits),
	}
}

func kindOf(a, b uint64, waits bool) uint32 {
	if waits {
		return mix(a, b) << 1
	}
	return mix(a, b)
}

// Waits reports whether the request can wait.
func (l Lineage) Waits() bool { return kindWaits(l[0]) }

// kindWaits reads that from a kind's number, which is even for requests that can wait, and odd for the rest.
func kindWaits(kind uint32) bool { return kind != 0 && kind&1 == 0 }

func hash(name string) uint64 {
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(name)) // a hash never fails
	return sum.Sum64()
}

// mix never returns 0, which stands for no kind.
func mix(a, b uint64) uint32 {
	source := rand.NewPCG(a, b)
	source.Uint64()
	return uint32(source.Uint64()) | 1
}

// Tier sorts kinds by how long their answers keep an instance busy past a
// cut's deadline. Tier t makes about 2^t tokens past it, on average.
type Tier uint8

const (
	// TierCount is the number of tiers.
	TierCount = 13
	// StrangerTier is that of a request of no known kind, which is taken for long.
	StrangerTier Tier = 9
)
