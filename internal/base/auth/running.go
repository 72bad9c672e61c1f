package auth

import "sync"

// running counts the requests of capped keys, by name. It has no entry for a key with none, since tenants come and go.
type running struct {
	mu     sync.Mutex
	byName map[string]int
}

// add reports false, and changes nothing, if the count is at a limit that is not 0.
func (r *running) add(name string, requests, limit int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if limit > 0 && r.byName[name] >= limit {
		return false
	}
	if r.byName == nil {
		r.byName = map[string]int{}
	}
	r.byName[name] += requests
	if r.byName[name] == 0 {
		delete(r.byName, name)
	}
	return true
}

// Acquire counts a request against the cap, in this process only, and reports
// false if there is no room. The key must come from a Keyring. After true, call Release.
func (k *Key) Acquire() bool { return k.running.add(k.Name, 1, k.MaxConcurrent) }

// Count is Acquire for a request that has its place already.
func (k *Key) Count() { k.running.add(k.Name, 1, 0) }

// Release ends a request that was counted.
func (k *Key) Release() { k.running.add(k.Name, -1, 0) }
