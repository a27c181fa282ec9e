package tidewatch

import (
	"context"

	"tidewatch.example/tidewatch/internal/store/replica"
)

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
	Type    string `json:"type"` // INTEGER, REAL, TEXT, BLOB, COUNTER or ANY
	NotNull bool   `json:"not_null"`
}

// A Role is a rank, and the roles directly above it.
type Role struct {
	Name      string   `json:"name"`
	GrantedBy []string `json:"granted_by"`
}

func catalogOf(c replica.Catalog) Catalog {
	table := func(t replica.Table) Table {
		return Table{t.Name, mapped(t.Columns, func(c replica.Column) Column { return Column(c) }), t.Key}
	}
	founders := Founders{append([]Key{}, c.Founders.Keys...), append([]Key{}, c.Founders.Retired...), c.Founders.Threshold}
	return Catalog{mapped(c.Tables, table), mapped(c.Roles, func(r replica.Role) Role { return Role(r) }), founders}
}

// Schema is the schema's text, as it stands.
func (db *DB) Schema(ctx context.Context) (string, error) {
	text, err := db.node.Load().Schema(ctx)
	return text, db.wrap(err)
}

// Catalog outlines the schema, as it stands.
func (db *DB) Catalog(ctx context.Context) (Catalog, error) {
	catalog, err := db.node.Load().Catalog(ctx)
	return catalogOf(catalog), db.wrap(err)
}
