package chat

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
)

// The headers with which a client resumes.
const (
	HeaderIdempotencyKey = "Idempotency-Key"
	HeaderLastEventID    = "Last-Event-ID"
	// HeaderRepeat says that an earlier try got no answer and may have started work, so that a refusal would be of no use.
	HeaderRepeat = "Ebbgate-Repeat"
	// HeaderBusy, on a 429, says that this router is short of CPU, memory or network, and another may have room.
	HeaderBusy = "Ebbgate-Busy"
	// HeaderRevision names the revision that gives an answer.
	HeaderRevision = "Ebbgate-Revision"
)

const (
	markVersion  = "e1"
	maxMarkBytes = 2048
	// maxRestarts stops a request whose thinking brings engines down from going round the fleet.
	maxRestarts = 8
	// maxBytesPerToken is twice what prose has.
	maxBytesPerToken = 8
	// finalFlag shares a number of the mark with the names of the reasoning.
	finalFlag = 4
)

// Stage says which part of its answer an event belongs to.
type Stage byte

// The stages, in the order in which an answer may pass through them.
const (
	StageText     Stage = 't' // reasoning or free text
	StageHeld     Stage = 'h' // inside a tail that was held back, and is sent at once
	StageUnheld   Stage = 'u' // inside a tail that the key chose to stream
	StageFinished Stage = 'f' // every choice has its finish reason
	StageCounted  Stage = 'c' // usage has been sent too
)

// Origin is what stays the same throughout an answer, wherever it is continued.
type Origin struct {
	ID       string
	Created  int64
	Pool     fleet.Pool
	Model    string
	Revision string
	// PromptTokens is the first engine's own count, or 0 if it gave none.
	PromptTokens int
	// PromptSum is the checksum of those tokens' ids, or 0 if that engine did not name them.
	PromptSum uint32 `cbor:",omitempty"`
}

// Handle tells routers which run wrote an event. This package only carries it. The zero Handle is none.
type Handle [12]byte

// Position is a point in an answer.
type Position struct {
	Stage     Stage
	Tokens    int
	TextBytes int
	// UnsureTokens may have been made up to here beyond Tokens. The usage leaves them out, and the cap counts them.
	UnsureTokens int
	// ids covers all of those tokens, on an engine that names them.
	ids idSums
	// unshown are the tags among them that came with no text.
	unshown unshownList
	// Sum is a checksum of the text and the tail before this point. It tells two sampled runs apart.
	Sum uint32
	// ReasoningBytes and ReasoningSum are of the reasoning since the last of its Restarts.
	ReasoningBytes, Restarts int
	ReasoningSum             uint32
	// ReasoningTokens is how many of the Tokens were reasoning, shown or hidden.
	ReasoningTokens int
	// named says which of reasoningFields the reasoning came in, so that a later run can replay it in the same.
	named [2]bool
	// inFinal is set if the text is known to be a final message, which no call can follow.
	inFinal bool
}

// thought reports whether there was reasoning before this point, shown or hidden.
func (p Position) thought() bool { return p.ReasoningBytes > 0 || p.ReasoningTokens > 0 }

// Progress is how much of an answer its client has. The zero value is none.
// Its mark, which is also an event's id, holds all of it but the text.
type Progress struct {
	Origin
	Position
	Handle Handle
	// Text is the content, after the reasoning if that is known.
	Text string
}

func (p Progress) content() string   { return p.Text[max(0, len(p.Text)-p.TextBytes):] }
func (p Progress) reasoning() string { return p.Text[:max(0, len(p.Text)-p.TextBytes)] }

// HasTextAfterReasoning reports whether both are known. Such reasoning can no longer start again.
func (p Progress) HasTextAfterReasoning() bool { return p.reasoning() != "" && !blank(p.content()) }

// Started reports whether the client has any event, which binds the answer to its Origin.
func (p Progress) Started() bool { return p.Stage != 0 }

// Finished reports whether the client has all that an engine would produce.
func (p Progress) Finished() bool { return p.Stage == StageFinished || p.Stage == StageCounted }

