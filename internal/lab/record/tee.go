package record

// Tee is a Sink that hands each record to several.
type Tee []Sink

func each[T any](sinks Tee, take func(Sink, T), value T) {
	for _, sink := range sinks {
		take(sink, value)
	}
}

// Request implements Sink.
func (t Tee) Request(r Request) { each(t, Sink.Request, r) }

// Engine implements Sink.
func (t Tee) Engine(e Engine) { each(t, Sink.Engine, e) }

// Power implements Sink.
func (t Tee) Power(p Power) { each(t, Sink.Power, p) }

// Call implements Sink.
func (t Tee) Call(c Call) { each(t, Sink.Call, c) }

// Status implements Sink.
func (t Tee) Status(s Status) { each(t, Sink.Status, s) }

// Fault implements Sink.
func (t Tee) Fault(f Fault) { each(t, Sink.Fault, f) }

// Switch implements Sink.
func (t Tee) Switch(s Switch) { each(t, Sink.Switch, s) }

// Host implements Sink.
func (t Tee) Host(h HostSecond) { each(t, Sink.Host, h) }

// Generator implements Sink.
func (t Tee) Generator(g Generator) { each(t, Sink.Generator, g) }
