package op

import (
	"encoding/binary"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A change's header is its table, a flag that says whether extra fields follow, and its verb.
const (
	verbMask   = 3
	flagExtra  = 4
	tableShift = 3
)

// A change's extra fields begin with a number: its entry, plus a flag for each optional field that it has.
const (
	entryMask = 3

	flagSource = 1 << (iota + 1)
	flagLives
	flagSaved
	flagSettles
	flagTie
	flagPartings

	allExtras = flagPartings<<1 - 1
)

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
	extras := c.extras()
	if extras == 0 && len(references) == 0 {
		return c.appendLift(codec.AppendInt(b, head))
	}
	b = codec.AppendInt(c.appendLift(codec.AppendInt(b, head|flagExtra)), extras)
	if extras&flagSource != 0 {
		b = binary.BigEndian.AppendUint64(b, c.Source)
	}
	if extras&flagLives != 0 {
		b = c.appendLives(b)
	}
	if extras&flagSaved != 0 {
		b = appendSets(b, c.Saved)
	}
	if extras&flagSettles != 0 {
		b = binary.BigEndian.AppendUint64(b, uint64(c.Settles))
	}
	if extras&flagTie != 0 {
		b = c.Tie.appendTo(b)
	}
	if extras&flagPartings != 0 {
		b = c.Partings.appendTo(b)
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

// extras is the number with which the change's extra fields begin.
func (c *Change) extras() uint64 {
	flag := func(isSet bool, bit uint64) uint64 {
		if isSet {
			return bit
		}
		return 0
	}
	return uint64(c.Entry) | flag(c.Source != 0, flagSource) | flag(c.NamesLives(), flagLives) |
		flag(len(c.Saved) > 0, flagSaved) | flag(c.Settles != 0, flagSettles) | flag(c.Tie != nil, flagTie) | flag(c.Partings != "", flagPartings)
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

// nonzero reads eight bytes that are not all zero.
func nonzero(r *codec.Reader, what string) uint64 {
	var spelt [8]byte
	r.Fill(spelt[:])
	if spelt == [8]byte{} {
		r.Failf("a change spells %s of 0", what)
	}
	return binary.BigEndian.Uint64(spelt[:])
}

func (d *decoder) saved() []Set {
	saved := d.sets(nil)
	isNoCount := func(s Set) bool { return s.Add || s.Value.Type() != TypeInt }
	if len(saved) == 0 || slices.ContainsFunc(saved, isNoCount) {
		d.Failf("the counters that were saved back must be one or more, each with an INTEGER")
	}
	return saved
}

// changeOpening reads all that comes before the key of the change at a place, into a zero RawChange.
func (d *decoder) changeOpening(c *RawChange, time int64, place int) {
	head := d.AtMost(limit.Tables<<tableShift-1, "a change's header")
	c.Table, c.Verb = int(head>>tableShift), Verb(head&verbMask)
	c.Lift, c.Anchors = d.lift(time)
	if head&flagExtra == 0 {
		return
	}
	extras := d.AtMost(allExtras, "a change's entry")
	c.Entry = Entry(extras & entryMask)
	d.checkExtras(c.Verb, extras)
	if extras&flagSource != 0 {
		c.Source = nonzero(&d.Reader, "a source")
	}
	if extras&flagLives != 0 {
		c.Lives, c.OwnLife = d.lives(place)
	}
	if extras&flagSaved != 0 {
		c.Saved = d.saved()
	}
	if extras&flagSettles != 0 {
		c.Settles = Life(nonzero(&d.Reader, "a settlement"))
	}
	if extras&flagTie != 0 {
		c.Tie = d.tie()
	}
	if extras&flagPartings != 0 {
		c.Partings = d.partings()
	}
	if c.Entry != First {
		c.Ends = d.seen(limit.EndsDots)
	}
	if c.Entry == Again && c.Ends != "" {
		c.Cause = d.cause()
	}
	isNeedless := extras == 0
	for range d.Count(limit.References, 1, "the number of references") {
		seen := d.seen(limit.ReferenceDots)
		c.References, isNeedless = append(c.References, seen), seen == ""
	}
	if isNeedless {
		d.Failf("a change spells what it could leave out")
	}
}

// checkExtras checks that a change's extra fields suit its verb.
func (d *decoder) checkExtras(verb Verb, extras uint64) {
	entry := Entry(extras & entryMask)
	switch {
	case entry > Replace:
		d.Failf("a change has the entry %d", entry)
	case extras&(entryMask|flagSource) != 0 && verb != Insert:
		d.Failf("only an insert has an entry")
	case extras&(flagLives|flagSaved) != 0 && verb != Update && entry != Replace:
		d.Failf("only an update or a REPLACE names lives or saves counters back")
	case extras&flagSettles != 0 && verb == Delete:
		d.Failf("a delete settles nothing")
	case extras&flagTie != 0 && extras != flagTie|flagLives:
		d.Failf("a tie is an update that names lives, and has no other flag")
	case extras&flagPartings != 0 && entry != Again:
		d.Failf("only an insert of a used key has partings")
	}
}
