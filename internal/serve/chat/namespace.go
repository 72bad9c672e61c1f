package chat

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// An engine keeps its caches, runs and sessions under names that clients choose, in one space for all of them.
// So each such name is hashed with its sender's Namespace, or left out. rules.go rejects the rest, and journal/names-at-an-engine.md has their sources.

// Namespace stands for an API key, or one tenant of a gateway. It is the same at every site that has the key.
type Namespace string

var (
	// scopedFields name a part of a cache, or a session.
	scopedFields = []string{saltField, "extra_key", "session_id"}
	// engineNamedFields name a run, a slot or media. Without them an engine picks names of its own, and gives the same answer.
	engineNamedFields = []string{"request_id", "rid", "id_slot", "slot_id", "mm_hashes"}
)

// In a part of a message's content, these name its media to vLLM and to SGLang.
const mediaIDField, mediaHashField = "uuid", "content_hash"

// hash returns, as JSON, the namespace's own name for any value.
func (n Namespace) hash(value gjson.Result) string {
	sum := sha256.Sum256([]byte(string(n) + "\x00" + value.String()))
	return `"` + hex.EncodeToString(sum[:16]) + `"`
}

// ScopeChain makes the request's Chain match only those of the same namespace, as its prompt will at an engine.
func (r *Request) ScopeChain(n Namespace) {
	mask := xxhash.Sum64String(string(n))
	for i := range r.Chain {
		r.Chain[i] ^= mask
	}
}

// ScopeNames makes every name that the request gives an engine the namespace's own, and gives it a cache salt if it has none.
// It reports whether it has added one.
func (r *Request) ScopeNames(n Namespace) (addedSalt bool) {
	addedSalt = !filled(r.field(saltField))
	sendsBody := r.Endpoint == Embeddings
	members := make([]rawMember, 0, len(r.members)+1)
	for _, member := range r.members {
		switch {
		case slices.Contains(engineNamedFields, member.name), member.name == saltField && addedSalt:
			continue
		case slices.Contains(scopedFields, member.name) && filled(gjson.Parse(member.value)):
			member.value = n.hash(gjson.Parse(member.value))
		case (member.name == "messages" || member.name == "input") && mayNameMedia(member.value):
			member.value, sendsBody = n.scopeMessages(gjson.Parse(member.value)), true
		}
		members = append(members, member)
	}
	if addedSalt {
		members = append(members, rawMember{saltField, `"` + saltField + `"`, n.hash(gjson.Result{})})
	}
	if r.members = members; sendsBody { // other calls are written from the members, which spares a copy of the prompt
		body := openObject(len(r.Body))
		for _, member := range members {
			body = appendMember(body, member.key, member.value)
		}
		body = append(body, '}')
		r.Body = body
	}
	return addedSalt
}

// mayNameMedia is a quick test that misses no spelling of those fields.
func mayNameMedia(messages string) bool {
	return slices.ContainsFunc([]string{`"` + mediaIDField + `"`, `"` + mediaHashField + `"`, `\u005`, `\u006`, `\u007`}, func(sign string) bool {
		return strings.Contains(messages, sign)
	})
}

// scopeMessages takes a conversation or, for embeddings, a list of them.
func (n Namespace) scopeMessages(messages gjson.Result) string {
	return rewriteItems(messages, func(item gjson.Result) string {
		if item.IsArray() {
			return rewriteItems(item, n.scopeMessage)
		}
		return n.scopeMessage(item)
	})
}

func (n Namespace) scopeMessage(message gjson.Result) string {
	return rewriteMembers(message, func(name string, value gjson.Result) string {
		if name == "content" {
			return rewriteItems(value, n.scopePart)
		}
		return value.Raw
	})
}

func (n Namespace) scopePart(part gjson.Result) string {
	return rewriteMembers(part, func(name string, value gjson.Result) string {
		switch {
		case name == mediaIDField && given(value):
			return n.hash(value)
		case strings.HasSuffix(name, "_url") && value.IsObject():
			return string(append(appendMembers([]byte{'{'}, value, func(name string) bool { return name != mediaHashField }), '}'))
		}
		return value.Raw
	})
}

// rewriteItems returns a list with new JSON for each item. It returns any other value as it is.
func rewriteItems(list gjson.Result, rewrite func(gjson.Result) string) string {
	if !list.IsArray() {
		return list.Raw
	}
	out := append(make([]byte, 0, len(list.Raw)), '[')
	for _, item := range list.ForEach {
		if len(out) > 1 {
			out = append(out, ',')
		}
		out = append(out, rewrite(item)...)
	}
	return stringOf(append(out, ']'))
}

// rewriteMembers is rewriteItems for an object.
func rewriteMembers(object gjson.Result, rewrite func(name string, value gjson.Result) string) string {
	if !object.IsObject() {
		return object.Raw
	}
	out := append(make([]byte, 0, len(object.Raw)), '{')
	for key, value := range object.ForEach {
		out = appendMember(out, key.Raw, rewrite(key.Str, value))
	}
	return stringOf(append(out, '}'))
}

// RejectsSalt reports whether an engine may have rejected a request for having a cache salt, as vLLM's V0 engine does.
func (e *Error) RejectsSalt() bool { return e.ClientFault() && strings.Contains(e.Message, saltField) }

// WithoutSalt returns an EngineBody with no cache salt.
func WithoutSalt(body []byte) []byte {
	return append(appendMembers(openObject(len(body)), view(body), func(name string) bool { return name != saltField }), '}')
}
