// Package dashboard is the operator's page, and the endpoints that it needs beyond the control API.
//
// The page itself holds no data, so it needs no credential. Its script sends the
// operator's token in a header, as any client does: there is no cookie for another site to ride on.
package dashboard

import (
	"cmp"
	"embed"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzhttp"
	"github.com/rs/cors"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/control/api"
	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/control/settlement"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
)

//go:embed web/*.html web/*.css web/*.js web/*.svg
var files embed.FS

// Site is the planning loop. Each method reports false if this controller no longer leads.
type Site interface {
	Picture() (Picture, bool)
	Preview(cutKW float64) (planner.Preview, bool)
}

// Picture is the site as of one plan.
type Picture struct {
	AtS, ClockScale float64
	Roster          *plan.Roster
	// Activity and Loads have one entry a slot.
	Activity []planner.Activity
	Loads    plan.Loads
	Slow     []planner.SlowMachine
	History  History
}

// Config is what the dashboard is made of.
type Config struct {
	Site   Site
	Server *api.Server
	Ledger *ledger.Ledger
	// Controllers are where the page turns when the one that served it fails.
	Controllers []config.Controller
}

// Register mounts the page at /, and the control API with the page's own endpoints under /v1.
func Register(mux *http.ServeMux, c Config) {
	policy := c.contentPolicy()
	serveFile := func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, files, "web/"+cmp.Or(r.PathValue("name"), "index.html"))
	}
	mux.HandleFunc("GET /{$}", serveFile)
	mux.HandleFunc("GET /assets/{name}", serveFile)

	v1 := http.NewServeMux()
	v1.Handle("GET /v1/dashboard/session", c.Server.Require(auth.View, api.Endpoint(c.session)))
	c.Server.ToLeader("GET /v1/dashboard/live", api.Endpoint(c.live))
	c.Server.ToLeader("GET /v1/dashboard/history", api.Endpoint(c.history))
	c.Server.ToLeader("GET /v1/dashboard/roster", api.Endpoint(c.roster))
	c.Server.ToLeader("GET /v1/dashboard/draft", api.Endpoint(c.draft))
	c.Server.ToLeader("GET /v1/dashboard/report", api.Endpoint(c.report))
	c.Server.ToLeader("GET /v1/preview", api.Endpoint(c.preview))
	c.Server.Register(v1)
	// The page may have come from another controller, under any of its names. Everything here
	// needs a token in a header, which no browser adds by itself, so another site gains nothing.
	open := cors.New(cors.Options{
		AllowedMethods: []string{http.MethodGet, http.MethodPost, http.MethodDelete},
		AllowedHeaders: []string{"Authorization", "Content-Type", api.TicketHeader},
		MaxAge:         600,
	}).Handler(v1)
	mux.Handle("/v1/", open)
	// The page asks for these several times a second, perhaps from far away.
	mux.Handle("/v1/status", gzhttp.GzipHandler(open))
	mux.Handle("/v1/dashboard/", gzhttp.GzipHandler(open))
}

// contentPolicy lets the page call the controllers and nothing else. A report that it opens inherits the policy.
func (c Config) contentPolicy() string {
	origins := []string{"'self'"}
	for _, controller := range c.Controllers {
		if u, err := url.Parse(controller.URL); err == nil {
			if strings.ContainsAny(u.Hostname(), ":_") { // A policy cannot spell such a host.
				u.Host = strings.TrimSuffix("*:"+u.Port(), ":")
			}
			origins = append(origins, u.Scheme+"://"+u.Host)
		}
	}
	return fmt.Sprintf("default-src 'self'; connect-src %s; style-src 'self' %s; frame-ancestors 'none'; base-uri 'none'; form-action 'none'",
		strings.Join(origins, " "), settlement.StyleSource())
}

func (c Config) session(r *http.Request) (int, any, error) {
	key := auth.From(r.Context())
	controllers := []map[string]string{}
	for _, controller := range c.Controllers {
		controllers = append(controllers, map[string]string{"name": controller.Name, "url": strings.TrimSuffix(controller.URL, "/") + "/"})
	}
	return http.StatusOK, map[string]any{
		"name": key.Name, "can_command": key.Role.Allows(auth.Command), "controller": c.Ledger.Name(), "controllers": controllers,
	}, nil
}

// live is the body of GET /v1/dashboard/live.
type live struct {
	// Roster changes when the roster does.
	Roster string `json:"roster"`
	// Activity and Loads are base64, a byte a slot.
	Activity []planner.Activity `json:"activity"`
	Loads    plan.Loads         `json:"loads"`
	// Slow has the slots that are slow for their pools.
	Slow []plan.Slot `json:"slow"`
	listing
}

func tag(roster *plan.Roster) string { return fmt.Sprintf("%x.%d", roster.Numbering, roster.Revision) }

func (c Config) live(r *http.Request) (int, any, error) {
	past, err := number(r, "past", command.MaxCommands)
	if err != nil {
		return 0, nil, err
	}
	picture, leading := c.Site.Picture()
	if !leading {
		return 0, nil, ledger.ErrNotLeader
	}
	slow := []plan.Slot{}
	for _, machine := range picture.Slow {
		slow = append(slow, machine.Slots...)
	}
	return http.StatusOK, live{
		Roster: tag(picture.Roster), Activity: picture.Activity, Loads: picture.Loads, Slow: slow, listing: c.list(int(past)),
	}, nil
}

// poolSlots lists one pool's instances, in the order of the map.
type poolSlots struct {
	Pool  fleet.Pool  `json:"pool"`
	Slots []plan.Slot `json:"slots"`
	Names []string    `json:"names"`
	// Machines has each one's place in the list of machines.
	Machines []int `json:"machines"`
}

func (c Config) roster(*http.Request) (int, any, error) {
	picture, leading := c.Site.Picture()
	if !leading {
		return 0, nil, ledger.ErrNotLeader
	}
	pools, machines := []*poolSlots{}, []string{}
	for _, member := range picture.Roster.Members {
		for i, instance := range member.Instances {
			at, known := slices.BinarySearchFunc(pools, instance.Pool, func(p *poolSlots, pool fleet.Pool) int { return cmp.Compare(p.Pool, pool) })
			if !known {
				pools = slices.Insert(pools, at, &poolSlots{Pool: instance.Pool})
			}
			pool := pools[at]
			pool.Slots = append(pool.Slots, member.FirstSlot+plan.Slot(i))
			pool.Names, pool.Machines = append(pool.Names, instance.Name), append(pool.Machines, len(machines))
		}
		machines = append(machines, member.Name)
	}
	return http.StatusOK, map[string]any{"tag": tag(picture.Roster), "pools": pools, "machines": machines}, nil
}

// number reads a positive query parameter.
func number(r *http.Request, name string, most float64) (float64, error) {
	value, err := strconv.ParseFloat(r.URL.Query().Get(name), 64)
	if err != nil || !(value > 0 && value <= most) {
		return 0, fmt.Errorf("%w: %s must be a number above 0 and at most %.0f", command.ErrInvalid, name, most)
	}
	return value, nil
}
