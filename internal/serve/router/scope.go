package router

import (
	"cmp"
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/reach"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/gatelink"
)

// A caller's key is hashed with its API key's scope, on which all routers must agree while the credentials change under them.
// The scope is the name that the secret had when it came into use. Two unfinished records in the key table keep it so, for as
// long as the secret has callers' keys: one gives the secret's scope, and the other the scope's owner. A secret whose scope belongs
// to another that is still in force has its alias instead. journal/scope-of-a-key.md has the other designs.

const (
	// A scope that is in use is renewed each scopeRenewS, and trusted for scopeTrustS after that. Its records thus outlast any finished key's.
	scopeRenewS = 15.0
	scopeTrustS = keytable.LeaseS - keytable.KeepS - scopeRenewS
)

// scopes has the scope of each secret that is in use, by its alias.
type scopes struct {
	mu      sync.Mutex
	byAlias map[string]*scope
}

// scope is guarded by the mutex of scopes.
type scope struct {
	// name is empty until the table has given it.
	name   string
	untilS float64
	// keyName is the API key's name at the last renewal.
	keyName string
	// calls counts the open requests that were given the scope. used is set if one has ended since the last renewal began.
	calls int
	used  bool
	// asked is closed once the table has answered, with result. It is nil unless the table is being asked.
	asked  chan struct{}
	result keytable.Result
}

// scopeKey gives a caller's key its scope, which is then kept until release is called.
func (c *call) scopeKey() (release func()) {
	rt, all := c.rt, &c.rt.scopes
	name, alias, tenant := c.apiKey.Entry()
	if c.apiKey.IsTenant() {
		defer func() { c.scopeDigest(name + tenant) }() // once the mutex is free
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byAlias == nil {
		all.byAlias = map[string]*scope{}
	}
	s := cmp.Or(all.byAlias[alias], new(scope))
	all.byAlias[alias] = s
	if nowS := rt.Clock.NowS(); nowS >= s.untilS {
		result := rt.awaitScope(c.ctx, alias, s)
		if nowS >= s.untilS {
			c.Unscoped = &result
		}
	}
	name = cmp.Or(s.name, name)
	header := c.client.request.Header
	blindMS, _ := strconv.ParseUint(header.Get(chat.HeaderBlind), 10, 32) // without it, no earlier try has waited
	c.Key, c.BlindS = gatelink.NewKey(name+tenant, header.Get(chat.HeaderIdempotencyKey)), rt.Clock.Seconds(time.Duration(blindMS)*time.Millisecond)
	if c.Unscoped != nil { // a refused request must not keep alive the record that is in its way
		return func() {}
	}
	s.calls++
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		s.calls, s.used = s.calls-1, true
	}
}

// scopeDigest keeps a tenant's digest, which depends on its name, the same across a rename.
func (c *call) scopeDigest(scoped string) {
	if scoped != c.apiKey.Name {
		c.Digest = c.request.DigestFor(scoped)
	}
}

// awaitScope lets go of the mutex of scopes while it waits.
func (rt *Router) awaitScope(ctx context.Context, alias string, s *scope) keytable.Result {
	ctx, cancel := rt.Strain.WithTimeout(ctx, reach.LongestWaitS*max(rt.Clock.Scale(), 1))
	defer cancel()
	asked := rt.renewScope(alias, s)
	rt.scopes.mu.Unlock()
	select {
	case <-asked:
	case <-ctx.Done():
	}
	rt.scopes.mu.Lock()
	return s.result
}

func (rt *Router) renewScopes() {
	rt.scopes.mu.Lock()
	defer rt.scopes.mu.Unlock()
	for alias, s := range rt.scopes.byAlias {
		if s.calls > 0 || s.used {
			rt.renewScope(alias, s)
		} else if s.asked == nil && rt.Clock.NowS() >= s.untilS+keytable.KeepS {
			delete(rt.scopes.byAlias, alias)
		}
	}
}

// followNames renews the scope of an API key as soon as it is renamed, since its secret may be replaced next.
func (rt *Router) followNames() {
	rt.scopes.mu.Lock()
	defer rt.scopes.mu.Unlock()
	for alias, s := range rt.scopes.byAlias {
		if key := rt.Keys.FindAlias(alias); key != nil && key.Name != s.keyName {
			rt.renewScope(alias, s)
		}
	}
}

