package op

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// From rules 3 on, a writer can say which lives of a key were one row in its tables, and which were not.
// Neither statement has a value, so neither can beat a write or repeat one. docs/protocol/tables.md says what they do.

// A Tie makes an update say that the lives which it names were one row. Such an update sets nothing.
type Tie struct {
	Columns []int // ascending
	// Yielding has the lives whose values in those columns give way to the later values of the named lives.
	Yielding Lives
	// Binds says that those lives also go with the later ones. Otherwise the tie only spares them.
	Binds bool
}

func (t *Tie) appendTo(b []byte) []byte {
	head := 2 * len(t.Columns)
	if t.Binds {
		head++
	}
	b = codec.AppendInt(b, head)
	for _, column := range t.Columns {
		b = codec.AppendInt(b, column)
	}
	return append(codec.AppendInt(b, t.Yielding.Len()), t.Yielding...)
}

func (d *decoder) tie() *Tie {
	head := int(d.AtMost(2*limit.Columns+1, "a tie's header"))
	if head < 2 {
		d.Failf("a tie has no columns")
	}
	t := &Tie{Binds: head%2 == 1}
	for i := range head / 2 {
		t.Columns = append(t.Columns, int(d.AtMost(limit.Columns-1, "a tie's column")))
		if i > 0 && t.Columns[i-1] >= t.Columns[i] {
			d.Failf("columns out of order")
		}
	}
	t.Yielding = d.names(d.some(limit.Lives, lifeBytes, "the number of lives that yield"))
	return t
}

// A Ground names a foreign key, a UNIQUE constraint or a filter, by the first 8 bytes of its id.
type Ground uint64

// GroundOf names the constraint with an id.
func GroundOf(id [16]byte) Ground { return Ground(binary.BigEndian.Uint64(id[:])) }

// A Parting says that a life was hidden when its key was used again, and gives one constraint that hid the life.
type Parting struct {
	Life   Life
	Ground Ground
}

const partingBytes = 16

// Partings is a set of partings. It is kept as it is encoded: ascending pairs of one size.
type Partings string

// MakePartings puts partings in order, and leaves out repeats.
func MakePartings(partings ...Parting) Partings {
	var b []byte
	for _, p := range sortedSet(partings, func(a, b Parting) int { return cmp.Or(cmp.Compare(a.Life, b.Life), cmp.Compare(a.Ground, b.Ground)) }) {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(p.Life)), uint64(p.Ground))
	}
	return Partings(b)
}

// All yields the partings in ascending order.
func (p Partings) All() iter.Seq[Parting] {
	return func(yield func(Parting) bool) {
		for b := range slices.Chunk([]byte(p[:len(p)-len(p)%partingBytes]), partingBytes) {
			if !yield(Parting{Life(binary.BigEndian.Uint64(b)), Ground(binary.BigEndian.Uint64(b[lifeBytes:]))}) {
				return
			}
		}
	}
}

func (p Partings) appendTo(b []byte) []byte {
	return append(codec.AppendInt(b, len(p)/partingBytes), p...)
}

func (d *decoder) partings() Partings {
	return Partings(d.ascending(d.some(limit.Lives, partingBytes, "the number of partings"), partingBytes, "partings"))
}
