package chat

import (
	"cmp"
	"net/http"
)

// An embedding is taken to have as many dimensions as the largest common models give, unless the request says otherwise.
const (
	assumedDimensions = 4096
	floatBytes        = 22
	base64Bytes       = 6
)

// ReplyBytes is about the most that the engine's reply will hold, if the request alone tells. Otherwise it is 0.
func (r *Request) ReplyBytes() int {
	if r.Endpoint != Embeddings {
		return 0
	}
	root := view(r.Body)
	_, inputs, _ := readTexts(root.Get("input"), "input") // Parse has checked it
	dimensions := min(cmp.Or(tokenCount(root.Get("dimensions")), assumedDimensions), 16*assumedDimensions)
	if root.Get("encoding_format").Str == "base64" {
		return inputs * dimensions * base64Bytes
	}
	return inputs * dimensions * floatBytes
}

// ReplyTooLarge returns the error for a request whose reply cannot be held. Another instance would give the same.
func ReplyTooLarge(limitBytes int) *Error {
	return Errorf(http.StatusRequestEntityTooLarge, "answer_too_large", "the answer is larger than the limit of %d MiB: "+
		"ask for fewer inputs or logprobs, or for embeddings in base64", limitBytes>>20)
}
