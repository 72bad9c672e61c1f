package upstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// SGLang's answers do not name their model, so only the list on a request's own connection vouches for one. A proxy of HTTP may send the two
// to different servers, and need leave no trace in either. But it must read each request, and so answers one that cannot be read itself.

// uvicornsRejection is what SGLang's own web server says to such a request.
const uvicornsRejection = "Invalid HTTP request received"

var errProxied = errors.New("it is SGLang behind an HTTP proxy, which could give its requests to another model unseen: " +
	"use the engine's own address, or start the gate with --trust-engine-proxy if that proxy leads to only this engine")

// CheckUnproxied returns an error if the engine is SGLang's Python server, and anything before it reads HTTP. Call Models first.
func (e *Engine) CheckUnproxied(ctx context.Context) error {
	if !e.madeBy(sgLang) {
		return nil
	}
	response, err := e.send(ctx, http.MethodGet, "/v1/models", http.Header{"Origin": {"http://ebbgate.invalid"}}, nil)
	if err != nil {
		return fmt.Errorf("GET /v1/models: %w", err)
	}
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxReplyBytes)) // only its header matters
	response.Body.Close()
	// That server allows every origin, which shows even where a proxy renames it. It runs on uvicorn, unless it is set to speak HTTP/2.
	if response.Header.Get("Access-Control-Allow-Origin") == "" || response.Header.Get("Server") == "granian" {
		return nil
	}
	c, err := e.transport.dial(ctx)
	if err != nil {
		return err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	_, _ = io.WriteString(c.stream, "? Ebbgate looks for a proxy\r\n\r\n") // Traefik waits for more of a shorter line. If this fails, no reply comes.
	reply, _ := io.ReadAll(io.LimitReader(c.stream, maxHeaderBytes))
	if !strings.Contains(string(reply), uvicornsRejection) {
		return errProxied
	}
	return nil
}
