package pki

import (
	"crypto/rand"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyAControllerVouchesAndOnlyForAGateOrARouter(t *testing.T) {
	identities := func() map[Role]*Identity {
		dir, all := t.TempDir(), map[Role]*Identity{}
		authority, err := CreateAuthority(dir)
		require.NoError(t, err)
		for _, role := range Roles {
			_, err = authority.Issue(Peer{role, string(role)}, time.Hour)
			require.NoError(t, err)
			all[role], err = Load(dir, string(role))
			require.NoError(t, err)
		}
		return all
	}
	site, foreign := identities(), identities()
	// accepted says whether the site takes a certificate that signer made, shown beside that of shown.
	accepted := func(role Role, signer, shown *Identity) bool {
		der, err := x509.CreateCertificate(rand.Reader, nodeTemplate(Peer{role, "new"}, time.Hour), signer.credentials.Load().Leaf, signer.key.Public(), signer.key)
		require.NoError(t, err)
		leaf, err := x509.ParseCertificate(der)
		require.NoError(t, err)
		return site[Router].credentials.Load().check([]*x509.Certificate{leaf, shown.credentials.Load().Leaf}, "new", role) == nil
	}
	for _, role := range Roles {
		for _, by := range Roles {
			assert.Equal(t, (role == Gate || role == Router) && by == Controller, accepted(role, site[by], site[by]), "a %s from a %s", role, by)
		}
	}
	assert.False(t, accepted(Gate, foreign[Controller], foreign[Controller]))
	assert.False(t, accepted(Gate, site[Gate], site[Controller]))
}
