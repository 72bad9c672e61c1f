//go:build long

package e2e_test

import (
	"bytes"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAHungPodIsNotGivenTimeToDrain(t *testing.T) {
	rendered, err := exec.CommandContext(t.Context(), needProgram(t, "helm"), "template", "ebbgate", "../deploy/helm/ebbgate",
		"--values", "../deploy/helm/example-values.yaml").Output()
	require.NoError(t, err)
	probes := bytes.Count(rendered, []byte("livenessProbe:\n"))
	require.Positive(t, probes)
	assert.Len(t, regexp.MustCompile(`livenessProbe:\n(.*\n){0,5} *terminationGracePeriodSeconds: 30\n`).FindAll(rendered, -1), probes)
}
