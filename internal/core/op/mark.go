package op

import (
	"cmp"
	"math"
	"strings"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Mark names an operation in a group, on behalf of a revocation or a schema
// change in the root, which cannot have that operation as a parent. A mark is only
// a claim: no such operation need exist.
type Mark struct {
	Partition string
	Author    Key
	Seq       uint32
	ID        ID
}

// Mark is the mark that o fits.
func (o *Op) Mark() Mark { return Mark{o.Partition, o.Author, o.Seq, o.ID} }

// Compare orders marks by partition, author, seq and id.
func (m Mark) Compare(other Mark) int {
	return cmp.Or(
		strings.Compare(m.Partition, other.Partition),
		m.Author.Compare(other.Author),
		cmp.Compare(m.Seq, other.Seq),
		m.ID.Compare(other.ID))
}

// MarksOf is the marks of a revocation or a schema change. Other bodies have none.
func MarksOf(body Body) []Mark {
	switch body := body.(type) {
	case Revocation:
		return body.Marks
	case Schema:
		return body.Marks
	}
	return nil
}

func appendMarks(b []byte, marks []Mark) []byte {
	b = codec.AppendInt(b, len(marks))
	for _, m := range marks {
		b = append(codec.AppendBytes(b, m.Partition), m.Author[:]...)
		b = append(codec.AppendInt(b, m.Seq), m.ID[:]...)
	}
	return b
}

func (d *decoder) marks() (marks []Mark) {
	for i := range d.Count(limit.Marks, len(Key{})+len(ID{}), "the number of marks") {
		var m Mark
		m.Partition = string(d.Bytes(limit.NameBytes, "a partition's length"))
		d.Fill(m.Author[:])
		m.Seq = uint32(d.AtMost(math.MaxUint32, "a mark's seq"))
		d.Fill(m.ID[:])
		if !isGroup(m.Partition) || m.Seq == 0 {
			d.Failf("a mark needs a group's name and a seq")
		}
		if i > 0 && marks[i-1].Compare(m) >= 0 {
			d.Failf("marks out of order")
		}
		marks = append(marks, m)
	}
	return marks
}
