package differential

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// value is one for a column. There are few, so that rows often clash, and a few in a
// thousand are of a type that only SQLite would store there.
func (g *generator) value(column string) string {
	switch kind := column[0]; {
	case g.IntN(1000) < 3:
		return g.pick("'z'", "2.5", "x'01'", "NULL")
	case strings.Contains("fg", column[:1]) && g.chance(30), strings.Contains("itrxd", column[:1]) && g.chance(15):
		return "NULL"
	case kind == 'j' || kind == 'g':
		return g.pick("'a'", "'b'", "'c'", "'d'", "'a'", "'b'", "'c'", "'d'", "'A'")
	case kind == 't':
		return g.pick("'a'", "'b'", "'A'", "'a '", "'a b c'", "7", "''")
	case kind == 'r':
		return g.pick("0.5", "2", "'1.5'", "-3.0")
	case kind == 'x':
		return g.pick("1", "1.0", "'1'", "2.5", "'a'", "x'00'", "'2024-01-31'")
	case kind == 'd':
		return g.pick(`'{"a": 1}'`, `'{"a": "b"}'`, `'[]'`, `'{"a": 1}'`, `'{}'`, `'{'`)
	}
	return g.pick("1", "2", "3", "4", "5", "1", "2", "3", "'2'", "3.0")
}

func (g *generator) condition(t table) string {
	c := g.pick(t.having("kjitrxdnfg")...)
	if len(t.key) > 0 && g.chance(60) {
		c = g.pick(t.key...)
	}
	switch {
	case g.chance(10):
		return "1"
	case c[0] == 'k' && g.chance(20):
		return c + " > 1000"
	}
	return c + g.pick(" = ", " = ", " = ", " IS NOT ") + g.value(c)
}

func (g *generator) assignment(c string) string {
	switch {
	case c[0] == 'n' && g.chance(2):
		return c + " = " + g.pick(c+" * 2", "coalesce(40, "+c+")", "max(0, "+c+" - 1)")
	case c[0] == 'k' && g.chance(50): // not a generated one, whose neighbours differ
		return c + " = " + c + g.pick(" + ", " - ") + "(" + c + " < 1000)"
	case strings.Contains("ni", c[:1]) && g.chance(50):
		return c + " = " + c + g.pick(" + 1", " - 1", "")
	}
	return c + " = " + g.value(c)
}

var plainCount = regexp.MustCompile(`^(n\w*) = ([^n].*)$`)

// setClause joins the assignments of a client's own statement. If they set only counters, their plain values are recounts. Otherwise they save the row back.
func setClause(assignments ...string) string {
	assignments = slices.DeleteFunc(assignments, func(a string) bool { return a == "" })
	if !slices.ContainsFunc(assignments, func(a string) bool { return a[0] != 'n' }) {
		for i, a := range assignments {
			if !strings.Contains(a, "coalesce") && !strings.Contains(a, "max") {
				assignments[i] = plainCount.ReplaceAllString(a, "$1 = recount($2)")
			}
		}
	}
	return strings.Join(assignments, ", ")
}

func (g *generator) conflict() string {
	return g.maybe(30, " OR IGNORE", " OR REPLACE", " OR REPLACE", " OR FAIL", " OR ABORT", " OR IGNORE", " OR ROLLBACK")
}

func (g *generator) insertRows(t table, verb string, rows int) string {
	columns := slices.DeleteFunc(t.having("kjitrxdnfg"), func(c string) bool {
		isGenerated := c[0] == 'k' && len(t.key) == 1 && t.numbered
		return (isGenerated || !slices.Contains(t.key, c)) && g.chance(30)
	})
	if len(columns) == 0 {
		columns = t.columns[:1]
	}
	var tuples []string
	for range rows {
		values := make([]string, len(columns))
		for i, c := range columns {
			values[i] = g.value(c)
			if c[0] == 'k' && t.numbered && g.chance(10) {
				values[i] = "NULL"
			}
		}
		tuples = append(tuples, "("+strings.Join(values, ", ")+")")
	}
	return fmt.Sprintf("%s INTO %s (%s) VALUES %s", verb, t.name, strings.Join(columns, ", "), strings.Join(tuples, ", "))
}

