package keytable

import (
	"encoding/binary"
	"errors"
)

// Ops are sent and stored, and Results sent, one after another with no frame. Random numbers that are always there take
// eight bytes, little-endian. The others are varints, so that a field which a verb does not use takes one byte.

// ErrMalformed means that bytes are not what this package wrote.
var ErrMalformed = errors.New("the key table's data is malformed")

// MaxOpBytes bounds the encoding of a valid Op, and of a Result.
const MaxOpBytes = MaxPlaceBytes + 80

// AppendOp appends an Op's encoding.
func AppendOp(to []byte, op *Op) []byte {
	to = append(append(to, byte(op.Verb), op.Copies), op.Key[:]...)
	to = binary.LittleEndian.AppendUint64(to, uint64(op.Run))
	to = appendVarints(to, uint64(op.From), op.Digest, op.Tenant, op.Try.Call, uint64(op.Try.Number), uint64(len(op.Place)))
	return append(to, op.Place...)
}

// AppendResult appends a Result's encoding.
func AppendResult(to []byte, result *Result) []byte {
	to = append(to, byte(result.Outcome))
	if !result.Outcome.hasRecord() {
		return appendVarints(to, uint64(result.OpensInS+result.RecentS)) // no outcome has both
	}
	r := &result.Record
	to = append(to, asByte(r.Finished), r.Copies)
	to = binary.LittleEndian.AppendUint64(to, uint64(r.Run))
	to = appendVarints(to, r.Digest, uint64(r.Turn), r.By.Call, uint64(r.By.Number), uint64(r.AgeS), uint64(len(r.Place)))
	return append(to, r.Place...)
}

func (o Outcome) hasRecord() bool { return o == Done || o == Held }

// DecodeOps calls each with every Op in data, until one is malformed. Each must not keep the Op.
func DecodeOps(data []byte, each func(*Op)) error {
	var op Op
	for d := newDecoder(data); d.more(); each(&op) {
		op.Verb, op.Copies, op.Key = Verb(d.byte()), d.byte(), Key(d.take(len(op.Key)))
		op.Run, op.From, op.Digest, op.Tenant = RunID(d.fixed()), RunID(d.varint()), d.varint(), d.varint()
		op.Try, op.Place = d.try(), d.place()
		if d.bad {
			return ErrMalformed
		}
	}
	return nil
}

// DecodeResults appends the Results in data.
func DecodeResults(to []Result, data []byte) ([]Result, error) {
	for d := newDecoder(data); d.more(); {
		result := Result{Outcome: Outcome(d.byte())}
		if r := &result.Record; result.Outcome.hasRecord() {
			r.Finished, r.Copies, r.Run, r.Digest = d.byte() != 0, d.byte(), RunID(d.fixed()), d.varint()
			r.Turn, r.By, r.AgeS, r.Place = uint16(d.varint()), d.try(), uint32(d.varint()), d.place()
		} else if result.Outcome == Absent {
			result.RecentS = uint32(d.varint())
		} else {
			result.OpensInS = uint32(d.varint())
		}
		if d.bad {
			return to, ErrMalformed
		}
		to = append(to, result)
	}
	return to, nil
}

func appendVarints(to []byte, values ...uint64) []byte {
	for _, value := range values {
		to = binary.AppendUvarint(to, value)
	}
	return to
}

func asByte(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// decoder reads within bounds. Once it is bad, it returns zeros.
type decoder struct {
	data []byte
	// text is a copy of data, from which places are cut with no allocation of their own.
	text string
	at   int
	bad  bool
}

func newDecoder(data []byte) *decoder { return &decoder{data: data, text: string(data)} }

func (d *decoder) more() bool { return d.at < len(d.data) }

func (d *decoder) take(count int) []byte {
	if d.bad = d.bad || count > len(d.data)-d.at; d.bad {
		return make([]byte, count)
	}
	d.at += count
	return d.data[d.at-count : d.at]
}

func (d *decoder) byte() byte    { return d.take(1)[0] }
func (d *decoder) fixed() uint64 { return binary.LittleEndian.Uint64(d.take(8)) }
func (d *decoder) try() Try      { return Try{Call: d.varint(), Number: uint32(d.varint())} }

func (d *decoder) varint() uint64 {
	value, count := binary.Uvarint(d.data[d.at:])
	if d.bad = d.bad || count <= 0; d.bad {
		return 0
	}
	d.at += count
	return value
}

func (d *decoder) place() Place {
	count := d.varint()
	if d.bad = d.bad || count > uint64(min(MaxPlaceBytes, len(d.data)-d.at)); d.bad {
		return ""
	}
	d.at += int(count)
	return Place(d.text[d.at-int(count) : d.at])
}
