package router_test

import (
	"encoding/base64"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/ebbgate/ebbgate/internal/base/socket/sockettest"
)

// The parts of an event id, between its dots.
const tokensPart, originPart = 1, 4

// forge edits one part of the last event id of an answer that has been left after a token.
func (s *site) forge(part int, edit func(string) string) *reply {
	first, _, release := s.midAnswer(ask{key: "first", extra: map[string]any{"counted": 1}})
	parts := strings.Split(first.lastID, ".")
	parts[part] = edit(parts[part])
	forged := &reply{text: first.text, lastID: strings.Join(parts, "."), ids: first.ids}
	release()
	first.requireWhole(s.t, answerTokens)
	s.awaitIdle()
	return forged
}

func inOrigin(pattern, replacement string) func(string) string {
	return func(encoded string) string {
		plain, _ := base64.RawURLEncoding.DecodeString(encoded)
		return base64.RawURLEncoding.EncodeToString(regexp.MustCompile(pattern).ReplaceAll(plain, []byte(replacement)))
	}
}

func TestNoCountInAnEventIDReachesAGatesAccount(t *testing.T) {
	for name, c := range map[string]struct {
		part int
		edit func(string) string
	}{
		"of the prompt": {originPart, inOrigin(`\d+$`, "2000000000")},
		"of the answer": {tokensPart, func(string) string { return "100000" }},
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 1})
			forged := s.forge(c.part, c.edit)
			released := make(chan struct{})
			defer close(released)
			s.setScript(func(r run, k int) step {
				if k == r.from+1 {
					r.await(released)
				}
				return emit
			})
			r := s.send(ask{key: "second", after: forged}).readTo(len(forged.tokens()) + 1)
			require.Nil(t, r.failure)
			assert.Less(t, s.machines[0].gate.Report(s.clock.NowS())[0].KVTokens, uint32(1000))
			assert.Equal(t, http.StatusOK, s.send(ask{tenant: 1}).StatusCode)
		})
	}
}

func TestBytesThatAreNotTextInAnEventIDAreRejected(t *testing.T) {
	for name, edit := range map[string]func(string) string{
		"after it":     func(origin string) string { return origin + " \xff" },
		"in its model": inOrigin(largeModel, `\xff`),
	} {
		sockettest.RunOnFakeTime(t, name, func(t *testing.T) {
			s := newSite(t, layout{machines: 1})
			s.send(ask{key: "second", after: s.forge(originPart, edit)}).requireError(t, http.StatusBadRequest, "invalid_request")
		})
	}
}
