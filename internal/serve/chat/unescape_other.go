//go:build !amd64 || purego

package chat

var hasVectors = false

// unescapeQuickly leaves everything to outline.decode.
func unescapeQuickly(_, _ []byte) (read, written int) { return 0, 0 }
