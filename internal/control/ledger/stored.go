package ledger

import (
	"io"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/raftgroup"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// storedGroup describes a ledger's files. Each check of the files replays them into state, committed or not, without the
// archive.
func storedGroup(state *command.State) raftgroup.Group {
	return raftgroup.Group{
		Noun: "ledger", Format: format, EntryFormat: entryFormat, Facts: facts,
		Check: func(history raftgroup.History) (epoch uint64, err error) {
			*state = command.State{}
			err = history(raftgroup.AllEntries, func(_ uint64, snapshot io.Reader) (err error) {
				*state, _, err = readState(snapshot)
				return err
			}, decoded(func(entry command.Entry) {
				_, _ = state.Apply(entry) // Refused entries are in the log too.
			}))
			return state.Epoch, err
		},
		EntryTime: func(data []byte) time.Time {
			entry, _ := decodeEntry(data) // One that cannot be read is reported when it is applied.
			return entry.At
		},
	}
}

func decoded(apply func(command.Entry)) func([]byte) error {
	return func(data []byte) error {
		entry, err := decodeEntry(data)
		if err == nil {
			apply(entry)
		}
		return err
	}
}

// Contents describes a stopped member's data.
type Contents struct {
	raftgroup.Contents
	State command.State
}

// Inspect reads a stopped member's data, even if it is no longer among the members. Only cfg's Dir and Log are used.
func Inspect(cfg Config) (found Contents, err error) {
	found.Contents, err = raftgroup.Inspect(cfg, storedGroup(&found.State))
	return found, err
}

// Recover makes a stopped member's data the truth for cfg.Members, who must then all start, the others with empty
// directories. It raises the epoch, so that the new leader's plans outrank any that the lost members sent.
func Recover(cfg Config) (found Contents, err error) {
	now := cfg.Clock.UTC()
	raise, err := encodeEntry(command.Entry{At: now, RaiseEpoch: new(epochAt(now)), Recovers: true})
	if err == nil {
		found.Contents, err = raftgroup.Recover(cfg, storedGroup(&found.State), raise)
	}
	return found, err
}
