package command

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// MaxMemos is how many memos of one kind a State keeps. The oldest give way.
const MaxMemos = 2000

// Memo is something that a leader has seen and its successors must know, but that no command shows.
// No rule reads it. Its JSON form is a stored format.
type Memo struct {
	At   time.Time `json:"at"`
	Text string    `json:"text"`
}

// remember sets memos by key, and drops those with no text. It replaces the map, so that copies of the state can share it.
func (s *State) remember(texts map[string]string, kinds []string, at time.Time) {
	memos := map[string]Memo{}
	maps.Copy(memos, s.Memos)
	for key, text := range texts {
		memos[key] = Memo{At: at, Text: text}
	}
	maps.DeleteFunc(memos, func(_ string, m Memo) bool { return m.Text == "" })
	keysByKind := map[int][]string{}
	for key := range memos {
		kind := slices.IndexFunc(kinds, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
		keysByKind[kind] = append(keysByKind[kind], key)
	}
	for _, keys := range keysByKind {
		if excess := len(keys) - MaxMemos; excess > 0 {
			slices.SortFunc(keys, func(a, b string) int { return cmp.Or(memos[a].At.Compare(memos[b].At), cmp.Compare(a, b)) })
			for _, key := range keys[:excess] {
				delete(memos, key)
			}
		}
	}
	s.Memos = memos
}
