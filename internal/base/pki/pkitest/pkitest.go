// Package pkitest makes a site's identities for tests.
package pkitest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/pki"
)

// Site is an authority in a temporary directory.
type Site struct {
	Dir       string
	t         testing.TB
	authority *pki.Authority
}

// New creates a site that lasts as long as the test.
func New(t testing.TB) *Site {
	t.Helper()
	dir := t.TempDir()
	authority, err := pki.CreateAuthority(dir)
	require.NoError(t, err)
	return &Site{Dir: dir, t: t, authority: authority}
}

// Identity issues and loads a node's certificate.
func (s *Site) Identity(role pki.Role, name string) *pki.Identity {
	s.t.Helper()
	return s.IdentityFor(role, name, pki.DefaultLifetime)
}

// IdentityFor is Identity with a lifetime of its own.
func (s *Site) IdentityFor(role pki.Role, name string, lifetime time.Duration) *pki.Identity {
	s.t.Helper()
	_, err := s.authority.Issue(pki.Peer{Role: role, Name: name}, lifetime)
	require.NoError(s.t, err)
	identity, err := pki.Load(s.Dir, name)
	require.NoError(s.t, err)
	return identity
}
