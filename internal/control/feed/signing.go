package feed

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ebbgate/ebbgate/internal/base/pki"
	"github.com/ebbgate/ebbgate/internal/core/fleet"
	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// outline is the part of a plan that does not grow with the fleet, with the bytes that carry it:
//
//	proof length (2) | proof | epoch, term, sequence, interim (8 each) | packed outlineBody
//
// The proof covers all that follows it. The version is in the clear, so that
// turning down an old plan costs nothing.
type outline struct {
	outlineBody
	bytes []byte
}

type outlineBody struct {
	Plan      *plan.Plan
	SlotCount int
	// The signature covers the roster and the detail through their digests.
	Roster, Detail digest
	// Stage is the signer's step in a change of authority, which enrolled nodes follow.
	Stage pki.Stage `cbor:",omitempty"`
	// Revoked lists the join tokens whose nodes all others must refuse.
	Revoked pki.Revocations `cbor:",omitempty"`
}

// wholePlan is a signed outline with its detail: the roles, then any schedule's groups, then the pools.
type wholePlan struct {
	*outline
	plan   *plan.Plan
	detail *table
}

const versionBytes, ageBytes = 32, 8

var errShortPlan = errors.New("the plan is cut short")

func signPlan(signer trust, p *plan.Plan, roster digest) *wholePlan {
	lists := p.Excerpt(0, len(p.Roles))
	detail := slices.Concat(convert[byte](lists.Roles), lists.Groups, encode(p.Pools))
	body := outlineBody{Plan: p.With(plan.Excerpt{}, nil), SlotCount: len(p.Roles), Roster: roster, Detail: sha256.Sum256(detail)}
	body.Stage, body.Revoked = signer.identity.Stage(), signer.identity.Revocations()
	body.Plan.Version = plan.Version{}
	signed := append(must(binary.Append(nil, binary.BigEndian, p.Version)), pack(body)...)
	body.Plan.Version = p.Version
	proof := signer.prove(signed)
	data := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(proof))), proof, signed)
	return &wholePlan{outline: &outline{body, data}, plan: p, detail: newTable(detail)}
}

// whole joins an outline and its detail.
func (o *outline) whole(detail *table) (*wholePlan, error) {
	if detail == nil || sha256.Sum256(detail.bytes) != o.Detail {
		return nil, errors.New("the plan's roles are not those that were signed")
	}
	lists := plan.Excerpt{Roles: convert[plan.Role](detail.bytes[:o.SlotCount])}
	rest := detail.bytes[o.SlotCount:]
	if o.Plan.Schedule != nil {
		lists.Groups, rest = rest[:o.SlotCount], rest[o.SlotCount:]
	}
	pools, err := decode[map[fleet.Pool]plan.PoolPlan](rest)
	return &wholePlan{outline: o, plan: o.Plan.With(lists, pools), detail: detail}, err
}

// withExcerpt joins an outline and a gate's excerpt. The excerpt is not signed, so its bounds are checked against the
// outline.
func (o *outline) withExcerpt(excerpt *plan.Excerpt) (*plan.Plan, error) {
	if schedule := o.Plan.Schedule; schedule != nil {
		if len(excerpt.Groups) != len(excerpt.Roles) {
			return nil, errShortPlan
		}
		for _, stage := range schedule.Stages {
			if len(excerpt.Groups) > 0 && int(slices.Max(excerpt.Groups)) >= len(stage.Open) {
				return nil, errors.New("the plan's excerpt names a group that its schedule lacks")
			}
		}
	}
	return o.Plan.With(*excerpt, nil), nil
}

// splitSigned reads a plan's version without checking its proof.
func splitSigned(data []byte) (version plan.Version, proof, signed []byte, err error) {
	if len(data) < 2 {
		return version, nil, nil, errShortPlan
	}
	proofEnd := 2 + int(binary.BigEndian.Uint16(data))
	if len(data) < proofEnd+versionBytes {
		return version, nil, nil, errShortPlan
	}
	_, err = binary.Decode(data[proofEnd:], binary.BigEndian, &version)
	return version, data[2:proofEnd], data[proofEnd:], err
}

func verifyOutline(verifier trust, data []byte) (*outline, error) {
	version, proof, signed, err := splitSigned(data)
	if err != nil {
		return nil, err
	}
	if err := verifier.check(signed, proof); err != nil {
		return nil, fmt.Errorf("the plan is not signed by a controller of this site: %w", err)
	}
	body, err := unpack[outlineBody](signed[versionBytes:])
	if err != nil {
		return nil, err
	}
	body.Plan.Version = version
	return &outline{body, data}, nil
}

// age encodes the age that goes ahead of a signed plan. It changes at each hop, so it is not signed.
func age(ageS float64) []byte {
	return binary.BigEndian.AppendUint64(nil, math.Float64bits(max(ageS, 0)))
}

// peekPlan reads an aged plan's version and age without checking its proof.
func peekPlan(aged []byte) (version plan.Version, ageS float64, err error) {
	ageS, data, err := splitAged(aged)
	if err == nil {
		version, _, _, err = splitSigned(data)
	}
	return version, ageS, err
}

func splitAged(data []byte) (ageS float64, rest []byte, err error) {
	if len(data) < ageBytes {
		return 0, nil, errShortPlan
	}
	ageS = math.Float64frombits(binary.BigEndian.Uint64(data))
	if !(ageS >= 0) || math.IsInf(ageS, 0) {
		return 0, nil, fmt.Errorf("the plan's age is %v s", ageS)
	}
	return ageS, data[ageBytes:], nil
}
