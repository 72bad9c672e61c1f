package keygroup

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
)

var writeFixture = flag.Bool("write-fixture", false, "write testdata for the present format; never rewrite a released one")

// The fixture is a controller's directory, with a snapshot of the table and entries after it.
// Members of two releases replay each other's entries during an upgrade, so a change that fails this test needs a new format.
func TestAStoredTableReplaysToTheRecordsThatItHad(t *testing.T) {
	const inSnapshot, inLog = 10, 20
	fixture := fmt.Sprintf("testdata/format-%d", format)
	try := keytable.Try{Call: 7, Number: 2}
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		dir := c.Host("c0").Dir
		client, _ := c.client("r")
		if *writeFixture {
			c.StartAll()
			for _, n := range []int{inSnapshot, inLog} {
				for _, op := range []keytable.Op{
					{Verb: keytable.Claim, Key: keyOf(n), Run: 1, Digest: 5, Tenant: 6, Place: "first"},
					{Verb: keytable.Move, Key: keyOf(n), From: 1, Run: 2, Place: "second"},
					{Verb: keytable.Renew, Key: keyOf(n), Run: 2, Try: try},
					{Verb: keytable.Relocate, Key: keyOf(n), Run: 2, Place: "third", Copies: 1},
					claim(n+1, 1), finish(n+1, 1), {Verb: keytable.Confirm, Key: keyOf(n + 1), Run: 1},
					claim(n+2, 1), {Verb: keytable.Release, Key: keyOf(n + 2), Run: 1},
				} {
					require.Equal(t, keytable.Done, do(client, op))
				}
				if n == inSnapshot {
					require.NoError(t, c.Member("c0").replica.Load().Snapshot(t.Context(), 0))
				}
			}
			c.Crash("c0")
			require.NoError(t, os.CopyFS(fixture, os.DirFS(dir)))
			c.Wipe("c0")
		}

		require.NoError(t, os.CopyFS(dir, os.DirFS(fixture)))
		c.oldSite = true
		c.StartAll()
		held := c.Member("c0").replica.Load().machine.summary.Load()
		assert.Equal(t, 4, held.records)
		assert.EqualValues(t, 2, held.finishes)

		time.Sleep((keytable.KeepS + 5) * time.Second) // A table that has wholly stopped is closed for so long.
		for _, n := range []int{inSnapshot, inLog} {
			got := within(time.Second, client, keytable.Op{Verb: keytable.Lookup, Key: keyOf(n)}).Record
			assert.Equal(t, keytable.Record{Run: 2, Place: "third", Digest: 5, Turn: 2, Copies: 1, By: try, AgeS: got.AgeS}, got)
		}
	})
}
