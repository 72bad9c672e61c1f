package load

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const (
	tagLength = 4
	// maxEventBytes bounds one line of a stream; a catch-up event holds a whole answer.
	maxEventBytes = 16 << 20
	readBytes     = 8 << 10
)

var (
	dataField    = []byte("data:")
	doneData     = []byte("[DONE]")
	contentField = []byte(`"content":`)
	errorField   = []byte(`"error":`)

	errCutShort = errors.New("the stream ended without [DONE]")
	errLongLine = errors.New("the stream has a line of over 16 MB")
)

// answer checks a streamed answer token by token. Token k is "L<k>.<tag> " or
// "S<k>.<tag> ". It scans bytes and does not decode JSON, as it runs a million
// times a second; tokens need no escapes, so any escape shows up as a garbled token.
type answer struct {
	result    *record.Request
	perTokenS float64
	// tag is set from the first token when engines choose it at random.
	tag    [tagLength]byte
	tagSet bool
	next   int
	// partial is the start of a token that an event ended in the middle of.
	partial []byte
	done    bool
}

var readBuffers = sync.Pool{New: func() any { return new([readBytes]byte) }}

// read follows the stream to its end. Tokens are timed by the read that brought them.
func (a *answer) read(body io.Reader, nowS func() float64) error {
	pooled, _ := readBuffers.Get().(*[readBytes]byte)
	defer readBuffers.Put(pooled)
	buffer, held := pooled[:], 0
	for {
		n, readErr := body.Read(buffer[held:])
		rest, err := a.lines(buffer[:held+n], nowS()-a.result.SentS)
		switch {
		case err != nil:
			return err
		case readErr != nil && a.done:
			return nil
		case errors.Is(readErr, io.EOF):
			return errCutShort
		case readErr != nil:
			return readErr
		case len(rest) >= maxEventBytes:
			return errLongLine
		case len(rest) == len(buffer):
			buffer = make([]byte, 2*len(buffer))
		}
		held = copy(buffer, rest)
	}
}

// lines takes the whole lines in data and returns the rest.
func (a *answer) lines(data []byte, afterS float64) (rest []byte, err error) {
	for {
		end := bytes.IndexByte(data, '\n')
		if end < 0 {
			return data, nil
		}
		if payload, ok := bytes.CutPrefix(data[:end], dataField); ok {
			if err := a.event(payload, afterS); err != nil {
				return nil, err
			}
		}
		data = data[end+1:]
	}
}

func (a *answer) event(payload []byte, afterS float64) error {
	if _, value, ok := bytes.Cut(payload, contentField); ok {
		if text, isString := bytes.CutPrefix(bytes.TrimLeft(value, " "), []byte{'"'}); isString {
			a.text(text[:max(0, bytes.IndexByte(text, '"'))], afterS)
		}
		return nil
	}
	if bytes.Contains(payload, errorField) {
		return errors.New(brief(payload))
	}
	if bytes.Equal(bytes.TrimSpace(payload), doneData) {
		a.done = true
		if len(a.partial) > 0 {
			a.result.Garbled++
		}
	}
	return nil
}

func (a *answer) text(text []byte, afterS float64) {
	if len(a.partial) > 0 {
		text, a.partial = append(a.partial, text...), nil
	}
	for len(text) > 0 {
		end := bytes.IndexByte(text, ' ')
		if end < 0 {
			a.partial = bytes.Clone(text)
			return
		}
		a.token(text[:end], afterS)
		text = text[end+1:]
	}
}

func (a *answer) token(token []byte, afterS float64) {
	r := a.result
	pool, k, tag, ok := parseToken(token)
	if ok && !a.tagSet {
		a.tag, a.tagSet = tag, true
	}
	if r.Tokens == 0 {
		r.Pool = pool
	}
	r.Add(afterS, a.perTokenS)
	switch {
	case !ok || tag != a.tag || a.done:
		r.Garbled++
		a.next++
		return
	case k < a.next:
		r.Repeated++
	default:
		r.Skipped += k - a.next
		a.next = k + 1
	}
	if pool != r.Pool {
		r.Foreign++
	}
}

func parseToken(token []byte) (pool fleet.Pool, k int, tag [tagLength]byte, ok bool) {
	const maxDigits = 9
	dot := len(token) - tagLength - 1
	if dot < 2 || dot > 1+maxDigits || token[dot] != '.' || (token[0] != 'L' && token[0] != 'S') {
		return pool, 0, tag, false
	}
	if token[0] == 'S' {
		pool = fleet.Small
	}
	for _, digit := range token[1:dot] {
		if digit < '0' || digit > '9' {
			return pool, 0, tag, false
		}
		k = 10*k + int(digit-'0')
	}
	return pool, k, [tagLength]byte(token[dot+1:]), true
}

// brief keeps enough of an error's body to name its cause.
func brief(body []byte) string {
	const most = 300
	return string(bytes.TrimSpace(body[:min(len(body), most)]))
}
