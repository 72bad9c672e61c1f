package config

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAcceleratorIDsAreChecked(t *testing.T) {
	problemsWith := func(ofType bool, ids ...string) string {
		machine := Machine{Engines: []Engine{{URL: "http://127.0.0.1:8000", Pool: "large", Profile: "larkspur-large", AcceleratorIDs: ids}}}
		c := Config{Models: Models{"large": {"m"}}, Gates: map[string]Gate{"g": {Machine: machine}}}
		if ofType {
			c.MachineTypes, c.Gates = map[string]Machine{"t": machine}, nil
		}
		var found problems
		c.validateMachines(&found)
		return fmt.Sprint(found)
	}
	assert.NotContains(t, problemsWith(false, "a", "b", "c", "d"), "accelerator_ids")
	for _, ids := range [][]string{{"a"}, {"a", "a", "b", "c"}, {"", "a", "b", "c"}} {
		assert.Contains(t, problemsWith(false, ids...), "accelerator_ids", ids)
	}
	assert.Contains(t, problemsWith(true, "a", "b", "c", "d"), "the same on every machine")
}