// VouchedTokens is Tokens, held to what the Text bears out. A client can edit an event id, but a new engine reads only the text.
func (p Progress) VouchedTokens() int {
	return min(max(p.Tokens, len(p.Text)/maxBytesPerToken), len(p.Text))
}

// CheckContinuable returns why a new engine run cannot carry on from here, or nil.
func (p Progress) CheckContinuable() *Error {
	switch {
	case p.Stage == StageHeld || p.Stage == StageUnheld:
		return Failed("the instance failed inside output that cannot be continued " +
			"(a tool call, a schema-bound answer or several choices): send the request again")
	case p.Stage == StageText && len(p.Text) < p.TextBytes:
		return Failed("the instance that held the answer has failed: to continue it, "+
			"send the content received so far in %s", ReceivedField)
	case p.Stage == StageText && p.TextBytes == 0 && p.Restarts >= maxRestarts:
		return Failed("the answer's reasoning has started again %d times, and failed each time", p.Restarts)
	}
	return nil
}

// ParseProgress reads a mark (an event id, or Output.Mark) and the text up to it: the content, which any reasoning
// may come before. Either may be empty, but text needs its mark. Reasoning that does not match is left out.
func ParseProgress(mark, text string) (Progress, *Error) {
	if mark == "" {
		if text != "" {
			return Progress{}, Invalid(ReceivedField, "%s needs the %s header", ReceivedField, HeaderLastEventID)
		}
		return Progress{}, nil
	}
	progress, err := parseMark(mark)
	if err != nil {
		return Progress{}, Invalid("", "%s is not the id of an Ebbgate event: %v", HeaderLastEventID, err)
	}
	if progress.Stage != StageText || text == "" {
		return progress, nil
	}
	start := len(text) - progress.TextBytes
	thought := progress.ReasoningBytes > 0 || progress.Restarts > 0
	if start < 0 || start > 0 && !thought || checksum(0, []byte(text[start:])) != progress.Sum {
		return Progress{}, Invalid(ReceivedField, "%s (%d bytes) is not the content up to %s (%d bytes)",
			ReceivedField, len(text), HeaderLastEventID, progress.TextBytes)
	}
	earlier := start - progress.ReasoningBytes
	if earlier >= 0 && checksum(0, []byte(text[earlier:start])) == progress.ReasoningSum {
		start = earlier
	}
	progress.Text = text[start:]
	return progress, nil
}

