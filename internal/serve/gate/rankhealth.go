package gate

import (
	"context"
	"slices"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// Ranks that share no expert layers can fail apart. The others' tokens then keep the engine up, and the failed rank, being
// the emptiest, would get every request. So a rank on which a run has failed is passed over until it answers a canary of its own.

// rankCanaryS spaces the canaries of a doubted rank.
const rankCanaryS = 1.0

// noteBlank has the next canary ask the rank of a run that gave no output, since that run waits to learn whose fault it was. The caller holds the instance's mutex.
func (g *group) noteBlank(rank *int) {
	if rank != nil && !slices.Contains(g.blank, *rank) {
		g.blank = append(g.blank, *rank)
	}
}

// noteFailure takes the rank, if any, of a run that has failed, and reports whether that rank is known to fail. The caller holds mu.
func (in *instance) noteFailure(rank *int, cause fleet.Cause) (rankFails bool) {
	if rank == nil {
		return false
	}
	if cause == fleet.CauseErrored || cause == fleet.CauseStalled || cause == fleet.CauseEngineSilent {
		in.doubtRank(*rank)
	}
	return in.group.failing[*rank] != nil
}

// doubtRank has a rank passed over until it answers. The caller holds mu.
func (in *instance) doubtRank(rank int) {
	if in.account.RankDoubted(rank) {
		return
	}
	in.account.SetRankDoubted(rank, true)
	go func() {
		for in.gate.life.Err() == nil && in.reviewRank(rank) {
			in.gate.Clock.Sleep(in.gate.life, rankCanaryS)
		}
	}()
}

// reviewRank reports whether a rank was still doubted, and if so tries it, unless its whole engine is out.
func (in *instance) reviewRank(rank int) (doubted bool) {
	in.mu.Lock()
	model, up, doubted := in.spec.Model, in.state.Up(), in.account.RankDoubted(rank)
	if !doubted || !up {
		delete(in.group.failing, rank)
	}
	in.mu.Unlock()
	if doubted && up {
		ctx, cancel := in.checkContext(in.gate.life)
		defer cancel()
		in.tryRank(ctx, model, rank)
	}
	return doubted
}

func (in *instance) tryRank(ctx context.Context, model string, rank int) {
	err := in.engine.Canary(ctx, upstream.Canary{Model: model, Strict: true, Rank: &rank})
	in.update(func(core.Now) {
		if in.passesCanary(err) {
			in.account.SetRankDoubted(rank, false)
			delete(in.group.failing, rank)
			return
		}
		if in.group.failing == nil {
			in.group.failing = map[int]error{}
		}
		in.group.failing[rank] = err
		in.doubtRank(rank)
	})
}
