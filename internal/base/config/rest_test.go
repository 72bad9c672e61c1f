package config_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/core/rest"
)

const hookLine = "power_hook: {url: 'https://hook:7500', token_file: hook.token, wake_s: 900}\n"

func TestRestIsOffUnlessItIsAskedFor(t *testing.T) {
	site, err := readWith(hookLine)
	require.NoError(t, err)
	assert.False(t, site.RestSettings().Mode.Rests())

	site, err = readWith(hookLine + "rest_machines: in_cuts")
	require.NoError(t, err)
	assert.Equal(t, rest.Settings{Mode: rest.InCuts, WakeS: 900, ClockScale: 1}, site.RestSettings())
}

func TestBadSettingsForRestAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		hookLine + "rest_machines: yes":                             `rest_machines: is "yes"`,
		hookLine + "rest_machines: always":                          "needs between_cuts: save",
		"rest_machines: in_cuts":                                    "needs power_hook.url",
		"power_hook: {url: 'http://hook:7500', token_file: t}":      "must be a URL that starts with https://",
		"power_hook: {url: 'https://u:p@hook:7500', token_file: t}": "must have no password",
		"power_hook: {url: 'https://hook:7500'}":                    "power_hook.token_file",
		"power_hook: {wake_s: 0}":                                   "power_hook.wake_s: is 0",
	} {
		_, err := readWith(text)
		assert.ErrorContains(t, err, want, text)
	}
}
