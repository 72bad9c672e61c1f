package raftgroup

import (
	"io"
	"math"

	"github.com/hashicorp/raft"
)

// Raft sees the store through the views in this file, which make up for two habits of the library.
//
// It takes the last members that it has read for the present ones. A member that is copying a history from before a recovery
// could so find itself alone, and lead. Members never change within a generation, so Raft is only ever shown the present ones.
//
// It remembers its last entry, and corrects that only after a successful append. So the log's end must not change at any
// other time, or Raft must be led to overwrite what it remembers.

// logView is Raft's LogStore.
type logView struct {
	*store
	// settled is guard.settled.
	settled func() uint64
}

// GetLog gives an entry beyond the log's end the term 0. Raft looks for one after a snapshot has superseded its log. It then
// finds a conflict, and takes the leader's entry. Given an error, it would refuse every append (hashicorp/raft issue 697).
func (v logView) GetLog(index uint64, log *raft.Log) error {
	if index > v.lastEntry().Index {
		const neverApplied = raft.LogType(math.MaxUint8)
		*log = raft.Log{Index: index, Type: neverApplied}
		return nil
	}
	err := v.store.GetLog(index, log)
	if err == nil {
		v.cfg.pinMembers(log)
	}
	return err
}

// DeleteRange only compacts. Raft also deletes a conflicting end of the log just before it appends, and StoreLogs does both
// in one write, or neither.
func (v logView) DeleteRange(from, to uint64) error {
	if to > v.settled() {
		return nil
	}
	return v.store.DeleteRange(from, to)
}

// snapshotView is Raft's SnapshotStore.
type snapshotView struct {
	*snapshots
	members []string
}

func (v snapshotView) List() ([]*raft.SnapshotMeta, error) {
	if meta := v.log.snapshot(); meta != nil {
		return []*raft.SnapshotMeta{v.pinned(*meta)}, nil
	}
	return nil, nil
}

func (v snapshotView) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, body, err := v.snapshots.Open(id)
	if err != nil {
		return nil, nil, err
	}
	return v.pinned(*meta), body, nil
}

func (v snapshotView) pinned(meta raft.SnapshotMeta) *raft.SnapshotMeta {
	meta.Configuration = configurationOf(v.members)
	return &meta
}

// machineView is Raft's FSM.
type machineView struct {
	raft.FSM
	log *logFile
}

// Restore drops the entries that the snapshot supersedes. After a failure Raft goes on from its log, so they must stay.
func (v machineView) Restore(from io.ReadCloser) error {
	err := v.FSM.Restore(from)
	if err == nil {
		v.log.dropSuperseded()
	}
	return err
}

// pinMembers makes an entry that names members name the present ones.
func (c Config) pinMembers(log *raft.Log) {
	if log.Type == raft.LogConfiguration {
		log.Data = raft.EncodeConfiguration(configurationOf(c.Members))
	}
}

func configurationOf(members []string) (c raft.Configuration) {
	for _, name := range members {
		c.Servers = append(c.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	return c
}
