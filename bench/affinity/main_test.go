//go:build long

package main

import (
	"testing"

	"github.com/ebbgate/ebbgate/internal/testlock"
)

func TestMain(m *testing.M) { testlock.Run(m) }
