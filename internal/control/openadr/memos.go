package openadr

import (
	"context"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// The keys of the link's memos start with one of these.
const (
	// versionKey and an event's id hold the last version of an event that has said "now".
	versionKey = "oadr.version."
	// pausedKey and a command's id say that the command was released though its interval has been asked for ever since.
	pausedKey = "oadr.paused."
	// sentKey and a series' digest hold the digests of its latest reports that the VTN has taken.
	sentKey = "oadr.sent."
	// layoutKey and an event's id hold the layout of its reports, until the last of them is sent.
	layoutKey = "oadr.layout."
	// timedKey and an event's id hold its creation stamp, if it has asked for reports with times that do not cancel it.
	timedKey = "oadr.timed."
	// periodsKey alone holds each report_s that leaders have had.
	periodsKey = "oadr.periods"
)

// memoKinds have room of their own in the ledger, so that many of one kind push out none of another.
var memoKinds = []string{versionKey, pausedKey, sentKey, layoutKey, timedKey, periodsKey}

// memos is the ledger's memos as one poll found them, and what the poll changes in them.
type memos struct {
	stored  map[string]command.Memo
	changed map[string]string
}

func memosOf(s *command.State) memos { return memos{stored: s.Memos, changed: map[string]string{}} }

func (m memos) get(key string) string {
	if text, changed := m.changed[key]; changed {
		return text
	}
	return m.stored[key].Text
}

func (m memos) set(key, text string) {
	if m.get(key) != text {
		m.changed[key] = text
	}
}

func (v *VEN) memos() (m memos) {
	v.cfg.Ledger.View(func(s *command.State) { m = memosOf(s) })
	return m
}

// save records the changed memos. It must come before the commands that follow from them, so that a successor decides
// alike if this leader dies in between.
func (v *VEN) save(ctx context.Context, m memos) error {
	if len(m.changed) == 0 {
		return nil
	}
	if err := v.cfg.Control.Remember(ctx, m.changed, memoKinds); err != nil {
		return fmt.Errorf("cannot record what the VTN asks: %w", err)
	}
	return nil
}
