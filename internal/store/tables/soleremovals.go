package tables

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// soleRemovals finds the suspects of one table that plainly have no conflict, from their merge states alone. See conflict/sole.go.
type soleRemovals struct {
	source *conflictSource
	table  *table

	// These are the last grounds, which siblings share, and their keys.
	grounds conflict.Grounds
	above   []string

	// These are scratch space.
	life    merge.SoleLife
	row     conflict.SoleRow
	primary []op.Value
	restsOn []string
	buf     []byte
}

// groundsOf gives a key, the keys above it on which the answer rests, and its partition, if it is plain that the key has no conflict.
// Otherwise it gives nil. The result is good until the next call.
func (p *soleRemovals) groundsOf(key string) []string {
	f, t := p.source.fold, p.table
	row := p.source.rowAt(key)
	if row.Shown {
		return nil
	}
	p.buf = append(p.buf[:0], key[keyPrefix:]...)
	p.primary = op.ReadValues(p.primary[:0], p.buf)
	p.restsOn = append(p.restsOn[:0], key, t.partitionOf(p.primary))
	isCancelled, err := row.HasOnlyCancelledWrites(&f.own.archive, f.own)
	if f.db.ok(asDamage(err)) && isCancelled {
		return p.restsOn
	}
	if !p.read(row) || !p.isSoleClaimant(key) {
		return nil
	}
	grounds, isRemoved := p.source.scan.GroundsOfSoleRemoval(&p.row, mostKeysCleared-len(p.restsOn))
	if !isRemoved || !f.db.ok(f.log.Err()) {
		return nil
	}
	if !slices.Equal(grounds, p.grounds) {
		p.grounds, p.above = grounds, p.above[:0]
		for table, primary := range grounds.All() {
			p.above = append(p.above, string(f.layoutFor(table).appendKey(nil, primary)))
		}
	}
	p.restsOn = append(p.restsOn, p.above...)
	return p.restsOn
}

// read fills in p.row, and reports false if the row has had more than a sole life, or fails a filter.
func (p *soleRemovals) read(row *merge.Row) bool {
	f, t := p.source.fold, p.table
	isSole, err := row.ReadSoleLife(&p.life, &f.own.archive, f.own)
	if !f.db.ok(asDamage(err)) || !isSole || slices.ContainsFunc(t.constrained, func(column int) bool { return row.IsElided(t.slots[column]) }) {
		return false
	}
	p.row = conflict.SoleRow{
		Table: t.Table, Values: t.values(p.row.Values, p.primary, row), Named: p.row.Named[:0], Writers: p.life.Writers, Deleter: p.life.Delete.Pos,
	}
	for i := range t.ForeignKeys {
		slot := t.layout.knownSlot(t.ForeignKeys[i].ID)
		if slot < merge.FirstSlot || row.IsElided(slot) {
			return false
		}
		p.row.Named = append(p.row.Named, p.life.Named(row, slot))
	}
	for i := range t.Filters {
		if !t.Filters[i].Admits(p.row.Values) {
			return false
		}
	}
	isProvisional := func(p Pos) bool { return p >= firstProvisional }
	return !isProvisional(p.row.Deleter) && !slices.ContainsFunc(p.row.Writers, isProvisional)
}

// isSoleClaimant reports whether each UNIQUE value of p.row has been claimed just once, and by that row.
func (p *soleRemovals) isSoleClaimant(key string) bool {
	f := p.source.fold
	for i := range p.table.Uniques {
		claim, has := merge.ClaimOf(&p.table.Uniques[i], p.row.Values)
		if !has {
			continue
		}
		state := f.own.decode(f.rows.peek(claimKey(claim)))
		writes, err := state.History(&f.own.archive, f.own, 2)
		if !f.db.ok(asDamage(err)) || len(writes) != 1 || ownerOf(state) != key {
			return false
		}
	}
	return true
}
