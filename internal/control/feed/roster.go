package feed

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// MaxGateInstances is the most instances that one gate may declare.
const MaxGateInstances = 4096

// digest names a roster by its content.
type digest [sha256.Size]byte

// packedRoster is a roster with the bytes that carry it.
type packedRoster struct {
	*plan.Roster
	digest digest
	bytes  []byte
	byName map[string]*plan.Member
	// digests maps each member that has been asked about to the digest of its declaration.
	digests sync.Map
}

// rosterBody states each kind of instance once, since a fleet has few.
type rosterBody struct {
	Format              int
	Numbering, Revision uint64
	SlotCount           int
	Kinds               []plan.Instance
	Members             []memberBody
	Absent              []string           `cbor:",omitempty"`
	Vacated             []plan.PoolContext `cbor:",omitempty"`
}

type memberBody struct {
	Member plan.Member `cbor:"1,keyasint"`
	// These have an entry for each instance. Accelerators is empty if no instance has any.
	Names        []string   `cbor:"2,keyasint"`
	Kinds        []int      `cbor:"3,keyasint"`
	Accelerators [][]uint64 `cbor:"4,keyasint,omitempty"`
}

func packRoster(roster plan.Roster) *packedRoster {
	body := rosterBody{
		Format: format, Numbering: roster.Numbering, Revision: roster.Revision, SlotCount: roster.SlotCount,
		Absent: roster.Absent, Vacated: roster.Vacated,
	}
	kinds := kindTable{}
	for _, member := range roster.Members {
		entry := memberBody{Member: member}
		entry.Member.Instances = nil
		identified := slices.ContainsFunc(member.Instances, func(instance plan.Instance) bool { return len(instance.Accelerators) > 0 })
		for _, instance := range member.Instances {
			entry.Names = append(entry.Names, instance.Name)
			entry.Kinds = append(entry.Kinds, kinds.intern(&body.Kinds, instance))
			if identified {
				entry.Accelerators = append(entry.Accelerators, instance.Accelerators)
			}
		}
		body.Members = append(body.Members, entry)
	}
	return indexRoster(&roster, pack(body))
}

// kindTable finds an instance's kind without comparing it to every other.
type kindTable map[kindKey][]int

type kindKey struct {
	model, revision string
	stepMs, idleW   float64
}

func (t kindTable) intern(kinds *[]plan.Instance, instance plan.Instance) int {
	instance.Name, instance.Accelerators = "", nil
	key := kindKey{instance.Model, instance.Revision, instance.Profile.StepMs, instance.Profile.IdleW}
	for _, index := range t[key] {
		if reflect.DeepEqual(&(*kinds)[index], &instance) {
			return index
		}
	}
	t[key] = append(t[key], len(*kinds))
	*kinds = append(*kinds, instance)
	return len(*kinds) - 1
}

func unpackRoster(data []byte) (*packedRoster, error) {
	body, err := unpack[rosterBody](data)
	if err != nil {
		return nil, err
	}
	if err := checkFormat(body.Format, format); err != nil {
		return nil, err
	}
	roster := &plan.Roster{
		Numbering: body.Numbering, Revision: body.Revision, SlotCount: body.SlotCount,
		Absent: body.Absent, Vacated: body.Vacated,
	}
	for _, entry := range body.Members {
		member, err := entry.expand(&body)
		if err != nil {
			return nil, fmt.Errorf("gate %q: %w", entry.Member.Name, err)
		}
		roster.Members = append(roster.Members, member)
	}
	return indexRoster(roster, data), nil
}

func (m memberBody) expand(body *rosterBody) (plan.Member, error) {
	member := m.Member
	if len(m.Names) != len(m.Kinds) || member.FirstSlot < 0 || int(member.FirstSlot)+len(m.Kinds) > body.SlotCount {
		return member, errors.New("its instances do not fit its slots")
	}
	member.Instances = make([]plan.Instance, len(m.Kinds))
	for i, index := range m.Kinds {
		if index < 0 || index >= len(body.Kinds) {
			return member, fmt.Errorf("no kind of instance has number %d", index)
		}
		member.Instances[i] = body.Kinds[index]
		member.Instances[i].Name = m.Names[i]
		if i < len(m.Accelerators) {
			member.Instances[i].Accelerators = m.Accelerators[i]
		}
	}
	return member, nil
}

func indexRoster(roster *plan.Roster, data []byte) *packedRoster {
	byName := make(map[string]*plan.Member, len(roster.Members))
	for i := range roster.Members {
		byName[roster.Members[i].Name] = &roster.Members[i]
	}
	return &packedRoster{Roster: roster, digest: sha256.Sum256(data), bytes: data, byName: byName}
}

// name is the zero digest when there is no roster.
func (r *packedRoster) name() digest {
	if r == nil {
		return digest{}
	}
	return r.digest
}

// member is nil if the roster lacks the gate.
func (r *packedRoster) member(name string) *plan.Member {
	if r == nil {
		return nil
	}
	return r.byName[name]
}

// digestOf hashes a declaration without its hardware ids, so that a gate whose host has rebooted needs no leader to be
// listed again.
func digestOf(gate *plan.Gate) digest {
	lasting := *gate
	lasting.Hardware, lasting.Engines, lasting.Identified, lasting.Instances = 0, 0, false, slices.Clone(gate.Instances)
	for i := range lasting.Instances {
		lasting.Instances[i].Accelerators = nil
	}
	return sha256.Sum256(encode(&lasting))
}

// declared is the digest of a member's declaration.
func (r *packedRoster) declared(member *plan.Member) digest {
	known, found := r.digests.Load(member)
	if !found {
		known, _ = r.digests.LoadOrStore(member, digestOf(&member.Gate))
	}
	return known.(digest)
}

// seat finds a gate's seat, and says whether the roster has its declaration as it is now.
func (r *packedRoster) seat(gate *plan.Gate) (seat plan.Seat, current bool) {
	member := r.member(gate.Name)
	if member == nil || len(member.Instances) != len(gate.Instances) {
		return seat, false
	}
	return r.Seat(*member), bytes.Equal(encode(member.Gate), encode(gate))
}

// checkDeclaration keeps out of the roster what the planner and routers could not use.
func checkDeclaration(gate *plan.Gate) error {
	if gate.Name == "" || gate.Address == "" {
		return errors.New("a gate needs a name and an address")
	}
	if len(gate.Instances) > MaxGateInstances {
		return fmt.Errorf("gate %s declares %d instances, over the limit of %d", gate.Name, len(gate.Instances), MaxGateInstances)
	}
	for i := range gate.Instances {
		instance := &gate.Instances[i]
		if instance.Pool == "" {
			return fmt.Errorf("gate %s, instance %s: it names no pool", gate.Name, instance.Name)
		}
		if err := instance.Profile.Validate(); err != nil {
			return fmt.Errorf("gate %s, instance %s: profile: %w", gate.Name, instance.Name, err)
		}
	}
	if _, err := json.Marshal(gate); err != nil { // It would fail the whole of its batch.
		return fmt.Errorf("gate %s: the ledger cannot store its declaration: %w", gate.Name, err)
	}
	return nil
}
