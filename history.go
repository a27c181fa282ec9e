package tidewatch

import (
	"context"

	"tidewatch.example/tidewatch/internal/store/replica"
)

// An OpStatus is where an operation stands on this replica.
type OpStatus string

const (
	Live      OpStatus = "live"      // it has its effect on the tables
	Cancelled OpStatus = "cancelled" // its author's right was revoked, so it has none
	Waiting   OpStatus = "waiting"   // it is saved here, and not visible yet
)

// An Entry is one line of the history.
type Entry struct {
	Op         ID       `json:"op"`
	Author     Key      `json:"author"`
	AuthorName string   `json:"author_name,omitempty"`
	Seq        uint32   `json:"seq"`  // its place on its author's chain
	Kind       string   `json:"kind"` // such as rows, grants or revocation
	Status     OpStatus `json:"status"`
	Position   int64    `json:"position"`
	// TimeMs is what the author claims, and may be anything. ReceivedMs is when
	// this replica saved it. Both are Unix milliseconds.
	TimeMs     int64  `json:"time_ms"`
	ReceivedMs int64  `json:"received_ms"`
	Summary    string `json:"summary"` // one line, for people
}

func entryOf(e replica.Entry) Entry {
	return Entry{e.Op, e.Author, "", e.Seq, e.Kind, OpStatus(e.Status), e.Position, e.TimeMs, e.ReceivedMs, e.Summary}
}

// An Op is an operation, and where it stands on this replica.
type Op struct {
	Entry
	Parents []ID   `json:"parents"`
	Reason  string `json:"reason"`   // why it is cancelled, or why a revocation does not stand
	AckedBy []Key  `json:"acked_by"` // the direct peers that have said that they saved it
}

// Content is what an operation does. Which fields are set depends on its kind.
type Content struct {
	Changes   []RowChange `json:"changes,omitempty"`
	Grants    []Grant     `json:"grants,omitempty"`
	Revokes   []ID        `json:"revokes,omitempty"` // the grants' ids
	Cut       []ID        `json:"cut,omitempty"`     // the last operations that a revocation keeps
	Marks     []Mark      `json:"marks,omitempty"`
	Spares    []ID        `json:"spares,omitempty"` // the writes that a schema change lists, so as not to cancel them
	Withdraws *ID         `json:"withdraws,omitempty"`
	Schema    string      `json:"schema,omitempty"`
	Founders  []Key       `json:"founders,omitempty"`
	Threshold int         `json:"threshold,omitempty"`
}

// A Mark names an operation in a group, which a revocation or a schema change spares with all
// before it. No such operation need exist. Until it comes, a revocation spares all of its
// author's there up to Seq, and a schema change does nothing in that group.
type Mark struct {
	Group  string `json:"group"`
	Author Key    `json:"author"`
	Seq    uint32 `json:"seq"`
	Op     ID     `json:"op"`
}

// A RowChange is what an operation did to one row.
type RowChange struct {
	Table string  `json:"table"`
	Verb  string  `json:"verb"` // insert, update or delete
	Row   []Value `json:"row"`  // the primary key
	Sets  []Set   `json:"sets"`
	// Marker says that the change writes nothing: it is a copy of the one that its operation settles.
	Marker bool `json:"marker,omitempty"`
}

// A Set is what a change did to one column.
type Set struct {
	Column string `json:"column"`
	Value  Value  `json:"value"`
	Add    bool   `json:"add,omitempty"` // Value was added to a counter
}

func contentOf(c replica.Content) Content {
	changes := mapped(c.Changes, func(c replica.RowChange) RowChange {
		return RowChange{c.Table, c.Verb, c.Row, mapped(c.Sets, func(s replica.Set) Set { return Set(s) }), c.Marker}
	})
	grants := mapped(c.Grants, func(g replica.Grant) Grant { return Grant(g) })
	marks := mapped(c.Marks, func(m replica.Mark) Mark { return Mark(m) })
	return Content{changes, grants, c.Revokes, c.Cut, marks, c.Spares, c.Withdraws, c.Schema, c.Founders, c.Threshold}
}

