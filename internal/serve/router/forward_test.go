package router

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

func TestAPeerIsNotToldTheNameOfAnAPIKey(t *testing.T) {
	key, _ := auth.NewKey("search-team", auth.Chat)
	c := &call{apiKey: &key, request: &chat.Request{}, charge: &charge{}}
	forward := &action.Forward{}
	forward.Forward.Traits.Key = key.Name
	assert.NotContains(t, fmt.Sprintf("%+v", c.forwardMessage(forward)), key.Name)
}
