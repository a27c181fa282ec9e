package scenario

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// migration draws on few names, so that concurrent changes clash.
func (t *turn) migration() op.Body {
	if len(t.catalog.Tables) == 0 {
		return t.merge()
	}
	table := pick(t.rng, t.catalog.Tables...)
	policy := "manage"
	if len(table.Policies) > 0 {
		policy = pick(t.rng, table.Policies...).Name
	}
	var key, definitions []string
	for i, column := range table.Key {
		key = append(key, fmt.Sprint("p", i))
		definitions = append(definitions, fmt.Sprint("p", i, " ", table.Columns[column].Type))
	}
	text := pick(t.rng,
		"ALTER TABLE {table} ADD COLUMN {name} "+pick(t.rng, "COUNTER", "TEXT", "INTEGER NOT NULL DEFAULT 2", "BLOB DEFAULT x'00'", "REAL DEFAULT 0.5"),
		"ALTER TABLE {table} ADD COLUMN {name} COUNTER; ALTER TABLE {table} ADD COLUMN {name}_too TEXT DEFAULT 'b'",
		"ALTER TABLE {table} ADD l_{name} INTEGER; ALTER TABLE {table} ADD h_{name} INTEGER; ALTER TABLE {table} ADD CHECK (l_{name} <= h_{name})",
		"CREATE TABLE {name} (n INTEGER PRIMARY KEY, total COUNTER, "+strings.Join(definitions, ", ")+
			", FOREIGN KEY ("+strings.Join(key, ", ")+") REFERENCES {table}); CREATE POLICY manage ON {name} USING (has_role('{role}'))",
		"CREATE INDEX {name} ON {table} ("+pick(t.rng, table.Columns...).Name+")",
		"CREATE ROLE {name} GRANTED BY {role}; CREATE POLICY {name} ON {table} USING (has_role('{name}'))",
		"CREATE OR REPLACE POLICY {policy} ON {table} USING (has_role('{role}'))",
		"CREATE OR REPLACE POLICY {policy} ON {table} FOR UPDATE, DELETE USING (has_role('{role}', 'a'))",
		"DROP POLICY {policy} ON {table}",
		"ALTER TABLE {table} DROP COLUMN {column}",
		"ALTER TABLE {table} "+pick(t.rng, "RENAME TO {name}", "RENAME {column} TO {name}", "DROP FOREIGN KEY ({column})", "DROP UNIQUE ({column})"),
		pick(t.rng, "DROP TABLE {table}", "CREATE UNIQUE INDEX {name} ON {table} ({column})", "DROP INDEX {name}"),
	)
	names := strings.NewReplacer("{table}", table.Name, "{column}", pick(t.rng, table.Columns...).Name,
		"{name}", pick(t.rng, "extra", "extra", "more"), "{role}", t.role(), "{policy}", policy)
	return op.Schema{Text: names.Replace(text)}
}

func (t *turn) rows() op.Body {
	if len(t.catalog.Tables) == 0 { // Every table has been dropped.
		return t.merge()
	}
	rows := make(op.Rows, pick(t.rng, 1, 1, 2, 3))
	for i := range rows {
		// Now and then a change is left as it comes, whether or not it fits.
		for rows[i] = t.change(); t.catalog.Validate(&rows[i]) != nil && t.chance(0.85); {
			rows[i] = t.change()
		}
	}
	if t.chance(0.1) { // two changes to one row, which only their places order
		again := t.changeOf(t.catalog.Tables[rows[0].Table])
		again.Key = rows[0].Key
		rows = append(rows, again)
	}
	for i := range rows {
		t.addSeen(&rows[i])
		t.addLives(rows, i)
	}
	return rows
}

// addSeen has a change name writes in its past, so that references come and go, and now and then
// a depth that may be above the operation's. A cause mentions any operation that has been made.
func (t *turn) addSeen(c *op.Change) {
	seen := func() op.Seen {
		return ledgertest.RandomSeen(t.rng, pick(t.rng, t.past...).Depth, func() op.Origin {
			o := pick(t.rng, t.past...)
			return op.OriginOf(o.Author, o.ID, o.Depth)
		})
	}
	ledgertest.ForgeEntry(t.rng, c, seen, func() op.ID { return pick(t.rng, pick(t.rng, t.past...), pick(t.rng, t.ops...).Op()).ID })
	for range t.rng.IntN(4) {
		c.References = append(c.References, seen())
	}
	if t.chance(0.05) {
		c.References = append(c.References, op.MakeSeen(op.Dot{Depth: t.rng.Uint32N(20)}))
	}
}

func (t *turn) change() op.Change {
	if t.isCrowded {
		return t.crowdedChange()
	}
	return t.changeOf(pick(t.rng, t.catalog.Tables...))
}

func (t *turn) changeOf(table *schema.Table) op.Change {
	c := op.Change{Table: table.Number, Verb: pick(t.rng, op.Insert, op.Insert, op.Insert, op.Update, op.Update, op.Update, op.Delete)}
	for _, column := range table.Key {
		c.Key = append(c.Key, t.value(table.Columns[column]))
	}
	if len(table.Cells) == 0 && c.Verb == op.Update {
		c.Verb = op.Insert
	}
	surely := t.rng.IntN(max(len(table.Cells), 1))
	for i, cell := range table.Cells {
		if c.Verb == op.Insert || c.Verb == op.Update && (i == surely || t.chance(0.3)) {
			for _, number := range cell.Columns {
				column := table.Columns[number]
				c.Sets = append(c.Sets, op.Set{Column: number, Add: column.Counter && t.chance(0.7), Value: t.value(column)})
			}
		}
	}
	slices.SortFunc(c.Sets, func(a, b op.Set) int { return a.Column - b.Column })
	return c
}

// value draws on few values, so that writes meet and foreign keys find their rows.
func (t *turn) value(c *schema.Column) op.Value {
	switch {
	case !c.NotNull && t.chance(0.25), t.chance(0.003):
		return op.Value{}
	case c.Default != op.Value{} && t.chance(0.4):
		return c.Default
	case c.Counter:
		return op.Int(pick[int64](t.rng, 0, 1, 2, -3, 40, 500, math.MaxInt64, math.MinInt64))
	case c.Name == "who" || c.Name == "volunteer":
		return op.Text(pick(t.rng, t.Key(), t.actors[1].Key()).String())
	case c.Name == "status":
		return op.Text(pick(t.rng, "done", "open", "accepted"))
	}
	switch c.Type {
	case op.TypeInt:
		return op.Int(pick[int64](t.rng, 1, 1, 1, 0, math.MinInt64))
	case op.TypeReal:
		return op.Real(pick(t.rng, 2, 2, 2, -0.5, 1e300))
	case op.TypeBlob:
		return op.Blob([]byte(pick(t.rng, "", "", "", "\x00", "\xff\x00a")))
	}
	return op.Text(pick(t.rng, "a", "a", "a", "a", "b", "1", "A"))
}
