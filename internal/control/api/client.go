package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/ebbgate/ebbgate/internal/base/socket"
	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Client calls the control API through whichever controller answers. Its
// errors are *Error. It is safe for concurrent use.
type Client struct {
	// Patience is how long a call goes on trying while no controller has a leader.
	Patience time.Duration

	urls      []string
	token     string
	http      *http.Client
	preferred atomic.Int64
}

// NewClient returns a client of the controllers at urls. httpClient may be nil.
func NewClient(urls []string, token string, httpClient *http.Client) *Client {
	if httpClient == nil {
		httpClient = &http.Client{Transport: socket.PollingTransport()}
	}
	return &Client{Patience: 10 * time.Second, urls: urls, token: token, http: httpClient}
}

// Curtail records a command. Repeat is set if an earlier call had recorded it.
func (c *Client) Curtail(ctx context.Context, request command.Request) (result command.Result, err error) {
	status, err := c.change(ctx, http.MethodPost, "/v1/curtailments", request, &result.Command)
	result.Repeat = status == http.StatusOK
	return result, err
}

// Release ends a command, or cancels one that has not started.
func (c *Client) Release(ctx context.Context, id string) (command.Command, error) {
	return change[command.Command](ctx, c, http.MethodDelete, "/v1/curtailments/"+url.PathEscape(id), nil)
}

// Command reads one command.
func (c *Client) Command(ctx context.Context, id string) (command.Command, error) {
	return call[command.Command](ctx, c, http.MethodGet, "/v1/curtailments/"+url.PathEscape(id), nil)
}

// Commands reads all commands, oldest first.
func (c *Client) Commands(ctx context.Context) ([]command.Command, error) {
	reply, err := call[Curtailments](ctx, c, http.MethodGet, "/v1/curtailments", nil)
	return reply.Curtailments, err
}

// Status reads the site's status from a confirmed leader.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// Cordon adds a cordon. Unless absent is set, it must select a machine that has joined.
func (c *Client) Cordon(ctx context.Context, cordon command.Cordon, absent bool) (Cordons, error) {
	return change[Cordons](ctx, c, http.MethodPost, fmt.Sprintf("/v1/cordons?absent=%t", absent), cordon)
}

// Uncordon removes a cordon.
func (c *Client) Uncordon(ctx context.Context, selector command.Selector) (Cordons, error) {
	return change[Cordons](ctx, c, http.MethodDelete, "/v1/cordons/"+url.PathEscape(string(selector)), nil)
}

// Cordons reads the cordons.
func (c *Client) Cordons(ctx context.Context) (Cordons, error) {
	return call[Cordons](ctx, c, http.MethodGet, "/v1/cordons", nil)
}

func call[Reply any](ctx context.Context, c *Client, method, path string, request any) (reply Reply, err error) {
	_, err = c.do(ctx, message{method: method, path: path, request: request}, &reply)
	return reply, err
}
