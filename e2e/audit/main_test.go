//go:build long

package audit

import (
	"testing"

	"github.com/ebbgate/ebbgate/internal/testlock"
)

func TestMain(m *testing.M) { testlock.Run(m) }
