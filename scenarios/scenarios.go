// Package scenarios builds the shipped scenarios into the binary.
package scenarios

import "embed"

// Files holds them, and the tables that they name with their credits.
//
//go:embed *.yaml */*.yaml fleet data
var Files embed.FS
