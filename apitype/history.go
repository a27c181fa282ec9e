package apitype

import "tidewatch.example/tidewatch/internal/core/op"

// An OpStatus is where an operation stands on this replica.
type OpStatus string

const (
	Live      OpStatus = "live"      // it has its effect on the tables
	Cancelled OpStatus = "cancelled" // its author's right was revoked, so it has none
	Waiting   OpStatus = "waiting"   // it is saved here, and not visible yet
)

// An Entry is one line of the history.
type Entry struct {
	Op         op.ID    `json:"op"`
	Author     op.Key   `json:"author"`
	AuthorName string   `json:"author_name,omitempty"`
	Seq        uint32   `json:"seq"` // its place on its author's chain
	Kind       string   `json:"kind" jsonschema:"enum=rows,enum=grants,enum=revocation,enum=withdrawal,enum=schema,enum=merge,enum=genesis,enum=proof"`
	Status     OpStatus `json:"status"`
	Position   int64    `json:"position"`
	// TimeMs is what the author claims, and may be anything. ReceivedMs is when
	// this replica saved it. Both are Unix milliseconds.
	TimeMs     int64  `json:"time_ms"`
	ReceivedMs int64  `json:"received_ms"`
	Summary    string `json:"summary"` // one line, for people
	// Subject is the device whose grant Summary speaks of, by its short key, or zero.
	Subject op.Key `json:"-"`
}

// An Op is an operation, and where it stands on this replica.
type Op struct {
	Entry
	Parents []op.ID  `json:"parents"`
	Reason  string   `json:"reason"`   // why it is cancelled, or why a revocation does not stand
	AckedBy []op.Key `json:"acked_by"` // the direct peers that have said that they saved it
}

// Content is what an operation does. Which fields are set depends on its kind.
type Content struct {
	Changes   []RowChange `json:"changes,omitempty"`
	Grants    []Grant     `json:"grants,omitempty"`
	Revokes   []op.ID     `json:"revokes,omitempty"` // the grants' ids
	Cut       []op.ID     `json:"cut,omitempty"`     // the last operations that a revocation keeps
	Marks     []Mark      `json:"marks,omitempty"`
	Spares    []op.ID     `json:"spares,omitempty"` // the writes that a schema change lists, so as not to cancel them
	Withdraws *op.ID      `json:"withdraws,omitempty"`
	Schema    string      `json:"schema,omitempty"`
	Founders  []op.Key    `json:"founders,omitempty"`
	Threshold int         `json:"threshold,omitempty"`
}

// A Mark names an operation in a group, which a revocation or a schema change spares with all
// before it. No such operation need exist. Until it comes, a revocation spares all of its
// author's there up to Seq, and a schema change does nothing in that group.
type Mark struct {
	Group  string `json:"group"`
	Author op.Key `json:"author"`
	Seq    uint32 `json:"seq"`
	Op     op.ID  `json:"op"`
}

// A RowChange is what an operation did to one row.
type RowChange struct {
	Table string     `json:"table"`
	Verb  string     `json:"verb" jsonschema:"enum=insert,enum=update,enum=delete"`
	Row   []op.Value `json:"row"` // the primary key
	Sets  []Set      `json:"sets"`
	// Marker says that the change writes nothing: it is a copy of the one that its operation settles.
	Marker bool `json:"marker,omitempty"`
}

// A Set is what a change did to one column.
type Set struct {
	Column string   `json:"column"`
	Value  op.Value `json:"value"`
	Add    bool     `json:"add,omitempty"` // Value was added to a counter
}

// An Explanation is an Op, what it did, and by whose authority.
type Explanation struct {
	Entry
	Parents []op.ID  `json:"parents"`
	Reason  string   `json:"reason"`
	AckedBy []op.Key `json:"acked_by"`
	Content
	// Chains has, for each grant that it uses, that grant, the one that it was
	// made under, and so on up to the founders'.
	Chains [][]GrantState `json:"chains"`
	// By is the revocation, withdrawal or schema change that Reason speaks of.
	By *op.ID `json:"by,omitempty"`
}

// A LogFilter picks operations from the history. Its zero fields pick all.
type LogFilter struct {
	Author *op.Key
	Table  string
	Row    []op.Value // a primary key in Table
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

// A RowWrite is one write to a row, and whether it still counts.
type RowWrite struct {
	Entry
	Verb string   `json:"verb" jsonschema:"enum=insert,enum=update,enum=delete"`
	Won  bool     `json:"won"` // it is the insert or delete that decides whether the row exists
	Sets []RowSet `json:"sets"`
}

// A RowSet is what a write did to one column.
type RowSet struct {
	Set
	Won bool `json:"won"` // it is the column's value, or an addition that counts toward it
}
