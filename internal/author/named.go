package author

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// No write in a group is a parent in the root, so the root's heads stay heads until someone writes there. A thief's
// proofs against its puppets can make thousands. A writer who has named those once descends from them by its prev.

// manyHeads is the number of heads from which a write in a group looks for some to leave out.
const manyHeads = 64

// namedHeads is the heads that the device's last write in a group descends from, if those were many.
type namedHeads struct {
	by     Pos    // that write
	aborts uint64 // the ledger's, when it was staged
	heads  []Pos  // ascending
}

// withoutNamed leaves out of some heads those that k's last write in a partition is known to descend from.
func (a *Author) withoutNamed(heads []Pos, k op.Key, partition string) []Pos {
	named := &a.named
	if len(heads) < manyHeads || named.by == 0 || named.aborts != a.desk.Aborts() || named.by != a.desk.Own().Tip(k, partition) {
		return heads
	}
	return slices.DeleteFunc(slices.Clone(heads), func(p Pos) bool {
		_, isNamed := slices.BinarySearch(named.heads, p)
		return isNamed
	})
}

// noteNamed records that a write which has just been staged descends from some heads, which are ascending.
func (a *Author) noteNamed(write Pos, partition string, heads []Pos) {
	if partition != schema.Root && len(heads) >= manyHeads {
		a.named = namedHeads{write, a.desk.Aborts(), heads}
	}
}
