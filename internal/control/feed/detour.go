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

// noticeableS is how long a detour lasts before status warns of it. A move to another hub takes less.
const noticeableS = 2.0

// The queues of notes hold one period's worth: from every router at a gate, and from every gate at a router.
const gateNotes, routerNotes = 64, 1024

// staleLagPlans is how many plans a node must have missed for its own to be stale.
const staleLagPlans = plan.StaleS / plan.PeriodS

// detourProblem is what status says of a node on a detour.
const detourProblem = "no controller answers directly, so reports and plans go by way of other nodes"

// ask requests a neighbour's hop count and any newer plan. A node sends one each period while its own stream is down.
type ask struct {
	// Holds is the version of the asker's plan.
	Holds plan.Version
	// Whole is set if the asker needs a whole plan, and not a gate's excerpt. Holds is then its newest whole plan. Follows
	// also asks for the next plan, as soon as the neighbour has it.
	Whole, Follows bool
	// Gate is a gate's name, and Declared the digest of its declaration, for a router to find its seat by.
	Gate     string `cbor:",omitempty"`
	Declared digest
	// Roster is the digest of the asker's roster. Only a router sets it, or a gate that passes plans to one.
	Roster *digest `cbor:",omitempty"`
}

// answer is the reply to an ask. Any newer plan comes before it in the same note.
type answer struct {
	Hops int
	// Unlisted asks a gate to enclose its declaration.
	Unlisted bool
}

// detours is the shell around a node's detour.Route. A neighbour is an io.Writer, and each Write sends it one note: a few
// frames, which may be lost.
type detours struct {
	mu         sync.Mutex
	route      detour.Route[io.Writer]
	neighbours func() []io.Writer
	// followers are the neighbours that have asked for the next plan.
	followers map[io.Writer]ask
	// unlisted is set on a gate whose neighbour's roster lacks the gate's declaration. The gate last sent the declaration at
	// declaredAtS.
	unlisted    bool
	declaredAtS float64
	// wantsWholeUntilS is how long a gate keeps whole plans for a router.
	wantsWholeUntilS float64
	// streamedAtS is when the node last had no use for a neighbour.
	streamedAtS float64
}

// Neighbours sets where the node may send notes while its own stream is down. The caller passes incoming notes to Hear.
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

// detoured reports whether the node has been on a detour for longer than noticeableS.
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
	connected := stream.hubRank() != rankDead
	d.mu.Lock()
	asks := d.route.Asks(nowS, connected, d.neighbours)
	whole := cover.Router || nowS < d.wantsWholeUntilS
	unlisted := d.unlisted && nowS >= d.declaredAtS+redeclareS
	if unlisted {
		d.unlisted, d.declaredAtS = false, nowS
	}
	d.mu.Unlock()
	// A node with unread frames or notes is short of CPU. Its stream may be sound, and a detour would add to its load.
	if len(asks) == 0 || stream.open() && unread(stream.conn) || len(n.notes) > cap(n.notes)/2 {
		return
	}
	asked, enclosed := ask{Holds: n.View().Held.Version(), Whole: whole}, carriedReport{Report: *cover}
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
			note = appendFrame(note, kindCarriedReport, []byte{detour.MostHops}, signed())
		}
		asked.Follows = next.Follows
		sendNote(next.To, appendStanding(appendFrame(note, kindAsk, encode(asked)), n.View()))
	}
}

// sendNote ignores a note that is dropped, since the next period brings another.
func sendNote(to io.Writer, note []byte) { _, _ = to.Write(note) }

// heardNote waits for the node's attention.
type heardNote struct {
	from io.Writer
	note []byte
}

// Hear queues a neighbour's note, and never waits. It drops the note if the queue is full, since an overloaded node is
// sent the most.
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
	case kindCarriedReport:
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
	case kindStanding:
		return n.correct(from, payload)
	case kindCorrection:
		return n.takeCorrection(payload, ahead)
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

// takeRoster accepts a neighbour's roster only if the signed plan names its digest, which proves that a controller made
// it.
func (n *Node) takeRoster(packed []byte) error {
	name := digest(sha256.Sum256(packed))
	lacks := func(view *View) bool {
		return view.whole != nil && view.whole.Roster == name && view.roster.name() != name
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

// passOn sends another node's signed report toward the leader. The payload's first byte is the hops that remain.
func (n *Node) passOn(payload []byte, from io.Writer) {
	if len(payload) == 0 {
		return
	}
	hopsLeft, signed := min(payload[0], detour.MostHops), payload[1:]
	n.uplink.send(appendFrame(nil, kindCarriedReport, signed))
	n.detours.mu.Lock()
	via, found := n.detours.route.Via(n.Clock.NowS())
	n.detours.mu.Unlock()
	if found && via != from && hopsLeft > 1 {
		sendNote(via, appendFrame(nil, kindCarriedReport, []byte{hopsLeft - 1}, signed))
	}
}

// wantWholeFor makes a gate ask its hub for whole plans, while a router's detour uses the gate or the router's plan is
// stale.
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
	case view.whole == nil || view.wholeVersion().Compare(asked.Holds) <= 0:
	case asked.Whole && !follows && !asked.Holds.Lags(view.wholeVersion(), staleLagPlans) && answered.Hops < detour.NoWay:
		// The asker is still choosing among neighbours, and does not need a whole plan from each.
	case asked.Whole || view.confirmedRoster() == nil:
		note = n.appendWhole(note, view, nil)
	default:
		note = n.appendExcerpt(note, view, member)
	}
	sendNote(to, appendStanding(appendFrame(note, kindAnswer, encode(answered)), view))
	// The roster has a note of its own, so that a roster too long for a note does not lose the answer too.
	if roster := view.confirmedRoster(); roster != nil && asked.Roster != nil && *asked.Roster != roster.digest && follows {
		sendNote(to, appendFrame(nil, kindRoster, roster.bytes))
	}
}

func (n *Node) takeAnswer(from io.Writer, answered answer) {
	if view := n.View(); !answered.Unlisted && n.isGate() && view.Held.Plan == nil && !view.Found {
		n.change(func(view *View) bool {
			view.Found = true
			return true
		})
	}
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
