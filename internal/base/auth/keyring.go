package auth

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/ebbgate/ebbgate/internal/base/lobby"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// watchPeriod is real time: people edit the file, whatever the site's clock does.
const watchPeriod = time.Second

// Keyring is the keys in force. It is safe for concurrent use.
type Keyring struct {
	path string
	// byHash is looked up by a secret's hash, so its timing says nothing of any secret.
	byHash, byAlias atomic.Pointer[map[string]*Key]
	callers         atomic.Int64
	running         running

	reloading sync.Mutex
	uncapped  map[string]*uncappedPeriod
	loaded    os.FileInfo

	// These are read without the lock, which a hung disk may hold.
	problem atomic.Pointer[error]
	digest  atomic.Pointer[string]
}

// Open loads a credentials file.
func Open(path string) (*Keyring, error) {
	ring := &Keyring{path: path, uncapped: map[string]*uncappedPeriod{}}
	if _, err := ring.Reload(); err != nil {
		return nil, err
	}
	return ring, nil
}

// New returns a Keyring of fixed keys, with no file behind it.
func New(keys ...Key) (*Keyring, error) {
	keys = slices.Clone(keys)
	if err := normalizeAll(keys); err != nil {
		return nil, err
	}
	ring := &Keyring{uncapped: map[string]*uncappedPeriod{}}
	ring.install(keys)
	return ring, nil
}

func (k *Keyring) install(keys []Key) {
	byHash, byAlias := map[string]*Key{}, map[string]*Key{}
	k.digest.Store(new(digestOf(keys)))
	rank(keys)
	for _, key := range keys {
		key.running, key.uncapped = &k.running, k.uncappedPeriodOf(&key)
		byHash[key.SHA256], byAlias[key.Alias()] = &key, &key
	}
	k.callers.Store(int64(countCallers(keys)))
	k.byHash.Store(&byHash)
	k.byAlias.Store(&byAlias)
}

// uncappedPeriodOf returns a key's uncappedPeriod, which it begins if need be. For a key with a cap it ends any period, and
// returns nil. A removed key keeps its period, since the key may come back.
func (k *Keyring) uncappedPeriodOf(key *Key) *uncappedPeriod {
	current := k.uncapped[key.Name]
	switch {
	case key.MaxConcurrent == 0 && current == nil:
		current = new(uncappedPeriod)
		current.ctx, current.end = context.WithCancel(context.Background())
		k.uncapped[key.Name] = current
	case key.MaxConcurrent > 0 && current != nil:
		current.end()
		delete(k.uncapped, key.Name)
		return nil
	}
	return current
}

// Digest is the same for files that have the same keys, in any order.
func (k *Keyring) Digest() string { return *k.digest.Load() }

func digestOf(keys []Key) string {
	sorted := slices.SortedFunc(slices.Values(keys), func(a, b Key) int { return strings.Compare(a.Name, b.Name) })
	text, _ := yaml.Marshal(sorted) // what was read from YAML can be written as it
	return Hash(string(text))[:16]
}

// Len counts the keys.
func (k *Keyring) Len() int { return len(*k.byHash.Load()) }

// All yields the keys, in no order.
func (k *Keyring) All() iter.Seq[*Key] { return maps.Values(*k.byHash.Load()) }

// Reload reads the file if it has changed. A bad file leaves the old keys in force.
func (k *Keyring) Reload() (changed bool, err error) {
	k.reloading.Lock()
	defer k.reloading.Unlock()
	now, err := os.Stat(k.path)
	if err == nil && k.problem.Load() == nil && sameContent(k.loaded, now) {
		return false, nil
	}
	keys, err := ReadFile(k.path)
	k.loaded = now
	if err != nil {
		k.problem.Store(&err)
		return false, err
	}
	k.problem.Store(nil)
	k.install(keys)
	return true, nil
}

func sameContent(was, now os.FileInfo) bool {
	return was != nil && os.SameFile(was, now) && was.ModTime().Equal(now.ModTime()) && was.Size() == now.Size()
}

// Problem is why the file on disk is not the one in force, or nil.
func (k *Keyring) Problem() error {
	if problem := k.problem.Load(); problem != nil {
		return fmt.Errorf("the old keys stay in force: %w", *problem)
	}
	return nil
}

// Watch reloads the file within a second of each change, until ctx ends.
func (k *Keyring) Watch(ctx context.Context, log *slog.Logger) {
	ticks, logged := time.Tick(watchPeriod), ""
	for k.path != "" {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		changed, err := k.Reload()
		switch {
		case changed:
			logged = ""
			log.Info("credentials reloaded", "keys", k.Len())
		case err != nil && err.Error() != logged:
			logged = err.Error()
			log.Error("credentials not reloaded: the old keys stay in force", "error", err)
		}
	}
}

// Find returns a secret's key, or nil.
func (k *Keyring) Find(secret string) *Key {
	return (*k.byHash.Load())[Hash(strings.TrimSpace(secret))]
}

// FindAlias returns the key that has an Alias, or nil. For a tenant's, that is its gateway's key.
func (k *Keyring) FindAlias(alias string) *Key {
	keyAlias, _, _ := strings.Cut(alias, tenantSeparator)
	return (*k.byAlias.Load())[keyAlias]
}

// Check returns the key of a request's bearer secret, or the error to send. For a gateway's secret, that is the key of the request's tenant.
func (k *Keyring) Check(r *http.Request, needed Role) (*Key, *chat.Error) {
	secret := chat.Secret(r.Header)
	noun := "token" // as the docs and the dashboard call an operator's or a node's secret
	if needed == Chat {
		noun = "key"
	}
	if secret == "" {
		return nil, chat.Errorf(http.StatusUnauthorized, "invalid_api_key",
			"send a %s in the header Authorization: Bearer %s", noun, strings.ToUpper(noun))
	}
	key := k.Find(secret)
	switch {
	case key == nil:
		return nil, chat.Errorf(http.StatusUnauthorized, "invalid_api_key", "the %s is not known", noun)
	case !key.Role.Allows(needed):
		return nil, chat.Errorf(http.StatusForbidden, "wrong_role", "the %s %q has the role %s, and this needs %s", noun, key.Name, key.Role, needed)
	}
	lobby.Vouch(r.Context())
	return key.caller(r.Header)
}

type contextKey struct{}

// Require lets only keys with the needed role reach next, which finds the key with From.
func (k *Keyring) Require(needed Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key, err := k.Check(r, needed)
		if err != nil {
			w.Header().Set("WWW-Authenticate", `Bearer realm="ebbgate"`)
			err.Write(w)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), contextKey{}, key)))
	})
}

// From returns the key that Require let through, or nil.
func From(ctx context.Context) *Key {
	key, _ := ctx.Value(contextKey{}).(*Key)
	return key
}
