package openadr

import (
	"context"
	"sync"
	"time"
)

// lookupPatience is the longest that a poll waits for single objects. A slower answer serves a later poll.
const lookupPatience = 500 * time.Millisecond

// lookups asks the VTN for objects by id, beside the polls, so that a slow one holds up no call.
type lookups[T any] struct {
	fetch    func(ctx context.Context, id string) (T, error)
	inFlight map[string]chan answer[T]
}

type answer[T any] struct {
	value T
	err   error
}

// ask returns the answers that have come for the ids. It forgets the questions about any others.
func (l *lookups[T]) ask(ctx context.Context, ids []string) map[string]answer[T] {
	inFlight := map[string]chan answer[T]{}
	places := make(chan struct{}, pagesAtOnce)
	var begun sync.WaitGroup
	for _, id := range ids {
		if inFlight[id] = l.inFlight[id]; inFlight[id] != nil {
			continue
		}
		reply := make(chan answer[T], 1)
		inFlight[id] = reply
		begun.Go(func() {
			places <- struct{}{}
			value, err := l.fetch(ctx, id)
			<-places
			reply <- answer[T]{value, err}
		})
	}
	waiting, stop := context.WithTimeout(ctx, lookupPatience)
	go func() {
		begun.Wait()
		stop()
	}()
	<-waiting.Done()
	answers := map[string]answer[T]{}
	for id, reply := range inFlight {
		select {
		case answers[id] = <-reply:
			delete(inFlight, id)
		default:
		}
	}
	l.inFlight = inFlight
	return answers
}
