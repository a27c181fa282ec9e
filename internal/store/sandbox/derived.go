package sandbox

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A schema's views and triggers are stored with the tables, and the triggers fire only on a
// connection that enforces the schema. Those that feed the full-text indexes must fire in
// the fold too, so they are temporary triggers, which SQLite never turns off.

// DropDerived removes a database's views and triggers, but for the engine's own views.
func DropDerived(db *sqlite3.Conn) error {
	const query = `SELECT group_concat(format('DROP %s IF EXISTS "%w"', type, name), ';') FROM (
		SELECT type, name FROM main.sqlite_schema UNION ALL SELECT type, name FROM temp.sqlite_schema
	) WHERE type IN ('view', 'trigger') AND name NOT GLOB 'tidewatch_*'`
	stmt, _, err := db.Prepare(query)
	if err != nil {
		return err
	}
	script := ""
	if stmt.Step() {
		script = stmt.ColumnText(0)
	}
	if err := stmt.Close(); err != nil {
		return err
	}
	return db.Exec(script)
}

// CreateDerived gives a database that has none a catalog's views and triggers, and calls
// FeedFullTexts. What this SQLite cannot read is left out, and what may have changed its meaning fails when it is used.
func CreateDerived(db *sqlite3.Conn, catalog *schema.Catalog) error {
	if err := createViewsAndTriggers(db, catalog); err != nil {
		return err
	}
	return FeedFullTexts(db, catalog)
}

func createViewsAndTriggers(db *sqlite3.Conn, catalog *schema.Catalog) error {
	reasons, err := findFailing(catalog)
	if err != nil {
		return err
	}
	var statements []string
	for _, v := range catalog.Views {
		if reason := reasons[v.ID]; reason != "" {
			statements = append(statements, failingView(v, reason))
		} else {
			statements = append(statements, "CREATE VIEW "+Quote(v.Name)+" "+v.Rest)
		}
	}
	for _, t := range catalog.Triggers {
		if reason := reasons[t.ID]; reason != "" {
			statements = append(statements, failingTrigger(catalog, t, reason))
		} else {
			statements = append(statements, createTrigger(catalog, t))
		}
	}
	for _, sql := range statements {
		if err := execOne(db, sql); err != nil && !errors.Is(err, sqlite3.ERROR) {
			return err
		}
	}
	return nil
}

// FeedFullTexts makes one connection's writes keep a catalog's full-text indexes up to date.
func FeedFullTexts(db *sqlite3.Conn, catalog *schema.Catalog) error {
	for _, f := range catalog.FullTexts {
		// The SELECT fails if this SQLite could not create the index.
		if err := execUnlessRefused(db, "SELECT 1 FROM "+Quote(f.Name)+" LIMIT 0;"+catalog.FullTextTriggers(f)); err != nil {
			return err
		}
	}
	return nil
}

// serves reports whether the connection's temporary triggers, if it has any, are a catalog's.
func (c *conn) serves(catalog *schema.Catalog) bool {
	return c.feeds == nil || c.feeds.Hash() == catalog.Hash()
}

// feed gives a connection that may write the temporary triggers of its catalog.
func (c *conn) feed() error {
	if !c.writes || c.feeds != nil || len(c.catalog.FullTexts) == 0 {
		return nil
	}
	c.feeds = c.catalog
	return c.guardedOwn(context.Background(), func() error {
		return feedPrivateFullTexts(c.db.Conn, c.catalog)
	})
}

// deletedFunction takes a full-text index's name. It gives the rowid of a row that the
// running statement has deleted from its table, each one once, or else NULL.
const deletedFunction = "tidewatch_deleted"

// feedPrivateFullTexts is FeedFullTexts for a connection that enforces the schema. There,
// as in SQLite, the rows that REPLACE deletes fire no trigger. Only the hook hears of them.
func feedPrivateFullTexts(db *sqlite3.Conn, catalog *schema.Catalog) error {
	for _, f := range catalog.FullTexts {
		argument := "(" + literal(op.Text(f.Name)) + ")"
		triggers := catalog.PrivateFullTextTriggers(f, mayWaitFunction+argument) + catalog.FullTextSweepers(f, deletedFunction+argument)
		if err := execUnlessRefused(db, "SELECT 1 FROM "+Quote(f.Name)+" LIMIT 0;"+triggers); err != nil {
			return err
		}
	}
	return nil
}

