package attempt_test

import (
	"bytes"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/ebbgate/ebbgate/internal/core/attempt"
	"github.com/ebbgate/ebbgate/internal/core/attempt/action"
	"github.com/ebbgate/ebbgate/internal/core/attempt/event"
	"github.com/ebbgate/ebbgate/internal/core/estimate"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/keytable"
	"github.com/ebbgate/ebbgate/internal/core/model"
	"github.com/ebbgate/ebbgate/internal/core/wire"
)

// A tracer writes down each step of a router's requests: one line for the event, and one for each action.
type tracer struct {
	text  []byte
	names map[*attempt.Request]int
}

func (t *tracer) watch(rt *attempt.Router) {
	rt.Hook = func(r *attempt.Request, nowS float64, e event.Event, actions []action.Action) {
		if t.names == nil {
			t.names = map[*attempt.Request]int{}
		}
		if t.names[r] == 0 {
			t.names[r] = len(t.names) + 1
		}
		t.line(fmt.Sprintf("%.3f request %d:", nowS, t.names[r]), e)
		for _, a := range actions {
			t.line("    ->", a)
		}
	}
}

func (t *tracer) line(label string, values ...any) {
	t.text = append(t.text, label...)
	for _, value := range values {
		t.text = append(t.text, ' ')
		v := reflect.Indirect(reflect.ValueOf(value))
		if v.Kind() == reflect.Struct {
			t.text = append(t.text, v.Type().Name()...)
		}
		t.value(v)
	}
	t.text = append(t.text, '\n')
}

var valueNames = map[reflect.Type][]string{
	reflect.TypeFor[keytable.Verb](): strings.Fields("lookup claim move finish confirm renew release relocate keep"),
	reflect.TypeFor[wire.Fate]():     strings.Fields("- joined void - diverged lost silent held other_body"),
	reflect.TypeFor[wire.Outcome]():  strings.Fields("completed cancelled overloaded busy unavailable rejected key_reused interrupted failed cannot_continue"),
	reflect.TypeFor[action.Hold]():   strings.Fields("nothing last first"),
}

// value leaves out every field that is zero, so that a new field changes only the traces in which it is used.
func (t *tracer) value(v reflect.Value) {
	if v = reflect.Indirect(v); !v.IsValid() {
		return
	}
	if names := valueNames[v.Type()]; names != nil {
		t.text = append(t.text, names[v.Uint()]...)
		return
	}
	switch value := v.Interface().(type) {
	case estimate.Prediction: // the placer's, and long
		t.text = append(t.text, "..."...)
		return
	case fmt.Stringer:
		t.text = append(t.text, value.String()...)
		return
	case fleet.Class:
		t.text = append(t.text, value.Name...)
		return
	case model.Profile:
		t.text = fmt.Appendf(t.text, "(context of %d)", value.ContextTokens)
		return
	case wire.Key, keytable.Key, wire.Handle:
		t.text = append(t.text, strings.TrimRight(fmt.Sprintf("%x", value), "0")...)
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		t.fields(v)
	case reflect.Interface: // it may hold a pointer, whose address differs in each run
		t.text = fmt.Appendf(t.text, "(%T)", v.Interface())
	case reflect.Slice:
		t.text = append(t.text, '[')
		for at := range v.Len() {
			t.value(v.Index(at))
			t.text = append(t.text, ' ')
		}
		t.text = append(bytes.TrimSuffix(t.text, []byte(" ")), ']')
	case reflect.Float32, reflect.Float64:
		t.text = strconv.AppendFloat(t.text, v.Float(), 'g', 9, v.Type().Bits())
	default:
		t.text = fmt.Append(t.text, v)
	}
}

func (t *tracer) fields(v reflect.Value) {
	t.text = append(t.text, '{')
	for at := range v.NumField() {
		if field := v.Field(at); !field.IsZero() {
			t.text = append(append(t.text, v.Type().Field(at).Name...), ':')
			t.value(field)
			t.text = append(t.text, ' ')
		}
	}
	t.text = append(bytes.TrimSuffix(t.text, []byte(" ")), '}')
}
