package keygroup

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

// No router misses anything here, but none could tell if it had.
func TestARouterVouchesOnlyIfMostHostsKnowTheirDisksToBeIntact(t *testing.T) {
	for rebooted, want := range []keytable.Outcome{keytable.Done, keytable.Done, keytable.Closed} {
		t.Run(fmt.Sprint(rebooted), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				c.StartAll()
				client, _ := c.client("router")
				c.answer(client, 1)
				c.Crash(c.Names...)
				c.reboot(c.Names[:rebooted]...)
				c.Start(c.Names...)
				assert.Equal(t, want, do(client, claim(2, 1)))
			})
		})
	}
}

// A leader whose memory was restored has the same LeadID, and fewer answers than a router has seen of it.
func TestALeaderThatHasLostItsOwnAnswersCloses(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		client, _ := c.client("router")
		c.answer(client, 1)
		time.Sleep(2 * keep)
		l := c.Member("c0").leader.Load()
		seen := l.progress()
		seen.Finishes++
		assert.NoError(t, l.hearWitness(seen))
		time.Sleep(keep - time.Second)
		assert.Equal(t, keytable.Closed, do(client, claim(2, 1)))
		time.Sleep(4 * time.Second)
		assert.Equal(t, keytable.Done, do(client, claim(2, 1)))
	})
}

// The witness was cut off together with most gates, so it has had no reason to abstain.
func TestARollbackIsNoticedThoughTheOnlyWitnessMissedItsAnswers(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		witness, cutOff := c.client("witness")
		c.answer(witness, 1)
		c.Crash("c0")
		restore := c.BackUp("c0")
		c.StartAll()
		cutOff()
		time.Sleep(time.Second)
		other, stop := c.client("other")
		c.answer(other, 2)
		stop()
		c.Crash("c0")
		restore()
		c.Start("c0")
		go witness.Run(t.Context())
		assert.Equal(t, keytable.Closed, do(witness, claim(2, 2)))
	})
}

// rollBackBehind has another client answer key 2 after a backup, and restores that backup. The witness sees none of it from hide on.
// Members that are absent miss that answer, and are not restored.
func (c *cluster) rollBackBehind(witness *Client, hide func(), absent ...string) {
	other, stop := c.client("other")
	c.answer(other, 0)
	c.answer(witness, 1)
	c.Crash(c.Names...)
	hide()
	var restores []func()
	for _, name := range c.Except(absent...) {
		restores = append(restores, c.BackUp(name))
	}
	c.StartAll()
	c.Crash(absent...)
	c.answer(other, 2)
	stop()
	c.Crash(c.Names...)
	for _, restore := range restores {
		restore()
	}
	c.StartAll()
}

func TestARouterThatHeardOnlySilenceDoesNotVouch(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		witness, _ := c.client("witness")
		c.rollBackBehind(witness, func() {
			c.Cut("witness", feedOf("c0"))
			time.Sleep(silence)
		})
		c.Heal()
		assert.Equal(t, keytable.Closed, do(witness, claim(2, 2)))
	})
}

// The witness hears the same silence as in the test above, but nothing has been rolled back.
func TestKeysAreServedAtOnceAfterSilentControllersRestart(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		witness, _ := c.client("witness")
		c.answer(witness, 1)
		c.Cut("witness", feedOf("c0"))
		c.Crash("c0")
		time.Sleep(3 * silence)
		c.StartAll()
		c.Heal()
		assert.Equal(t, keytable.Done, do(witness, claim(2, 2)))
	})
}

func TestKeysAreServedAtOnceAfterEveryControllersHostHasRebooted(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		witness, _ := c.client("witness")
		c.answer(witness, 1)
		c.Crash("c0")
		c.reboot("c0")
		c.StartAll()
		outcome := do(witness, claim(2, 2))
		knownbug.Expect(t, "X7510", func(t knownbug.T) { assert.Equal(t, keytable.Done, outcome) })
		time.Sleep(keep + 5*time.Second)
		assert.Equal(t, keytable.Done, do(witness, claim(3, 2)), "the refusal lasts no longer than a record")
	})
}

