package fleet

import "strings"

// Revision names one set of a model's weights. label is the config's word, and running is that of the engine or its gate.
// Either may be empty. The config is shared by a whole site, so only running can tell old pods from new in a rollout.
func Revision(label, running string) string {
	if running == "" {
		return label
	}
	return label + "@" + running
}

// Continues reports whether an answer that began on one revision may go on at another.
// An answer that began with fewer parts in the name, or with no Fingerprint, goes on wherever the parts that it has are the same.
func Continues(begun, next string) bool {
	if begun == next {
		return true
	}
	begun, begunPrint := cutFingerprint(begun)
	next, nextPrint := cutFingerprint(next)
	rest, same := strings.CutPrefix(next, begun)
	return same && (rest == "" || rest[0] == '@') && (begunPrint == "" || begunPrint.Matches(nextPrint))
}