// renewScope asks the table, unless it is being asked. The caller holds the mutex of scopes.
func (rt *Router) renewScope(alias string, s *scope) (asked <-chan struct{}) {
	if s.asked != nil {
		return s.asked
	}
	s.asked, s.result = make(chan struct{}), keytable.Result{}
	if key := rt.Keys.FindAlias(alias); key != nil {
		s.keyName = key.Name
	}
	wanted, inUse := s.name, s.calls > 0 || s.used
	s.used = false
	go func() {
		ctx, cancel := rt.Strain.WithTimeout(rt.life, scopeRenewS*max(rt.Clock.Scale(), 1))
		defer cancel()
		result := rt.findScope(ctx, alias, wanted, inUse)
		rt.scopes.mu.Lock()
		defer rt.scopes.mu.Unlock()
		if result.Outcome == keytable.Done {
			s.name, s.untilS = string(result.Record.Place), rt.Clock.NowS()+scopeTrustS
		}
		close(s.asked)
		s.asked, s.result = nil, result
	}()
	return s.asked
}

// findScope is settleScope for a secret whose last scope may be unknown. A third record leads from a name to any other scope that
// its secret has, so that the next secret of that name inherits it.
// A scope that is in use is renewed whoever owns it now, since its record must outlast the keys of those requests.
func (rt *Router) findScope(ctx context.Context, alias, last string, inUse bool) keytable.Result {
	key := rt.Keys.FindAlias(alias)
	if key == nil || inUse {
		if kept := rt.agree(ctx, scopeOf(alias), cmp.Or(last, alias), never); key == nil {
			return kept
		}
	}
	ofName := keytable.Key(gatelink.NewKey("scope named", key.Name))
	if last == "" {
		found := rt.Table.Do(ctx, keytable.Op{Verb: keytable.Lookup, Key: ofName})
		if found.Outcome != keytable.Done && found.Outcome != keytable.Absent {
			return found
		}
		last = cmp.Or(string(found.Record.Place), key.Name)
	}
	result := rt.settleScope(ctx, alias, last)
	if name := string(result.Record.Place); result.Outcome == keytable.Done && name != key.Name {
		rt.agree(ctx, ofName, name, func(string) bool { return true })
	}
	return result
}

// No API key has a space in its name, so no client can make the keys of these records.
func scopeOf(alias string) keytable.Key { return keytable.Key(gatelink.NewKey("scope of", alias)) }

func never(string) bool { return false }

// settleScope returns the record whose Place is a secret's scope, or why the table has not given it. A scope never changes while
// that record lasts, since its keys would be answered again. So the result is Held while another secret in force owns it.
func (rt *Router) settleScope(ctx context.Context, alias, name string) keytable.Result {
	removed := func(other string) bool { return rt.Keys.FindAlias(other) == nil }
	own := rt.Table.Do(ctx, keytable.Op{Verb: keytable.Lookup, Key: scopeOf(alias)})
	if own.Outcome != keytable.Done && own.Outcome != keytable.Absent {
		return own
	}
	for spare := alias; ; {
		name = cmp.Or(string(own.Record.Place), name)
		owner := rt.agree(ctx, keytable.Key(gatelink.NewKey("owner of", name)), alias, removed)
		if owner.Outcome == keytable.Held && own.Outcome == keytable.Absent {
			name, spare = spare, spare+"+" // a successor may have inherited even its alias
			continue
		}
		if owner.Outcome != keytable.Done {
			return owner
		}
		if own = rt.agree(ctx, scopeOf(alias), name, never); own.Outcome != keytable.Held {
			return own
		}
	}
}

// agree has the table keep a value under a key for another lease. The result is Held if it has one that may not be replaced.
func (rt *Router) agree(ctx context.Context, key keytable.Key, value string, replaces func(other string) bool) keytable.Result {
	op := keytable.Op{Verb: keytable.Claim, Key: key, Run: keytable.RunID(xxhash.Sum64String(value) | 1), Place: keytable.Place(value)}
	op.Tenant = xxhash.Sum64(key[:]) // a share of its own, since a nearly full table still takes other API keys' answers
	for {
		switch result := rt.Table.Do(ctx, op); {
		case result.Outcome == keytable.Absent:
			op.Verb = keytable.Claim
		case result.Outcome == keytable.Done && result.Record.AgeS >= scopeRenewS:
			op.Verb = keytable.Renew
		case result.Outcome == keytable.Held && replaces(string(result.Record.Place)):
			op.Verb, op.From = keytable.Move, result.Record.Run
		default:
			return result
		}
	}
}
