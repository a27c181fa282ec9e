package history

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// UnsavedUpTo gives the partition of each operation up to last that is kept back, since it is costly or the frontier has no room.
// Any other unsaved operation waits for the disk or the processor, as all partitions then do. For that it gives the root, and ends.
func (h *History) UnsavedUpTo(last Index, yield func(partition string)) {
	w := &h.window
	for i := w.base + 1; i <= last; i++ {
		if !w.has(i) {
			continue
		}
		isHeld := w.isUnstaged(i) && w.marksOf(i).held&^w.marksOf(i).chosen&bitOf(i) != 0
		partition := schema.Root
		if isHeld || slices.ContainsFunc(w.costly, func(c *costly) bool { return c.index == i }) {
			partition = w.partitionOf(i)
		}
		if yield(partition); partition == schema.Root {
			return
		}
	}
}
