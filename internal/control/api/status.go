package api

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/ebbgate/ebbgate/internal/control/ledger"
	"github.com/ebbgate/ebbgate/internal/core/command"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/rest"
)

const statusPattern = "GET /v1/status"

const (
	// mostlyShare is the share of time that the offer may be under the commitment before status warns.
	mostlyShare = 0.5
	// nearS is how long before a scheduled command status may warn that it is out of reach. Earlier traffic says too little
	// about it.
	nearS = 900
	// mostListed bounds a list of machines that only gives examples.
	mostListed = 20
)

// Status is the body of GET /v1/status.
type Status struct {
	planner.Status
	// Leader is empty if the status is Leaderless.
	Leader string `json:"leader"`
	// Leaderless is set when no controller leads and StandIn plans the commands that it knew of RecordAgeS ago.
	Leaderless bool    `json:"leaderless"`
	StandIn    string  `json:"stand_in,omitempty"`
	RecordAgeS float64 `json:"record_age_s,omitempty"`
	Health     Health  `json:"health"`
	// LeastOffer is nil for the first minutes of a site's life.
	LeastOffer    *LeastOffer   `json:"least_offer,omitempty"`
	ReadinessCost ReadinessCost `json:"readiness_cost"`
	// At is the site's time.
	At time.Time `json:"at"`
	// Command is in force or being released; Next is the first that is scheduled.
	Command *command.Command `json:"command,omitempty"`
	Next    *command.Command `json:"next,omitempty"`
	// SlowMachines has the slowest few of SlowMachineCount.
	SlowMachines     []planner.SlowMachine `json:"slow_machines"`
	SlowMachineCount int                   `json:"slow_machine_count"`
	// RestCounts is set in a brief status, and counts the machines in each state of a rest.
	RestCounts map[rest.State]int `json:"rest_counts,omitempty"`
	// ConfigDiffers names the nodes whose config is not that of the controller that plans.
	ConfigDiffers []string `json:"config_differs"`
	// Warnings are faults that do not show in the figures, such as a failing grid poll.
	Warnings []string `json:"warnings,omitempty"`
}

func (s *Server) getStatus(r *http.Request) (int, any, error) {
	var status Status
	err := s.cfg.Ledger.Confirm(r.Context())
	if err == nil {
		status, err = s.Status()
	} else if account := s.cfg.Site.Account(); account.Leaderless {
		status, err = s.Describe(account), nil
	}
	if r.URL.Query().Get("brief") == "true" {
		status.abridge()
	}
	return http.StatusOK, status, err
}

// abridge shortens the lists that can have half of a campus's machines. Rests that have gone wrong come first.
func (s *Status) abridge() {
	if s.Rest == nil {
		return
	}
	brief := *s.Rest
	s.Rest, s.RestCounts = &brief, map[rest.State]int{}
	var troubled, others []rest.MachineStatus
	for _, machine := range brief.Machines {
		if s.RestCounts[machine.State]++; machine.State == rest.Stuck || machine.Problem != "" {
			troubled = append(troubled, machine)
		} else if s.RestCounts[machine.State] <= mostListed {
			others = append(others, machine)
		}
	}
	brief.Machines = append(append([]rest.MachineStatus{}, troubled[:min(len(troubled), mostListed)]...), others...)
	brief.CouldRest = brief.CouldRest[:min(len(brief.CouldRest), mostListed)]
}

func (c *Config) slowMachines() []planner.SlowMachine {
	if c.SlowMachines == nil {
		return nil
	}
	return c.SlowMachines()
}

// Planning reports whether this controller leads and has made a plan. A new leader's caller waits a moment for that.
func (s *Server) Planning() bool {
	account := s.cfg.Site.Account()
	return account.State != "" && !account.Leaderless
}

// Status is the site's status if this controller leads. Unlike the endpoint, it does not confirm that.
func (s *Server) Status() (Status, error) {
	account := s.cfg.Site.Account()
	if account.State == "" || account.Leaderless {
		return Status{}, ledger.ErrNotLeader
	}
	return s.Describe(account), nil
}

