//go:build !linux

package cli

func preferHugePages(uint64) {}
