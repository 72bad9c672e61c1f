package api

import (
	"context"
	"net/http"
	"strconv"
	"time"
)

// WaitedHeader gives the milliseconds since a change was first tried. A command's baseline and deadline count from then,
// however long it has waited for a leader. It is an age, so that no two clocks need agree.
const WaitedHeader = "Ebbgate-Waited-Ms"

type firstTryKey struct{}

// withFirstTry notes when a call began, for the requests that it makes.
func withFirstTry(ctx context.Context, at time.Time) context.Context {
	return context.WithValue(ctx, firstTryKey{}, at)
}

// tellWait sets the header, if the request's context has a first try.
func tellWait(r *http.Request) {
	if at, known := r.Context().Value(firstTryKey{}).(time.Time); known {
		r.Header.Set(WaitedHeader, strconv.FormatInt(time.Since(at).Milliseconds(), 10))
	}
}

// waited reads WaitedHeader. It returns at most a minute, which bounds the age of a baseline.
func waited(r *http.Request) time.Duration {
	ms, _ := strconv.ParseUint(r.Header.Get(WaitedHeader), 10, 32) // Without it, this is the first try.
	return min(time.Duration(ms)*time.Millisecond, time.Minute)
}
