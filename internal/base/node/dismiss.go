package node

import (
	"net/http"
	"strings"
	"time"
)

// Dismiss asks a request's client to take its later requests to another connection. Those that are open go on.
//
// On HTTP/2 that is a GOAWAY, at which Python's h2 fails every open stream. So a connection that may be Python's gets
// it only with a refusal, when it has no other request.
func Dismiss(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor > 1 && Conn(r.Context()) != nil && mayBePython(r) {
		connOf(r.Context()).dismissed.Store(true)
		return
	}
	w.Header().Set("Connection", "close")
}

// mayBePython also knows OpenAI's library when a program has set its own User-Agent.
func mayBePython(r *http.Request) bool {
	agent := r.UserAgent()
	return agent == "" || strings.Contains(agent, "python") || strings.Contains(agent, "Python") || r.Header.Get("X-Stainless-Lang") == "python"
}

// CloseIdle ends the connections that clients keep for later requests, now and as their replies end. A balancer that works by
// connection, such as a Kubernetes Service, can send those requests elsewhere only over new ones.
func (n *Node) CloseIdle() {
	n.closesIdle.Store(true)
	for _, c := range n.conns.list() {
		if c.delivered() && c.idle.Load() {
			_ = c.SetReadDeadline(time.Now()) // it fails only if the connection has closed
		}
	}
}

// dismissAtRefusal does what Dismiss put off.
func (c *conn) dismissAtRefusal(header http.Header) {
	if c.dismissed.Load() && c.requests.Load() == 1 {
		header.Set("Connection", "close")
	}
}
