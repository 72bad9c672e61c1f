package traffic_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/lab/traffic"
)

const (
	traced      = site + "trace: t.csv\n"
	pauseHeader = "at_s,class,prompt_tokens,output_tokens,session,pause_s\n"
)

func TestATurnWithAPauseFollowsItsConversationsLastAnswer(t *testing.T) {
	s := load(t, traced, "t.csv", pauseHeader+
		"1,large,10,5,a-0,\n2,large,10,5,b-0,4\n3,large,10,5,,\n50,large,20,5,a-0,2.5\n60,large,5,5,a-1,0\n70,large,9,5,a-1,\n80,large,9,5,a-1,30\n")
	followUps, err := traffic.ReadFollowUps(s)
	require.NoError(t, err)
	var waits []bool
	for _, a := range drain(t, s) {
		waits = append(waits, followUps.Waits(&a))
	}
	assert.Equal(t, []bool{false, false, false, true, true, false, true}, waits, "b has no answer to wait for")

	next, ok := followUps.After(0, 7)
	assert.Equal(t, []any{true, 3, 9.5}, []any{ok, next.Index, next.AtS}, "long before its at_s")
	next, ok = followUps.After(3, 66)
	assert.Equal(t, []any{true, "a-1", 66.0}, []any{ok, next.Session, next.AtS}, "a compacted context is the same conversation")
	_, ok = followUps.After(4, 67)
	assert.False(t, ok, "the next goes by the clock")
	_, ok = followUps.After(5, 71)
	assert.False(t, ok, "the scenario ends first")
}

func TestScaledAndRewrittenTracesKeepConversationsWhole(t *testing.T) {
	var rows strings.Builder
	for turn, pause := range []string{"", "1", "2"} {
		for conversation := range 200 {
			fmt.Fprintf(&rows, "%d,large,10,5,c%d-%d,%s\n", turn, conversation, turn, pause)
		}
	}
	s, err := load(t, traced, "t.csv", pauseHeader+rows.String()).Scaled(1.5)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "again.csv")
	require.NoError(t, traffic.WriteTrace(s, path))
	s.Trace, s.Scale = path, 1
	followUps, err := traffic.ReadFollowUps(s)
	require.NoError(t, err)
	conversations := 0
	for _, a := range drain(t, s) {
		if followUps.Waits(&a) {
			continue
		}
		conversations++
		second, _ := followUps.After(a.Index, 0)
		third, _ := followUps.After(second.Index, 0)
		assert.Equal(t, strings.Replace(a.Session, "-0", "-2", 1), third.Session)
	}
	assert.InDelta(t, 300, conversations, 25)
}

func TestBadPausesAreNamed(t *testing.T) {
	for row, want := range map[string]string{
		"1,large,10,5,a,-1\n": `line 2: pause_s: is "-1", but must be a number, 0 or more`,
		"1,large,10,5,,3\n":   `line 2: pause_s: is "3", but must be empty in a row that has no session`,
	} {
		_, err := traffic.ReadFollowUps(load(t, traced, "t.csv", pauseHeader+row))
		assert.ErrorContains(t, err, want)
	}
}
