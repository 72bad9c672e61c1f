package keytable

import "strings"

// row is a Record as it is kept. It has no pointers, so the garbage collector does not scan millions of them
// in a process that also takes commands. A free row has run 0.
type row struct {
	key                  Key
	run                  RunID
	digest, tenant, call uint64
	number               uint32
	place                placeID
	// lapses is the tick that drops the row.
	lapses              uint32
	turn                uint16
	copies              uint8
	finished, confirmed bool
}

func (r *row) by() Try       { return Try{Call: r.call, Number: r.number} }
func (r *row) setBy(try Try) { r.call, r.number = try.Call, try.Number }

// slot is a row's position.
type slot uint32

const pageRows = 256

type page [pageRows]row

// rows keeps rows in pages that are copied on write, so that a snapshot costs one pointer for each page and stalls no Op.
//
// Invariants: each slot of each page is either in index or in free. A page is never written while it is shared with a snapshot.
type rows struct {
	index  map[Key]slot
	pages  []*page
	shared []bool
	free   []slot
}

func newRows() rows { return rows{index: map[Key]slot{}} }

func (s *rows) read(at slot) *row { return &s.pages[at/pageRows][at%pageRows] }

func (s *rows) write(at slot) *row {
	if p := at / pageRows; s.shared[p] {
		own := *s.pages[p]
		s.pages[p], s.shared[p] = &own, false
	}
	return s.read(at)
}

func (s *rows) add(r row) slot {
	if len(s.free) == 0 {
		s.pages, s.shared = append(s.pages, new(page)), append(s.shared, false)
		for i := range pageRows {
			s.free = append(s.free, slot(len(s.pages)*pageRows-1-i))
		}
	}
	at := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	*s.write(at), s.index[r.key] = r, at
	return at
}

func (s *rows) remove(at slot) {
	r := s.write(at)
	delete(s.index, r.key)
	*r, s.free = row{}, append(s.free, at)
}

// placeID is a Place's position in places.
type placeID uint32

// places keeps one copy of each Place that a row has.
//
// Invariant: uses[id] counts the rows that have id. An id with no uses is in free, and not in index.
type places struct {
	index map[Place]placeID
	text  []Place
	uses  []int
	free  []placeID
}

func newPlaces() places { return places{index: map[Place]placeID{}} }

func (p *places) hasRoomFor(place Place) bool {
	if len(p.index) < MaxPlaces {
		return true
	}
	_, found := p.index[place]
	return found
}

func (p *places) add(place Place) placeID {
	id, found := p.index[place]
	if !found {
		if len(p.free) == 0 {
			p.free = append(p.free, placeID(len(p.text)))
			p.text, p.uses = append(p.text, ""), append(p.uses, 0)
		}
		id, p.free = p.free[len(p.free)-1], p.free[:len(p.free)-1]
		place = Place(strings.Clone(string(place))) // an Op's Place may be part of a whole batch's text
		p.text[id], p.index[place] = place, id
	}
	p.uses[id]++
	return id
}

func (p *places) release(id placeID) {
	if p.uses[id]--; p.uses[id] == 0 {
		delete(p.index, p.text[id])
		p.text[id], p.free = "", append(p.free, id)
	}
}

func (p *places) replace(old placeID, place Place) placeID {
	id := p.add(place)
	p.release(old)
	return id
}
