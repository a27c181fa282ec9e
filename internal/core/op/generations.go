package op

import (
	"bytes"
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

// UnknownCause stands for a Change's Cause when the writer did not see what removed
// the row. No operation has this id. The ledger names the writer's own grant instead.
var UnknownCause = ID(bytes.Repeat([]byte{0xff}, len(ID{})))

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
	if c.Generation == 0 && c.Cause == (ID{}) && len(references) == 0 {
		return codec.AppendInt(codec.AppendInt(b, head), c.Lift)
	}
	b = codec.AppendInt(b, head|flagGenerations)
	b = codec.AppendInt(b, c.Lift)
	b = codec.AppendInt(b, c.Generation)
	b = codec.AppendInt(b, causeNumber(c.Cause, parents))
	b = codec.AppendInt(b, len(references))
	for _, generation := range references {
		b = codec.AppendInt(b, generation)
	}
	return b
}

// causeNumber is 0 for no cause, and otherwise 1 more than its place among the parents.
func causeNumber(cause ID, parents []ID) int {
	if cause == (ID{}) {
		return 0
	}
	place, _ := slices.BinarySearchFunc(parents, cause, ID.Compare)
	return place + 1
}

// changeOpening reads all of a change that comes before its key.
func (d *decoder) changeOpening(time int64) RawChange {
	head := d.AtMost(limit.Tables<<tableShift-1, "a change's header")
	c := RawChange{Table: int(head >> tableShift), Verb: Verb(head & verbMask)}
	c.Lift = int64(d.AtMost(uint64(limit.Time-time), "a change's lift"))
	if head&flagGenerations == 0 {
		return c
	}
	c.Generation = uint32(d.AtMost(math.MaxUint32, "a change's generation"))
	c.Cause = int(d.AtMost(uint64(d.parents), "a change's cause"))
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
	case c.Cause != 0 && (c.Verb != Insert || c.Generation == 0):
		d.Failf("only an insert with a generation has a cause")
	}
	return c
}
