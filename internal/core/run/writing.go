package run

import "github.com/ebbgate/ebbgate/internal/core/health"

// vLLM writes a reply's JSON on its event loop. For a large batch of embeddings that takes seconds, in which it answers nothing else.

// writtenBytesPerS is about a quarter of vLLM's speed at that.
const writtenBytesPerS = 5 << 20

// noteReplies finds how long the engine may stop for the replies that it owes. slackS covers the small ones.
func (in *Instance) noteReplies() {
	in.writingS = 0
	for _, r := range in.runs {
		if r.working() {
			in.writingS += max(float64(r.work.VectorBytes)/writtenBytesPerS-slackS, 0)
		}
	}
}

// probeMetWriting reports whether a probe that has just failed may only have waited behind such a reply. A dead engine fails one at once.
func (in *Instance) probeMetWriting() bool {
	return in.writingS > 0 && in.engine.State() == health.Up && in.lastTick.AwakeS-in.engine.ProbeSentS() > health.CheckTimeoutS/2
}
