package tidewatch

import (
	"context"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/node"
)

// The values of an [OpStatus].
const (
	Live      = apitype.Live
	Cancelled = apitype.Cancelled
	Waiting   = apitype.Waiting
)

// FindOp returns the one operation here whose id starts with these hex digits.
// A whole id is returned as it is.
func (db *DB) FindOp(prefix string) (ID, error) {
	id, err := db.node.Load().FindOp(prefix)
	return id, db.wrap(err)
}

// FindKey is FindOp for the keys that have written, hold a grant or are peers.
func (db *DB) FindKey(prefix string) (Key, error) {
	key, err := db.node.Load().FindKey(prefix)
	return key, db.wrap(err)
}

// Op looks up an operation.
func (db *DB) Op(ctx context.Context, id ID) (Op, error) { return opOf(db.Explain(ctx, id)) }

// StaleOp is Op, but also answers while a restored or damaged folder waits. The status may then be out of date.
func (db *DB) StaleOp(ctx context.Context, id ID) (Op, error) { return opOf(db.StaleExplain(ctx, id)) }

// StaleExplain is the same for Explain.
func (db *DB) StaleExplain(ctx context.Context, id ID) (Explanation, error) {
	e, err := node.ExplainStale(ctx, db.node.Load(), id)
	return db.withNames(ctx, e, err)
}

func opOf(e Explanation, err error) (Op, error) {
	return Op{Entry: e.Entry, Parents: e.Parents, Reason: e.Reason, AckedBy: e.AckedBy}, err
}

// Explain says who wrote an operation, what it changed, under which chain of
// grants, and why it is cancelled if it is.
func (db *DB) Explain(ctx context.Context, id ID) (Explanation, error) {
	e, err := db.node.Load().Explain(ctx, id)
	return db.withNames(ctx, e, err)
}

func (db *DB) withNames(ctx context.Context, e Explanation, err error) (Explanation, error) {
	if err != nil {
		return Explanation{}, db.wrap(err)
	}
	var names nameSlots
	names.addEntry(&e.Entry)
	for _, chain := range e.Chains {
		names.addGrants(chain)
	}
	for i := range e.Grants {
		names.add(e.Grants[i].Key, &e.Grants[i].Name)
	}
	names.fill(ctx, db)
	return e, nil
}

// Log lists operations, newest first.
func (db *DB) Log(ctx context.Context, f LogFilter) (LogPage, error) {
	page, err := db.node.Load().Log(ctx, f)
	var names nameSlots
	for i := range page.Ops {
		names.addEntry(&page.Ops[i])
	}
	names.fill(ctx, db)
	return page, db.wrap(err)
}

// History lists every write to the row with that primary key, newest first,
// those that were cancelled or lost to a concurrent one included.
func (db *DB) History(ctx context.Context, table string, key ...any) ([]RowWrite, error) {
	bound, err := bind("", key)
	if err != nil {
		return nil, err
	}
	writes, err := db.node.Load().History(ctx, table, bound.Params)
	var names nameSlots
	for i := range writes {
		names.add(writes[i].Author, &writes[i].AuthorName)
	}
	names.fill(ctx, db)
	return writes, db.wrap(err)
}
