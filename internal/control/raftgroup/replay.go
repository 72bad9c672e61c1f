package raftgroup

import (
	"errors"
	"fmt"
	"io"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"
)

// history is the store's History.
func (s *store) history(last uint64, restore func(uint64, io.Reader) error, apply func([]byte) error) error {
	from := uint64(1)
	if meta := s.snapshot(); meta != nil {
		_, body, err := s.snapshots.verified(meta.ID)
		if err != nil {
			return err
		}
		if err := errors.Join(restore(meta.Index, body), body.Close()); err != nil {
			return err
		}
		from = meta.Index + 1
	}
	for index, last := from, min(last, s.lastEntry().Index); index <= last; index++ {
		var log raft.Log
		if s.GetLog(index, &log) != nil {
			return Damaged("entry %d is missing", index)
		}
		var err error
		switch log.Type {
		case raft.LogCommand:
			err = apply(log.Data)
		case raft.LogConfiguration, raft.LogBarrier, raft.LogNoop:
		default:
			err = errors.New("its type is unknown")
		}
		if errors.Is(err, ErrLaterRelease) {
			return fmt.Errorf("entry %d: %w", index, err)
		} else if err != nil {
			return Damaged("entry %d: %v", index, err)
		}
	}
	return nil
}

// check reads the whole history, and returns the members as of its last entry.
func (s *store) check() (epoch uint64, members []string, err error) {
	if s.cfg.Check != nil {
		epoch, err = s.cfg.Check(s.history)
	} else {
		err = s.history(AllEntries, func(uint64, io.Reader) error { return nil }, func([]byte) error { return nil })
	}
	if err != nil {
		return 0, nil, err
	}
	var latest raft.Configuration
	from := uint64(1)
	if meta := s.snapshot(); meta != nil {
		from, latest = meta.Index+1, meta.Configuration
	}
	var log raft.Log
	for index := from; s.GetLog(index, &log) == nil; index++ {
		if log.Type != raft.LogConfiguration {
			continue
		}
		latest = raft.Configuration{}
		if err := codec.NewDecoderBytes(log.Data, &codec.MsgpackHandle{}).Decode(&latest); err != nil { // Raft's own decoder panics.
			return 0, nil, Damaged("entry %d: %v", index, err)
		}
	}
	for _, server := range latest.Servers {
		members = append(members, string(server.ID))
	}
	return epoch, members, nil
}
