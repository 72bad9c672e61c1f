package openadr

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

const (
	eventDescriptor  = "EVENT_PAYLOAD_DESCRIPTOR"
	reportedPayloads = "REPORT_PAYLOAD_DESCRIPTOR"
)

// kwPer has the units of power. The standard lists only KW, and allows private ones.
var kwPer = map[string]float64{"KW": 1, "W": 1e-3, "MW": 1e3}

// program holds the defaults for its events.
type program struct {
	ID          string              `json:"id"`
	Descriptors []payloadDescriptor `json:"payloadDescriptors"`
	// unknown is why it has never been read.
	unknown error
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
		return 0, fmt.Errorf("its unit is left to its program: %w", e.program.unknown)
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

// addPrograms reads the programs that events need. One that cannot be read now stays as it was.
func (p *poller) addPrograms(ctx context.Context, events map[string]event) {
	programs := map[string]program{}
	for id, e := range events {
		if !e.leavesUnitsToProgram() {
			continue
		}
		if _, done := programs[e.ProgramID]; !done {
			last, had := p.programs[e.ProgramID]
			fresh, shown, err := p.vtn.program(ctx, e.ProgramID)
			switch {
			case shown:
				last = fresh
			case had && last.unknown == nil:
			case err != nil:
				last = program{unknown: err}
			default:
				last = program{}
				p.cfg.Log.Warn("the VTN does not show the program, so powers without a unit are read as kW", "program", e.ProgramID)
			}
			programs[e.ProgramID] = last
		}
		e.program = programs[e.ProgramID]
		events[id] = e
	}
	p.programs = programs
}
