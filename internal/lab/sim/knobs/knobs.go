// Package knobs carries a drill's calls to the simulator's processes: a JSON
// body one way, and nothing or an error the other.
package knobs

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

const maxBytes = 4 << 10

// Join adds a path to a base URL.
func Join(base, path string) string { return strings.TrimRight(base, "/") + "/" + path }

// Handler serves a call. An error is the caller's fault.
func Handler[Call any](do func(Call) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBytes))
		decoder.DisallowUnknownFields()
		var call Call
		err := decoder.Decode(&call)
		if err == nil {
			err = do(call)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	})
}

// Post makes a call.
func Post(ctx context.Context, url string, call any) error {
	body, err := json.Marshal(call)
	if err != nil {
		return err
	}
	return exchange(ctx, http.MethodPost, url, body, nil)
}

// Get reads a JSON value.
func Get(ctx context.Context, url string, into any) error {
	return exchange(ctx, http.MethodGet, url, nil, into)
}

func exchange(ctx context.Context, method, url string, body []byte, into any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if into != nil && response.StatusCode == http.StatusOK {
		return json.NewDecoder(io.LimitReader(response.Body, maxBytes)).Decode(into)
	}
	if into != nil || response.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxBytes)) // the status is enough without it
		return fmt.Errorf("%s: %s: %s", url, response.Status, bytes.TrimSpace(reason))
	}
	return nil
}
