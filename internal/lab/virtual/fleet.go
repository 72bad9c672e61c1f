package virtual

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ebbgate/ebbgate/internal/lab/record"
	"github.com/ebbgate/ebbgate/internal/lab/scenario"
	"github.com/ebbgate/ebbgate/internal/lab/score"
	"github.com/ebbgate/ebbgate/internal/lab/wan"
)

// member is one site of a fleet. Only its own goroutine may touch it or its world, so whatever one site does to
// another is a function that it sends through its port. The fields down to port never change, and any site may read them.
type member struct {
	plan    *scenario.MultiSite
	network *wan.Network
	members []*member
	index   int
	port    *wan.Port

	*drill
	// outages counts the losses of power that keep clients away. The latest began at lostS.
	outages int
	lostS   float64
	// calledBy is nil unless its area is called.
	calledBy *areaOperator
	// peerLinks has an entry for each site, and siteLinkFaults are those between sites.
	peerLinks      []*peerLink
	siteLinkFaults []scenario.LinkFault
}

// RunFleet plays a fleet to its end and scores it. optionsFor gives each site's options, but for OutDir and StopAtEnd.
// outDir, if set, receives report.json, and a folder of each site's files.
func RunFleet(
	ctx context.Context, plan *scenario.MultiSite, outDir string, optionsFor func(site string) (Options, error),
) (*score.FleetReport, error) {
	members, err := newMembers(plan, outDir, optionsFor)
	if err == nil {
		err = playFleet(ctx, members)
	}
	var scorers []*score.Scorer
	for _, m := range members {
		if m.drill != nil {
			err, scorers = errors.Join(err, m.close()), append(scorers, m.scorer)
		}
	}
	if err != nil {
		return nil, err
	}
	report := score.Fleet(record.DescribeFleet(plan), scorers)
	if outDir == "" {
		return report, nil
	}
	for _, m := range members {
		err = errors.Join(err, m.scorer.WriteFiles(m.options.OutDir))
	}
	return report, errors.Join(err, report.Write(outDir))
}

func newMembers(plan *scenario.MultiSite, outDir string, optionsFor func(site string) (Options, error)) ([]*member, error) {
	scenarios, err := plan.Scenarios()
	if err != nil {
		return nil, err
	}
	network, members, options := wan.New(plan), make([]*member, len(scenarios)), make([]Options, len(scenarios))
	for i, s := range scenarios {
		members[i] = &member{plan: plan, network: network, members: members, index: i, port: network.Port(i), siteLinkFaults: plan.Links()}
		if options[i], err = optionsFor(s.Name); err != nil {
			return nil, err
		}
		options[i].OutDir, options[i].StopAtEnd = "", false
		if outDir != "" {
			options[i].OutDir = filepath.Join(outDir, s.Name)
		}
	}
	var opening errgroup.Group // side by side, since each reads all of its traffic to count it
	for i, m := range members {
		opening.Go(func() (err error) {
			if m.drill, err = newDrill(scenarios[i], options[i]); err != nil {
				return m.blame(err)
			}
			m.member, m.sink = m, record.Router{Sink: m.recorder, Run: &m.run, Index: i, Pass: m.pass}
			return nil
		})
	}
	return members, opening.Wait()
}

func (m *member) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("site %s: %w", m.plan.Sites[m.index].Name, err)
}

// playFleet stops all the sites together once a second, to see whether they are done.
func playFleet(ctx context.Context, members []*member) error {
	network, lastS := members[0].network, 0.0
	for _, m := range members {
		m.scheduleOutages()
		m.scheduleLinkFaults()
		m.startPeering()
		m.startAreaOperator()
		m.start()
		lastS = max(lastS, m.lastS())
	}
	run := func(site int, toS float64) { members[site].runUntil(toS) }
	busy := func(m *member) bool { return m.busy() }
	untilS := 0.0
	for untilS < lastS && (network.Posted() > 0 || slices.ContainsFunc(members, busy)) {
		untilS++
		network.Advance(untilS, run)
		err := ctx.Err()
		for _, m := range members {
			err = errors.Join(err, m.blame(m.failure()))
		}
		if err != nil {
			return err
		}
	}
	for _, m := range members {
		m.finish()
	}
	for network.Posted() > 0 { // the records of clients that were given up at other sites
		untilS++
		network.Advance(untilS, run)
	}
	return nil
}

func (m *member) scheduleLinkFaults() {
	for i, link := range m.siteLinkFaults {
		fault, struck := record.DescribeLinkFault(m.plan, i, m.index)
		note := func(atS float64, over bool) {
			m.at(atS, func() {
				fault.AtS, fault.Over = atS, over
				m.recorder.Fault(fault)
			})
		}
		if struck {
			note(link.AtS, false)
		}
		if struck && link.BackAfterS > 0 {
			note(link.AtS+link.BackAfterS, true)
		}
	}
}

// pass has write called with another site's sink, on that site's own goroutine.
func (m *member) pass(to int, write func(record.Sink)) {
	other := m.members[to]
	m.port.Post(m.nowS, 0, to, func() { write(other.recorder) })
}
