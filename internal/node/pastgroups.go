package node

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// upTo narrows a coverage to a past view of some operations. An operation's ancestors lie in its own
// partition or in the root, so the view has no rows of a group in which none of the operations lies.
func (c Coverage) upTo(at []op.ID, log *oplog.Reader) Coverage {
	if len(at) == 0 || c.Groups == nil {
		return c
	}
	narrowed := Coverage{Groups: []string{}, Synced: c.Synced}
	for _, id := range at {
		p := log.Find(id)
		if p == 0 { // The log is damaged, and will be repaired.
			continue
		}
		group := log.PartitionOf(log.Entry(p).Author)
		isCovered := slices.Contains(c.Groups, group) || slices.Contains(c.Groups, schema.EveryScope)
		if group != schema.Root && isCovered {
			narrowed.Groups = append(narrowed.Groups, group)
		}
	}
	slices.Sort(narrowed.Groups)
	narrowed.Groups = slices.Compact(narrowed.Groups)
	for _, group := range narrowed.Groups {
		if slices.Contains(c.Unsynced, group) {
			narrowed.Unsynced = append(narrowed.Unsynced, group)
		}
	}
	return narrowed
}
