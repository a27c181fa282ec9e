package op

import (
	"encoding/binary"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A change's header is its table, a flag that says whether an entry and references
// follow, and its verb. Most changes have neither, and so pay nothing for them.
const (
	verbMask   = 3
	flagExtra  = 4
	tableShift = 3
)

// flagSource is added to an entry if a source follows.
const flagSource = 4

// An Entry says what an insert's writer knew of the row that had its key.
type Entry uint8

const (
	// First is for an insert that starts nothing afresh, and for every update and delete.
	First Entry = iota
	// Again is for an insert of a row that did not show, and whose key had been used.
	Again
	// Replace is for an insert that takes the place of a row that showed.
	Replace
)

// A Cause is the condition under which an insert ends the writes that it has seen. It is in
// disjunctive normal form: it holds if every term of some one alternative is true. So an
// empty Cause never holds, and one with an empty alternative always does.
type Cause [][]Term

// Terms is how many terms the alternatives have in all.
func (c Cause) Terms() (count int) {
	for _, terms := range c {
		count += len(terms)
	}
	return count
}

// A Term says that an operation is live, or that it is not. The operation need not be a parent, or exist.
type Term struct {
	Op        ID
	Cancelled bool
}

// Named is what the change has seen of the parent under one of its table's foreign keys.
func (c *Change) Named(foreignKey int) Seen { return named(c.References, foreignKey) }

// Named is Change.Named.
func (c *RawChange) Named(foreignKey int) Seen { return named(c.References, foreignKey) }

func named(references []Seen, foreignKey int) Seen {
	if foreignKey >= len(references) {
		return ""
	}
	return references[foreignKey]
}

// causeNumbers numbers the operations in one body's causes, in the order in which they first appear.
// Only that appearance spells the id, since many rows often have one cause.
type causeNumbers map[ID]int

// appendOpening appends all of a change that comes before its key.
func (c *Change) appendOpening(b []byte, numbers causeNumbers) []byte {
	references := c.References
	for len(references) > 0 && references[len(references)-1] == "" {
		references = references[:len(references)-1]
	}
	head := c.Table<<tableShift | int(c.Verb)
	if c.Entry == First && c.Source == 0 && len(references) == 0 {
		return c.appendLift(codec.AppendInt(b, head))
	}
	b = c.appendLift(codec.AppendInt(b, head|flagExtra))
	if c.Source == 0 {
		b = append(b, byte(c.Entry))
	} else {
		b = binary.BigEndian.AppendUint64(append(b, byte(c.Entry)|flagSource), c.Source)
	}
	if c.Entry != First {
		b = c.Ends.appendTo(b)
	}
	if c.Entry == Again && c.Ends != "" {
		b = c.Cause.appendTo(b, numbers)
	}
	b = codec.AppendInt(b, len(references))
	for _, seen := range references {
		b = seen.appendTo(b)
	}
	return b
}

func (c Cause) appendTo(b []byte, numbers causeNumbers) []byte {
	b = codec.AppendInt(b, len(c))
	for _, terms := range c {
		b = codec.AppendInt(b, len(terms))
		for _, term := range terms {
			number, isKnown := numbers[term.Op]
			if !isKnown {
				number = len(numbers)
				numbers[term.Op] = number
			}
			head := 2 * number
			if term.Cancelled {
				head++
			}
			b = codec.AppendInt(b, head)
			if !isKnown {
				b = append(b, term.Op[:]...)
			}
		}
	}
	return b
}

func (d *decoder) cause() (cause Cause) {
	for range d.some(limit.CauseAlternatives, 1, "the number of a cause's alternatives") {
		terms := make([]Term, d.Count(min(limit.CauseTerms, limit.BodyTerms-d.terms), 1, "the number of an alternative's terms"))
		d.terms += len(terms)
		for i := range terms {
			terms[i] = d.term()
		}
		cause = append(cause, terms)
	}
	return cause
}

func (d *decoder) term() Term {
	head := int(d.AtMost(uint64(2*len(d.inCauses)+1), "a term"))
	if head/2 == len(d.inCauses) {
		var id ID
		d.Fill(id[:])
		if d.isInCause[id] {
			d.Failf("the causes spell an id twice")
		}
		if d.isInCause == nil {
			d.isInCause = map[ID]bool{}
		}
		d.inCauses, d.isInCause[id] = append(d.inCauses, id), true
	}
	return Term{d.inCauses[head/2], head%2 == 1}
}

func (d *decoder) entry() (entry Entry, source uint64) {
	head := d.AtMost(uint64(Replace)|flagSource, "a change's entry")
	entry = Entry(head &^ flagSource)
	if entry > Replace {
		d.Failf("a change has the entry %d", entry)
	}
	if head&flagSource == 0 {
		return entry, 0
	}
	var spelt [8]byte
	d.Fill(spelt[:])
	if spelt == [8]byte{} {
		d.Failf("a change spells a source of 0")
	}
	return entry, binary.BigEndian.Uint64(spelt[:])
}

// changeOpening reads all of a change that comes before its key.
func (d *decoder) changeOpening(time int64) RawChange {
	head := d.AtMost(limit.Tables<<tableShift-1, "a change's header")
	c := RawChange{Table: int(head >> tableShift), Verb: Verb(head & verbMask)}
	c.Lift, c.Anchors = d.lift(time)
	if head&flagExtra == 0 {
		return c
	}
	c.Entry, c.Source = d.entry()
	if c.Entry != First {
		c.Ends = d.seen(limit.EndsDots)
	}
	if c.Entry == Again && c.Ends != "" {
		c.Cause = d.cause()
	}
	hasEntry := c.Entry != First || c.Source != 0
	isNeedless := !hasEntry
	for range d.Count(limit.TableParts, 1, "the number of references") {
		seen := d.seen(limit.ReferenceDots)
		c.References, isNeedless = append(c.References, seen), seen == ""
	}
	switch {
	case isNeedless:
		d.Failf("a change spells what it could leave out")
	case hasEntry && c.Verb != Insert:
		d.Failf("only an insert has an entry")
	}
	return c
}
