package router

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/gatelink"
)

func TestOnlyASilentMajorityIsBeyondAnIsland(t *testing.T) {
	const gates = 5
	name := func(i int) gatelink.Address { return gatelink.Address{Name: fmt.Sprint(i)} }
	for silent, want := range []bool{false, false, false, true, true, false} {
		r := reach{down: map[gatelink.Address]bool{}, gates: gates, silent: silent}
		for i := range silent {
			r.down[name(i)] = true
		}
		assert.Equal(t, want, r.beyondIsland(name(0)), "%d of %d silent", silent, gates)
		assert.False(t, r.beyondIsland(name(gates-1)), "%d of %d silent", silent, gates)
	}
}
