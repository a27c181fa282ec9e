package merge

import (
	"encoding/binary"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Cause is an op.Cause whose operations are given by position, encoded as a row's
// history keeps it. The empty Cause is none.
//
//	cause = {count {2 * position + cancelled}}
type Cause string

const maxCauseBytes = limit.CauseAlternatives * (1 + limit.CauseTerms*binary.MaxVarintLen64)

// A Term says that the operation at Pos is live, or that it is cancelled.
type Term struct {
	Pos       bitmap.Pos
	Cancelled bool
}

// IsTrue reports whether the operation's verdict is as the term says.
func (t Term) IsTrue(log Log) bool { return log.Live(t.Pos) != t.Cancelled }

// MakeCause encodes a list of alternatives.
func MakeCause(alternatives [][]Term) Cause {
	var b []byte
	for _, terms := range alternatives {
		b = codec.AppendInt(b, len(terms))
		for _, term := range terms {
			b = binary.AppendUvarint(b, uint64(term.Pos)<<1|flag(term.Cancelled, 1))
		}
	}
	return Cause(b)
}

// Alternatives undoes MakeCause.
func (c Cause) Alternatives() (alternatives [][]Term) {
	for r := codec.NewReader([]byte(c)); r.Len() > 0 && r.Err() == nil; {
		terms := make([]Term, r.Count(limit.CauseTerms, 1, "the number of terms"))
		for i := range terms {
			terms[i] = readTerm(&r)
		}
		alternatives = append(alternatives, terms)
	}
	return alternatives
}

func readTerm(r *codec.Reader) Term {
	number := r.Uvarint()
	return Term{bitmap.Pos(number >> 1), number&1 != 0}
}

// Holds reports whether there is no cause, or every term of some one alternative is true.
func (c Cause) Holds(log Log) bool {
	for r := codec.NewReader([]byte(c)); r.Len() > 0 && r.Err() == nil; {
		holds := true
		for range r.Count(limit.CauseTerms, 1, "the number of terms") {
			term := readTerm(&r)
			holds = holds && term.IsTrue(log)
		}
		if holds {
			return true
		}
	}
	return c == ""
}
