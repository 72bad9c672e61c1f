package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/plan"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/report"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

// claimPath is only for other controllers.
const claimPath = "/claims"

// Machines is the body of GET /v1/machines, and the reply to a retirement.
type Machines struct {
	Machines []Machine `json:"machines"`
	// Retired are the names that cannot join, oldest first.
	Retired []string `json:"retired"`
	// Absent are the gates with certificate files that have left and have not been retired, oldest first.
	Absent []string `json:"absent"`
}

// Machine is a gate in the roster.
type Machine struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// State is the first that holds of retiring, resting, silent, stopping, observing, cordoned, down, unreachable and serving.
	State  string            `json:"state"`
	Labels map[string]string `json:"labels,omitempty"`
	// Instances counts its engines by model. Down counts those that take no work.
	Instances map[string]int `json:"instances"`
	Down      int            `json:"down"`
	Answers   int            `json:"answers"`
	Enrolled  bool           `json:"enrolled"`
	// Slow is set if some of its engines are much slower than is usual in their pools.
	Slow *planner.SlowMachine `json:"slow,omitempty"`
	// Rest is set while the machine is out of service for a rest.
	Rest *rest.MachineStatus `json:"rest,omitempty"`
}

// Machines lists the machines.
func (c *Client) Machines(ctx context.Context) (Machines, error) {
	return call[Machines](ctx, c, http.MethodGet, "/v1/machines", nil)
}

// Retire records that a machine is to leave for good, once its answers have ended.
func (c *Client) Retire(ctx context.Context, name string) (Machines, error) {
	return change[Machines](ctx, c, http.MethodDelete, "/v1/machines/"+url.PathEscape(name), nil)
}

func (s *Server) getMachines(*http.Request) (int, any, error) {
	account, agenda := s.cfg.Site.Account(), s.cfg.Ledger.Agenda()
	keepers, plans := s.cfg.Site.Keepers(agenda.RetiredMachines())
	if account.Roster == nil || !plans {
		return 0, nil, refusal(http.StatusServiceUnavailable, "no_leader", "the leader has not planned yet")
	}
	about := map[string]report.About{}
	nodes := s.cfg.Site.Nodes()
	routers := liveRoutersOf(nodes)
	for _, node := range nodes {
		if node.Gate {
			about[node.Name] = node.About
		}
	}
	reply := Machines{Machines: []Machine{}, Retired: append([]string{}, agenda.RetiredMachines()...)}
	reply.Absent = append([]string{}, account.Roster.Absent...)
	retired, rests := setOf(reply.Retired), restsByMachine(account.Rest)
	cordoned := setOf(command.Selected(account.Roster.Members, agenda.Cordons...))
	slow := map[string]*planner.SlowMachine{}
	for _, machine := range s.cfg.slowMachines() {
		slow[machine.Name] = &machine
	}
	for _, member := range account.Roster.Members {
		machine := machineOf(member, about[member.Name], account.Activity, cordoned[member.Name])
		machine.Slow = slow[member.Name]
		if machine.State == "serving" && routers.miss(member.Name) {
			machine.State = "unreachable"
		}
		if machine.Rest = rests[member.Name]; machine.Rest != nil {
			machine.State = "resting"
		}
		if retired[member.Name] {
			machine.State = "retiring"
		}
		reply.Machines = append(reply.Machines, machine)
	}
	// So that `retire` returns only once the name is free, and the gate has passed on its answers.
	listed, awaited := account.Roster.Addresses(), setOf(slices.Concat(account.Roster.Absent, keepers))
	for name := range retired {
		if listed[name] == nil && awaited[name] {
			reply.Machines = append(reply.Machines, Machine{Name: name, State: "retiring", Instances: map[string]int{}})
		}
	}
	slices.SortFunc(reply.Machines, func(a, b Machine) int { return cmp.Compare(a.Name, b.Name) })
	return http.StatusOK, reply, nil
}

