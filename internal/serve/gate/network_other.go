//go:build !linux

package gate

func networkID() uint64 { return 0 }
