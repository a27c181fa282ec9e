package op

import "unsafe"

// A megabyte of NULLs decodes to over twenty. So an operation from a peer is
// only skimmed until it is about to be validated: it gets every check of its
// form, its id and its signatures, but a Body that would take much more memory
// than its encoding is left as an empty Rows.

// Skim is Parse, but may leave the row changes out.
func Skim(b []byte) (*Op, error) { return parse(b, true) }

// SkimParts is Assemble, but may leave the row changes out.
func SkimParts(db ID, author Key, seq uint32, parents []ID, rest []byte) (*Op, error) {
	return assemble(db, author, seq, parents, rest, true)
}

// Skimmed reports whether o's row changes were left out. No other operation has
// an empty Rows.
func (o *Op) Skimmed() bool {
	rows, ok := o.Body.(Rows)
	return ok && len(rows) == 0
}

// Whole returns v with all of its Body.
func (v Verified) Whole() Verified {
	if o := v.op; o.Skimmed() {
		if whole, err := Assemble(o.DB, o.Author, o.Seq, o.Parents, o.rest); err == nil {
			return Verified{whole}
		}
	}
	return v
}

// skimSlack is the memory that changes may take beyond their encoding's length.
const skimSlack = 1536

const changeBytes = int(unsafe.Sizeof(Change{}))

func (c *Change) footprint() int {
	return changeBytes + len(c.Key)*int(unsafe.Sizeof(Value{})) + len(c.Sets)*int(unsafe.Sizeof(Set{}))
}
