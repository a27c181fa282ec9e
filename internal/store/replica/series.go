package replica

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// StageWith is Stage for a transaction whose later statements depend on the outcome of its earlier ones.
func (g *Group) StageWith(now time.Time, run func(*Draft) error) (result Result, err error) {
	if err := g.Err(); err != nil {
		return Result{}, err
	}
	var steps []sandbox.Step
	g.Aside(func() { steps, err = g.draft.stepsOf(run) })
	if err == nil {
		result, err = g.replica.stageSteps(now, g.draft, steps, "")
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

// Rehearse runs a transaction that will never be staged, and gives its edits. Later ones see it, unless it fails or allow refuses an edit.
func (d *Draft) Rehearse(run func(*Draft) error, allow func(*merge.Edit) error) (edits []merge.Edit, err error) {
	defer d.next()
	steps, err := d.stepsOf(run)
	if err != nil {
		return nil, err
	}
	for _, step := range steps {
		edits = append(edits, step.Edits...)
	}
	for i := range edits {
		if err := allow(&edits[i]); err != nil {
			return nil, err
		}
	}
	return edits, d.scratch.Keep()
}

// ChangedRows is how many rows the open transaction has changed.
func (d *Draft) ChangedRows() int { return d.scratch.ChangedRows() }
