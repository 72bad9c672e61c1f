package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api/apitest"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

func TestCurtailAndReleaseNameEveryCeilingThatStays(t *testing.T) {
	withControllers(t, func(t *testing.T, _ *apitest.Cluster) {
		run := func(line string) string {
			out, problem, _ := verb(t, line)
			require.Empty(t, problem)
			return out
		}
		run("curtail 6.8MW --limit --for 8h --id utility --no-wait")
		run("curtail 6.6MW --limit --for 4h --id breaker --no-wait")
		assert.Regexp(t, `Stays +utility: .*\nStays +breaker: `, run("curtail 6MW --limit --for 1h --id hall --no-wait"))
		assert.Regexp(t, `Still in force utility: .*\nStill in force breaker: `, run("release hall"))
		run("release breaker")
		assert.NotContains(t, run("release utility"), "Still in force")
	})
}

func TestOnlyACommandOnTheSameMachinesIsSaidToStay(t *testing.T) {
	active := func(id, feed, area string, parts ...command.Part) command.Command {
		return command.Command{Request: command.Request{ID: id, Feed: feed, Area: area}, Outcome: command.Active, Parts: parts}
	}
	all := []command.Command{
		active("site", "", ""), active("part", "", "south"), active("row", "a", ""),
		active("south", "", "south", command.Part{}), active("east", "", "east", command.Part{}),
	}
	staying := func(c command.Command) (ids []string) {
		for _, other := range all {
			if staysBeside(other, c) {
				ids = append(ids, other.ID)
			}
		}
		return ids
	}
	assert.Equal(t, []string{"part"}, staying(all[0]))
	assert.Equal(t, []string{"row"}, staying(active("new", "a", "")))
	assert.Equal(t, []string{"south"}, staying(active("new", "", "south", command.Part{})))
}
