package keygroup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/longtest"
)

const keep = keytable.KeepS * time.Second

func TestANewSiteServesAtOnceAndKeepsAnAnswerThroughARestartUntilItLapses(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			withCluster(t, size, func(t *testing.T, c *cluster) {
				c.Start(c.Names...)
				client, _ := c.client("r")
				require.Equal(t, keytable.Done, within(2*time.Second, client, claim(1, 1)).Outcome)
				require.Equal(t, keytable.Done, do(client, finish(1, 1)))
				c.losePower(c.Names...)
				leader, _ := c.StartAll()
				assert.Equal(t, keytable.Done, do(client, claim(2, 1)), "a restart is no loss")
				time.Sleep(keep - time.Second)
				assert.Equal(t, keytable.Held, do(client, claim(1, 2)))
				assert.NoError(t, c.Member(leader).Warning())
				time.Sleep(4 * time.Second)
				assert.Equal(t, keytable.Done, do(client, claim(1, 2)))
			})
		})
	}
}

func TestAnOperationOutlastsItsLeader(t *testing.T) {
	for name, lose := range map[string]func(c *cluster, leader string){
		"that dies": func(c *cluster, leader string) { c.Crash(leader) },
		"that falls silent": func(c *cluster, leader string) {
			c.Cut(leader, c.Except(leader)...)
			c.Cut("r", feedOf(leader))
		},
		"whose disk hangs": func(c *cluster, leader string) { c.WriteTimes.Store(leader, time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				leader, _ := c.StartAll()
				client, _ := c.client("r")
				c.answer(client, 1)
				lose(c, leader)
				assert.Equal(t, keytable.Held, within(time.Second, client, claim(1, 2)).Outcome, "on fake time")
			})
		})
	}
}

func TestWithNoQuorumNothingIsAnsweredAndStatusWarns(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		client, _ := c.client("r")
		c.answer(client, 1)
		c.Cut(leader, followers...)
		c.Cut(followers[0], followers[1])
		assert.Equal(t, keytable.Unknown, do(client, keytable.Op{Verb: keytable.Lookup, Key: keyOf(1)}))
		assert.False(t, client.Available())
		assert.Empty(t, client.waitingAfter(time.Second), "what was given up is not kept")
		assert.ErrorContains(t, c.Member(leader).Warning(), "the key table has no quorum")
		assert.NoError(t, testutil.CollectAndCompare(c.Member(leader).Server, strings.NewReader(`
# HELP ebbgate_key_table_quorum 1 if this controller knows a leader of the key table.
# TYPE ebbgate_key_table_quorum gauge
ebbgate_key_table_quorum 0
`), "ebbgate_key_table_quorum"))
		c.Heal()
		assert.Equal(t, keytable.Held, do(client, claim(1, 2)))
	})
}

func (c *Client) waitingAfter(wait time.Duration) []*call {
	time.Sleep(wait)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting
}

func (c *cluster) damageTable(name string) {
	paths, err := filepath.Glob(filepath.Join(c.tableDir(name), "*", "keytable.db"))
	require.NoError(c.T, err)
	require.NoError(c.T, os.WriteFile(paths[0], []byte("rot"), 0o600))
}