// restsByMachine has the machines that are not in service. status may be nil.
func restsByMachine(status *rest.Status) map[string]*rest.MachineStatus {
	rests := map[string]*rest.MachineStatus{}
	for i := 0; status != nil && i < len(status.Machines); i++ {
		rests[status.Machines[i].Name] = &status.Machines[i]
	}
	return rests
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func machineOf(member plan.Member, about report.About, activity []planner.Activity, cordoned bool) Machine {
	m := Machine{
		Name: member.Name, Address: member.Address, State: "serving", Labels: member.Labels,
		Instances: map[string]int{}, Answers: about.Answers, Enrolled: about.Enrolled,
	}
	activity = activity[member.FirstSlot:][:len(member.Instances)]
	for i, instance := range member.Instances {
		m.Instances[instance.Model]++
		if activity[i] == planner.Down {
			m.Down++
		}
	}
	switch {
	case slices.Contains(activity, planner.Silent):
		m.State = "silent"
	case about.Stopping:
		m.State = "stopping"
	case about.Observing:
		m.State = "observing"
	case cordoned:
		m.State = "cordoned"
	case m.Down == len(member.Instances):
		m.State = "down"
	}
	return m
}

func (s *Server) retired(name string) (retired bool) {
	s.cfg.Ledger.View(func(state *command.State) { retired = slices.Contains(state.RetiredMachines(), name) })
	return retired
}

func (s *Server) deleteMachine(r *http.Request, entry command.Entry) (int, any, error) {
	name := r.PathValue("name")
	roster := s.cfg.Site.Roster()
	joined := slices.Contains(roster.Absent, name) ||
		slices.ContainsFunc(roster.Members, func(member plan.Member) bool { return member.Name == name })
	if err := s.cfg.Ledger.Confirm(r.Context()); err != nil {
		return 0, nil, err
	}
	if !joined && !s.retired(name) {
		entry.Refusal = command.RefusalOf(fmt.Errorf("%w: no machine in the roster is named %q", command.ErrNotFound, name))
	}
	entry.Cordon = &command.Cordon{Selector: command.Selector(name), Retired: true}
	if _, err := s.change(r.Context(), entry); err != nil {
		return 0, nil, err
	}
	s.cfg.Log.Info("machine retired", "machine", name, "by", entry.By)
	status, reply, err := s.getMachines(r)
	if err != nil {
		err = unknownOutcome(err.Error()) // A refusal would say that nothing was recorded.
	}
	return status, reply, err
}

// ClaimName says why a node cannot enrol under its name. Only the controller that plans knows who is live, but a renewal does not need it.
// A stand-in answers too, so that a node with no disk can restart while there is no quorum.
func (s *Server) ClaimName(ctx context.Context, node pki.Application) error {
	if node.Renewal {
		return s.checkNotRetired(node.Name)
	}
	if s.cfg.Site.Account().Leaderless {
		if err := s.checkNotRetired(node.Name); err != nil {
			return err
		}
		return s.cfg.Site.Claim(node)
	}
	body, _ := json.Marshal(node) // its types always can be
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, claimPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	got := &reply{header: http.Header{}}
	s.forward(got, request)
	if got.status == http.StatusOK {
		return nil
	}
	problem := &Error{Status: got.status}
	return cmp.Or(json.Unmarshal(got.body.Bytes(), problem), error(problem))
}

func (s *Server) checkNotRetired(name string) error {
	if s.retired(name) {
		return refusal(http.StatusGone, "retired", fmt.Sprintf("the machine %s is retired; `ebbgate uncordon %[1]s` lets it join again", name))
	}
	return nil
}

// IsRetired reports whether ClaimName refused a name for good.
func IsRetired(err error) bool {
	problem, refused := errors.AsType[*Error](err)
	return refused && problem.Status == http.StatusGone
}

func (s *Server) postClaim(r *http.Request) (int, any, error) {
	var node pki.Application
	if err := cmp.Or(readJSON(r.Body, &node), s.cfg.Ledger.Confirm(r.Context())); err != nil {
		return 0, nil, err
	}
	if err := s.checkNotRetired(node.Name); err != nil {
		return 0, nil, err
	}
	if err := s.cfg.Site.Claim(node); err != nil {
		return 0, nil, refusal(http.StatusConflict, "conflict", err.Error())
	}
	return http.StatusOK, nil, nil
}
