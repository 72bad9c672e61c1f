package upstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
)

// SGLang's answers do not name their model, so only the list on a request's own connection vouches for one. A proxy of HTTP may send the two
// to different servers, and need leave no trace in either. But it must read each request, and so answers one that cannot be read itself.

// uvicornsRejection is what SGLang's own web server says to such a request.
const uvicornsRejection = "Invalid HTTP request received"

// proxyName matches the Server header of common proxies.
var proxyName = regexp.MustCompile(`(?i)nginx|openresty|envoy|caddy|apache|kong|cloudflare|varnish|squid`)

var errProxied = errors.New("it is SGLang behind an HTTP proxy, which could give its requests to another model unseen: " +
	"use the engine's own address, or start the gate with --trust-engine-proxy if that proxy leads to only this engine")

// CheckUnproxied returns an error if the engine is SGLang, and a proxy names itself, or anything before its Python server reads HTTP.
// Call Models first.
func (e *Engine) CheckUnproxied(ctx context.Context) error {
	if !e.madeBy(sgLang) {
		return nil
	}
	response, err := e.send(ctx, http.MethodGet, "/v1/models", fromAnOrigin(), nil)
	if err != nil {
		return fmt.Errorf("GET /v1/models: %w", err)
	}
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxReplyBytes)) // only its header matters
	response.Body.Close()
	if response.Header.Get("Via") != "" || proxyName.MatchString(response.Header.Get("Server")) {
		return errProxied
	}
	// That server allows every origin, which shows even where a proxy renames it. It runs on uvicorn, unless it is set to speak HTTP/2.
	if !allowsOrigin(response) || response.Header.Get("Server") == "granian" {
		return nil
	}
	for _, direct := range []func(context.Context, *conn) bool{rejectsAsUvicorn, e.allowsOriginWithNoPath} {
		c, err := e.transport.dial(ctx)
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, c.close)
		passed := direct(ctx, c)
		stop()
		if c.close(); !passed {
			return errProxied
		}
	}
	return nil
}

func fromAnOrigin() http.Header { return http.Header{"Origin": {"http://ebbgate.invalid"}} }

func allowsOrigin(response *http.Response) bool {
	return response.Header.Get("Access-Control-Allow-Origin") != ""
}

func rejectsAsUvicorn(_ context.Context, c *conn) bool {
	_, _ = io.WriteString(c.stream, "? Ebbgate looks for a proxy\r\n\r\n") // Traefik waits for more of a shorter line. If this fails, no reply comes.
	reply, _ := io.ReadAll(io.LimitReader(c.stream, maxHeaderBytes))
	return strings.Contains(string(reply), uvicornsRejection)
}

// allowsOriginWithNoPath finds a proxy that runs on uvicorn too. None of its routes takes a request for "*", so it gives its own 404.
func (e *Engine) allowsOriginWithNoPath(ctx context.Context, c *conn) bool {
	request, err := e.newRequest(ctx, http.MethodGet, "", fromAnOrigin(), nil)
	if err != nil {
		return false
	}
	request.URL.Opaque = "*"
	response, _, err := e.transport.exchange(c, request) //nolint:bodyclose // the caller closes the connection
	return err == nil && allowsOrigin(response)
}
