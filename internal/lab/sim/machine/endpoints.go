package machine

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

const (
	completionTokens    = 16
	embeddingDimensions = 16
)

// answerSoFar is the simulator's own tokens at the end of a prompt, which it goes on from.
var answerSoFar = regexp.MustCompile(`[LSA]0\.[0-9a-f]{4} (?:[LSA]\d+\.[0-9a-f]{4} )*$`)

// texts reads a string, a list of token ids, or a list of either.
func texts(raw []byte) (all []string) {
	list := gjson.ParseBytes(raw).Array()
	if len(list) > 0 && list[0].Type == gjson.Number {
		return []string{strings.Repeat(" ", bytesPerToken*len(list))}
	}
	for _, item := range list {
		if item.IsArray() {
			all = append(all, texts([]byte(item.Raw))...)
		} else {
			all = append(all, item.Str)
		}
	}
	return all
}

// asChat puts a completion or an embedding as the chat request that costs the same.
func (r *chatRequest) asChat(path string) error {
	r.completes = strings.HasSuffix(path, "/v1/completions")
	switch {
	case r.completes:
		r.inputs = texts(r.Prompt)
	case strings.HasSuffix(path, "/v1/embeddings"):
		r.inputs, r.MaxTokens = texts(r.Input), new(1)
	default:
		return nil
	}
	if len(r.inputs) == 0 {
		return errors.New("the prompt or input must not be empty")
	}
	prompt := strings.Join(r.inputs, "")
	given := answerSoFar.FindString(prompt)
	r.Messages = []message{{Role: "user", Text: text(strings.TrimSuffix(prompt, given))}, {Role: "assistant", Text: text(given)}}
	r.ContinueFinalMessage, r.AddGenerationPrompt = true, new(false)
	if r.MaxTokens == nil {
		r.MaxTokens = new(completionTokens)
	}
	if r.completes {
		choices := len(r.inputs)
		if r.N != nil {
			choices *= *r.N
		}
		r.N = &choices
	}
	return nil
}

// serveEmbeddings gives each input a unit vector that depends on it and on the model.
func (i *instance) serveEmbeddings(w http.ResponseWriter, r *http.Request) {
	request, a, status, err := i.prepare(w, r)
	var j *job
	if err == nil {
		j, status, err = i.start(a, r.Header)
	}
	if err != nil {
		writeError(w, status, err)
		return
	}
	defer i.stop(a, j, record.Abort)
	for j.wait(); !j.finished(); {
		j.wait()
	}
	i.stop(a, j, record.End)
	data := make([]map[string]any, len(request.inputs))
	for index, input := range request.inputs {
		dice := rand.New(rand.NewPCG(xxhash.Sum64String(input), xxhash.Sum64String(i.physics.Name)))
		vector := make([]float32, embeddingDimensions)
		for n := range vector {
			vector[n] = float32(math.Copysign(1/math.Sqrt(embeddingDimensions), dice.NormFloat64()))
		}
		data[index] = map[string]any{"object": "embedding", "index": index, "embedding": vector}
		if request.EncodingFormat == "base64" {
			data[index]["embedding"], _ = binary.Append(nil, binary.LittleEndian, vector) // its size is fixed
		}
	}
	writeJSON(w, http.StatusOK, map[string]any{
		"object": "list", "model": i.physics.Name, "data": data,
		"usage": map[string]int{"prompt_tokens": a.promptTokens, "total_tokens": a.promptTokens},
	})
}
