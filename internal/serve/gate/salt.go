package gate

import (
	"context"
	"errors"

	core "github.com/ebbgate/ebbgate/internal/core/run"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/upstream"
)

// startCall is Engine.Start, but does not let a cache salt that the gate has added fail the request.
// Nothing is remembered of such a rejection but for status, since a client could provoke one to have others' salts left out.
func (r *run) startCall(ctx context.Context, call upstream.Call) (*upstream.Stream, error) {
	call.ForClient = true
	stream, err := r.engine.Start(ctx, call)
	if told, answered := errors.AsType[*chat.Error](err); !answered || !r.addedSalt || !told.RejectsSalt() {
		return stream, err
	}
	call.Body = chat.WithoutSalt(call.Body)
	if stream, err = r.engine.Start(ctx, call); err == nil {
		r.in.update(func(now core.Now) { r.in.symptoms.noSaltUntilS = now.AwakeS + misconfiguredS })
	}
	return stream, err
}
