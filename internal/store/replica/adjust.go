package replica

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// This file stages adjustments, the changes that no person has asked for. See tables.Adjuster.

// stageBefore stages the adjustments that a step needs, or refuses the step.
func (r *Replica) stageBefore(needed tables.Adjustments, step sandbox.Step) error {
	if len(needed.Changes)+len(needed.Obstacles) == 0 {
		return nil
	}
	for i := range step.Edits {
		if step.Schema == "" && !r.Author.Permits(r.Signer.Key(), step.Catalog, &step.Edits[i].Change) {
			return nil // The step is about to be refused, and must leave nothing staged.
		}
	}
	if needed = r.permitted(needed); len(needed.Obstacles) > 0 {
		return fmt.Errorf("%w: this would split rows that several devices have entered with different values, or change what a settlement has applied: %s",
			schema.ErrConstraint, describeObstacles(needed))
	}
	return r.stageAdjustments(needed.Changes)
}

func (r *Replica) permits(c *op.Change) bool {
	return r.Author.Permits(r.Signer.Key(), r.Ledger.Catalog(), c)
}

// permitted makes an obstacle of each change that this device may not make.
func (r *Replica) permitted(all tables.Adjustments) tables.Adjustments {
	permitted := tables.Adjustments{Obstacles: all.Obstacles}
	for _, change := range all.Changes {
		if r.permits(&change) {
			permitted.Changes = append(permitted.Changes, change)
		} else {
			named := fmt.Sprintf("%s %v (use a device that may %v it)", r.Ledger.Catalog().TableByNumber(change.Table).Name, change.Key, change.Verb)
			permitted.Obstacles = append(permitted.Obstacles, named)
		}
	}
	return permitted
}

func describeObstacles(a tables.Adjustments) string {
	const mostNamed = 5
	obstacles := slices.Compact(slices.Clone(a.Obstacles))
	if len(obstacles) > mostNamed {
		obstacles = append(obstacles[:mostNamed], fmt.Sprintf("and %d more", len(obstacles)-mostNamed))
	}
	return strings.Join(obstacles, ", ")
}

// stageAdjustments stages as few operations as hold some changes. If it fails, the earlier ones are still staged.
func (r *Replica) stageAdjustments(changes []op.Change) error {
	for _, rows := range intoOperations(r.Ledger.Catalog(), changes) {
		if _, err := r.Author.Write(r.Signer, op.AdjustmentTime, rows); err != nil {
			return err
		}
	}
	return nil
}

// intoOperations divides changes into lists that each fit one operation.
func intoOperations(c *schema.Catalog, changes []op.Change) (lists []op.Rows) {
	// These are allowed for each change, besides its values, and for each anchor. Even the longest keys fit.
	const changeBytes, anchorBytes = 8 * limit.KeyBytes, 64
	open, used := map[string]int{}, map[string]int{} // by partition: the last list, and the room that is taken in it
	for _, change := range changes {
		if change.Settles != 0 { // A marker is an operation by itself.
			lists = append(lists, op.Rows{change})
			continue
		}
		partition, _ := c.TableByNumber(change.Table).PartitionOf(change.Key)
		size := changeBytes + len(change.Anchors)*anchorBytes
		for _, set := range change.Sets {
			size += len(set.Value.Text())
		}
		if used[partition] == 0 || used[partition]+size > limit.OpBytes {
			open[partition], used[partition], lists = len(lists), 0, append(lists, nil)
		}
		lists[open[partition]] = append(lists[open[partition]], change)
		used[partition] += size
	}
	return lists
}
