package ledger

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

var damages = flag.Int("damages", longtest.Seeds(500), "how many times to damage a controller's files; a twentieth as many in a running cluster")

// harm flips a bit of one file, or cuts it short. A quarter of the flips are in its first bytes, where headers are.
func harm(t *testing.T, dice *rand.Rand, dir string) (what string, undo func()) {
	var files []string
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.Contains(path, asidePrefix) {
			files = append(files, path)
		}
		return err
	}))
	path := files[dice.IntN(len(files))]
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	data, at := append([]byte(nil), whole...), dice.IntN(len(whole))
	if dice.IntN(4) == 0 {
		at %= 100
	}
	if what = "flip"; dice.IntN(3) == 0 {
		what, data = "cut", data[:at]
	} else {
		data[at] ^= 1 << dice.IntN(8)
	}
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return fmt.Sprintf("%s %s at %d", what, path, at), func() { require.NoError(t, os.WriteFile(path, whole, 0o600)) }
}

// fill gives every member a snapshot with a block of evidence, and entries after it.
func (c *cluster) fill() (leader string, followers []string) {
	leader, followers = c.StartAll()
	c.submit(leader, "in-snapshot")
	c.observe(leader, 0, fixtureS)
	c.snapshotAll()
	c.submit(leader, "in-log")
	time.Sleep(time.Second)
	return leader, followers
}

func (c *cluster) snapshotAll() {
	time.Sleep(time.Second)
	for _, name := range c.Names {
		require.NoError(c.T, c.Member(name).Snapshot(c.T.Context(), 0))
	}
}

func (c *cluster) requireFilled(name string, also ...string) {
	c.T.Helper()
	require.NoError(c.T, c.Member(name).Ready())
	require.Equal(c.T, append([]string{"in-snapshot", "in-log"}, also...), c.ids(name))
	require.Equal(c.T, observed(0, fixtureS), wholeRecord(c.T, c.Member(name), fixtureS))
}

func (c *cluster) flip(name, pattern string) {
	paths, err := filepath.Glob(filepath.Join(c.config(name).Dir, pattern))
	require.NoError(c.T, err)
	require.Len(c.T, paths, 1)
	data, err := os.ReadFile(paths[0])
	require.NoError(c.T, err)
	data[len(data)/2] ^= 1
	require.NoError(c.T, os.WriteFile(paths[0], data, 0o600))
}

func TestALoneControllersDamageIsHarmlessOrNamed(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.fill()
		c.Crash("c0")
		cfg, dice, named := c.config("c0"), rand.New(rand.NewPCG(1, 1)), 0
		want, err := Inspect(cfg)
		require.NoError(t, err)
		restore := c.BackUp("c0")
		for range *damages {
			what, undo := harm(t, dice, cfg.Dir)
			cfg.Listener = c.Listen("c0")
			l, err := Open(cfg)
			if err != nil {
				require.ErrorIs(t, err, raftgroup.ErrDamaged, what)
				require.ErrorContains(t, err, "restore a backup", what)
				named++
				undo() // That is enough only if nothing else was touched.
				continue
			}
			c.Running.Store("c0", l)
			c.Leader("c0")
			c.requireFilled("c0")
			l.View(func(s *command.State) { require.Equal(t, want.State.Commands, s.Commands, what) })
			c.Crash("c0")
			restore()
		}
		t.Logf("%d of %d were named as damage, and the rest changed nothing", named, *damages)
		assert.Greater(t, named, *damages/2)
	})
}

func TestDamagedControllersMendThemselves(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.fill()
		dice := rand.New(rand.NewPCG(2, 2))
		var later []string
		for round := range *damages / 20 {
			later = append(later, fmt.Sprint("c", round))
			c.submit(c.Leader(c.Names...), later[round])
			name := c.Names[dice.IntN(len(c.Names))]
			c.Crash(name)
			what, _ := harm(t, dice, c.config(name).Dir)
			t.Log(what)
			c.Start(name)
			time.Sleep(2 * time.Second)
			c.requireFilled(name, later...)
		}
		require.ErrorContains(t, c.Member("c0").Damage(), "controller c2 found damage and has mended it")
		kept, _ := filepath.Glob(filepath.Join(c.Root, "*", asidePrefix+"*"))
		for _, aside := range kept {
			assert.FileExists(t, filepath.Join(aside, storeFile))
			require.NoError(t, os.RemoveAll(aside))
		}
		time.Sleep(2 * time.Second)
		assert.NoError(t, c.Member("c0").Damage())
	})
}

