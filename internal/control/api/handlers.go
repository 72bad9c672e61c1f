package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ebbgate/ebbgate/internal/core/command"
)

// Curtailments is the body of GET /v1/curtailments, oldest first.
type Curtailments struct {
	Curtailments []command.Command `json:"curtailments"`
	// Situation may be sent with a change, which is then refused if the open commands are no longer these.
	Situation string `json:"situation"`
}

// Cordons is the body of GET /v1/cordons, and the reply to a change.
type Cordons struct {
	Cordons []command.Cordon `json:"cordons"`
	// Machines are the known ones that the cordons select.
	Machines []string `json:"machines"`
}

// Endpoint is a handler that returns its JSON reply, or an error that becomes an Error.
type Endpoint func(r *http.Request) (status int, reply any, err error)

func (e Endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	status, reply, err := e(r)
	if err != nil {
		problemOf(err).write(w)
		return
	}
	writeJSON(w, status, reply)
}

func createdUnless(repeat bool) int {
	if repeat {
		return http.StatusOK
	}
	return http.StatusCreated
}

func (s *Server) postCurtailment(r *http.Request, entry command.Entry) (int, any, error) {
	var request command.Request
	if err := cmp.Or(readJSON(r.Body, &request), readAssumed(r, &entry.Assumed)); err != nil {
		return 0, nil, err
	}
	submit := s.submit
	if request.Area != "" {
		submit = s.submitForArea
	}
	result, err := submit(r.Context(), entry, request)
	return createdUnless(result.Repeat), result.Command, err
}

func (s *Server) deleteCurtailment(r *http.Request, entry command.Entry) (int, any, error) {
	if err := readAssumed(r, &entry.Assumed); err != nil {
		return 0, nil, err
	}
	entry.Site = s.SiteName()
	result, err := s.release(r.Context(), entry, r.PathValue("id"))
	if result.Command.Divided() {
		if result.Repeat {
			s.compare(r.Context())
		}
		result.Command = s.awaitParts(r.Context(), result.Command)
	}
	return http.StatusOK, result.Command, err
}

func readAssumed(r *http.Request, assumed *command.Assumed) error {
	const situationBytes = 16
	query := r.URL.Query()
	assumed.Situation = query.Get("situation")
	if query.Has("situation") && len(assumed.Situation) != situationBytes {
		return fmt.Errorf("%w: situation must be as GET /v1/curtailments gave it", command.ErrInvalid)
	}
	if query.Has("before") && assumed.Before.UnmarshalText([]byte(query.Get("before"))) != nil {
		return fmt.Errorf("%w: before must be a time with its zone, as in 2027-01-05T17:00:00Z", command.ErrInvalid)
	}
	return nil
}

func (s *Server) getCurtailments(*http.Request) (int, any, error) {
	reply := Curtailments{Curtailments: []command.Command{}}
	now := s.now()
	s.cfg.Ledger.View(func(state *command.State) {
		reply.Curtailments = append(reply.Curtailments, command.Merged(state.AreaCommands, state.AllCommands())...)
		reply.Situation = state.Situation(now)
	})
	return http.StatusOK, reply, nil
}

func (s *Server) postCordon(r *http.Request, entry command.Entry) (int, any, error) {
	var cordon command.Cordon
	if err := readJSON(r.Body, &cordon); err != nil {
		return 0, nil, err
	}
	if err := cordon.Validate(); err != nil {
		return 0, nil, err
	}
	roster := s.cfg.Site.Roster()
	if err := s.cfg.Ledger.Confirm(r.Context()); err != nil {
		return 0, nil, err
	}
	// A mistyped name would leave someone working on a machine that still serves.
	known := command.Selected(roster.Members, cordon) != nil || slices.Contains(roster.Absent, string(cordon.Selector))
	if r.URL.Query().Get("absent") != "true" && !known {
		entry.Refusal = command.RefusalOf(fmt.Errorf(
			"%w: %q selects no machine that has joined; to cordon one ahead of time, add --absent (?absent=true)",
			command.ErrNotFound, cordon.Selector))
	}
	entry.Cordon = &cordon
	return s.changeCordons(r, entry)
}

func (s *Server) deleteCordon(r *http.Request, entry command.Entry) (int, any, error) {
	entry.Uncordon = new(command.Selector(r.PathValue("selector")))
	_, reply, err := s.changeCordons(r, entry)
	return http.StatusOK, reply, err
}

func (s *Server) changeCordons(r *http.Request, entry command.Entry) (int, any, error) {
	result, err := s.change(r.Context(), entry)
	if err != nil {
		return 0, nil, err
	}
	_, reply, _ := s.getCordons(r)
	s.cfg.Log.Info("cordons changed", "by", entry.By, "added", entry.Cordon, "removed", entry.Uncordon)
	return createdUnless(result.Repeat), reply, nil
}

func (s *Server) getCordons(*http.Request) (int, any, error) {
	reply := Cordons{Cordons: []command.Cordon{}, Machines: []string{}}
	s.cfg.Ledger.View(func(state *command.State) { reply.Cordons = append(reply.Cordons, state.Cordons...) })
	reply.Cordons = slices.DeleteFunc(reply.Cordons, func(c command.Cordon) bool { return c.Retired })
	reply.Machines = append(reply.Machines, command.Selected(s.cfg.Site.Roster().Members, reply.Cordons...)...)
	slices.Sort(reply.Machines)
	return http.StatusOK, reply, nil
}

// readJSON refuses unknown fields: a mistyped one would change what a command does.
func readJSON(from io.Reader, into any) error {
	body, err := io.ReadAll(from)
	if err != nil {
		return fmt.Errorf("%w: %w", command.ErrInvalid, err)
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(into)
	if err == nil {
		if _, after := decoder.Token(); errors.Is(after, io.EOF) {
			return nil
		}
		err = errors.New("there is more after the object")
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
		wanted := strings.ReplaceAll(wrong.Type.Kind().String(), "float64", "plain number")
		return fmt.Errorf("%w: %s must be a %s, not this %s", command.ErrInvalid, wrong.Field, wanted, wrong.Value)
	}
	if _, ok := errors.AsType[*time.ParseError](err); ok {
		return fmt.Errorf("%w: a time must carry its zone, as in 2027-01-05T17:00:00Z", command.ErrInvalid)
	}
	return fmt.Errorf("%w: the body is not the expected JSON object: %s", command.ErrInvalid, strings.TrimPrefix(err.Error(), "json: "))
}
