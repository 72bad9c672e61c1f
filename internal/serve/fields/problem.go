package fields

import (
	"fmt"
)

// Problem is why a request cannot be served. Its message is the Path and then Why.
type Problem struct{ Path, Why string }

// Problemf returns a Problem with the value at path.
func Problemf(path, format string, args ...any) *Problem {
	return &Problem{Path: path, Why: fmt.Sprintf(format, args...)}
}

// In puts a problem, which may be nil, inside the named member.
func (p *Problem) In(name string) *Problem {
	if p == nil {
		return nil
	}
	if p.Path != "" && p.Path[0] != '[' {
		name += "."
	}
	return &Problem{Path: name + p.Path, Why: p.Why}
}

// At puts a problem, which may be nil, inside an item of an array.
func (p *Problem) At(index int) *Problem {
	if p == nil {
		return nil
	}
	return p.In(fmt.Sprintf("[%d]", index))
}
