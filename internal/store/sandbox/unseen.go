package sandbox

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// A device that lacks some groups cannot run foreign keys on their rows. The fold carries out ON DELETE
// CASCADE and SET NULL there, and nothing else. So a write to the root that may need more is refused.

// refuseUnseenChildren refuses to remove a row of the root where SQLite would have kept its children in other groups, or run their triggers.
func (s *Scratch) refuseUnseenChildren() error {
	if s.version.Device.FollowsAll() {
		return nil
	}
	moved, deleted := map[*schema.Table]bool{}, map[*schema.Table]bool{}
	for _, r := range s.changes.latest {
		if r.existed && r.table.PartitionColumn() < 0 {
			moved[r.table] = moved[r.table] || r.moved
			deleted[r.table] = deleted[r.table] || r.deletedAt != 0
		}
	}
	for _, t := range s.catalog.Tables {
		var child *schema.Table
		if moved[t] {
			child = s.harmedByNewKey(t)
		}
		if deleted[t] && child == nil {
			child = s.restrictingDelete(t, map[*schema.Table]bool{})
		}
		if child != nil {
			return fmt.Errorf("%w: rows of %s may rest on this row of %s: %w; make it on a device that follows them all, and has caught up",
				schema.ErrForbidden, child.Name, t.Name, ErrUnseenRows)
		}
	}
	return nil
}

// harmedByNewKey finds a partitioned table whose rows would not survive a change of their parent's key, which is saved as a delete.
func (s *Scratch) harmedByNewKey(parent *schema.Table) *schema.Table {
	for _, child := range s.catalog.Tables {
		for _, fk := range child.ForeignKeys {
			if fk.Parent == parent.ID && child.PartitionColumn() >= 0 {
				return child
			}
		}
	}
	return nil
}

// restrictingDelete finds a partitioned table whose rows could refuse the cascade of a delete in parent, or would fire a trigger.
func (s *Scratch) restrictingDelete(parent *schema.Table, visited map[*schema.Table]bool) *schema.Table {
	if visited[parent] {
		return nil
	}
	visited[parent] = true
	for _, child := range s.catalog.Tables {
		for _, fk := range child.ForeignKeys {
			switch {
			case fk.Parent != parent.ID || child.PartitionColumn() < 0:
			case fk.Plain() || s.firesTrigger(child, &fk):
				return child
			case fk.Nulls():
			default:
				if found := s.restrictingDelete(child, visited); found != nil {
					return found
				}
			}
		}
	}
	return nil
}

// firesTrigger reports whether a foreign key's action on a delete would fire a trigger of its table, and one that does something.
func (s *Scratch) firesTrigger(child *schema.Table, fk *schema.ForeignKey) bool {
	return slices.ContainsFunc(s.catalog.Triggers, func(t *schema.Trigger) bool {
		if s.catalog.Target(t) != child.Name || len(withoutFeeds(s.catalog, t)) == 0 {
			return false
		}
		if !fk.Nulls() {
			return hasWord(t.Event, "DELETE")
		}
		words := slices.Collect(tokens(t.Event))
		of := slices.IndexFunc(words, func(word token) bool { return word.is("OF") })
		isNulled := func(word token) bool { return slices.Contains(fk.Columns, child.Column(word.name())) }
		return hasWord(t.Event, "UPDATE") && (of < 0 || slices.ContainsFunc(words[of+1:], isNulled))
	})
}
