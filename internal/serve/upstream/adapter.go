package upstream

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/serve/chat"
)

// absentAdapter is a name that no engine has loaded.
const absentAdapter = "ebbgate-absent-adapter"

// AdapterNaming finds a way of asking for an adapter that the engine is seen to heed. Listing an adapter
// proves nothing: SGLang lists it by a name for which it serves the base model. With an error, asking later may tell more.
func (e *Engine) AdapterNaming(ctx context.Context, model, adapter string) (chat.AdapterNaming, error) {
	namings := []chat.AdapterNaming{chat.AdapterAsModel, chat.AdapterAfterModel}
	if e.madeBy(sgLang) {
		namings = namings[1:]
	}
	for _, naming := range namings {
		for _, endpoint := range []chat.Endpoint{chat.Chat, chat.Embeddings} {
			heeded, err := e.heeds(ctx, endpoint, naming, model, adapter)
			if err != nil {
				return chat.AdapterUnproved, err
			}
			if heeded {
				return naming, nil
			}
		}
	}
	return chat.AdapterUnproved, nil
}

// heeds reports whether the engine serves the adapter's name, and either rejects an absent one or answers it otherwise.
func (e *Engine) heeds(ctx context.Context, endpoint chat.Endpoint, naming chat.AdapterNaming, model, adapter string) (bool, error) {
	const tokens = 8
	ask := func(adapter string) (sample, error) {
		request := fields{"messages": []fields{ping}, "max_tokens": tokens}
		if endpoint == chat.Embeddings {
			request = fields{"input": "ping"}
		}
		for _, member := range naming.Members(model, adapter) {
			request[member.Name] = member.Value
		}
		return e.sample(ctx, endpoint, request)
	}
	loaded, err := ask(adapter)
	if !loaded.accepted {
		return false, err
	}
	absent, err := ask(absentAdapter)
	if err != nil || !absent.accepted || absent.output == loaded.output {
		return err == nil && !absent.accepted, err
	}
	again, err := ask(adapter) // a difference may be chance
	return again.output == loaded.output, err
}
