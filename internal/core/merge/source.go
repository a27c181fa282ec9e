package merge

import (
	"crypto/sha256"
	"encoding/binary"
)

// An insert's source says which row a change of key has moved. It has three parts:
//
//	source = origin (4 bytes)  branch (2 bytes)  old key (2 bytes)
//
// The origin names the insert that began the row, and lasts through every move. Two devices that move
// one row to two keys leave two rows with one origin, so a writer that holds both gives the one that
// it moves a new branch. A writer that holds only one cannot, and then the old key shows that both moved the same.
const (
	originShift = 32
	branchShift = 16
	branchMask  = 0xffff << branchShift
	oldKeyMask  = 0xffff
)

// Lineage is the origin and the branch of a source.
func Lineage(source uint64) uint64 { return source &^ oldKeyMask }

// departure is the origin and the old key of a source.
func departure(source uint64) uint64 { return source &^ branchMask }

// IsSameMove reports whether two inserts of one key, which have these sources, bring the counts of one row.
func IsSameMove(a, b uint64) bool {
	return a != 0 && b != 0 && (Lineage(a) == Lineage(b) || departure(a) == departure(b))
}

// SourceOfMove is the source for moving a row away from an encoded key.
// HasTwin says that another row shows which has the same lineage.
func SourceOfMove(lineage uint64, oldKey string, hasTwin bool) uint64 {
	sum := sha256.Sum256([]byte(oldKey))
	name := uint64(binary.BigEndian.Uint16(sum[:]))
	branch := lineage & branchMask
	if hasTwin {
		branch = (branch + name<<branchShift) & branchMask
	}
	return departure(lineage) | branch | name
}

// source is that of an item in the slot of sources.
func (it Item) source() uint64 {
	var spelt [8]byte
	copy(spelt[:], it.Note)
	return binary.BigEndian.Uint64(spelt[:])
}
