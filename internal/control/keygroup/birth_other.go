//go:build !linux

package keygroup

func birthNS(string) int64 { return 0 }
