package keygroup

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/knownbug"
)

func TestARouterThatHasAbstainedDoesNotVouchForARestartedTable(t *testing.T) {
	for abstains, want := range map[bool]keytable.Outcome{false: keytable.Done, true: keytable.Closed} {
		t.Run(want.String(), func(t *testing.T) {
			withCluster(t, 3, func(t *testing.T, c *cluster) {
				c.StartAll()
				client, _ := c.client("router")
				c.answer(client, 1)
				c.Crash(c.Names...)
				if time.Sleep(time.Second); abstains {
					client.Abstain()
				}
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
func (c *cluster) rollBackBehind(witness *Client, hide func()) {
	other, stop := c.client("other")
	c.answer(other, 0)
	c.answer(witness, 1)
	c.Crash("c0")
	hide()
	restore := c.BackUp("c0")
	c.StartAll()
	c.answer(other, 2)
	stop()
	c.Crash("c0")
	restore()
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

// The witness sees what it would if the controller had been stopped throughout.
func TestARouterBehindAFirewallThatRefusesDoesNotVouch(t *testing.T) {
	withCluster(t, 1, func(t *testing.T, c *cluster) {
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
		c.rollBackBehind(witness, func() { refused.Store(true) })
		refused.Store(false)
		outcome := do(witness, claim(2, 2))
		knownbug.Expect(t, "KY6", func(t knownbug.T) { assert.Equal(t, keytable.Closed, outcome) })
	})
}

// Being vouched for is the part of a restored process's memory that matters.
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