// StageOf returns the stage of a mark without parsing the rest, or 0 if it is no mark.
func StageOf(mark []byte) Stage {
	if len(mark) <= len(markVersion) || string(mark[:len(markVersion)]) != markVersion {
		return 0
	}
	return Stage(mark[len(markVersion)])
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(sum uint32, more []byte) uint32 { return crc32.Update(sum, castagnoli, more) }

// appendMark writes e1<stage>.<tokens>.<text bytes>.<sum>.<origin>, and if any is set .<bytes>.<sum>.<restarts>.<tokens>.<names>.<unsure>.<id sums>.<tag sum>.<unshown>.
func appendMark(mark []byte, at Position, origin []byte) []byte {
	mark = append(append(mark, markVersion...), byte(at.Stage), '.')
	mark = append(strconv.AppendInt(mark, int64(at.Tokens), 10), '.')
	mark = append(strconv.AppendInt(mark, int64(at.TextBytes), 10), '.')
	mark = append(strconv.AppendUint(mark, uint64(at.Sum), 10), '.')
	mark = append(mark, origin...)
	if at.ReasoningBytes > 0 || at.Restarts > 0 || at.ReasoningTokens > 0 || at.UnsureTokens > 0 || at.ids != (idSums{}) {
		var names int64
		for which, named := range at.named {
			if named {
				names |= 1 << which
			}
		}
		if at.inFinal {
			names |= finalFlag
		}
		numbers := [...]int64{
			int64(at.ReasoningBytes), int64(at.ReasoningSum), int64(at.Restarts), int64(at.ReasoningTokens), names,
			int64(at.UnsureTokens), int64(at.ids.thought), int64(at.ids.rest),
		}
		for _, number := range numbers {
			mark = strconv.AppendInt(append(mark, '.'), number, 10)
		}
		if at.ids.tags != 0 {
			mark = strconv.AppendUint(append(mark, '.'), uint64(at.ids.tags), 10)
		}
		if at.unshown != "" {
			mark = append(append(mark, '.'), at.unshown...)
		}
	}
	return mark
}

const originFormat = "%q %d %s %q %q %d"

// encode puts the handle and the prompt's checksum after the last field. Each follows a space.
func (o Origin) encode(handle Handle) []byte {
	plain := fmt.Appendf(nil, originFormat, strings.TrimPrefix(o.ID, idPrefix), o.Created, o.Pool, o.Model, o.Revision, o.PromptTokens)
	if handle != (Handle{}) {
		plain = append(append(plain, ' '), handle[:]...)
	}
	if o.PromptSum != 0 {
		plain = binary.BigEndian.AppendUint32(append(plain, ' '), o.PromptSum)
	}
	return base64.RawURLEncoding.AppendEncode(nil, plain)
}

func (p *Progress) readAfterOrigin(rest []byte) {
	if len(rest) > len(p.Handle) {
		p.Handle, rest = Handle(rest[1:]), rest[1+len(p.Handle):]
	}
	if len(rest) > crc32.Size {
		p.PromptSum = binary.BigEndian.Uint32(rest[1:])
	}
}

func parseMark(mark string) (Progress, error) {
	var p Progress
	if len(mark) > maxMarkBytes {
		return p, errors.New("it is too long")
	}
	if strings.ContainsFunc(mark, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return p, errors.New("it has a character that no id has")
	}
	var encoded string
	if _, err := fmt.Sscanf(mark, markVersion+"%c.%d.%d.%d.%s", &p.Stage, &p.Tokens, &p.TextBytes, &p.Sum, &encoded); err != nil {
		return p, errors.New("it has another form")
	}
	encoded, reasoning, thought := strings.Cut(encoded, ".")
	plain, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil && thought {
		var names uint8
		if at := strings.IndexByte(reasoning, '_'); at >= 0 {
			reasoning, p.unshown = strings.TrimSuffix(reasoning[:at], "."), unshownList(reasoning[at:])
		}
		_, err = fmt.Sscanf(reasoning+".0", "%d.%d.%d.%d.%d.%d.%d.%d.%d", // the sum of tags may be left out
			&p.ReasoningBytes, &p.ReasoningSum, &p.Restarts, &p.ReasoningTokens, &names, &p.UnsureTokens, &p.ids.thought, &p.ids.rest, &p.ids.tags)
		p.named, p.inFinal = [2]bool{names&1 != 0, names&2 != 0}, names&finalFlag != 0
	}
	if err == nil {
		fields := bytes.NewReader(plain)
		_, err = fmt.Fscanf(fields, originFormat, &p.ID, &p.Created, &p.Pool, &p.Model, &p.Revision, &p.PromptTokens)
		p.readAfterOrigin(plain[len(plain)-fields.Len():])
	}
	if err != nil || p.Pool == "" || !utf8.ValidString(p.ID+string(p.Pool)+p.Model+p.Revision) {
		return p, errors.New("it is cut short or altered")
	}
	p.ID = idPrefix + p.ID
	known := p.Stage == StageText || p.Stage == StageHeld || p.Stage == StageUnheld || p.Finished()
	if !known || min(p.Tokens, p.TextBytes, p.PromptTokens, p.ReasoningBytes, p.Restarts, p.ReasoningTokens, p.UnsureTokens) < 0 ||
		max(p.Tokens, p.TextBytes, p.PromptTokens, p.ReasoningBytes, p.ReasoningTokens, p.UnsureTokens) > math.MaxInt32 {
		return p, errors.New("a value is out of range")
	}
	return p, nil
}
