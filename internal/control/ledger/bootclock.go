package ledger

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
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
	Booted time.Time     `json:"booted"`
	Guess  command.Guess `json:"guess,omitzero"`
}

func (l *Ledger) recallTime() {
	var saved bootClock
	id, uptime := l.cfg.Boot()
	data, err := os.ReadFile(filepath.Join(l.cfg.Dir, bootClockFile))
	if err == nil && json.Unmarshal(data, &saved) == nil && saved.Format == bootClockFormat && id != "" && saved.BootID == id {
		c := &l.peers.clocks
		c.site.Set(time.Since(c.started), saved.Booted.Add(uptime))
		c.site.Guess = saved.Guess
	}
}

func (l *Ledger) keepTime(ctx context.Context) {
	const period, drift = time.Second, 100 * time.Millisecond
	var saved bootClock
	for pause(ctx, period) {
		now, guess := l.keptTime()
		id, uptime := l.cfg.Boot()
		next := bootClock{bootClockFormat, id, now.Add(-uptime), guess}
		if !now.IsZero() && id != "" && (next.Booted.Sub(saved.Booted).Abs() > drift || !guess.At.Equal(saved.Guess.At)) {
			data, _ := json.Marshal(next) // these types always can be
			if os.WriteFile(filepath.Join(l.cfg.Dir, bootClockFile), data, 0o600) == nil {
				saved = next
			}
		}
	}
}