// The witness sees what it would if the controllers had been stopped throughout.
func TestARouterBehindAFirewallThatRefusesDoesNotVouch(t *testing.T) {
	for name, story := range map[string]struct {
		size   int
		absent []string
		again  bool
	}{
		"one controller":                   {size: 1},
		"three":                            {size: 3},
		"one of three has an intact disk":  {size: 3, absent: []string{"c0"}},
		"the restored one restarts, again": {size: 1, again: true},
	} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, story.size, func(t *testing.T, c *cluster) {
				c.StartAll()
				var refused atomic.Bool
				witness := c.idleClient("witness")
				witness.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					if refused.Load() {
						return nil, syscall.ECONNREFUSED
					}
					return c.Dialer("witness")(ctx, address)
				}
				go witness.Run(t.Context())
				c.rollBackBehind(witness, func() { refused.Store(true) }, story.absent...)
				if story.again {
					time.Sleep(5 * time.Second)
					c.Crash(c.Names...)
					c.StartAll()
				}
				refused.Store(false)
				assert.Equal(t, keytable.Closed, do(witness, claim(2, 2)))
			})
		})
	}
}

func TestAMoveOfTheDataThatIsUndoneIsARollback(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		witness, cutOff := c.client("witness")
		other, stop := c.client("other")
		c.answer(other, 0)
		c.answer(witness, 1)
		cutOff()
		c.Crash("c0")
		require.NoError(t, os.CopyFS(c.tableDir("c0")+"-moved", os.DirFS(c.tableDir("c0"))))
		c.moved = true
		c.StartAll()
		c.answer(other, 2)
		stop()
		c.Crash("c0")
		c.moved = false
		c.StartAll()
		go witness.Run(t.Context())
		assert.Equal(t, keytable.Closed, do(witness, claim(2, 2)))
	})
}

func TestABookmarkThatIsRemovedIsWrittenAgain(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		client, _ := c.client("router")
		synctest.Wait() // so that the member is not writing its bookmark while the directory is removed
		require.NoError(t, os.RemoveAll(c.memoryDir("c0")))
		c.answer(client, 1)
		c.Crash("c0")
		c.StartAll()
		assert.Equal(t, keytable.Done, do(client, claim(2, 1)))
	})
}

// Being vouched for is the part of a restored process's memory that matters. No gate is left to show the restore.
func TestARollbackOfMemoryIsNoticedWithNoSurvivingRouter(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
		c.StartAll()
		witness, stop := c.client("witness")
		c.rollBackBehind(witness, stop)
		c.Member("c0").replica.Load().Vouch()
		fresh, _ := c.client("new")
		assert.NotEqual(t, keytable.Done, do(fresh, claim(1, 2)), "an answer from before the snapshot")
		outcome := do(fresh, claim(2, 2))
		knownbug.Expect(t, "KY6", func(t knownbug.T) { assert.Equal(t, keytable.Closed, outcome) })
	})
}

func TestARollbackOfMemoryThatAGateHasShownClosesTheTableForAsLongAsARecordLasts(t *testing.T) {
	for name, idle := range map[string]time.Duration{"a key comes at once": 0, "none comes": keep + 3*time.Second} {
		t.Run(name, func(t *testing.T) {
			withCluster(t, 1, func(t *testing.T, c *cluster) {
				c.StartAll()
				witness, stop := c.client("witness")
				c.rollBackBehind(witness, stop)
				c.Member("c0").replica.Load().Vouch()
				fresh, _ := c.client("new")
				c.restored.Store(true)
				if time.Sleep(idle); idle == 0 {
					assert.Equal(t, keytable.Closed, do(fresh, claim(2, 2)))
					time.Sleep(keep - time.Second)
					assert.Equal(t, keytable.Closed, do(fresh, claim(2, 2)))
					time.Sleep(2 * time.Second)
				}
				assert.Equal(t, keytable.Done, do(fresh, claim(2, 2)))
			})
		})
	}
}
