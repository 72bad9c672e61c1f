package enrol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
)

const (
	reviewPeriod = 500 * time.Millisecond
	// listedFor outlasts Lifetime, since another controller may get the new credentials later, and sign until then.
	listedFor        = 2 * Lifetime
	tokensFileFormat = 1
	tokenIDBytes     = 16
	// mostLearned keeps a faulty node from filling plans with tokens.
	mostLearned = 1000
)

func tokenID(key *auth.Key) pki.TokenID { return pki.TokenID(key.Alias()[:tokenIDBytes]) }

// Revoker gives a controller's identity, and so its plans, the list of revoked join tokens. A token is revoked if the
// controller has known it, and its credentials no longer have it. A controller whose credentials are merely old has never
// known the newer tokens, so it shuts out none of their nodes.
type Revoker struct {
	identity *pki.Identity
	keys     *auth.Keyring
	path     string
	log      *slog.Logger

	mu sync.Mutex
	// known has the Unix second at which each token was revoked, or 0 while it is in force.
	known   map[pki.TokenID]int64
	foreign map[string]pki.Revocations
}

type tokensFile struct {
	Format int                   `json:"format"`
	Tokens map[pki.TokenID]int64 `json:"revoked_at_unix_s"`
}

// NewRevoker remembers its tokens in the file at path, so that it notices one that is removed while it is down.
func NewRevoker(identity *pki.Identity, keys *auth.Keyring, path string, log *slog.Logger) *Revoker {
	r := &Revoker{identity: identity, keys: keys, path: path, log: log, known: map[pki.TokenID]int64{}, foreign: map[string]pki.Revocations{}}
	if err := r.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("starting without the list of join tokens, which the leader's plans will give", "path", path, "error", err)
	}
	r.review()
	return r
}

func (r *Revoker) load() error {
	text, err := os.ReadFile(r.path)
	if err != nil {
		return err
	}
	var saved tokensFile
	if err := json.Unmarshal(text, &saved); err != nil {
		return err
	}
	if saved.Format != tokensFileFormat {
		return fmt.Errorf("it has format %d, and this release reads %d", saved.Format, tokensFileFormat)
	}
	maps.Copy(r.known, saved.Tokens)
	return nil
}

// Run follows the credentials until ctx ends.
func (r *Revoker) Run(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { r.keepSaved(ctx) }) // no revocation waits for the disk
	for clock.Wait(ctx, reviewPeriod) {
		r.review()
	}
}

func (r *Revoker) keepSaved(ctx context.Context) {
	var onDisk map[pki.TokenID]int64
	var failure error
	for running := true; running; running = clock.Wait(ctx, reviewPeriod) {
		r.mu.Lock()
		known := maps.Clone(r.known)
		r.mu.Unlock()
		if maps.Equal(known, onDisk) {
			continue
		}
		text, err := json.Marshal(tokensFile{tokensFileFormat, known})
		if err == nil {
			err = renameio.WriteFile(r.path, text, 0o600)
		}
		if err == nil {
			onDisk = known
		} else if failure == nil {
			r.log.Warn("cannot save the list of join tokens; trying again", "error", err)
		}
		failure = err
	}
}

// note makes a token known before a certificate names it, since it may leave the credentials before the next review.
func (r *Revoker) note(token pki.TokenID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, known := r.known[token]; !known {
		r.known[token] = 0
	}
}

func (r *Revoker) review() {
	r.mu.Lock() // first, or a token that has just been noted could be judged by older credentials
	defer r.mu.Unlock()
	inForce := map[pki.TokenID]int64{}
	for key := range r.keys.All() {
		if isJoinToken(key) {
			inForce[tokenID(key)] = 0
		}
	}
	listed := pki.Revocations{}
	for _, ofPeer := range r.foreign {
		for token, revocation := range ofPeer {
			listed[token] = pki.Revocation{AtUnixS: revocation.AtUnixS, Foreign: true}
		}
	}
	for token, atUnixS := range r.known {
		if atUnixS == 0 {
			atUnixS = time.Now().Unix()
		}
		if time.Since(time.Unix(atUnixS, 0)) > listedFor {
			delete(r.known, token)
		} else {
			r.known[token], listed[token] = atUnixS, pki.Revocation{AtUnixS: atUnixS}
		}
	}
	for token := range inForce {
		delete(listed, token)
	}
	maps.Copy(r.known, inForce)
	r.identity.SetRevocations(listed)
}

// FromLeader takes the list in a plan, so that a controller with a new disk can go on giving it.
func (r *Revoker) FromLeader(listed pki.Revocations) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for token, revocation := range listed {
		if _, known := r.known[token]; !known && !revocation.Foreign {
			r.known[token] = revocation.AtUnixS
		}
	}
}

// FromNode takes the tokens that a node knows to be revoked, which a restored controller may never have known. A node
// cannot revoke one that this controller has in force.
func (r *Revoker) FromNode(atUnixS map[string]int64) {
	r.mu.Lock()
	before := len(r.known)
	for text, at := range atUnixS {
		token, fresh := pki.TokenID(text), at > time.Now().Add(-listedFor).Unix()
		if _, known := r.known[token]; !known && fresh && len(token) == tokenIDBytes && len(r.known) < mostLearned {
			r.known[token] = min(at, time.Now().Unix())
		}
	}
	learned := len(r.known) > before
	r.mu.Unlock()
	if learned {
		r.review() // so that the next plan has them
	}
}

// FromPeer replaces another site's list.
func (r *Revoker) FromPeer(site string, listed pki.Revocations) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.foreign[site] = listed
}

// ForPeers lists this site's own revoked tokens.
func (r *Revoker) ForPeers() pki.Revocations {
	own := maps.Clone(r.identity.Revocations())
	maps.DeleteFunc(own, func(_ pki.TokenID, revocation pki.Revocation) bool { return revocation.Foreign })
	return own
}
