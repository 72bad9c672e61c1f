package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheBinaryTheChartAndTheChangelogNameOneRelease(t *testing.T) {
	for _, place := range []struct{ file, pattern string }{
		{"CHANGELOG.md", `(?m)^## (\S+)`},
		{"deploy/helm/ebbgate/Chart.yaml", `(?m)^version: (\S+)`},
		{"deploy/helm/ebbgate/Chart.yaml", `(?m)^appVersion: (\S+)`},
		{"deploy/helm/example-values.yaml", `/ebbgate:(\S+)`},
	} {
		text, err := os.ReadFile("../../" + place.file)
		require.NoError(t, err)
		first := regexp.MustCompile(place.pattern).FindStringSubmatch(string(text))
		require.NotNil(t, first, place)
		assert.Equal(t, strings.Fields(version())[0], first[1], place)
	}
}
