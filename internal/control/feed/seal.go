package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/ebbgate/ebbgate/internal/core/plan"
)

// sealed is a signed plan, with the bytes that carry it:
//
//	proof length (2) | proof | epoch, term, sequence, interim (8 each) | packed planBody
//
// The proof covers all that follows it. The version is in the clear, so that
// turning down an old plan costs nothing.
type sealed struct {
	plan   *plan.Plan
	roster digest
	bytes  []byte
}

// planBody packs a schedule's stages apart: they repeat themselves, and the per-slot lists do not.
type planBody struct {
	Plan   plan.Plan
	Stages []byte
	Roster digest
}

const versionBytes, ageBytes = 32, 8

var errShortPlan = errors.New("the plan is cut short")

func seal(signer trust, p *plan.Plan, roster digest) *sealed {
	body := planBody{Plan: *p, Roster: roster}
	if body.Plan.Version = (plan.Version{}); p.Schedule != nil {
		body.Plan.Schedule = new(*p.Schedule)
		body.Plan.Schedule.Stages, body.Stages = nil, pack(p.Schedule.Stages)
	}
	signed := append(must(binary.Append(nil, binary.BigEndian, p.Version)), packWith(&planDeflaters, body)...)
	proof := signer.prove(signed)
	data := binary.BigEndian.AppendUint16(nil, uint16(len(proof)))
	return &sealed{plan: p, roster: roster, bytes: append(append(data, proof...), signed...)}
}

// splitSealed reads a plan's version without checking its proof.
func splitSealed(data []byte) (version plan.Version, proof, signed []byte, err error) {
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

func unseal(verifier trust, data []byte) (*sealed, error) {
	version, proof, signed, err := splitSealed(data)
	if err != nil {
		return nil, err
	}
	if err := verifier.check(signed, proof); err != nil {
		return nil, fmt.Errorf("the plan is not signed by a controller of this site: %w", err)
	}
	body, err := unpack[planBody](signed[versionBytes:])
	if err != nil {
		return nil, err
	}
	p := &body.Plan
	if p.Version = version; p.Schedule != nil {
		if p.Schedule.Stages, err = unpack[[]plan.Stage](body.Stages); err != nil {
			return nil, err
		}
	}
	return &sealed{plan: p, roster: body.Roster, bytes: data}, nil
}

// age goes ahead of a sealed plan. It changes at each hop, so it is not signed.
func age(ageS float64) []byte {
	return binary.BigEndian.AppendUint64(nil, math.Float64bits(max(ageS, 0)))
}

// peekPlan reads an aged plan's version and age without checking its proof.
func peekPlan(aged []byte) (version plan.Version, ageS float64, err error) {
	ageS, data, err := splitAged(aged)
	if err == nil {
		version, _, _, err = splitSealed(data)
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