// Each story loses a key's answer while the controllers are down. The router that saw it is gone too, unless it is a witness.
func TestATableThatMayLackAnAnswerRefusesUntilItHasLapsed(t *testing.T) {
	longtest.Only(t)
	for name, story := range map[string]struct {
		size    int
		witness bool
		lose    func(c *cluster, restore func())
	}{
		"every disk of an old site is empty":  {size: 3, lose: func(c *cluster, _ func()) { c.Wipe(c.Names...); c.oldSite = true }},
		"every disk of a young site is empty": {size: 3, witness: true, lose: func(c *cluster, _ func()) { c.Wipe(c.Names...) }},
		"every disk is old":                   {size: 3, witness: true, lose: func(_ *cluster, restore func()) { restore() }},
		"the only disk is old":                {size: 1, witness: true, lose: func(_ *cluster, restore func()) { restore() }},
		"every disk is old, unwitnessed":      {size: 3, lose: func(_ *cluster, restore func()) { restore() }},
		"the only disk is old, unwitnessed":   {size: 1, lose: func(_ *cluster, restore func()) { restore() }},
		"the only table is damaged":           {size: 1, lose: func(c *cluster, _ func()) { c.damageTable("c0") }},
		"most tables are damaged":             {size: 3, lose: func(c *cluster, _ func()) { c.damageTable("c1"); c.damageTable("c2") }},
		"most tables are gone": {size: 3, lose: func(c *cluster, _ func()) {
			require.NoError(c.T, os.RemoveAll(c.tableDir("c0")))
			require.NoError(c.T, os.RemoveAll(c.tableDir("c1")))
		}},
		"the ledger is recovered from a backup": {size: 3, lose: func(c *cluster, restore func()) {
			restore()
			_, err := ledger.Recover(c.config("c0"))
			require.NoError(c.T, err)
			c.Wipe("c1", "c2")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, story.size, func(t *testing.T, c *cluster) {
				c.StartAll()
				c.Crash(c.Names...)
				var restores []func()
				for _, name := range c.Names {
					restores = append(restores, c.BackUp(name))
				}
				c.StartAll()
				time.Sleep(keep + 5*time.Second) // Nobody has outlived the stop for the backup.
				first, stop := c.client("first")
				c.answer(first, 1)
				if c.Crash(c.Names...); !story.witness {
					stop()
				}
				story.lose(c, func() {
					for _, restore := range restores {
						restore()
					}
				})
				began := time.Now()
				c.Start(c.Names...)
				second, _ := c.client("second")
				require.Equal(t, keytable.Closed, do(second, claim(1, 2)))
				assert.ErrorContains(t, c.Member(c.Leader(c.Names...)).Warning(), "may lack earlier answers")
				for do(second, claim(1, 2)) != keytable.Done {
					require.Less(t, time.Since(began), keep+10*time.Second)
					time.Sleep(time.Second)
				}
				assert.Greater(t, time.Since(began), keep)
				kept, err := os.ReadDir(c.tableDir("c0"))
				require.NoError(t, err)
				assert.Len(t, kept, 1, "an earlier table's files are removed")
			})
		})
	}
}

func TestMostTablesMayBeLostBesideOneThatRunsOn(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.StartAll()
		client, stop := c.client("first")
		c.answer(client, 1)
		stop()
		c.Crash("c0", "c1")
		c.damageTable("c0")
		c.damageTable("c1")
		c.Start("c0", "c1")
		client, _ = c.client("second")
		assert.Equal(t, keytable.Closed, do(client, claim(1, 2)))
	})
}

func TestAnEmptyDiskCatchesUpFromASnapshotAndTheLogStaysBounded(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		leader, followers := c.StartAll()
		client, _ := c.client("r")
		c.answer(client, 1)
		c.Crash(followers[0])
		c.Wipe(followers[0])
		bulky := claim(2, 1)
		bulky.Place = keytable.Place(strings.Repeat("x", keytable.MaxPlaceBytes))
		for range 5000 {
			client.Send(bulky)
		}
		time.Sleep(3 * time.Second)
		r := c.Member(leader).replica.Load()
		assert.Less(t, r.machine.loggedBytes.Load(), int64(4<<20))
		require.Equal(t, keytable.Done, do(client, bulky))
		require.NoError(t, r.Snapshot(t.Context(), 0))

		c.Start(followers[0])
		time.Sleep(3 * time.Second)
		assert.Equal(t, 2, c.Member(followers[0]).replica.Load().machine.summary.Load().records)
		c.Crash(leader)
		assert.Equal(t, keytable.Held, do(client, claim(1, 2)))
	})
}

