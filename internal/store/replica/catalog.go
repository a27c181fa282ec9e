package replica

import (
	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Catalog outlines the schema that s shows.
func (s *Snapshot) Catalog() apitype.Catalog {
	c := s.view.Catalog
	role := func(r *schema.Role) apitype.Role {
		return apitype.Role{Name: r.Name, GrantedBy: mapped(r.GrantedBy, c.RoleName)}
	}
	return apitype.Catalog{Tables: mapped(c.Tables, outlineTable), Roles: mapped(c.Roles, role), Founders: outlineFounders(c.Founders())}
}

func outlineTable(t *schema.Table) apitype.Table {
	name := func(column int) string { return t.Columns[column].Name }
	return apitype.Table{Name: t.Name, Columns: mapped(t.Columns, outlineColumn), Key: mapped(t.Key, name)}
}

func outlineColumn(c *schema.Column) apitype.Column {
	if c.Counter {
		return apitype.Column{Name: c.Name, Type: "COUNTER", NotNull: c.NotNull}
	}
	if c.Type == op.TypeNull {
		return apitype.Column{Name: c.Name, Type: "ANY", NotNull: c.NotNull}
	}
	return apitype.Column{Name: c.Name, Type: c.Type.String(), NotNull: c.NotNull}
}

func outlineFounders(f schema.Founders) apitype.Founders {
	return apitype.Founders{Keys: append([]op.Key{}, f.Keys...), Retired: append([]op.Key{}, f.Retired...), Threshold: f.Threshold}
}
