package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// A schema's views and triggers are never stored with the tables. Each connection that
// serves clients has them as temporary objects, so nothing in them can stop the fold.

// serves reports whether the connection's temporary objects, if it has any, are a catalog's.
func (c *conn) serves(catalog *schema.Catalog) bool {
	return c.derived == nil || c.derived.Hash() == catalog.Hash()
}

// createDerived gives a connection that has none a catalog's views, and if it may write,
// its triggers. One that this SQLite cannot read is left out.
func (c *conn) createDerived(catalog *schema.Catalog) error {
	if len(catalog.Views)+len(catalog.Triggers) == 0 {
		return nil
	}
	c.derived = catalog
	return c.guardedOwn(context.Background(), func() error { return c.createEach(catalog) })
}

func (c *conn) createEach(catalog *schema.Catalog) error {
	var statements []string
	for _, v := range catalog.Views {
		statements = append(statements, "CREATE TEMP VIEW "+Quote(v.Name)+" "+v.Rest)
	}
	for _, t := range catalog.Triggers {
		if c.writes {
			statements = append(statements, createTrigger(catalog, t))
		}
	}
	for _, sql := range statements {
		if err := execOne(c.db.Conn, sql); err != nil && !errors.Is(err, sqlite3.ERROR) {
			return err
		}
	}
	return nil
}

func (c *conn) dropDerived() error {
	if c.derived == nil {
		return nil
	}
	var script strings.Builder
	for _, t := range c.derived.Triggers {
		script.WriteString("DROP TRIGGER IF EXISTS temp." + Quote(t.Name) + ";")
	}
	for _, v := range c.derived.Views {
		script.WriteString("DROP VIEW IF EXISTS temp." + Quote(v.Name) + ";")
	}
	c.derived = nil
	return c.db.Exec(script.String())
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

// createTrigger leaves out the statements that feed a full-text index, which keeps itself.
func createTrigger(catalog *schema.Catalog, t *schema.Trigger) string {
	body := "SELECT 1;\n"
	for _, sql := range t.Body {
		if KindOf(sql) == Write {
			w := parseWrite(sql)
			if catalog.InFullText(w.table) {
				continue
			}
			if table := catalog.Table(w.table); table != nil {
				w.mayIgnore = true // if the statement that fires the trigger says so
				sql = w.withKeys(table)
			}
		}
		body += sql + ";\n"
	}
	return fmt.Sprintf("CREATE TEMP TRIGGER %s %s ON %s %s BEGIN %s END", Quote(t.Name), t.Event, Quote(catalog.Target(t)), t.When, body)
}

// noteTriggerSets records in a plan what the triggers that it may fire do to counters.
func (c *conn) noteTriggerSets(p *plan, names []string) error {
	for _, name := range names {
		trigger := p.catalog.Trigger(name)
		if trigger == nil {
			continue // a view, or the trigger of a full-text index
		}
		for _, sql := range trigger.Body {
			w := parseWrite(sql)
			t := p.catalog.Table(w.table)
			if t == nil || len(w.assignments) == 0 {
				continue
			}
			if p.triggerSets[t] == nil {
				p.triggerSets[t] = make([]setKind, len(t.Columns))
			}
			w.trigger = trigger
			if err := c.noteSets(p.triggerSets[t], w, t); err != nil {
				return fmt.Errorf("in the trigger %s: %w", trigger.Name, err)
			}
		}
	}
	return nil
}
