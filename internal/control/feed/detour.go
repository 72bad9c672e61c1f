package feed

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/detour"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// noticeableS is how long a detour lasts before operators are told of it. It outlasts a move to another hub.
const noticeableS = 2.0

// The queues of notes hold one period's worth: from every router at a gate, and from every gate at a router.
const gateNotes, routerNotes = 64, 1024

// staleLagPlans is the lag of a plan that is stale.
const staleLagPlans = plan.StaleS / plan.PeriodS

// detourProblem is what status says of a node on a detour.
const detourProblem = "no controller answers directly, so reports and plans go by way of other nodes"

// ask goes to a neighbour in each period that a node's own stream does not work.
type ask struct {
	// Holds is the version of its plan. If Whole is set, an excerpt is of no use to it, and does not count.
	Holds          plan.Version
	Whole, Follows bool
	// Gate is a gate's name, and Declared the digest of its declaration, for a router to find its seat by.
	Gate     string `cbor:",omitempty"`
	Declared digest
	// Roster names the one that it holds, if it is a router or serves one.
	Roster *digest `cbor:",omitempty"`
}

// answer comes back, behind any newer plan.
type answer struct {
	Hops int
	// Unlisted asks a gate to enclose its declaration.
	Unlisted bool
}

// detours is the shell around a node's detour.Route. Its peers write notes.
type detours struct {
	mu         sync.Mutex
	route      detour.Route[io.Writer]
	neighbours func() []io.Writer
	// followers are owed the next plan.
	followers map[io.Writer]ask
	// unlisted is set when the router that a gate goes by lacks its declaration, which it last sent at declaredAtS.
	unlisted    bool
	declaredAtS float64
	// wantsWholeUntilS is how long a gate keeps whole plans for a router.
	wantsWholeUntilS float64
	// streamedAtS is when the node last had no use for a neighbour.
	streamedAtS float64
}

// Neighbours says where to send notes when the node's own stream does not work. Those that come back go to Hear.
func (n *Node) Neighbours(list func() []io.Writer) {
	n.detours.mu.Lock()
	defer n.detours.mu.Unlock()
	n.detours.neighbours = list
}

// takeFromHub tells the route of each plan that comes on the node's own stream.
func (n *Node) takeFromHub(k kind, payload []byte, from *link) error {
	n.receivedBytes.Add(uint64(frameHeaderBytes + len(payload)))
	if version, ageS, err := peekPlan(payload); k == kindPlan && err == nil && ageS < QuietS {
		n.detours.mu.Lock()
		n.detours.route.Streamed(n.Clock.NowS(), version, n.View().Held.Version(), from.unheardS())
		n.detours.mu.Unlock()
	}
	return n.take(k, payload, &from.ahead)
}

// detoured reports whether the node has gone by a neighbour for long enough to say so.
func (d *detours) detoured(nowS float64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, found := d.route.Via(nowS); !found {
		d.streamedAtS = nowS
	}
	return nowS-d.streamedAtS > noticeableS
}

// askAround sends the notes that go with one report.
func (n *Node) askAround(nowS float64, cover *envelope) {
	d := &n.detours
	stream := n.uplink.current.Load()
	connected := stream.standing() != standingDead
	d.mu.Lock()
	asks := d.route.Asks(nowS, connected, d.neighbours)
	whole := cover.Router || nowS < d.wantsWholeUntilS
	unlisted := d.unlisted && nowS >= d.declaredAtS+redeclareS
	if unlisted {
		d.unlisted, d.declaredAtS = false, nowS
	}
	d.mu.Unlock()
	// A node that is behind with its reading must not blame its stream, and take on more.
	if len(asks) == 0 || stream.open() && unread(stream.conn) || len(n.notes) > cap(n.notes)/2 {
		return
	}
	asked, enclosed := ask{Holds: n.View().Held.Version(), Whole: whole}, letter{Report: *cover}
	if whole {
		asked.Holds, asked.Roster = n.View().wholeVersion(), new(n.View().roster.name())
	}
	if gate := n.declared.Load(); gate != nil {
		asked.Gate, asked.Declared = gate.Name, gate.digest
		if unlisted {
			enclosed.Declared = &gate.Gate
		}
	}
	signed := sync.OnceValue(func() []byte { return enclosed.sign(n.trust) })
	for _, next := range asks {
		var note []byte
		if next.Report {
			note = appendFrame(note, kindLetter, []byte{detour.MostHops}, signed())
		}
		asked.Follows = next.Follows
		sendNote(next.To, appendFrame(note, kindAsk, encode(asked)))
	}
}

// sendNote ignores a note that is dropped, since the next period brings another.
func sendNote(to io.Writer, note []byte) { _, _ = to.Write(note) }

// heardNote waits for the node's attention.
type heardNote struct {
	from io.Writer
	note []byte
}

// Hear takes a neighbour's note, and never waits. A node that is short of time drops some, since it is then that most come.
func (n *Node) Hear(from io.Writer, note []byte) {
	select {
	case n.notes <- heardNote{from, note}:
	default:
	}
}

