package ledger

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAMemberThatHasGrantedAPreVoteDoesNotCampaignWhileTheCandidateWrites(t *testing.T) {
	g := &guard{done: t.Context().Done()}
	g.voting.Store(int64(time.Hour))
	answer := func(granted bool) {
		replies := make(chan raft.RPCResponse, 1)
		rpc := g.notingPreVote(raft.RPC{Command: &raft.RequestPreVoteRequest{Term: 2}, RespChan: replies})
		rpc.Respond(&raft.RequestPreVoteResponse{Granted: granted}, nil)
		assert.Equal(t, &raft.RequestPreVoteResponse{Granted: granted}, (<-replies).Response)
	}
	answer(false)
	require.Nil(t, g.askedAt.Load(), "one that it turned down holds nothing up")
	answer(true)
	require.NotNil(t, g.askedAt.Load())
	assert.ErrorIs(t, g.RequestPreVote("other", "other", &raft.RequestPreVoteRequest{}, &raft.RequestPreVoteResponse{}), errVoting)
}

func TestMembersThatCannotWinHoldAnotherBackOnceInATerm(t *testing.T) {
	g := &guard{done: t.Context().Done()}
	holdsBack := func(term uint64) bool {
		replies := make(chan raft.RPCResponse, 1)
		rpc := g.notingPreVote(raft.RPC{Command: &raft.RequestPreVoteRequest{Term: term}, RespChan: replies})
		rpc.Respond(&raft.RequestPreVoteResponse{Granted: true}, nil)
		<-replies
		return g.askedAt.Swap(nil) != nil
	}
	assert.Equal(t, []bool{true, false, true, false}, []bool{holdsBack(2), holdsBack(2), holdsBack(3), holdsBack(2)})
}