// An Explanation is an Op, what it did, and by whose authority.
type Explanation struct {
	Entry
	Parents []ID   `json:"parents"`
	Reason  string `json:"reason"`
	AckedBy []Key  `json:"acked_by"`
	Content
	// Chains has, for each grant that it uses, that grant, the one that it was
	// made under, and so on up to the founders'.
	Chains [][]GrantState `json:"chains"`
	// By is the revocation, withdrawal or schema change that Reason speaks of.
	By *ID `json:"by,omitempty"`
}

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
	return Op{e.Entry, e.Parents, e.Reason, e.AckedBy}, err
}

// Explain says who wrote an operation, what it changed, under which chain of
// grants, and why it is cancelled if it is.
func (db *DB) Explain(ctx context.Context, id ID) (Explanation, error) {
	found, err := db.node.Load().Explain(ctx, id)
	if err != nil {
		return Explanation{}, db.wrap(err)
	}
	e := Explanation{
		Entry: entryOf(found.Entry), Parents: found.Parents, Reason: found.Reason, AckedBy: found.AckedBy,
		Content: contentOf(found.Content),
		Chains:  mapped(found.Chains, func(chain []replica.GrantState) []GrantState { return mapped(chain, grantStateOf) }),
		By:      found.By,
	}
	var names nameSlots
	names.addEntry(&e.Entry, found.Subject)
	for _, chain := range e.Chains {
		names.addGrants(chain)
	}
	for i := range e.Grants {
		names.add(e.Grants[i].Key, &e.Grants[i].Name)
	}
	names.fill(ctx, db)
	return e, nil
}

// A LogFilter picks operations from the history. Its zero fields pick all.
type LogFilter struct {
	Author *Key
	Table  string
	Row    []Value // a primary key in Table
	Status OpStatus
	Before int64 // only earlier positions
	Limit  int64 // 50 by default, and at most 1,000
}

// A LogPage is part of the history, newest first.
type LogPage struct {
	Ops []Entry `json:"ops"`
	// Next is the Before that gives the following page, or 0 at the end. A page
	// may be short, even empty, without being the last.
	Next int64 `json:"next"`
}

// Log lists operations, newest first.
func (db *DB) Log(ctx context.Context, f LogFilter) (LogPage, error) {
	filter := replica.Filter{Author: f.Author, Table: f.Table, Row: f.Row, Status: replica.Status(f.Status), Before: f.Before, Limit: f.Limit}
	found, err := db.node.Load().Log(ctx, filter)
	page := LogPage{mapped(found.Ops, entryOf), found.Next}
	var names nameSlots
	for i := range page.Ops {
		names.addEntry(&page.Ops[i], found.Ops[i].Subject)
	}
	names.fill(ctx, db)
	return page, db.wrap(err)
}

// A RowWrite is one write to a row, and whether it still counts.
type RowWrite struct {
	Entry
	Verb string   `json:"verb"`
	Won  bool     `json:"won"` // it is the insert or delete that decides whether the row exists
	Sets []RowSet `json:"sets"`
}

// A RowSet is what a write did to one column.
type RowSet struct {
	Set
	Won bool `json:"won"` // it is the column's value, or an addition that counts toward it
}

// History lists every write to the row with that primary key, newest first,
// those that were cancelled or lost to a concurrent one included.
func (db *DB) History(ctx context.Context, table string, key ...any) ([]RowWrite, error) {
	bound, err := bind("", key)
	if err != nil {
		return nil, err
	}
	found, err := db.node.Load().History(ctx, table, bound.Params)
	writes := mapped(found, func(w replica.RowWrite) RowWrite {
		return RowWrite{entryOf(w.Entry), w.Verb, w.Won, mapped(w.Sets, func(s replica.RowSet) RowSet { return RowSet{Set(s.Set), s.Won} })}
	})
	var names nameSlots
	for i := range writes {
		names.add(writes[i].Author, &writes[i].AuthorName)
	}
	names.fill(ctx, db)
	return writes, db.wrap(err)
}
