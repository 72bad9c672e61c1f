package chat

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
)

// A stream's text does not show which tokens the model made: vLLM skips special tokens, and a word can be spelt in several ways.
// So the gate asks vLLM for the ids, and each event's mark has their checksums. After a move, those prove or disprove that
// the client's text, tokenized again, is what the first engine made.

// idSums are checksums of the ids of the first choice's tokens.
type idSums struct {
	// thought covers those up to the first tag that closes reasoning, and is 0 until then. rest covers all the others.
	thought, rest uint32
	// tags covers the Tags that another token has followed, and is 0 if the engine's are not known. lastTags covers them all, if any came since.
	// A model that lacks those last writes them again.
	tags, lastTags uint32
}

func mixID(sum uint32, id int64) uint32 {
	var pair [8]byte
	binary.LittleEndian.PutUint64(pair[:], uint64(sum)<<32|uint64(uint32(id)))
	return uint32(xxhash.Sum64(pair[:]))
}

func (s idSums) with(id int64, tags *Tokenizer) idSums {
	if s.rest = mixID(s.rest, id); s.thought == 0 && tags.Close.Text != "" && id == tags.Close.ID {
		s.thought, s.rest = s.rest, 0
	}
	return s.withTag(id, tags)
}

func (s idSums) withTag(id int64, tags *Tokenizer) idSums {
	if len(tags.Tags) == 0 {
		return s
	}
	all := cmp.Or(s.lastTags, s.tags, 1)
	if _, isTag := tags.Tags[id]; isTag {
		s.tags, s.lastTags = max(s.tags, 1), mixID(all, id)
	} else {
		s.tags, s.lastTags = all, 0
	}
	return s
}

// sumIDs takes a JSON array without its brackets.
func sumIDs(ids string, tags *Tokenizer) (sums idSums) {
	for _, id := range gjson.Parse("[" + ids + "]").ForEach {
		sums = sums.with(id.Int(), tags)
	}
	return sums
}

// sumPrompt returns the checksum of a list of ids, which is never 0.
func sumPrompt(ids gjson.Result) uint32 {
	return max(sumIDs(strings.Trim(ids.Raw, "[]"), &Tokenizer{}).rest, 1)
}

// asksForIDs reports whether the gate adds return_token_ids. With that field vLLM would not echo a completion's prompt.
// A reply needs them only in a reread, and to show whether a choice was cut off in a call.
func (a *Answer) asksForIDs() bool {
	r := a.request
	return a.settings.Tokenizer.Proved && (r.Stream || r.Tools && r.Choices > 1 || a.mayStopInCalls()) && !r.wantsIDs && (!r.echoes || r.Endpoint != Completions)
}

// takeIDs keeps the ids of an event's tokens for recordIDs. It returns the event without the ids that only the gate asked for.
func (a *Answer) takeIDs(event []byte) []byte {
	if !a.asksForIDs() && !a.request.wantsIDs {
		return event
	}
	if a.at.Stage == 0 && a.origin.PromptSum == 0 && a.request.Stream {
		if prompt := view(event).Get("prompt_token_ids"); prompt.IsArray() {
			a.origin.PromptSum = sumPrompt(prompt)
		}
	}
	if !a.request.Stream {
		a.noteStoppedCalls(event)
		a.replyTokens = nil
		for _, choice := range slices.Backward(view(event).Get("choices").Array()) { // so that the earlier ones keep their places
			a.replyTokens = slices.Insert(a.replyTokens, 0, int(choice.Get("token_ids.#").Int()))
			if !a.request.wantsIDs {
				event = withNull(event, choice.Get("token_ids"))
			}
		}
	}
	ids := view(event).Get("choices.0.token_ids")
	a.chunkIDs = append(a.chunkIDs[:0], ids.Raw...)
	if a.request.wantsIDs {
		return event
	}
	event = withNull(event, ids)
	if a.tokensHere == 0 { // A completion has these in its choice, where they stay: 0.10.2 sends them there unasked.
		event = withNull(event, view(event).Get("prompt_token_ids"))
	}
	return event
}

func withNull(event []byte, list gjson.Result) []byte {
	if !list.IsArray() {
		return event
	}
	return slices.Concat(event[:list.Index], []byte("null"), event[list.Index+len(list.Raw):])
}

// recordIDs adds the first choice's last step to the sums.
//
// vLLM 0.10.2 gives no ids for a step that a parser swallows. Each such token is recorded as a thinking tag. The sums then
// agree only if it lay just where the reasoning began or ended, and there a parser swallows nothing else.
func (a *Answer) recordIDs() {
	const mostUnnamed = 3 // more than the tags can explain
	if !a.settings.Tokenizer.Proved {
		return
	}
	tags, ids := &a.settings.Tokenizer, view(a.chunkIDs)
	for range min(a.stepTokens-int(ids.Get("#").Int()), mostUnnamed) {
		tag := tags.Close
		if a.madeIDs == (idSums{}) {
			tag = tags.Open
		}
		a.madeIDs = a.madeIDs.with(tag.ID, tags)
	}
	if a.swallowedTokens = 0; ids.IsArray() {
		a.swallowedTokens = a.stepTokens - int(ids.Get("#").Int())
		for _, id := range ids.ForEach {
			a.madeIDs = a.madeIDs.with(id.Int(), tags)
		}
	}
	a.textIDs = a.madeIDs
}

// onlyCarriesIDs reports whether a chunk is of a step that a parser swallowed. Releases after 0.10.2 send those only if asked for ids.
func (a *Answer) onlyCarriesIDs(c *chunk) bool {
	return a.asksForIDs() && !c.items[0].produced() && !c.items[0].finishes && gjson.Get(c.choices, "0.delta").Raw == "{}"
}
