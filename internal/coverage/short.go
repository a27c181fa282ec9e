package coverage

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A list names an operation by its chain and its place there, and not by its id. A short id holds such a name, and only the Log can read it.
// It serves as a doubt like any id, but it is not sought, since a search goes by ids.

// ShortBytes is how much of a short id is the name. The bytes before those are zero, which no operation's id has.
const ShortBytes = 16

// ShortID makes a short id of an encoded name, which is not all zeros.
func ShortID(name [ShortBytes]byte) (id op.ID) {
	copy(id[len(id)-ShortBytes:], name[:])
	return id
}

// IsShort reports whether an id is a short id.
func IsShort(id op.ID) bool {
	return [len(id) - ShortBytes]byte(id[:]) == [len(id) - ShortBytes]byte{} && id != Unnamed
}

// splitShort sorts some ids into the short ones and the others, in new slices and in the same order.
func splitShort(ids []op.ID) (short, full []op.ID) {
	for _, id := range ids {
		if IsShort(id) {
			short = append(short, id)
		} else {
			full = append(full, id)
		}
	}
	return short, full
}

// hearShort makes doubts of some short ids, the latest first. The source keeps at most so many, and its earlier ones
// give way, since a list's later operations descend from those. It returns how many doubts the floor has gained.
func (f *Floor) hearShort(partition string, source op.Key, ids []op.ID, most, entries int) int {
	o := origin{kind: doubted, source: source}
	earlier, _ := splitShort(f.rowOf(partition).entriesOf(o))
	ids = slices.DeleteFunc(ids, f.IsGivenUp)
	if len(ids) == 0 || len(earlier) == 0 && !f.mayDoubt(partition, source, entries) {
		return 0
	}
	if entries >= mostNamedDoubts {
		most = min(most, max(len(earlier), 1))
	}
	for _, id := range f.absent(earlier) {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	if ids = sorted(ids[:min(len(ids), most)]); !slices.Equal(ids, earlier) {
		f.ForgetListed(source, partition)
		f.noteChange(f.editRow(partition).add(o, ids...))
	}
	return len(ids) - len(earlier)
}

// ForgetListed ends a source's doubts that have short ids. The caller has saved all that the source lists, and the source is whole.
func (f *Floor) ForgetListed(source op.Key, partition string) {
	r := f.rowOf(partition)
	for i := range r.claims {
		if c := &r.claims[i]; c.origin == (origin{kind: doubted, source: source}) && slices.ContainsFunc(c.ids, IsShort) {
			_, c.ids = splitShort(c.ids)
			f.revision++
		}
	}
	r.dropEmptyClaims()
}
