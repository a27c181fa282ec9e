package merge

import "encoding/binary"

// Under rules 1, an insert's source says which row a change of key has moved. No writer signs one any more. It has three parts:
//
//	source = origin (4 bytes)  branch (2 bytes)  old key (2 bytes)
//
// The origin names the insert that began the row, and lasts through every move. The branch or the old key
// tells apart the rows that two devices made by moving one row to two keys.
const (
	branchMask = 0xffff << 16
	oldKeyMask = 0xffff
)

// lineage is the origin and the branch of a source.
func lineage(source uint64) uint64 { return source &^ oldKeyMask }

// departure is the origin and the old key of a source.
func departure(source uint64) uint64 { return source &^ branchMask }

// IsSameMove reports whether two inserts of one key, which have these sources, bring the counts of one row.
func IsSameMove(a, b uint64) bool {
	return a != 0 && b != 0 && (lineage(a) == lineage(b) || departure(a) == departure(b))
}

// source is that of an item in the slot of sources.
func (it Item) source() uint64 {
	var spelt [8]byte
	copy(spelt[:], it.Note)
	return binary.BigEndian.Uint64(spelt[:])
}
