package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A use is a statement that compiles only if a view does, or some of a table's triggers do.
type use struct {
	sql  string
	what string // as in "the view v"

	isOfProcedure bool
}

// usesOf lists a use for each of a catalog's views and triggers, by id.
func usesOf(c *schema.Catalog) map[[16]byte]use {
	uses := map[[16]byte]use{}
	for _, v := range c.Views {
		uses[v.ID] = use{sql: "SELECT * FROM " + Quote(v.Name), what: "the view " + v.Name}
	}
	hasProcedures := decided.LayoutOf(c) != nil
	for _, t := range c.Triggers {
		target, words := c.Target(t), Words(t.Event)
		u := use{sql: "DELETE FROM " + Quote(target), what: "a trigger on " + target}
		if target == decided.Decisions && hasProcedures {
			u.what, u.isOfProcedure = "a procedure", true
		}
		switch {
		case slices.Contains(words, "INSERT"):
			u.sql = "INSERT INTO " + Quote(target) + " DEFAULT VALUES"
		case slices.Contains(words, "UPDATE"):
			u.sql = "UPDATE " + Quote(target) + " SET {columns}"
		}
		uses[t.ID] = u
	}
	return uses
}

// refuseBroken refuses a schema change after which a view or a trigger no longer compiles. Only those are judged that isJudged picks.
func refuseBroken(current, next *schema.Catalog, isJudged func(use) bool) error {
	before, after := usesOf(current), usesOf(next)
	var kept [][16]byte
	for id, u := range after {
		if _, isOld := before[id]; isOld && isJudged(u) {
			kept = append(kept, id)
		}
	}
	slices.SortFunc(kept, func(a, b [16]byte) int { return strings.Compare(after[a].sql, after[b].sql) })
	failures, err := compileAll(next, after, kept)
	if err != nil || len(failures) == 0 {
		return err
	}
	known, err := compileAll(current, before, kept)
	if err != nil {
		return err
	}
	for _, id := range kept {
		if failures[id] != nil && known[id] == nil {
			return fmt.Errorf("%w; in the same migration drop it, and create it again if it is still needed. A RENAME that is sent as SQL rewrites it",
				refusal(after[id].what+" would stop working", failures[id]))
		}
	}
	return nil
}

// compileAll says why each of some uses fails to compile in a catalog.
func compileAll(c *schema.Catalog, uses map[[16]byte]use, ids [][16]byte) (failures map[[16]byte]error, _ error) {
	if len(ids) == 0 {
		return nil, nil
	}
	db, err := openCompiler()
	if err != nil {
		return nil, err
	}
	defer db.Close()
	for _, d := range slices.Concat(c.SQLite()) {
		_ = execOne(db, d.SQL) // What SQLite cannot take fails when it is used.
	}
	failures = map[[16]byte]error{}
	for _, id := range ids {
		if err := compiles(db, withColumns(db, uses[id].sql)); err != nil {
			failures[id] = err
		}
	}
	return failures, nil
}

// withColumns has an UPDATE set every column that it can, so that each trigger FOR UPDATE OF is compiled.
func withColumns(db *sqlite3.Conn, sql string) string {
	head, isUpdate := strings.CutSuffix(sql, " SET {columns}")
	if !isUpdate {
		return sql
	}
	stmt, _, err := db.Prepare("PRAGMA table_info(" + strings.TrimPrefix(head, "UPDATE ") + ")")
	if err != nil {
		return sql
	}
	defer stmt.Close()
	var sets []string
	for stmt.Step() {
		sets = append(sets, Quote(stmt.ColumnText(1))+" = NULL")
	}
	return head + " SET " + strings.Join(sets, ", ")
}
