package ledger

import (
	"encoding/json"
	"io"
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
}{{"0.2.0", 1}, {"0.3.0", 2}, {"0.4.0", 4}, {"0.5.0", 5}, {"0.1.0", 1}, {"0.6.0", 6}, {"0.7.0", 7}, {"0.8.0", 8}}

// unpackRelease puts a release's files in place: the members named, or else all.
func (c *cluster) unpackRelease(name string, members ...string) {
	c.Names = []string{"controller-0", "controller-1", "controller-2"}
	args := []string{"-xzf", filepath.Join("testdata", "releases", name+".tar.gz"), "--no-same-owner", "-C", c.Root}
	for _, member := range members {
		args = append(args, "./"+member)
	}
	output, err := exec.Command("tar", args...).CombinedOutput()
	require.NoError(c.T, err, "%s", output)
}

// assertHoldsWhatWasAnswered compares a member's data with the replies of the release that wrote it.
func (c *cluster) assertHoldsWhatWasAnswered(name string) {
	read := func(file string, into any) {
		text, err := os.ReadFile(filepath.Join(c.Root, file))
		require.NoError(c.T, err)
		require.NoError(c.T, json.Unmarshal(text, into))
	}
	var answered struct {
		Curtailments []command.Command
		Cordons      []command.Cordon
	}
	read("curtailments.json", &answered)
	read("cordons.json", &answered)
	require.Contains(c.T, []int{14, 16}, len(answered.Curtailments), "from 0.5.0 on, the two that replace an ended command are refused")
	c.Member(name).View(func(s *command.State) {
		assert.Equal(c.T, answered.Curtailments, s.Commands, name)
		assert.Equal(c.T, answered.Cordons, s.Cordons, name)
	})
	for _, file := range []string{"in-snapshot-record.json", "in-log-record.json"} {
		var evidence struct {
			Command command.Command
			command.Record
		}
		read(file, &evidence)
		require.NotEmpty(c.T, evidence.Samples)
		from, to := evidence.Command.Observed()
		stored, _, err := c.Member(name).Record(from, to, 1000)
		require.NoError(c.T, err)
		assert.Equal(c.T, evidence.Record, stored, "%s of %s", file, name)
	}
}

// runEarlierRelease stands in for a member that has yet to be upgraded, and that claims to lead and to have just committed.
func (c *cluster) runEarlierRelease(name string, entryFormat uint64) (stop func()) {
	const greetingBytes = 9
	listener := c.Listen(name)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if _, err := io.ReadFull(conn, make([]byte, greetingBytes)); err == nil {
					_ = json.NewEncoder(conn).Encode(map[string]any{
						"format": entryFormat, "members": c.Names, "term": 2, "leading": true, "committed": true, "wall": time.Now(),
					})
				}
			}()
		}
	}()
	return func() { _ = listener.Close() }
}

func TestAReleasesLedgerOpensWholeWhenUpgradedOneMemberAtATime(t *testing.T) {
	for _, release := range releases {
		t.Run(release.name, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				c.unpackRelease(release.name)
				defer c.Crash(c.Names...)
				stops := map[string]func(){}
				for _, name := range c.Names {
					stops[name] = c.runEarlierRelease(name, release.entryFormat)
				}
				for _, name := range []string{"controller-1", "controller-2", "controller-0"} {
					stops[name]()
					delete(stops, name)
					time.Sleep(time.Second)
					c.Start(name)
					time.Sleep(3 * time.Second)
					if len(stops) > 0 && release.entryFormat != entryFormat {
						assert.ErrorContains(t, c.Member(name).Ready(), "all controllers must run one release")
					}
				}
				for _, name := range c.Names {
					require.NoError(t, c.Member(name).Ready())
					c.assertHoldsWhatWasAnswered(name)
				}

				// It is still whole once each has lost its disk in turn.
				for _, name := range c.Names {
					c.Crash(name)
					c.Wipe(name)
					c.Start(name)
					time.Sleep(5 * time.Second)
					c.assertHoldsWhatWasAnswered(name)
				}
				c.submit(c.Leader(c.Names...), "after")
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
					defer c.Crash(c.Names...)
					if !together {
						c.StartAll()
						c.Crash(restored)
					}
					c.Wipe(restored)
					c.unpackRelease(backup, restored)
					c.Start(restored)
					if together {
						c.Start(c.Except(restored)...)
					}
					time.Sleep(5 * time.Second)
					c.assertHoldsWhatWasAnswered(c.Leader(c.Names...))
					if own {
						c.assertHoldsWhatWasAnswered(restored)
					} else {
						assert.ErrorContains(t, c.Member(restored).Ready(), "holds another ledger")
					}
				})
			})
		}
	}
}