// Describe makes the status of a plan's account.
func (s *Server) Describe(account loop.Account) Status {
	status := Status{Status: account.Shown(), Leader: s.cfg.Ledger.Name(), At: s.cfg.Ledger.Now()}
	status.LeastOffer, status.ReadinessCost = s.leastOffer(account.LeastOffer, status.At), s.readinessCost(status.ReadinessKW)
	slow := s.cfg.slowMachines()
	status.SlowMachines, status.SlowMachineCount = append([]planner.SlowMachine{}, slow[:min(len(slow), mostListed)]...), len(slow)
	if account.Leaderless {
		status.Leader, status.Leaderless, status.StandIn, status.RecordAgeS = "", true, status.Leader, account.RecordAgeS
		status.Warnings = []string{"no controller leads: recorded commands go on, but none can be given, read or released"}
	}
	status.Warnings = append(status.Warnings, status.PowerWarnings...)
	status.Warnings = append(status.Warnings, status.LimitWarnings...)
	if status.Rest != nil {
		status.Warnings = append(status.Warnings, status.Rest.Problems...)
	}
	nodes := s.cfg.Site.Nodes()
	if account.UnderCommitmentShare > mostlyShare && status.CommitmentKW > 0 && !isTrial(nodes) {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"the offer has mostly been under the commitment of %.1f kW lately, so a call for that much may not be firm",
			status.CommitmentKW))
	}
	for _, name := range slices.Sorted(maps.Keys(account.QueuesS)) {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"the network of the router %s is congested, by up to %.0f ms: it refuses some new requests", name, 1000*account.QueuesS[name]))
	}
	if account.Restored != "" {
		status.Warnings = append(status.Warnings, command.RestoredError(account.Restored).Error())
	}
	for _, check := range s.warnings {
		if err := check(); err != nil {
			status.Warnings = append(status.Warnings, err.Error())
		}
	}
	status.describeNodes(nodes)
	status.warnOfWeights()
	status.warnOfLoneRevisions(account.Roster)
	agenda := s.cfg.Ledger.Agenda()
	_, _ = agenda.Apply(command.Entry{At: status.At, Started: account.Started}) // It only lets time pass.
	// Show the command that the figures are about, even if another has started since they were made.
	current, err := agenda.Find(account.CommandID)
	if err != nil && account.CommandID != "" { // it has just been replaced
		s.cfg.Ledger.View(func(state *command.State) { current, err = state.Find(account.CommandID) })
	}
	if err == nil {
		status.Command = &current
		if dispute := current.Dispute(); dispute != "" && !account.BaselineBorneOut {
			status.Warnings = append(status.Warnings, dispute)
			if current.Open() {
				status.State, status.Reason, status.Evidence = planner.Short, dispute, ""
			}
		}
	}
	if next, found := agenda.Next(); found {
		status.Next = &next
		leftS := -next.SinceStartS(status.At)
		warning := account.OutOfReach(next.Request)
		if warning != "" && leftS > 0 && leftS < nearS {
			status.Warnings = append(status.Warnings, next.ID+" is due soon, and "+warning)
		}
	}
	absent, spare := s.cfg.Ledger.Absent()
	status.Health = s.cfg.healthOf(account, absent, spare, len(status.Warnings) > 0, nodes)
	return status
}

// askStandIns returns a leaderless status from this controller or another, or nil. One that has not caught up gives none.
func (s *Server) askStandIns(ctx context.Context, r *http.Request) *reply {
	const patience = 300 * time.Millisecond
	if r.Pattern != statusPattern || !s.cfg.Site.CaughtUp() {
		return nil
	}
	for _, name := range append([]string{s.cfg.Ledger.Name()}, s.cfg.Ledger.Others()...) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		got, _ := s.ask(ctx, name, r, nil)
		cancel()
		if got != nil {
			return got
		}
	}
	return nil
}
