//go:build long

// Package answers_test compares what real vLLM answers directly with what a site's clients get.
// It is apart from the tests of whole sites so that, on two cores, each package stays well within go test's ten minutes.
package answers_test

import (
	"testing"

	"github.com/ebbgate/ebbgate/e2e/vllm"
)

func TestMain(m *testing.M) { vllm.Main(m) }