// noteDeleted is told of each row that a client's statement deletes.
func (s *Scratch) noteDeleted(t *schema.Table, rowID int64) {
	for _, f := range s.catalog.FullTexts {
		if f.Table == t.ID {
			s.deleted[f.Name] = append(s.deleted[f.Name], rowID)
		}
	}
}

func (c *conn) nextDeleted(args []op.Value) (op.Value, error) {
	index := args[0].Text()
	if c.scratch == nil || len(c.scratch.deleted[index]) == 0 {
		return op.Value{}, nil
	}
	rowIDs := c.scratch.deleted[index]
	c.scratch.deleted[index] = rowIDs[1:]
	return op.Int(rowIDs[0]), nil
}

// execOne runs the first statement of a text that holds a schema's own words, and no more.
func execOne(db *sqlite3.Conn, sql string) error {
	stmt, _, err := db.Prepare(sql)
	if err != nil {
		return err
	}
	err = stmt.Exec()
	_ = stmt.Close() // it repeats the error
	return err
}

// withoutFeeds lists a trigger's statements, but for those that feed a full-text index, which do nothing.
func withoutFeeds(catalog *schema.Catalog, t *schema.Trigger) []string {
	return slices.DeleteFunc(slices.Clone(t.Body), func(sql string) bool { return IsWrite(sql) && catalog.InFullText(parseWrite(sql).table) })
}

// createTrigger has a trigger announce its writes. It leaves out the statements that feed a
// full-text index, which keeps itself.
func createTrigger(catalog *schema.Catalog, t *schema.Trigger) string {
	writes := slices.ContainsFunc(t.Body, IsWrite)
	body, when := "", unlessSilenced(t)
	for i, sql := range t.Body {
		if writes {
			sql = announcingExits(t, sql)
		}
		if KindOf(sql) == Write {
			w := parseWrite(sql)
			if catalog.InFullText(w.table) {
				continue
			}
			if table := catalog.Table(w.table); table != nil {
				w.trigger = t
				w = w.announcing(table).announcingRows(table)
				w.mayIgnore = true // if the statement that fires the trigger says so
				sql = w.withKeys(table)
			}
			body += "SELECT " + stepOf(t, i) + ";\n"
		}
		body += sql + ";\n"
	}
	if writes {
		body += "SELECT " + stepOf(t, leaving) + ";\n"
	}
	return fmt.Sprintf("CREATE TRIGGER %s %s ON %s %s BEGIN %s END", Quote(t.Name), t.Event, Quote(catalog.Target(t)), when, body)
}

// planTriggers records in a client's plan what the statements of the triggers that it may fire set.
func (c *conn) planTriggers(p *plan, client *write, names []string) error {
	var writes []*write
	for _, name := range names {
		trigger := p.catalog.Trigger(name)
		if trigger == nil {
			continue // a view, or the trigger of a full-text index
		}
		for _, sql := range trigger.Body {
			// Only a trigger's own text announces that it is left: see announcingExits.
			if slices.ContainsFunc(trigger.Body, IsWrite) && saysInViews(p.catalog, sql, "RAISE", map[*schema.View]bool{}) {
				return fmt.Errorf("%w: the trigger %s writes, and reads a view that has RAISE; put the RAISE in the trigger", ErrSyntax, trigger.Name)
			}
			w := parseWrite(sql)
			w.trigger = trigger
			writes = append(writes, w)
		}
	}
	all := append(slices.Clone(writes), client)
	view := c.planViewWrite(client, writes)
	p.shownCounters = view.shown
	for _, w := range writes {
		u, err := c.planUpdate(w, p.catalog.Table(w.table), view)
		if err != nil {
			return fmt.Errorf("in the trigger %s: %w", w.trigger.Name, err)
		}
		u.writes = IsWrite(w.sql)
		p.inTriggers[w.trigger.Name] = append(p.inTriggers[w.trigger.Name], u)
		p.replaces, p.ignores = p.replaces || w.replaces, p.ignores || w.ignores
		p.addCopies(w, all)
	}
	return nil
}
