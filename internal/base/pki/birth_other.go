//go:build !linux

package pki

func birthNS(string) int64 { return 0 }
