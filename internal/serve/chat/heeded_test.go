package chat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAFormOfOutputThatTheEngineWouldIgnoreIsRejected(t *testing.T) {
	const ignored = `,"structured_outputs":{"regex":"a"}`
	with := settings
	with.Ignored = []string{"structured_outputs", chat.ModalitiesField}
	for members, rejected := range map[string]bool{
		ignored: true, `,"modalities":["text","audio"]`: true, `,"modalities":["text"]`: false, `,"structured_outputs":null`: false, `,"structured_outputs":{}`: false,
		ignored + `,"guided_regex":"a"`: false, ignored + `,"response_format":{"type":"json_object"}`: false, ignored + `,"response_format":{"type":"text"}`: true,
	} {
		_, err := chat.NewAnswer(parse(t, body(members)), with, chat.Progress{})
		assert.Equal(t, rejected, err != nil, members)
	}
}
