package op

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A change's header is its table, a flag that says whether generations follow, and
// its verb. Most changes have no generation but 0, and so pay nothing for them.
const (
	verbMask        = 3
	flagGenerations = 4
	tableShift      = 3
)

// A Cause is the condition under which an insert's generation counts. It is in disjunctive
// normal form: it holds if every term of some one alternative is true. An empty Cause
// is none, and one with an empty alternative always holds.
type Cause [][]Term

// A Term says that an operation is live, or that it is cancelled.
type Term struct {
	Op        ID
	Cancelled bool
}

// A RawTerm is a Term whose operation is given by its place among the parents, sorted by id.
type RawTerm struct {
	Parent    uint16
	Cancelled bool
}

// AppendOps appends the operation of each term.
func (c Cause) AppendOps(ids []ID) []ID {
	for _, terms := range c {
		for _, term := range terms {
			ids = append(ids, term.Op)
		}
	}
	return ids
}

// Named is the generation that the change names for one of its table's foreign keys.
func (c *Change) Named(foreignKey int) uint32 { return named(c.References, foreignKey) }

// Named is Change.Named.
func (c *RawChange) Named(foreignKey int) uint32 { return named(c.References, foreignKey) }

func named(references []uint32, foreignKey int) uint32 {
	if foreignKey >= len(references) {
		return 0
	}
	return references[foreignKey]
}

// appendOpening appends all of a change that comes before its key.
func (c *Change) appendOpening(b []byte, parents []ID) []byte {
	references := c.References
	for len(references) > 0 && references[len(references)-1] == 0 {
		references = references[:len(references)-1]
	}
	head := c.Table<<tableShift | int(c.Verb)
	if c.Generation == 0 && len(c.Cause) == 0 && len(references) == 0 {
		return c.appendLift(codec.AppendInt(b, head))
	}
	b = codec.AppendInt(b, head|flagGenerations)
	b = c.appendLift(b)
	b = codec.AppendInt(b, c.Generation)
	b = c.Cause.appendTo(b, parents)
	b = codec.AppendInt(b, len(references))
	for _, generation := range references {
		b = codec.AppendInt(b, generation)
	}
	return b
}

func (c Cause) appendTo(b []byte, parents []ID) []byte {
	b = codec.AppendInt(b, len(c))
	for _, terms := range c {
		b = codec.AppendInt(b, len(terms))
		for _, term := range terms {
			place, _ := slices.BinarySearchFunc(parents, term.Op, ID.Compare)
			number := 2 * place
			if term.Cancelled {
				number++
			}
			b = codec.AppendInt(b, number)
		}
	}
	return b
}

func (d *decoder) rawCause() (cause [][]RawTerm) {
	for range d.Count(limit.CauseAlternatives, 1, "the number of a cause's alternatives") {
		terms := make([]RawTerm, d.Count(limit.CauseTerms, 1, "the number of an alternative's terms"))
		for i := range terms {
			number := d.Uvarint()
			if number/2 >= uint64(d.parents) {
				d.Failf("a cause mentions parent %d of %d", number/2, d.parents)
			}
			terms[i] = RawTerm{Parent: uint16(number / 2), Cancelled: number%2 == 1}
		}
		cause = append(cause, terms)
	}
	return cause
}

// cause gives each term its operation's id.
func (d *decoder) cause(raw [][]RawTerm) (cause Cause) {
	for _, rawTerms := range raw {
		terms := make([]Term, len(rawTerms))
		for i, term := range rawTerms {
			terms[i] = Term{d.id(int(term.Parent)), term.Cancelled}
		}
		cause = append(cause, terms)
	}
	return cause
}

// changeOpening reads all of a change that comes before its key.
func (d *decoder) changeOpening(time int64) RawChange {
	head := d.AtMost(limit.Tables<<tableShift-1, "a change's header")
	c := RawChange{Table: int(head >> tableShift), Verb: Verb(head & verbMask)}
	c.Lift, c.Anchors = d.lift(time)
	if head&flagGenerations == 0 {
		return c
	}
	c.Generation = uint32(d.AtMost(math.MaxUint32, "a change's generation"))
	c.Cause = d.rawCause()
	last := c.Generation
	for range d.Count(limit.TableParts, 1, "the number of references") {
		last = uint32(d.AtMost(math.MaxUint32, "a reference's generation"))
		c.References = append(c.References, last)
	}
	switch {
	case last == 0:
		d.Failf("a change's generations end with 0")
	case c.Generation != 0 && c.Verb == Update:
		d.Failf("an update has a generation")
	case len(c.Cause) != 0 && (c.Verb != Insert || c.Generation == 0):
		d.Failf("only an insert with a generation has a cause")
	}
	return c
}
