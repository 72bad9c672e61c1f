package fleet

import "strings"

// A pool may have prefill workers: instances that only read prompts, and hand each context over to one of the pool's own instances.
// The workers declare a pool of their own, which no class lists, so nothing ever takes one for an instance that can answer.

const workersSuffix = "/prefill"

// Workers is the pool that this one's prefill workers declare.
func (p Pool) Workers() Pool { return p + workersSuffix }

// Prefills reports whether this is a pool of prefill workers.
func (p Pool) Prefills() bool { return strings.HasSuffix(string(p), workersSuffix) }

// Served is the pool for which these workers read prompts. Any other pool serves itself.
func (p Pool) Served() Pool { return Pool(strings.TrimSuffix(string(p), workersSuffix)) }
