package tables

import "errors"

// An origin is the last true state before a stand-in took over. The rebuild starts from it, and so does a restart.
type origin struct {
	state   *State // flushed
	rowIDs  *rowIDBatch
	isSaved bool // a checkpoint of it has begun
}

// beginStandIn has the next change of the schema, and all until the rebuild is adopted, skip their work.
func (t *Tables) beginStandIn() {
	s, err := t.Flush()
	if err != nil {
		return // The error is lasting.
	}
	t.origin, t.flushed = &origin{state: s, rowIDs: t.keptRowIDs}, false
	t.fold.standIn = &standIn{}
}

// IsStandIn reports whether the tables wait for a rebuild.
func (t *Tables) IsStandIn() bool { return t.origin != nil }

// Rebuild begins the speculation that does what a stand-in has skipped. It follows the log under the true verdicts. Until
// AdvanceFrom has adopted it, the tables stay a stand-in.
func (t *Tables) Rebuild() (*Speculation, error) {
	if t.origin == nil {
		return nil, errors.New("the tables need no rebuild")
	}
	r, err := t.branch(t.origin.state, t.origin.rowIDs)
	if err == nil {
		r.isRebuild = true
	}
	return r, err
}

// errNeedsStandIn ends a speculation that has met a long change of the schema, which the tables have put off.
var errNeedsStandIn = errors.New("the schema has changed meanwhile")

// checkpointStandIn is Checkpoint for a stand-in. It saves the origin, and only frees the memory of the stand-in's own pages.
func (t *Tables) checkpointStandIn() func() error {
	if err := t.fold.db.err; err != nil {
		return func() error { return err }
	}
	saved, latest := t.origin.state.Retain(), t.store.Publish()
	t.origin.isSaved = true
	return func() error {
		defer saved.Release()
		defer latest.Release()
		return errors.Join(t.store.Checkpoint(saved.Snapshot), t.store.Evict(latest))
	}
}
