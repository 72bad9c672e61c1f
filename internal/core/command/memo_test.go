package command

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheOldestMemosGiveWayAndACopyKeepsItsOwn(t *testing.T) {
	var s State
	write := func(atS float64, texts map[string]string) {
		_, err := s.Apply(Entry{At: at(atS), Memos: texts})
		require.NoError(t, err)
	}
	write(0, map[string]string{"old": "a", "renewed": "b", "dropped": "c"})
	copied := s
	write(1, map[string]string{"renewed": "d", "dropped": ""})
	assert.Equal(t, map[string]Memo{"old": {at(0), "a"}, "renewed": {at(1), "d"}}, s.Memos)
	assert.Len(t, copied.Memos, 3)

	many := map[string]string{}
	for i := range MaxMemos - 1 {
		many[fmt.Sprint(i)] = "e"
	}
	write(2, many)
	assert.Len(t, s.Memos, MaxMemos)
	assert.NotContains(t, s.Memos, "old")
}

func TestEachKindOfMemoHasItsOwnRoom(t *testing.T) {
	var s State
	many := map[string]string{}
	for i := range MaxMemos + 1 {
		many[fmt.Sprint("many.", i)] = "a"
	}
	for i, texts := range []map[string]string{{"few.old": "b", "many.old": "c", "other": "d"}, many} {
		_, err := s.Apply(Entry{At: at(float64(i)), Memos: texts, MemoKinds: []string{"few.", "many."}})
		require.NoError(t, err)
	}
	assert.Len(t, s.Memos, MaxMemos+2)
	assert.Contains(t, s.Memos, "few.old")
	assert.Contains(t, s.Memos, "other")
}
