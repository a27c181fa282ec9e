package replica

import (
	"cmp"
	"time"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A gate keeps this device's writes off the rows that only procedures may change. Replica.stamp asks it about every edit.
type gate struct {
	// permit is zero, except while StageWith stages a transaction.
	permit decided.Permit

	catalog *schema.Catalog // the last that a step had
	layout  *decided.Layout // of that catalog
}

func (g *gate) check(step sandbox.Step) error {
	if step.Catalog != g.catalog {
		g.catalog, g.layout = step.Catalog, decided.LayoutOf(step.Catalog)
	}
	return g.layout.CheckEdits(step.Catalog, step.Edits, g.permit)
}

// StageWith is Stage for a transaction whose later statements depend on the outcome of its earlier ones.
// The permit lets it through the gate of package decided.
func (g *Group) StageWith(now time.Time, permit decided.Permit, run func(*Draft) error) (result Result, err error) {
	if err := g.Err(); err != nil {
		return Result{}, err
	}
	var steps []sandbox.Step
	g.Aside(func() { steps, err = g.draft.stepsOf(run) })
	if err == nil {
		g.replica.gate.permit = permit
		result, err = g.replica.stageSteps(now, g.draft, steps, "")
		g.replica.gate.permit = decided.Permit{}
	}
	g.isStaged = err == nil
	return result, err
}

func (d *Draft) stepsOf(run func(*Draft) error) ([]sandbox.Step, error) {
	if err := d.begin(); err != nil {
		return nil, err
	}
	if err := run(d); err != nil {
		return nil, err
	}
	return d.scratch.Steps()
}

// Rehearse runs a transaction that will never be staged, and gives its edits. Later ones see it, unless it fails or allow refuses its edits.
func (d *Draft) Rehearse(run func(*Draft) error, allow func([]merge.Edit) error) (edits []merge.Edit, err error) {
	defer d.next()
	steps, err := d.stepsOf(run)
	if err != nil {
		return nil, err
	}
	for _, step := range steps {
		edits = append(edits, step.Edits...)
	}
	if err := allow(edits); err != nil {
		return nil, err
	}
	return edits, d.scratch.Keep()
}

// CheckEdits makes those checks of staging that depend only on a transaction's edits, for an author with some grants.
func CheckEdits(c *schema.Catalog, edits []merge.Edit, permit decided.Permit, author op.Key, held []schema.Held) error {
	if err := decided.LayoutOf(c).CheckEdits(c, edits, permit); err != nil {
		return err
	}
	var f Footprint
	for i := range edits {
		change, partition := &edits[i].Change, f.Partition
		if err := cmp.Or(c.Validate(change), c.Allows(change, author, held)); err != nil {
			return err
		}
		if f.add(c, change); i > 0 && f.Partition != partition {
			return ledger.ErrCrossPartition
		}
	}
	if f.Changes > limit.Changes || costOf(sandbox.Step{Catalog: c, Edits: edits})-uint64(len(edits)*limit.ChangeCost) > limit.OpBytes {
		return op.ErrTooLarge
	}
	return nil
}

// An otherDevice is a device as another key would be, with the same tables.
type otherDevice struct {
	*sqlDevice
	key, identity op.Key
}

func (d otherDevice) Key() op.Key      { return d.key }
func (d otherDevice) Identity() op.Key { return d.identity }

// NewDraftAs begins a transaction in which author() and has_role() speak of another key. Such a draft is only for Rehearse.
// For recountsPlainly, see sandbox.Version.
func (s *Snapshot) NewDraftAs(key, identity op.Key, recountsPlainly bool) (*Draft, error) {
	device := &sqlDevice{snapshot: s}
	version := device.version()
	version.Device, version.RecountsPlainly = otherDevice{device, key, identity}, recountsPlainly
	scratch, err := s.box.ScratchFor(sandbox.Client, version)
	if err != nil {
		return nil, err
	}
	return &Draft{base: s.Retain(), scratch: scratch}, nil
}

// ChangedRows is how many rows the open transaction has changed.
func (d *Draft) ChangedRows() int { return d.scratch.ChangedRows() }
