package api

import (
	"cmp"
	"context"
	"net/http"
	"net/url"

	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

// Timelines keeps those of the latest commands, on the controller that plans.
type Timelines interface {
	Recorded(id string, path timeline.Path)
	// Timeline is nil for a command that has none.
	Timeline(id string) *timeline.Timeline
}

// Curtailment is the body of GET /v1/curtailments/{id}.
type Curtailment struct {
	command.Command
	Timeline *timeline.Timeline `json:"timeline,omitempty"`
}

// plannedAs is the id by which plans name a command. For an area's call that is this site's first part of it.
func (s *Server) plannedAs(c *command.Command) string {
	if c.Divided() {
		return command.PartID(cmp.Or(c.Origin.Giver, s.SiteName()), c.CallID())
	}
	return c.ID
}

func (s *Server) getCurtailment(r *http.Request) (int, any, error) {
	found, err := s.command(r.PathValue("id"))
	reply := Curtailment{Command: found}
	if err == nil && s.cfg.Timelines != nil {
		reply.Timeline = s.cfg.Timelines.Timeline(s.plannedAs(&found))
	}
	return http.StatusOK, reply, err
}

// Timeline reads a command's, which is nil if it has none.
func (c *Client) Timeline(ctx context.Context, id string) (*timeline.Timeline, error) {
	reply, err := call[Curtailment](ctx, c, http.MethodGet, "/v1/curtailments/"+url.PathEscape(id), nil)
	return reply.Timeline, err
}
