package merge

import (
	"encoding/binary"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Cause is an op.Cause as a row's history keeps it. An operation is given by its position if
// it had one when the insert was recorded, and otherwise by its id. The empty Cause never holds.
//
//	cause = {count {2 * position + cancelled  [id, if the position is 0]}}
type Cause string

// A Term says that an operation is live, or that it is not.
type Term struct {
	Pos       bitmap.Pos
	Awaited   op.ID // if Pos is 0
	Cancelled bool
}

// MakeCause encodes a list of alternatives.
func MakeCause(alternatives [][]Term) Cause {
	var b []byte
	for _, terms := range alternatives {
		b = codec.AppendInt(b, len(terms))
		for _, term := range terms {
			b = binary.AppendUvarint(b, uint64(term.Pos)<<1|flag(term.Cancelled, 1))
			if term.Pos == 0 {
				b = append(b, term.Awaited[:]...)
			}
		}
	}
	return Cause(b)
}

// NoteArrival records that an operation has come which a cause awaits. Call Reconsider before reading the row.
func (r *Row) NoteArrival(p bitmap.Pos) {
	r.arrived, r.arrivedByID = append(r.arrived, p), nil
}

// Alternatives undoes MakeCause, and gives positions to the awaited operations that have come since.
func (r *Row) Alternatives(c Cause, log Log) (alternatives [][]Term) {
	for in := codec.NewReader([]byte(c)); in.Len() > 0 && in.Err() == nil; {
		terms := make([]Term, in.Count(limit.CauseTerms, 1, "the number of terms"))
		for i := range terms {
			number := in.Uvarint()
			terms[i] = Term{Pos: bitmap.Pos(number >> 1), Cancelled: number&1 != 0}
			if terms[i].Pos == 0 {
				in.Fill(terms[i].Awaited[:])
				terms[i].Pos = r.arrivalOf(terms[i].Awaited, log)
			}
		}
		alternatives = append(alternatives, terms)
	}
	return alternatives
}

// arrivalOf is the position of an awaited operation, or 0 if it has not come.
func (r *Row) arrivalOf(id op.ID, log Log) bitmap.Pos {
	if r.arrivedByID == nil && len(r.arrived) > 0 {
		r.arrivedByID = map[op.ID]bitmap.Pos{}
		for _, p := range r.arrived {
			r.arrivedByID[log.ID(p)] = p
		}
	}
	if id == (op.ID{}) {
		return 0 // A log gives that for a position which no operation has any more.
	}
	return r.arrivedByID[id]
}

// IsTrue reports whether the operation's verdict is as the term says. One that has not come is not live.
func (t Term) IsTrue(log Log) bool { return (t.Pos != 0 && log.IsJudgedLive(t.Pos)) != t.Cancelled }

// holds reports whether every term of some one alternative is true.
func (r *Row) holds(c Cause, log Log) bool {
	for _, terms := range r.Alternatives(c, log) {
		holds := true
		for _, term := range terms {
			holds = holds && term.IsTrue(log)
		}
		if holds {
			return true
		}
	}
	return false
}
