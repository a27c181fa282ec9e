package op

import (
	"slices"
	"unsafe"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// A megabyte of NULLs decodes to over twenty. So an operation from a peer is
// only skimmed until it is about to be validated: it gets every check of its
// form, its id and its signatures, but a Body that would take much more memory
// than its encoding is left as an empty Rows.

// Skim is Parse, but may leave the row changes out.
func Skim(b []byte) (*Op, error) { return parse(b, true) }

// SkimParts is Assemble, but may leave the row changes out, and always leaves out
// the Parents, which at the peak rate are twenty times the size of all else. The caller
// knows them in some shorter way, and must call WithParents before Encode.
func SkimParts(h Header, parents []ID, rest []byte) (*Op, error) {
	return skimParts(h, listOf(parents), rest)
}

func skimParts(h Header, parents parentList, rest []byte) (*Op, error) {
	o, err := assemble(h, parents, rest, true)
	if err == nil {
		o.Parents = nil
	}
	return o, err
}

// A Skimmer keeps its memory from one operation to the next. The zero Skimmer is ready for use.
type Skimmer struct{ sorted []ID }

// Skim is SkimParts for parents in any order. It keeps neither slice.
func (s *Skimmer) Skim(h Header, parents []ID, rest []byte) (*Op, error) {
	s.sorted = slices.Grow(s.sorted[:0], len(parents))[:len(parents)]
	return skimParts(h, sortInto(s.sorted, parents), slices.Clone(rest))
}

// WithParents returns o with the parents that SkimParts was given, which it keeps.
func (o *Op) WithParents(parents []ID) *Op {
	with := *o
	with.Parents = parents
	return &with
}

// Skimmed reports whether o's row changes were left out.
func (o *Op) Skimmed() bool { return o.changes > 0 && len(RowsOf(o.Body)) == 0 }

// Whole returns v with all of its Body.
func (v Verified) Whole() Verified {
	if o := v.op; o.Skimmed() {
		d := decoder{Reader: codec.NewReader(o.rest), parents: o.parents, ids: o.Parents, isFixed: true}
		draft := Draft{Seq: o.Seq}
		d.tail(&draft)
		if d.Err() == nil {
			whole := *o
			whole.Body = draft.Body
			return Verified{&whole}
		}
	}
	return v
}

// skimSlack is the memory that changes may take beyond their encoding's length.
const skimSlack = 1536

const changeBytes = int(unsafe.Sizeof(Change{}))

func (c *Change) footprint() int {
	causeBytes := 0
	for _, terms := range c.Cause {
		causeBytes += int(unsafe.Sizeof(terms)) + len(terms)*int(unsafe.Sizeof(Term{}))
	}
	anchorBytes := cap(c.Anchors) * int(unsafe.Sizeof(Anchor{}))
	seenBytes := len(c.Ends) + len(c.Lives) + len(c.Partings)
	if c.Tie != nil {
		seenBytes += int(unsafe.Sizeof(Tie{})) + len(c.Tie.Yielding) + cap(c.Tie.Columns)*int(unsafe.Sizeof(0))
	}
	for _, seen := range c.References {
		seenBytes += int(unsafe.Sizeof(seen)) + len(seen)
	}
	return changeBytes + anchorBytes + causeBytes + seenBytes + len(c.Key)*int(unsafe.Sizeof(Value{})) + (len(c.Sets)+len(c.Saved))*int(unsafe.Sizeof(Set{}))
}
