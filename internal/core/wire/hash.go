package wire

import "hash/fnv"

// Hash is the same on every node and in every release, since handles and the ranking of gates depend on it.
func Hash(data []byte) uint64 {
	sum := fnv.New64a()
	sum.Write(data)
	return Scramble(sum.Sum64())
}

// Scramble lets every bit of x decide the order of the results. The multiplier is 2^64 over the golden ratio.
func Scramble(x uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	x *= golden
	return (x ^ x>>32) * golden
}
