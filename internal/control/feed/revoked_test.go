package feed

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/base/pki/pkitest"
)

func TestANodeRefusesATokenForAWhileAfterPlansDropIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolder(Options{Clock: clock.New(1), Identity: pkitest.New(t).Identity(pki.Router, "r")}, func(*View) {})
		own := pki.Revocations{"own": {AtUnixS: 1}}
		h.Revoked(pki.Revocations{"own": own["own"], "a peer's": {AtUnixS: 1, Foreign: true}})
		time.Sleep(time.Hour) // with no controller
		for range int(revocationLingersS) {
			h.Revoked(nil)
			assert.Equal(t, own, h.Identity.Revocations())
			assert.Equal(t, map[string]int64{"own": 1}, h.knownRevocations())
			time.Sleep(time.Second + time.Millisecond)
		}
		h.Revoked(nil)
		assert.Empty(t, h.Identity.Revocations(), "it was put back")
	})
}
