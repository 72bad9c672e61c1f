package score

import (
	"maps"
	"math"
	"net/http"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/ebbgate/ebbgate/internal/lab/record"
)

// stored is the model of one command ID: the zero value until a body is recorded, and that body for ever after.
type stored struct {
	present        bool
	cutKW, limitKW float64
	forS           float64
}

func bodyOf(call record.Call) stored {
	return stored{present: true, cutKW: call.CutKW, limitKW: call.LimitKW, forS: call.ForS}
}

func unknown(call record.Call) bool {
	return call.Code == 0 || call.Code >= http.StatusInternalServerError
}

var commandModel = porcupine.Model{
	Init: func() any { return stored{} },
	Step: func(state, input, _ any) (bool, any) {
		before, _ := state.(stored)
		call, _ := input.(record.Call)
		return step(before, call)
	},
}

func step(before stored, call record.Call) (possible bool, after stored) {
	switch {
	case call.Op == record.Curtail && unknown(call) && !before.present:
		return true, bodyOf(call)
	case call.Op == record.Curtail && call.Code == http.StatusCreated:
		return !before.present, bodyOf(call)
	case call.Op == record.Release && call.Acknowledged():
		return before.present, before
	case call.Acknowledged():
		return before == bodyOf(call), before
	case call.Code == http.StatusNotFound:
		return !before.present, before
	}
	return true, before
}

// checkLinearizable requires the answers about each command to be those of one durable copy.
func checkLinearizable(calls []record.Call, found *findings) {
	type try struct {
		id   string
		body stored
	}
	open := map[try]bool{}
	histories := map[string][]porcupine.Operation{}
	for _, call := range calls {
		operation := porcupine.Operation{Input: call, Call: int64(call.SentS * 1e6), Return: int64(call.DoneS * 1e6)}
		if unknown(call) {
			// It may take effect at any later time, or never. The first such try covers its repeats.
			key := try{call.CommandID, bodyOf(call)}
			if call.Op != record.Curtail || open[key] {
				continue
			}
			open[key], operation.Return = true, math.MaxInt64
		}
		histories[call.CommandID] = append(histories[call.CommandID], operation)
	}
	for _, id := range slices.Sorted(maps.Keys(histories)) {
		if !porcupine.CheckOperations(commandModel, histories[id]) {
			found.add(CommandLost, "no single durable copy of command %s could have given the controllers' answers", id)
		}
	}
}