func (g *generator) write() string {
	t := g.table()
	c := g.pick(t.having("kjitrxdnfg")...)
	returning := g.maybe(25, " RETURNING *", " RETURNING "+g.pick(t.columns...))
	switch n := g.IntN(100); {
	case n < 35:
		return g.insertRows(t, "INSERT"+g.conflict(), 1+g.IntN(2)*g.IntN(3)) + returning
	case n < 45:
		action := g.pick("NOTHING", "UPDATE SET "+setClause(g.assignment(c)), "UPDATE SET "+setClause(c+" = excluded."+c))
		return g.insertRows(t, "INSERT", 1+g.IntN(2)) + " ON CONFLICT DO " + action + returning
	case n < 50 && len(t.having("f")) > 0:
		parent := g.table()
		if len(parent.key) == 1 && parent.key[0][0] == 'k' {
			key := g.pick("(SELECT max("+parent.key[0]+") FROM "+parent.name+" WHERE "+parent.key[0]+" < 1000)", "last_insert_rowid()")
			return fmt.Sprintf("UPDATE %s SET %s = %s WHERE %s", t.name, g.pick(t.having("f")...), key, g.condition(t))
		}
	case n < 54:
		columns := strings.Join(t.having("kjitrxdnfg"), ", ")
		return fmt.Sprintf("REPLACE INTO %s (%s) SELECT %[2]s FROM %[1]s WHERE %[3]s AND (SELECT count(*) FROM %[1]s) < 9", t.name, columns, g.condition(t))
	case n < 70:
		return "DELETE FROM " + t.name + " WHERE " + g.condition(t) + returning
	case n < 72:
		return "DELETE FROM log"
	}
	sets := setClause(g.assignment(c), g.maybe(30, g.assignment(g.pick(t.having("kjitrxdnfg")...))))
	return "UPDATE" + g.conflict() + " " + t.name + " SET " + sets + " WHERE " + g.condition(t) + returning
}

func (g *generator) read() string {
	t := g.table()
	switch g.IntN(6) {
	case 0:
		return "SELECT changes()"
	case 1:
		if len(g.views) > 0 {
			return "SELECT * FROM " + g.pick(g.views...)
		}
	case 2:
		return g.pick(
			"SELECT cid, name, lower(type), \"notnull\", dflt_value, pk, hidden FROM pragma_table_xinfo('"+t.name+"')",
			"SELECT seq, \"table\", \"from\", on_update, on_delete FROM pragma_foreign_key_list('"+t.name+"')",
			"SELECT type, name, tbl_name FROM sqlite_master WHERE name NOT LIKE 'sqlite%'")
	}
	return "SELECT * FROM " + t.name + " WHERE " + g.condition(t)
}

// A transaction is statements that are sent at once, or one by one in a session. A
// session goes on after an error, and ends with its own COMMIT or ROLLBACK.
type transaction struct {
	statements  []string
	interactive bool
}

func (g *generator) transaction(mayMigrate bool) (tx transaction) {
	tx.interactive = g.chance(30)
	migrates := mayMigrate && g.chance(4)
	savepoints := 0
	for range 1 + g.IntN(2)*g.IntN(5) + 2*count(tx.interactive) {
		statement := g.write()
		switch {
		case migrates && g.chance(50):
			statement = g.migration()
		case g.chance(10) && !migrates:
			statement = g.read()
		case g.chance(1):
			statement = "PRAGMA defer_foreign_keys = ON"
		case tx.interactive && g.chance(15):
			statement = "SAVEPOINT s"
			savepoints++
		case savepoints > 0 && g.chance(40):
			statement = g.pick("ROLLBACK TO s", "ROLLBACK TO s", "RELEASE s")
		}
		tx.statements = append(tx.statements, statement)
		if strings.HasPrefix(statement, "UPDATE") && g.chance(15) { // so that additions must be summed
			tx.statements = append(tx.statements, statement)
		}
	}
	if tx.interactive {
		tx.statements = slices.Concat([]string{"BEGIN"}, tx.statements, []string{g.pick("COMMIT", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK")})
	}
	return tx
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