func TestADamagedControllerDoesNotVoteACommandAway(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.fill()
		hurt, behind := followers[0], followers[1]
		c.Cut(behind, leader, hurt)
		c.submit(leader, "on-two")
		c.Crash(hurt)
		c.flip(hurt, storeFile)
		c.Heal()
		c.Cut(leader, hurt, behind)
		c.Start(hurt)
		assert.Empty(t, c.LeaderWithin(5*time.Second, hurt, behind))
		assert.ErrorContains(t, c.Member(hurt).Ready(), "found its data damaged")
		c.Heal()
		time.Sleep(5 * time.Second)
		c.requireFilled(hurt, "on-two")
	})
}

func TestWhenMostAreDamagedTheyWaitForAPerson(t *testing.T) {
	for _, count := range []int{2, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				c.fill()
				c.Crash(c.Names...)
				restore := c.BackUp("c2")
				for _, name := range c.Names[:count] {
					c.flip(name, storeFile)
				}
				_, err := Recover(c.config("c0"))
				require.ErrorIs(t, err, raftgroup.ErrDamaged)
				for range 2 { // The second time, their directories look like new ones.
					c.Start(c.Names...)
					require.Empty(t, c.LeaderWithin(3*time.Second, c.Names...))
					assert.ErrorContains(t, c.Member("c2").Ready(), "the data of c0, c1")
					c.Crash(c.Names...)
				}
				restore()
				_, err = Recover(c.config("c2"))
				require.NoError(t, err)
				c.StartAll()
				time.Sleep(time.Second)
				c.requireFilled("c0")
			})
		})
	}
}

func TestDamageWhileRunningIsMendedAndReachesNoPeer(t *testing.T) {
	for file, damage := range map[string]func(c *cluster, name string){
		"log":      func(c *cluster, name string) { c.flip(name, storeFile) },
		"snapshot": func(c *cluster, name string) { c.flip(name, "snapshots/*/state.bin") },
		"archive": func(c *cluster, name string) {
			l := c.Member(name)
			_, err := l.machine.archive.file.WriteAt([]byte("rot"), 100)
			require.NoError(c.T, err)
			assert.Error(c.T, l.Snapshot(context.Background(), 1024))
		},
	} {
		t.Run(file, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				leader, followers := c.fill()
				damage(c, leader)
				c.Crash(followers[0])
				c.Wipe(followers[0])
				c.Start(followers[0])
				time.Sleep(5 * time.Second)
				c.requireFilled(followers[0])
				c.Member(leader).Suspect() // in place of the wait for the next scrub
				time.Sleep(time.Second)
				c.requireFilled(leader)
				assert.ErrorContains(t, c.Member(leader).Damage(), "has mended it")
				c.Crash(leader)
				_, err := Inspect(c.config(leader))
				assert.NoError(t, err)
			})
		})
	}
}

func TestAnIdleControllerFindsDamageByItself(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.fill()
		require.NoError(t, os.Remove(filepath.Join(c.config("c0").Dir, storeFile)))
		time.Sleep(raftgroup.ScrubPeriod)
		c.Crash("c0")
		c.StartAll()
		c.requireFilled("c0")
	})
}

func TestACrashInAWriteIsNoDamage(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.fill()
		path := filepath.Join(c.config("c0").Dir, storeFile)
		before, err := os.ReadFile(path)
		require.NoError(t, err)
		c.submit("c0", "never-acknowledged")
		c.Crash("c0")
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(before, after[len(before):len(after)-9]...), 0o600))
		c.StartAll()
		c.submit("c0", "next")
		c.Crash("c0")
		c.StartAll()
		c.requireFilled("c0", "next")
		assert.NoError(t, c.Member("c0").Damage())
	})
}

// These formats have no checksums, so a flip within an entry can pass. Nothing else may.
func TestDamageToAnEarlierFormatCrashesNothingAndLosesNoEntry(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		cfg, dice := c.config("c0"), rand.New(rand.NewPCG(3, 3))
		unpackFixture(t, "testdata/format-1", cfg.Dir)
		want, err := Inspect(cfg)
		require.NoError(t, err)
		for range *damages {
			what, undo := harm(t, dice, cfg.Dir)
			if found, err := Inspect(cfg); err == nil {
				require.Equal(t, want.Index, found.Index, what)
			}
			undo()
		}
	})
}
