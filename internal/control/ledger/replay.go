package ledger

import (
	"errors"
	"fmt"
	"io"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// replay gives the snapshot and its index, if there is one, and each command after it up to an index. It returns the members as of then.
func (s *store) replay(
	last uint64, restore func(uint64, io.Reader) error, apply func(command.Entry),
) (members raft.Configuration, err error) {
	from := uint64(1)
	if meta := s.snapshot(); meta != nil {
		_, body, err := s.snapshots.verified(meta.ID)
		if err != nil {
			return members, err
		}
		if err := errors.Join(restore(meta.Index, body), body.Close()); err != nil {
			return members, err
		}
		from, members = meta.Index+1, meta.Configuration
	}
	for index := from; index <= last; index++ {
		var log raft.Log
		if s.GetLog(index, &log) != nil {
			return members, damaged("entry %d is missing", index)
		}
		var entry command.Entry
		switch log.Type {
		case raft.LogConfiguration:
			members = raft.Configuration{}
			err = codec.NewDecoderBytes(log.Data, &codec.MsgpackHandle{}).Decode(&members) // Raft's own decoder panics.
		case raft.LogCommand:
			entry, err = decodeEntry(log.Data)
			if err == nil {
				apply(entry)
			}
		case raft.LogBarrier, raft.LogNoop:
		default:
			err = errors.New("its type is unknown")
		}
		if errors.Is(err, errLaterRelease) {
			return members, fmt.Errorf("entry %d: %w", index, err)
		} else if err != nil {
			return members, damaged("entry %d: %v", index, err)
		}
	}
	return members, nil
}

// read returns the state and the members as of the last entry on this disk, committed or not.
// It leaves the archive out.
func (s *store) read() (*command.State, []string, error) {
	var state command.State
	members, err := s.replay(s.lastEntry().Index, func(_ uint64, snapshot io.Reader) (err error) {
		state, _, err = readState(snapshot)
		return err
	}, func(entry command.Entry) {
		_, _ = state.Apply(entry) // Refused entries are in the log too.
	})
	var names []string
	for _, server := range members.Servers {
		names = append(names, string(server.ID))
	}
	return &state, names, err
}
