package ledger

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// releases have each written three ledgers, as whole programs: see testdata/releases/write.sh. They did so in this order.
var releases = []struct {
	name        string
	entryFormat uint64
}{{"0.2.0", 1}, {"0.3.0", 2}, {"0.4.0", 4}}

// unpackRelease puts a release's files in place: the members named, or else all.
func (c *cluster) unpackRelease(name string, members ...string) {
	c.names = []string{"controller-0", "controller-1", "controller-2"}
	args := []string{"-xzf", filepath.Join("testdata", "releases", name+".tar.gz"), "--no-same-owner", "-C", c.root}
	for _, member := range members {
		args = append(args, "./"+member)
	}
	output, err := exec.Command("tar", args...).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
}

// assertHoldsWhatWasAnswered compares a member's data with the replies of the release that wrote it.
func (c *cluster) assertHoldsWhatWasAnswered(name string) {
	read := func(file string, into any) {
		text, err := os.ReadFile(filepath.Join(c.root, file))
		require.NoError(c.t, err)
		require.NoError(c.t, json.Unmarshal(text, into))
	}
	var answered struct {
		Curtailments []command.Command
		Cordons      []command.Cordon
	}
	read("curtailments.json", &answered)
	read("cordons.json", &answered)
	require.Len(c.t, answered.Curtailments, 16)
	c.member(name).View(func(s *command.State) {
		assert.Equal(c.t, answered.Curtailments, s.Commands, name)
		assert.Equal(c.t, answered.Cordons, s.Cordons, name)
	})
	for _, file := range []string{"in-snapshot-record.json", "in-log-record.json"} {
		var evidence struct {
			Command command.Command
			command.Record
		}
		read(file, &evidence)
		require.NotEmpty(c.t, evidence.Samples)
		from, to := evidence.Command.Observed()
		stored, _, err := c.member(name).Record(from, to, 1000)
		require.NoError(c.t, err)
		assert.Equal(c.t, evidence.Record, stored, "%s of %s", file, name)
	}
}

// runEarlierRelease stands in for a member that has yet to be upgraded, and that claims to lead.
func (c *cluster) runEarlierRelease(name string, entryFormat uint64) (stop func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	cfg := c.config(name)
	cfg.Listener = c.Listen(name)
	go newPeers(ctx, cfg, func(_ context.Context, asked kind) position {
		return position{Format: entryFormat, Members: c.names, Term: 2, Leading: true, Committed: asked == kindCommit, Wall: time.Now()}
	}).serve()
	return stop
}

func TestAReleasesLedgerOpensWholeWhenUpgradedOneMemberAtATime(t *testing.T) {
	for _, release := range releases {
		t.Run(release.name, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				c.unpackRelease(release.name)
				defer c.crash(c.names...)
				stops := map[string]func(){}
				for _, name := range c.names {
					stops[name] = c.runEarlierRelease(name, release.entryFormat)
				}
				for _, name := range []string{"controller-1", "controller-2", "controller-0"} {
					stops[name]()
					delete(stops, name)
					time.Sleep(time.Second)
					c.start(name)
					time.Sleep(3 * time.Second)
					if len(stops) > 0 {
						assert.ErrorContains(t, c.member(name).Ready(), "all controllers must run one release")
					}
				}
				for _, name := range c.names {
					require.NoError(t, c.member(name).Ready())
					c.assertHoldsWhatWasAnswered(name)
				}

				// It is still whole once each has lost its disk in turn.
				for _, name := range c.names {
					c.crash(name)
					c.wipe(name)
					c.start(name)
					time.Sleep(5 * time.Second)
					c.assertHoldsWhatWasAnswered(name)
				}
				c.submit(c.leader(c.names...), "after")
			})
		})
	}
}

func TestABackupFromBeforeTheUpgradeJoinsOnlyItsOwnLedger(t *testing.T) {
	for backup, own := range map[string]bool{"0.2.0": false, "0.3.0": false, "0.4.0": true} {
		for _, together := range []bool{false, true} {
			t.Run(backup, func(t *testing.T) {
				withCluster(t, 3, func(t *testing.T, c *cluster) {
					const restored = "controller-2"
					c.unpackRelease("0.4.0")
					defer c.crash(c.names...)
					if !together {
						c.startAll()
						c.crash(restored)
					}
					c.wipe(restored)
					c.unpackRelease(backup, restored)
					c.start(restored)
					if together {
						c.start(c.except(restored)...)
					}
					time.Sleep(5 * time.Second)
					c.assertHoldsWhatWasAnswered(c.leader(c.names...))
					if own {
						c.assertHoldsWhatWasAnswered(restored)
					} else {
						assert.ErrorContains(t, c.member(restored).Ready(), "holds another ledger")
					}
				})
			})
		}
	}
}

func TestARecoveryByAnEarlierReleaseOutranksTheDataFromBeforeIt(t *testing.T) {
	const bornS = 1_800_000_000
	assert.Greater(t, inheritedGeneration(bornS, bornS+1), inheritedGeneration(0, bornS))
	assert.Equal(t, inheritedGeneration(bornS+9, 0), inheritedGeneration(bornS+9, bornS+9), "a member that had yet to catch up")
	assert.Greater(t, inheritedGeneration(0, bornS+10), inheritedGeneration(bornS+9, bornS+9), "a later empty start")
}
