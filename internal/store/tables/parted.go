package tables

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Once the schema has lost the ground of a parting, the life stays hidden for as long as that constraint would have hidden it.
// The fold no longer judges by the constraint, so at the end of an advance it asks package conflict, and keeps the answer in the row.
//
// The answer rests only on the operations that had not heard of the loss, and not on which lives show. _tw_resting lists
// each row that was asked about under the parents and values that it was judged by, so a late operation or a verdict finds the rows below it.

// partedLives says which rows' partings must be judged again. It is empty between advances.
type partedLives struct {
	// isDue says that some parting has a ground that the catalog lacks. Until then, nothing here runs.
	isDue bool
	// shaken has the rows and the values that such operations have written, or ceased to write.
	shaken map[conflict.Support]bool
	// unreviewed has the keys of rows whose own lives have changed.
	unreviewed map[string]bool
}

// hasLostGround reports whether a table has a parting whose ground the catalog lacks.
func (f *fold) hasLostGround(l *layout) bool {
	return slices.ContainsFunc(l.Grounds, func(ground op.Ground) bool { return !f.grounds[ground] })
}

// note is told of each change that is folded, applied or cancelled.
func (p *partedLives) note(f *fold, o *rowsOp, b *binding, c *op.RawChange) {
	if c.Partings != "" {
		p.noteGrounds(f, b.table.layout, c.Partings)
	}
	if !p.isDue || o.catalog.Hash() == f.catalog.Hash() {
		return
	}
	p.shake(conflict.RowSupport(b.own.ID, string(c.Key)))
	for _, claim := range merge.Claims(b.own, c) {
		p.shake(conflict.Support(claim[:]))
	}
}

func (p *partedLives) noteGrounds(f *fold, l *layout, partings op.Partings) {
	for parting := range partings.All() {
		if !slices.Contains(l.Grounds, parting.Ground) {
			l.Grounds, p.isDue = append(l.Grounds, parting.Ground), p.isDue || !f.grounds[parting.Ground]
		}
	}
}

func (p *partedLives) shake(support conflict.Support) {
	if p.shaken == nil {
		p.shaken = map[conflict.Support]bool{}
	}
	p.shaken[support] = true
}

// touch is for a row whose lives have been judged.
func (p *partedLives) touch(f *fold, t *table, key string, row *merge.Row) {
	if row.Parted != "" || row.HasBonds() && f.hasLostGround(t.layout) {
		if p.unreviewed == nil {
			p.unreviewed = map[string]bool{}
		}
		p.unreviewed[key] = true
	}
}

// formerly is a support as _tw_resting has it, apart from those of the present constraints.
func formerly(support conflict.Support) string { return "\xff\xff\xff" + string(support) }

// findShaken touches the rows at and below the shaken supports. Judging those lists them again.
func (p *partedLives) findShaken(f *fold) {
	if len(p.shaken) == 0 {
		return
	}
	todo := slices.Collect(maps.Keys(p.shaken))
	for p.shaken = nil; len(todo) > 0 && f.db.err == nil; todo = todo[1:] {
		id := schema.TableID([]byte(todo[0]))
		if own := f.catalog.TableByID(id); own != nil {
			t := f.tableOf(own)
			key := t.layout.keyOf(merge.RowKey{Key: string(todo[0][len(id):])})
			p.touch(f, t, key, f.own.decode(f.rows.peek(key)))
		}
		below := f.restingOn(formerly(todo[0]))
		for _, row := range below {
			todo = append(todo, conflict.Support(row))
		}
		if len(below) > 0 {
			f.db.exec(dropResting, blobOf(formerly(todo[0])))
		}
	}
}

// review decides which lives are parted. No step may be open.
func (p *partedLives) review(f *fold) {
	if len(p.unreviewed) == 0 {
		return
	}
	source := newConflictSource(f)
	for _, key := range slices.Sorted(maps.Keys(p.unreviewed)) {
		t, primary := f.splitKey(key)
		if t == nil || f.db.err != nil {
			continue
		}
		source.scan.NoteSupport = func(row, support conflict.Support) { f.rest(string(row), formerly(support)) }
		parted := source.scan.Parted(t.ID, primary)
		cached, state := f.rows.get(key)
		if row := f.own.decode(state); row.Parted != parted {
			row.Parted = parted
			f.rows.put(cached, row.Append(nil))
			f.revisit(touch{key: key, recheck: true})
		}
		f.rows.trim(f.options.CacheBytes)
		source.trim()
	}
	f.settle()
	p.unreviewed = nil // Which lives show bears on no parting.
}
