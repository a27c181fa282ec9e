package tidewatch

import (
	"context"
	"io"

	"tidewatch.example/tidewatch/internal/store/replica"
)

type (
	// An OpStatus is Live, Cancelled or Waiting.
	OpStatus = replica.Status
	// An Op is an operation, and where it stands on this replica.
	Op = replica.Info
	// An Explanation is an Op, what it did, and by whose authority.
	Explanation = replica.Explanation
	// A LogFilter picks operations from the history.
	LogFilter = replica.Filter
	// A LogPage is part of the history, newest first.
	LogPage = replica.Page
	// A RowWrite is one write to a row, and whether it still counts.
	RowWrite = replica.RowWrite
	// A Tip is the last operation on one branch of an author's chain.
	Tip = replica.Tip
	// Holdings is what another replica has: some operations, and so their ancestors.
	Holdings = replica.Holdings
	// Progress is how far a long job has come.
	Progress = replica.Progress
	// An ImportReport counts what an import saved, and says what it refused.
	ImportReport = replica.ImportReport
	// A VerifyReport is the outcome of checking the whole history again.
	VerifyReport = replica.VerifyReport
)

const (
	Live      = replica.Live      // it has its effect on the tables
	Cancelled = replica.Cancelled // its author's right was revoked, so it has none
	Waiting   = replica.Waiting   // it is saved here, and not visible yet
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
func (db *DB) Op(ctx context.Context, id ID) (Op, error) {
	e, err := db.Explain(ctx, id)
	return e.Info, err
}

// Explain says who wrote an operation, what it changed, under which chain of
// grants, and why it is cancelled if it is.
func (db *DB) Explain(ctx context.Context, id ID) (Explanation, error) {
	e, err := db.node.Load().Explain(ctx, id)
	if err != nil {
		return e, db.wrap(err)
	}
	var names nameSlots
	names.add(e.Author, &e.AuthorName)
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
		names.add(page.Ops[i].Author, &page.Ops[i].AuthorName)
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

// Holdings sums up what this replica has, for another's Export.
func (db *DB) Holdings() (Holdings, error) {
	h, err := db.node.Load().Holdings()
	return h, db.wrap(err)
}

// Export writes as a file the operations that a replica with these holdings
// lacks, which for the zero Holdings is all of them. It may add some that the replica has.
func (db *DB) Export(ctx context.Context, w io.Writer, except Holdings) error {
	return db.wrap(db.node.Load().Export(ctx, w, except))
}

// Import saves the operations in an exported file, checking each like anything
// from a peer. Size is the file's length, or 0 if unknown. Progress may be nil.
// The report holds even with an error: what was saved stays saved.
func (db *DB) Import(ctx context.Context, r io.Reader, size int64, progress func(Progress)) (ImportReport, error) {
	report, err := db.node.Load().Import(ctx, r, size, progress)
	return report, db.wrap(err)
}

// Verify checks every signature, hash and rule in the history again, and
// recomputes the state hash from nothing. Progress may be nil.
func (db *DB) Verify(ctx context.Context, progress func(Progress)) (VerifyReport, error) {
	report, err := db.node.Load().Verify(ctx, progress)
	return report, db.wrap(err)
}