func (n *Node) readNotes(ctx context.Context) {
	for {
		select {
		case next := <-n.notes:
			n.readNote(next.from, next.note)
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) readNote(from io.Writer, note []byte) {
	frames, ahead := bufio.NewReaderSize(bytes.NewReader(note), frameHeaderBytes), &preamble{}
	for {
		k, payload, err := readFrame(frames, len(note))
		if errors.Is(err, io.EOF) {
			return
		}
		if err == nil {
			err = n.takeFromNeighbour(k, payload, from, ahead)
		}
		if err != nil {
			n.Log.Warn("ignoring a bad note from another node", "error", err)
			return
		}
	}
}

func (n *Node) takeFromNeighbour(k kind, payload []byte, from io.Writer, ahead *preamble) error {
	switch k {
	case kindLetter:
		n.passOn(payload, from)
	case kindAsk:
		asked, err := decode[ask](payload)
		if err == nil {
			n.wantWholeFor(asked)
			n.answer(from, asked, asked.Follows)
		}
		return err
	case kindAnswer:
		answered, err := decode[answer](payload)
		if err == nil {
			n.takeAnswer(from, answered)
		}
		return err
	case kindPiece:
		return n.takePiece(payload, from)
	case kindRoster:
		return n.takeRoster(payload)
	case kindSeat, kindDetail, kindExcerpt, kindPlan:
		return n.take(k, payload, ahead)
	default: // a frame from a later release
	}
	return nil
}

// takeRoster takes a neighbour's roster if it is the one that the plan names, and so a controller's.
func (n *Node) takeRoster(packed []byte) error {
	name := digest(sha256.Sum256(packed))
	lacks := func(view *View) bool {
		return view.sealed != nil && view.sealed.Roster == name && view.roster.name() != name
	}
	if !lacks(n.View()) {
		return nil
	}
	roster, err := n.Shared.unpackRoster(packed)
	n.change(func(view *View) bool {
		if err != nil || !lacks(view) {
			return false
		}
		view.setRoster(roster)
		return true
	})
	return err
}

// passOn sends another node's letter toward the leader. Its first byte is the hops that it has left.
func (n *Node) passOn(payload []byte, from io.Writer) {
	if len(payload) == 0 {
		return
	}
	hopsLeft, signed := min(payload[0], detour.MostHops), payload[1:]
	n.uplink.send(appendFrame(nil, kindLetter, signed))
	n.detours.mu.Lock()
	via, found := n.detours.route.Via(n.Clock.NowS())
	n.detours.mu.Unlock()
	if found && via != from && hopsLeft > 1 {
		sendNote(via, appendFrame(nil, kindLetter, []byte{hopsLeft - 1}, signed))
	}
}

// wantWholeFor has a gate get whole plans while a router goes by it, or holds a stale one.
func (n *Node) wantWholeFor(asked ask) {
	if n.declared.Load() == nil || !asked.Follows && !asked.Holds.Lags(n.View().Held.Version(), staleLagPlans) {
		return
	}
	n.detours.mu.Lock()
	n.detours.wantsWholeUntilS = n.Clock.NowS() + wantS
	n.detours.mu.Unlock()
	n.uplink.send(appendFrame(nil, kindWant))
}

func (n *Node) answer(to io.Writer, asked ask, follows bool) {
	d := &n.detours
	d.mu.Lock()
	view := n.View()
	answered := answer{Hops: d.route.Hops(n.Clock.NowS())}
	if asked.Follows {
		d.followers[to] = asked
	}
	d.mu.Unlock()
	var note []byte
	member := view.roster.member(asked.Gate)
	answered.Unlisted = member == nil || view.roster.declared(member) != asked.Declared
	if !answered.Unlisted {
		note = appendFrame(note, kindSeat, encode(view.roster.Seat(*member)))
	} else if member == nil && asked.Gate != "" && view.confirmedRoster() != nil {
		note = appendFrame(note, kindSeat, encode(plan.Seat{}))
	}
	switch {
	case view.sealed == nil || view.wholeVersion().Compare(asked.Holds) <= 0:
	case asked.Whole && !follows && !asked.Holds.Lags(view.wholeVersion(), staleLagPlans) && answered.Hops < detour.NoWay:
		// It is about to choose a neighbour, and need not have a whole plan from each that it asks.
	case asked.Whole || view.confirmedRoster() == nil:
		note = n.appendWhole(note, view, nil)
	default:
		note = n.appendExcerpt(note, view, member)
	}
	sendNote(to, appendFrame(note, kindAnswer, encode(answered)))
	// The roster goes apart, since it may be too long for a note.
	if roster := view.confirmedRoster(); roster != nil && asked.Roster != nil && *asked.Roster != roster.digest && follows {
		sendNote(to, appendFrame(nil, kindRoster, roster.bytes))
	}
}

func (n *Node) takeAnswer(from io.Writer, answered answer) {
	d, nowS := &n.detours, n.Clock.NowS()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.route.Answered(nowS, from, max(answered.Hops, 0)) {
		n.ReportNow()
	}
	if via, found := d.route.Via(nowS); found && via == from {
		d.unlisted = answered.Unlisted
	}
}

// tellFollowers gives a new plan to the neighbours that have asked for it.
func (n *Node) tellFollowers() {
	d := &n.detours
	d.mu.Lock()
	followers := d.followers
	if len(followers) == 0 {
		d.mu.Unlock()
		return
	}
	d.followers = map[io.Writer]ask{}
	d.mu.Unlock()
	for to, asked := range followers {
		asked.Follows = false
		n.answer(to, asked, true)
	}
}
