//go:build long

package longtest

const tagged = true
