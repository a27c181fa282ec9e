// Package apitype declares the requests and answers of package tidewatch, and so the JSON of the HTTP API.
// Programs need not import it: package tidewatch has each type under the same name.
//
// The schemas in docs/openapi.yaml and the TypeScript client's types are generated from these types and the HTTP API's own, with their comments and tags.
package apitype

//go:generate go test ../e2e/openapi -run TestTheSchemasAreThoseOfApitype -update
//go:generate npm --prefix ../clients/typescript run generate

import "tidewatch.example/tidewatch/internal/core/op"

// Rows is a query's answer, from one snapshot.
type Rows struct {
	Columns []string     `json:"columns"`
	Types   []string     `json:"-"` // each column's declared type, or "" for an expression
	Rows    [][]op.Value `json:"rows"`
	// Position counts the operations that were visible.
	Position int64 `json:"position"`
	// Synced is true while the replica has a link to a member that it has caught up with.
	// With groups, it needs one for each group that it follows, unless it follows all.
	Synced bool `json:"synced"`
	// Groups is the groups whose rows the answer covers, or just "*" for all. It is nil in a
	// database without groups. Any other group reads as empty, or as it was when last followed.
	Groups []string `json:"groups,omitzero"`
	// UnsyncedGroups is those of them whose rows may be out of date or missing.
	UnsyncedGroups []string `json:"unsynced_groups,omitempty"`
}

// An Update is a live query's whole answer, and how it differs from the last.
type Update struct {
	Answer Rows
	// Reset marks the first answer, and one whose columns have changed. It has no difference.
	Reset bool
	// Added and Removed are the difference. A row that has changed is in both.
	Added, Removed [][]op.Value
	// Order spells out the answer as runs of {start, length} in the last answer's rows
	// followed by Added. It is for passing the difference on to a copy.
	Order [][2]int
}

// A Description is what a statement takes and gives.
type Description struct {
	Params         []string // each parameter's name with its sign, or "" for a plain ?
	Columns, Types []string
	ReadOnly       bool
	Explain        bool
}

// A Catalog is the schema's outline, for programs that work on any database.
type Catalog struct {
	Tables []Table `json:"tables"`
	Roles  []Role  `json:"roles"` // the founder first, and each after those that grant it

	Founders Founders `json:"founders"`
}

// A Table is a table's name and shape.
type Table struct {
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	Key     []string `json:"key"` // the primary key's columns, in its order
}

// A Column is one column of a table.
type Column struct {
	Name    string `json:"name"`
	Type    string `json:"type" jsonschema:"enum=INTEGER,enum=REAL,enum=TEXT,enum=BLOB,enum=COUNTER,enum=ANY"`
	NotNull bool   `json:"not_null"`
}

// A Role is a rank, and the roles directly above it.
type Role struct {
	Name      string   `json:"name"`
	GrantedBy []string `json:"granted_by"`
}

// Founders says who may sign as the founders.
type Founders struct {
	Keys      []op.Key `json:"keys"`
	Retired   []op.Key `json:"retired"`   // none can be a founder again
	Threshold int      `json:"threshold"` // how many of Keys must sign
}
