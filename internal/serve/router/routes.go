package router

import (
	"net/http"
	"slices"

	"github.com/rs/cors"

	"github.com/ebbgate/ebbgate/internal/base/auth"
	"github.com/ebbgate/ebbgate/internal/base/node"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/serve/chat"
	"github.com/ebbgate/ebbgate/internal/serve/dialect"
)

// preflightS is how long a browser may remember that its origin is allowed.
const preflightS = 600

// Register adds the API's routes.
func (rt *Router) Register(mux *http.ServeMux) {
	routes := http.NewServeMux()
	for _, path := range []string{
		chat.Chat.Path(), chat.Completions.Path(), chat.Embeddings.Path(), dialect.ResponsesPath, dialect.MessagesPath, dialect.CountPath,
	} {
		routes.HandleFunc("POST "+path, rt.serveChat)
	}
	models := rt.Keys.Require(auth.Chat, http.HandlerFunc(rt.serveModels))
	routes.Handle("GET /v1/models", models)
	routes.Handle("GET /v1/models/{name...}", models)
	routes.HandleFunc(dialect.ResponsesPath+"/{id...}", func(w http.ResponseWriter, r *http.Request) {
		dialect.WriteError(w, r.URL.Path, chat.Invalid("", "Ebbgate stores no responses, so none can be fetched, changed or cancelled by its id"))
	})
	unknown := func(w http.ResponseWriter, r *http.Request) {
		dialect.WriteError(w, r.URL.Path, chat.Errorf(http.StatusNotFound, "unknown_url",
			"there is no %s %.80q: this API has GET /v1/models, and POST "+
				"/v1/chat/completions, /v1/responses, /v1/messages, /v1/completions and /v1/embeddings", r.Method, r.URL.Path))
	}
	routes.HandleFunc(dialect.ResponsesPath, unknown)
	routes.HandleFunc("/", unknown)

	var api http.Handler = routes
	if len(rt.AllowedOrigins) > 0 { // the library would take none for all
		api = cors.New(cors.Options{
			AllowedOrigins: rt.AllowedOrigins, AllowedHeaders: []string{"*"}, MaxAge: preflightS,
			ExposedHeaders: []string{HeaderRequestID, "Retry-After", "Retry-After-Ms", "X-Should-Retry", chat.HeaderBusy, chat.HeaderQueued, chat.HeaderRevision},
		}).Handler(api)
	}
	mux.Handle("/", api)
	mux.HandleFunc("GET /readyz/preferred", rt.servePreferred)
}

func (rt *Router) serveModels(w http.ResponseWriter, r *http.Request) {
	charge := rt.newCharge(auth.From(r.Context()), r.Header)
	defer node.AfterReply(w, charge.release)
	if !charge.request.Try(charge.fixedBytes) { // its reply may be left unread
		dialect.WriteError(w, r.URL.Path, charge.refuse(w, fleet.RefusedBusy))
		return
	}
	var classes []chat.Class
	table := *rt.classes.Load()
	rt.decide(func(float64) {
		for id, class := range table {
			contextTokens := rt.core.LongestContext(&table[id], auth.From(r.Context()).NeverDowngrade)
			for _, name := range slices.Concat(class.Aliases, class.Adapters) {
				classes = append(classes, chat.Class{Name: name, ContextTokens: contextTokens})
			}
		}
	})
	rt.tellMayWait(w, r)
	rt.tellTerms(w.Header(), charge.key, r.Header)
	if charge.key.MayRunIn.Leaves() {
		rt.tellContexts(w.Header(), table...)
	}
	chat.WriteModels(w, classes, r.PathValue("name"))
}

// tellTerms lets a client know how its key streams, and where it may take its requests if a site is down.
func (rt *Router) tellTerms(header http.Header, key *auth.Key, request http.Header) {
	_, _, tenant := key.Entry()
	header.Set(chat.HeaderCaller, chat.CallerID(request, tenant))
	if key.StreamUnsafe {
		header.Set(chat.HeaderStreamUnsafe, "1")
	}
	if key.IsTenant() {
		header.Set("Vary", chat.HeaderTenant)
	}
	mayRunIn := narrowed(key.MayRunIn, request)
	if !mayRunIn.Leaves() {
		return
	}
	header.Set(chat.HeaderMayRunIn, string(mayRunIn))
	if rt.Config != nil {
		header.Set(chat.HeaderArea, rt.Config().Area)
	}
}

// narrowed holds a key's residency to any that a request brings, as from the home site of a client that has come here as a fallback.
func narrowed(mayRunIn fleet.Residency, header http.Header) fleet.Residency {
	for _, brought := range header[chat.HeaderMayRunIn] {
		mayRunIn = mayRunIn.Within(fleet.Residency(brought))
	}
	return mayRunIn
}
