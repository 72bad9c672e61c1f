package fleet

// Cause says why a run or a link failed. It never quotes a request.
type Cause string

// The causes. The first three are about the request, and say nothing against its engine.
const (
	// CauseRejected is an engine's verdict that the request is invalid. Another would say the same, unless its context is longer.
	CauseRejected Cause = "rejected"
	// CauseErrored is any other error, or a closed connection, from an engine that has since shown that it works.
	CauseErrored Cause = "errored"
	// CauseStalled is a stream that stopped for no reason while its engine went on.
	CauseStalled Cause = "stalled"
	// CauseOutgrown is an answer that grew past its reservation, at a gate with no more memory for it.
	CauseOutgrown Cause = "gate_full"
	// CauseGateStopped is an answer that outlasted the drain of its gate.
	CauseGateStopped Cause = "gate_stopped"
	// CauseOverloaded is a working engine's own refusal, before it started anything.
	CauseOverloaded Cause = "engine_overloaded"
	// CauseEngineSlow is an engine that works, but has slowed too much to keep the answer on time.
	CauseEngineSlow Cause = "engine_slow"
	// CauseCacheMissed is a prompt that its engine no longer had cached, and could not read with its other requests on time.
	CauseCacheMissed Cause = "cache_missed"
	// CauseEvicted is a request that waits in its engine's queue, since that has run out of KV memory.
	CauseEvicted Cause = "evicted"
	// CauseEngineFailed and CauseEngineSilent are an engine that is dead or hung, and is now out of service.
	CauseEngineFailed    Cause = "engine_failed"
	CauseEngineSilent    Cause = "engine_silent"
	CauseReservationLost Cause = "hold_lost"
	CauseAbandoned       Cause = "abandoned"
	CauseLinkBroken      Cause = "link_broken"
	CauseLinkSilent      Cause = "link_silent"
	// CausePrefillFailed ends a decoder's run whose prefill worker has not given it the context in time.
	CausePrefillFailed Cause = "prefill_failed"
	// CauseUnfetched ends a prefill worker's run whose context no decoder is known to have fetched.
	CauseUnfetched Cause = "unfetched"
)

// Causes lists every Cause, for metrics.
var Causes = []Cause{
	CauseRejected, CauseErrored, CauseStalled, CauseOutgrown, CauseOverloaded, CauseEngineSlow, CauseEngineFailed, CauseEngineSilent,
	CauseGateStopped, CauseReservationLost, CauseAbandoned, CauseLinkBroken, CauseLinkSilent, CausePrefillFailed, CauseUnfetched,
	CauseCacheMissed, CauseEvicted,
}
