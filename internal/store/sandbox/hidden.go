package sandbox

import (
	"context"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// hiddenListing is tidewatch_hidden, the rows that exist and do not show as they were written. The key and the row are JSON.
var hiddenListing = listing{
	name:    "tidewatch_hidden",
	columns: "table_name TEXT, key TEXT, hidden INTEGER, reason TEXT, row TEXT, PRIMARY KEY (table_name, key)",
	scan: func(ctx context.Context, device Device, catalog *schema.Catalog, tables []*schema.Table, visit func(*listedRow) bool) error {
		tables = slices.DeleteFunc(slices.Clone(tables), func(t *schema.Table) bool { return !t.MayHideRows() })
		if len(tables) == 0 {
			return nil
		}
		return device.Conflicts(ctx, tables, func(t *schema.Table, c merge.Conflict) bool { return visit(describeConflict(catalog, t, c)) })
	},
}

func describeConflict(catalog *schema.Catalog, t *schema.Table, c merge.Conflict) *listedRow {
	var reasons []string
	for _, id := range c.Broken {
		for _, fk := range t.ForeignKeys {
			if fk.ID == id {
				reasons = append(reasons, "the row of "+catalog.TableByID(fk.Parent).Name+" that it points at has gone")
			}
		}
	}
	for _, id := range c.Lost {
		for _, u := range t.Uniques {
			if u.ID == id {
				reasons = append(reasons, "another row has taken its UNIQUE ("+joinColumns(t, u.Columns, "", ", ")+")")
			}
		}
	}
	for _, filter := range t.Filters {
		if !filter.Admits(c.Values) {
			reasons = append(reasons, t.Explain(&filter))
		}
	}
	row := map[string]op.Value{}
	for n, column := range t.Columns {
		row[column.Name] = c.Values[n]
	}
	hidden := op.Int(0)
	if c.Hidden {
		hidden = op.Int(1)
	}
	leading := []op.Value{op.Text(t.Name), jsonOf(c.Key), hidden, op.Text(strings.Join(reasons, "; "))}
	return &listedRow{leading: leading, values: row}
}
