package audit

import "context"

// Outside is the Saboteur of a cluster that someone else breaks. It names a file, or is empty if nobody does. When the traffic
// has ended, the file must hold a JSON array of Faults, with times in Unix seconds.
type Outside string

func (Outside) inject(context.Context, *run) error { return nil }

func (o Outside) testify(rec *recorder) error {
	if o == "" {
		return nil
	}
	if err := readJSON(string(o), &rec.history.Faults); err != nil {
		return err
	}
	for i, fault := range rec.history.Faults {
		rec.history.Faults[i].Span = Span{rec.fromUnixS(fault.FromS * rec.clockScale), rec.fromUnixS(fault.ToS * rec.clockScale)}
	}
	return nil
}
