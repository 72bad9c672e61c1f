package offer

import (
	"context"

	"github.com/ebbgate/ebbgate/internal/base/config"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/lab/larkspur"
)

// Bids works out each hour of the traffic, and from those each hour of the next day.
//
// The requests of retired classes are left out. If a model that the site still has served some of them, their clients may
// have moved to another class of that model, or may have gone. More traffic gives a busy site less to cut and a quiet one
// more, so the traffic is replayed both ways, and each hour gets the lower figures.
func Bids(ctx context.Context, source Traffic, site Site, options Options) (Result, error) {
	result, err := bidsOf(ctx, source, site, options)
	if err != nil || source.Retired.StillServed == 0 {
		return result, err
	}
	source.withRetired = true
	other, err := bidsOf(ctx, source, site, options)
	if err != nil {
		return Result{}, err
	}
	keepLower(result.Hours, other.Hours)
	keepLower(result.NextDay, other.NextDay)
	return result, nil
}

// keepLower lowers hours to others, which come from the same store and so are the same hours.
func keepLower(hours, others []Hour) {
	for i, other := range others {
		lower, higher := hours[i], other
		if higher.BidKW < lower.BidKW {
			lower, higher = higher, lower
		}
		lower.MostKW, lower.WithNoticeKW = min(lower.MostKW, higher.MostKW), min(lower.WithNoticeKW, higher.WithNoticeKW)
		lower.UnderCommitment = lower.UnderCommitment || higher.UnderCommitment
		if lower.KnownSendersKW != nil {
			lower.KnownSendersKW = new(min(*lower.KnownSendersKW, *higher.KnownSendersKW))
		}
		hours[i] = lower
	}
}

// classesOfModels maps each name that a log may have for a model with instances to the class that would take its requests now.
func (s Site) classesOfModels(models config.Models, classes fleet.Classes) map[string]larkspur.Class {
	found := map[string]larkspur.Class{}
	add := func(id fleet.ClassID, names []string) {
		if id == fleet.NoClass || len(s.routes[id]) == 0 {
			return
		}
		for _, name := range names {
			found[name] = larkspur.Class(id)
		}
	}
	for id, class := range classes {
		add(fleet.ClassID(id), class.Adapters)
	}
	for pool, names := range models {
		add(classes.DefaultFor(pool), names)
	}
	return found
}
