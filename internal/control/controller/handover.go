package controller

import (
	"errors"

	"github.com/ebbgate/ebbgate/internal/control/dashboard"
	"github.com/ebbgate/ebbgate/internal/core/loop"
	"github.com/ebbgate/ebbgate/internal/core/planner"
	"github.com/ebbgate/ebbgate/internal/core/timeline"
)

// handover is what a planning controller leaves to its successor.
type handover struct {
	loop.Handover
	// Chart was History up to 0.7.0, which would refuse the whole handover if that name had this form.
	Chart     dashboard.History
	Timelines timeline.Book
}

// inherit reads the last handover. It is only a cache, so one that another release left is dropped.
func inherit(read func(memory any) (madeAtS float64, err error)) (left handover, leftAtS float64, err error) {
	var shape struct{ Planner struct{ Format int } }
	if _, err := read(&shape); err != nil {
		return left, 0, err
	}
	if shape.Planner.Format != planner.MemoryFormat {
		return left, 0, errors.New("another release of Ebbgate left it")
	}
	leftAtS, err = read(&left)
	return left, leftAtS, err
}
