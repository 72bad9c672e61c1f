package chat

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
)

// MaxReplyBytes bounds an engine's reply that is not streamed, such as a batch of embeddings.
const MaxReplyBytes = 4 * MaxAnswerBytes

// maxRepeatBytes gives a resuming client room for the text that it returns, however large its request was.
const maxRepeatBytes = MaxBodyBytes + 1<<20

// BodyLimit is the most bytes that a request's body may have.
func BodyLimit(r *http.Request) int64 {
	if r.Header.Get(HeaderLastEventID) != "" {
		return maxRepeatBytes
	}
	return MaxBodyBytes
}

// Decompress makes a request's body read as plain text, of unknown length if it was compressed. It reads nothing yet.
func Decompress(w http.ResponseWriter, r *http.Request) *Error {
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
	case "gzip", "x-gzip":
		r.Body = &gzipBody{ReadCloser: http.MaxBytesReader(w, r.Body, BodyLimit(r))}
		r.ContentLength = -1
		r.Header.Del("Content-Encoding")
	default:
		return Errorf(http.StatusUnsupportedMediaType, "unsupported_encoding",
			"Content-Encoding %.20q is not supported: send plain JSON or gzip", encoding)
	}
	return nil
}

type gzipBody struct {
	io.ReadCloser
	plain *gzip.Reader
}

func (b *gzipBody) Read(into []byte) (n int, err error) {
	if b.plain == nil {
		b.plain, err = gzip.NewReader(b.ReadCloser)
		if err != nil {
			return 0, err
		}
	}
	return b.plain.Read(into)
}

// ReadBody reads a body of at most BodyLimit. It allocates the declared length at once, so the caller must have room for that.
func ReadBody(w http.ResponseWriter, r *http.Request) ([]byte, *Error) {
	if r.ContentLength > BodyLimit(r) {
		return nil, tooLarge()
	}
	var body bytes.Buffer
	body.Grow(int(r.ContentLength) + bytes.MinRead)
	if _, err := io.Copy(&body, http.MaxBytesReader(w, r.Body, BodyLimit(r))); err != nil {
		if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
			return nil, tooLarge()
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, Errorf(http.StatusRequestTimeout, "request_timeout",
				"the request body came too slowly, or stopped, after %d bytes", body.Len())
		}
		return nil, Invalid("", "the request body cannot be read to its end: %v", err)
	}
	return body.Bytes(), nil
}

func tooLarge() *Error {
	return Errorf(http.StatusRequestEntityTooLarge, "request_too_large",
		"the request body is larger than the limit of %d MiB", MaxBodyBytes>>20)
}
