package openadr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	eventDescriptor  = "EVENT_PAYLOAD_DESCRIPTOR"
	reportedPayloads = "REPORT_PAYLOAD_DESCRIPTOR"
)

// kwPer has the units of power. The standard lists only KW, and allows private ones.
var kwPer = map[string]float64{"KW": 1, "W": 1e-3, "MW": 1e3}

var errNoUnitYet = errors.New("its unit is left to its program")

// program holds the defaults for its events.
type program struct {
	ID          string              `json:"id"`
	Descriptors []payloadDescriptor `json:"payloadDescriptors"`
	// unknown is why it has never been read.
	unknown error
	// hiddenAt is when the VTN last kept it from the site, if it does.
	hiddenAt time.Time
}

func unitsIn(descriptors []payloadDescriptor, objectType, payloadType string) string {
	for _, d := range descriptors {
		if cmp.Or(d.ObjectType, objectType) == objectType && standardName(d.PayloadType) == payloadType && d.Units != "" {
			return strings.ToUpper(d.Units)
		}
	}
	return ""
}

// kwPerUnit is from the event, or else its program. It is never guessed while the program cannot be read.
func (e event) kwPerUnit(payloadType string) (float64, error) {
	units := unitsIn(e.PayloadDescriptors, eventDescriptor, payloadType)
	if units == "" && e.program.unknown != nil {
		return 0, fmt.Errorf("%w: %w", errNoUnitYet, e.program.unknown)
	}
	units = cmp.Or(units, unitsIn(e.program.Descriptors, eventDescriptor, payloadType), "KW")
	if kwPer[units] == 0 {
		return 0, fmt.Errorf("its unit is %.20q, not KW", units)
	}
	return kwPer[units], nil
}

// reportUnits is what a descriptor asks for, or "".
func (e event) reportUnits(d reportDescriptor) string {
	return cmp.Or(strings.ToUpper(d.Units), unitsIn(e.program.Descriptors, reportedPayloads, d.PayloadType))
}

func (e event) leavesUnitsToProgram() bool {
	unitless := func(p payload) bool {
		name := standardName(p.Type)
		return slices.Contains(powerTypes, name) && unitsIn(e.PayloadDescriptors, eventDescriptor, name) == ""
	}
	return slices.ContainsFunc(e.Intervals, func(in interval) bool { return slices.ContainsFunc(in.Payloads, unitless) }) ||
		slices.ContainsFunc(e.ReportDescriptors, func(d reportDescriptor) bool { return d.Units == "" })
}

// addPrograms gives events the programs that they need. One that cannot be read now stays as it was.
func (p *poller) addPrograms(ctx context.Context, events map[string]event) {
	// Each refusal costs a new token.
	const hiddenPause = time.Minute
	programs := map[string]program{}
	var due []string
	for _, e := range events {
		if _, done := programs[e.ProgramID]; done || !e.leavesUnitsToProgram() {
			continue
		}
		last, had := p.programs[e.ProgramID]
		if !had {
			last.unknown = errors.New("the VTN has yet to send that")
		}
		programs[e.ProgramID] = last
		if time.Since(last.hiddenAt) > hiddenPause {
			due = append(due, e.ProgramID)
		}
	}
	for id, got := range p.programLookups.ask(ctx, due) {
		last := programs[id]
		switch hidden := !got.value.hiddenAt.IsZero(); {
		case got.err == nil && !hidden:
			last = got.value
		case last.unknown == nil:
			last.hiddenAt = got.value.hiddenAt
		case hidden:
			last = got.value
			p.cfg.Log.Warn("the VTN does not show the program, so powers without a unit are read as kW", "program", id)
		default:
			last.unknown = got.err
		}
		programs[id] = last
	}
	for id, e := range events {
		e.program = programs[e.ProgramID]
		events[id] = e
	}
	p.programs = programs
}
