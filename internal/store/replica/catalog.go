package replica

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Catalog is the schema's outline, for programs that work on any database.
type Catalog struct {
	Tables []Table `json:"tables"`
	Roles  []Role  `json:"roles"` // the founder first, and each after those that grant it

	Founders schema.Founders `json:"founders"`
}

// A Table is a table's name and shape.
type Table struct {
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	Key     []string `json:"key"` // the primary key's columns, in its order
}

// A Column's Type is INTEGER, REAL, TEXT, BLOB, COUNTER or ANY.
type Column struct {
	Name    string `json:"name"`
	Type    string `json:"type"`
	NotNull bool   `json:"not_null"`
}

// A Role is a rank, and the roles directly above it.
type Role struct {
	Name      string   `json:"name"`
	GrantedBy []string `json:"granted_by"`
}

// Catalog outlines the schema that s shows.
func (s *Snapshot) Catalog() Catalog {
	c := s.view.Catalog
	role := func(r *schema.Role) Role { return Role{r.Name, mapped(r.GrantedBy, c.RoleName)} }
	return Catalog{mapped(c.Tables, outlineTable), mapped(c.Roles, role), c.Founders()}
}

func outlineTable(t *schema.Table) Table {
	name := func(column int) string { return t.Columns[column].Name }
	return Table{t.Name, mapped(t.Columns, outlineColumn), mapped(t.Key, name)}
}

func outlineColumn(c *schema.Column) Column {
	if c.Counter {
		return Column{c.Name, "COUNTER", c.NotNull}
	}
	if c.Type == op.TypeNull {
		return Column{c.Name, "ANY", c.NotNull}
	}
	return Column{c.Name, c.Type.String(), c.NotNull}
}
