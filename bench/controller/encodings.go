package main

import (
	"bytes"
	"compress/flate"
	"crypto/subtle"
	"fmt"

	"github.com/ebbgate/ebbgate/internal/control/feed"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

// tableCosts sets the ways to send a router its per-slot lists side by side. journal/feed.md has the choice.
type tableCosts struct {
	before    [2][]byte
	plans     int
	bytes, ms [len(tableCodings)][2]float64
}

var tableCodings = [...]struct {
	name string
	code func(before, now []byte) []byte
}{
	{"whole, Huffman", func(_, now []byte) []byte { return deflated(flate.HuffmanOnly, now) }},
	{"whole, fastest deflate", func(_, now []byte) []byte { return deflated(flate.BestSpeed, now) }},
	{"XOR, Huffman", func(before, now []byte) []byte { return deflated(flate.HuffmanOnly, xor(before, now)) }},
	{"XOR, fastest deflate", func(before, now []byte) []byte { return deflated(flate.BestSpeed, xor(before, now)) }},
	{"gaps and differences, Huffman (shipped)", feed.Patch},
}

func xor(before, now []byte) []byte {
	mixed := make([]byte, len(now))
	subtle.XORBytes(mixed, before, now)
	return mixed
}

var deflaters = map[int]*flate.Writer{}

// deflated cannot fail, since its levels are valid and it writes to memory.
func deflated(level int, data []byte) []byte {
	var out bytes.Buffer
	if deflaters[level] == nil {
		deflaters[level], _ = flate.NewWriter(nil, level)
	}
	deflaters[level].Reset(&out)
	_, _ = deflaters[level].Write(data)
	_ = deflaters[level].Close()
	return out.Bytes()
}

func bytesOf[T ~uint8](list []T) []byte {
	plain := make([]byte, len(list))
	for i, value := range list {
		plain[i] = byte(value)
	}
	return plain
}

func (t *tableCosts) add(decision *planner.Decision) {
	now := [2][]byte{bytesOf(decision.Plan.Roles), bytesOf(decision.Loads)}
	if len(now[0]) == len(t.before[0]) {
		t.plans++
		for i, coding := range tableCodings {
			for list := range now {
				t.ms[i][list] += cpuMs(func() { t.bytes[i][list] += float64(len(coding.code(t.before[list], now[list]))) })
			}
		}
	}
	t.before = now
}

func (t *tableCosts) print() {
	plans := float64(t.plans)
	for i, coding := range tableCodings {
		fmt.Printf("%s: roles %.0f bytes, loads %.0f bytes, both in %.2f ms\n",
			coding.name, t.bytes[i][0]/plans, t.bytes[i][1]/plans, (t.ms[i][0]+t.ms[i][1])/plans)
	}
}
