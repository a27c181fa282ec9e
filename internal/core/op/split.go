package op

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A RawChange is a Change whose values are still encoded, in a tenth of the memory.
type RawChange struct {
	Table int
	Verb  Verb
	Lift  int64
	Key   []byte // as AppendValue writes each of its values
	Sets  RawSets

	Anchors []Anchor

	Entry      Entry
	Ends       Seen
	Cause      Cause
	Source     uint64
	References []Seen

	Lives   Lives
	OwnLife int
	Saved   []Set
	Settles Life

	Tie      *Tie
	Partings Partings
}

// withoutValues is the Change, but for its key and its sets.
func (c *RawChange) withoutValues() Change {
	return Change{
		Table: c.Table, Verb: c.Verb, Lift: c.Lift, Anchors: c.Anchors,
		Entry: c.Entry, Ends: c.Ends, Cause: c.Cause, Source: c.Source, References: c.References,
		Lives: c.Lives, OwnLife: c.OwnLife, Saved: c.Saved, Settles: c.Settles, Tie: c.Tie, Partings: c.Partings,
	}
}

// RawSets is the encoding of a Change's Sets.
type RawSets []byte

// SplitRows is ReadRows, but decodes no value. The changes alias rest.
func SplitRows(seq uint32, rest []byte) (time int64, changes []RawChange, err error) {
	return AppendSplit(nil, seq, rest)
}

// AppendSplit is SplitRows, but appends the changes to dst. After an error it returns dst as it was.
func AppendSplit(dst []RawChange, seq uint32, rest []byte) (time int64, changes []RawChange, err error) {
	d := decoder{Reader: codec.NewReader(rest), parents: limit.Parents}
	time, kind, _ := d.opening(seq)
	if hasRows := kind == KindRows || kind == KindSchema && d.takesLongForm(); !hasRows {
		return time, dst, d.Err()
	}
	count := d.some(limit.Changes, 5, "the number of changes")
	changes = slices.Grow(dst, count)
	for i := range count {
		changes = append(changes, RawChange{})
		c := &changes[len(changes)-1]
		d.changeOpening(c, time, i)
		keys, from := d.some(limit.KeyColumns, 1, "the number of key columns"), len(rest)-d.Len()
		for range keys {
			skipValue(&d.Reader)
		}
		between := len(rest) - d.Len()
		for range d.Count(limit.Columns, 2, "the number of columns") {
			d.Uvarint()
			skipValue(&d.Reader)
		}
		if d.Err() != nil {
			return 0, dst, d.Err()
		}
		c.Key, c.Sets = rest[from:between], rest[between:len(rest)-d.Len()]
	}
	return time, changes, d.Err()
}

func skipValue(r *codec.Reader) {
	switch head := r.AtMost(limit.ValueBytes<<tagBits|(1<<tagBits-1), "a value's header"); {
	case head == uint64(TypeNull):
	case head == uint64(TypeInt):
		r.Varint()
	case head == uint64(TypeReal):
		r.Uint64()
	case head == tagHexText:
		r.Take(len(Key{}))
	default:
		r.Take(int(head >> tagBits))
	}
}

// All decodes the sets.
func (s RawSets) All() iter.Seq[Set] {
	return func(yield func(Set) bool) {
		r := codec.NewReader(s)
		for range r.Count(limit.Columns, 2, "the number of columns") {
			if !yield(readSet(&r, false)) {
				return
			}
		}
	}
}
