package ledger

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/clock"
)

const (
	bootClockFile   = "clock.json"
	bootClockFormat = 1
)

// bootClock ties the site's time to the host's uptime, so that it outlasts a restart of every controller.
// It is void once the host boots again, so it is never synced.
type bootClock struct {
	Format int    `json:"format"`
	BootID string `json:"boot_id"`
	// Booted is the site's time when uptime was 0.
	Booted time.Time `json:"booted"`
}

func (l *Ledger) loadBootClock() {
	var saved bootClock
	id, uptime := l.cfg.Boot()
	data, err := os.ReadFile(filepath.Join(l.cfg.Dir, bootClockFile))
	if err == nil && json.Unmarshal(data, &saved) == nil && saved.Format == bootClockFormat && id != "" && saved.BootID == id {
		c := &l.clocks
		c.site.Set(time.Since(c.started), saved.Booted.Add(uptime))
		c.recalled = true
	}
}

// RecallTime sets the site's time from nodes that have kept counting it, unless this host has kept it too. That settles
// any command.Guess. The leader calls it before its first plan and, while the time is a guess, whenever it hears a node
// whose count began before the guess.
func (l *Ledger) RecallTime(now time.Time) {
	const tolerance = 5 * time.Second // for the drift of their clocks in a long outage
	own, c := l.Now(), &l.clocks
	guessed := l.guess().Open(own)
	c.mu.Lock()
	defer c.mu.Unlock()
	if guessed = guessed && !c.correction.Settled; c.recalled && !guessed {
		return
	}
	step := now.Sub(own)
	if step.Abs() > tolerance {
		c.site.Set(time.Since(c.started), now)
		l.cfg.Log.Warn("the controllers' clocks have stepped, so the site's time is taken from the gates", "step_s", -step.Seconds())
	} else {
		step = 0
	}
	if guessed {
		c.correction = c.correction.With(step, true)
	}
}

func (l *Ledger) saveBootClock(ctx context.Context) {
	const drift = 100 * time.Millisecond
	var saved time.Time
	for clock.Wait(ctx, time.Second) {
		now := l.settledNow()
		id, uptime := l.cfg.Boot()
		if booted := now.Add(-uptime); !now.IsZero() && id != "" && booted.Sub(saved).Abs() > drift {
			data, _ := json.Marshal(bootClock{bootClockFormat, id, booted}) // these types always can be
			if os.WriteFile(filepath.Join(l.cfg.Dir, bootClockFile), data, 0o600) == nil {
				saved = booted
			}
		}
	}
}
