package api_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/control/api"
)

func TestAForgottenGateCanBeRetiredAndIsListedUntilItsNameIsFree(t *testing.T) {
	withSite(t, func(t *testing.T, s site) {
		list, err := s.Client(s.Names...).Retire(t.Context(), "forgotten")
		require.NoError(t, err)
		assert.Contains(t, list.Machines, api.Machine{Name: "forgotten", State: "retiring", Instances: map[string]int{}})
	})
}