func TestTheLeadersMemoryBoundsTheTable(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.memoryBytes = 90 * RecordBytes
		c.StartAll()
		client, _ := c.client("r")
		for key := range 80 {
			require.Equal(t, keytable.Done, do(client, claim(key, 1)))
			if key == 74 {
				assert.ErrorContains(t, c.Member("c0").Warning(), "holds 75 keys of 90")
			}
		}
		other := claim(80, 1)
		assert.Equal(t, keytable.Full, do(client, other))
		other.Tenant = 2
		assert.Equal(t, keytable.Done, do(client, other))
		assert.ErrorContains(t, c.Member("c0").Warning(), "nearly full, with 81 keys of 90")
	})
}

// mixedLedger has members of another release.
type mixedLedger struct{ Ledger }

func (mixedLedger) OneFormat() bool { return false }

func TestTheTableGrowsWithMemoryOnceNoControllerIsOfAnEarlierRelease(t *testing.T) {
	const twice = 2 * keytable.DefaultCapacity
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.memoryBytes = twice * RecordBytes
		c.StartAll()
		client, _ := c.client("r")
		require.Equal(t, keytable.Done, do(client, claim(0, 1)))
		time.Sleep(3 * time.Second)
		for _, name := range c.Names {
			assert.Equal(t, twice, c.Member(name).replica.Load().machine.summary.Load().capacity, name)
		}
	})
	mixed := &Server{Options: Options{Ledger: mixedLedger{}, MemoryBytes: twice * RecordBytes}}
	assert.EqualValues(t, keytable.DefaultCapacity, mixed.capacity(&summary{capacity: keytable.DefaultCapacity}))
	assert.EqualValues(t, twice, mixed.capacity(&summary{capacity: twice}), "a member that is only down does not shrink it")
}

func TestATableThatIsStuckDelaysNoCommand(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		c.StartAll()
		client, _ := c.client("r")
		c.answer(client, 0)
		for _, name := range c.Names {
			c.WriteTimes.Store(name, time.Hour)
		}
		var clients sync.WaitGroup
		for key := range 5000 {
			clients.Go(func() { do(client, claim(key, 1)) })
		}
		time.Sleep(time.Second)
		began, recorded := time.Now(), 0
		for _, name := range c.Names {
			request := command.Request{ID: "a", CutKW: new(100.0), ForS: 60}
			if _, err := c.Member(name).ledger.Apply(t.Context(), command.Entry{Submit: &request, Baseline: command.Baseline{KW: 7000, Measured: true}}); err == nil {
				recorded++
			}
		}
		assert.Equal(t, 1, recorded)
		assert.Less(t, time.Since(began), 20*time.Millisecond, "on fake time")
		clients.Wait()
	})
}

func TestAMalformedRequestEndsOnlyItsConnection(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		conn, err := c.Dialer("bad")(context.Background(), feedOf("c0"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write(endFrame(append(startFrame(nil, header{ID: 1}), 1, 2, 3)))
		require.NoError(t, err)
		for h := (header{}); err == nil; h, _, err = readFrame(conn, nil) {
			require.Zero(t, h.ID)
		}
		client, _ := c.client("r")
		c.answer(client, 1)
		assert.Equal(t, keytable.Invalid, do(client, claim(2, 0)))
	})
}

func TestAControllerWaitsOnlyAWhileForItsTable(t *testing.T) {
	withCluster(t, 3, func(t *testing.T, c *cluster) {
		_, followers := c.StartAll()
		name := followers[0]
		require.NoError(t, c.Member(name).Ready())
		c.Crash(name)
		c.FullDisks.Store(name, true)
		c.Start(name)
		time.Sleep(10 * time.Second)
		assert.ErrorContains(t, c.Member(name).Ready(), "the key table")
		time.Sleep(time.Minute)
		assert.NoError(t, c.Member(name).Ready())
	})
}
