package keygroup

import (
	"errors"
	"io"
	"syscall"
	"time"
)

// A client may vouch for a restarted table only if the table cannot have served others unseen. So it must have known of every
// controller throughout: that it ran, by its statuses, or that it did not, because its host refused connections. Silence
// shows neither, since a controller that has lost power and one that serves behind a cut link are equally silent.

// blindTime is how long a client may go without news of a controller, and still vouch.
const blindTime = 5 * statusPeriod

// hearOf notes news of a controller, and abstains if it ends a gap. The caller holds the lock.
func (c *Client) hearOf(address string) {
	if time.Since(c.newsAt[address]) >= blindTime {
		c.seen.Vouched = false
	}
	c.newsAt[address] = time.Now()
}

// noteDial notes a dial that is about to begin, and returns a function that takes its result. The dial's own time is no gap,
// since a controller that starts is slow to shake hands.
func (c *Client) noteDial(address string) (ended func(error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hearOf(address)
	return func(err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.newsAt[address] = time.Now()
		c.seen.Vouched = c.seen.Vouched && (err == nil || stopped(err))
	}
}

// stopped reports whether a dial found no process. A proxy with nothing behind it hangs up.
func stopped(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, io.EOF)
}
