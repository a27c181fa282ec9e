package names

import "tidewatch.example/tidewatch/internal/sync/dag"

// To open a list for a follower of one group, a hub looks through thousands of operations for a few of that group's. It looks
// through much the same ones for each follower, and a hub that has just started has thousands of followers.

// A placement is an operation's partition.
type placement struct {
	index     uint32 // the low bits
	partition uint32 // its number, plus one
}

const (
	// placedOps is how many placements a Directory remembers, in a megabyte.
	placedOps = 1 << 17
	// manyPartitions is how many make that worth while.
	manyPartitions = 32
)

// Excludes reports whether the operation at i is known to be out of view. Among many partitions it seldom reads the history.
func (v *View) Excludes(i dag.Index) bool {
	if v.scope.All || len(v.partitions) < manyPartitions {
		return false
	}
	if v.placed == nil {
		v.placed = make([]placement, placedOps)
	}
	p := &v.placed[i%placedOps]
	if p.partition == 0 || p.index != uint32(i) {
		e := v.history.Entry(i)
		if e.Seq == 0 { // A failed read gives zeros.
			return false
		}
		*p = placement{uint32(i), v.chain(e.Author).partition + 1}
	}
	return !v.hasPartition(int(p.partition - 1))
}
