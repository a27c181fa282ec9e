package sandbox

import (
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A scratch's full-text index may keep stale copies of long rows until it is searched: see schema.Catalog.PrivateFullTextTriggers.

// mayWaitFunction takes a full-text index's name, and says whether the running statement does not search that index.
const mayWaitFunction = "_tw_may_wait"

func (c *conn) mayWait(args []op.Value) (op.Value, error) {
	isNamed := func(f *schema.FullText) bool { return f.Name == args[0].Text() }
	if c.scratch == nil || c.scratch.running == nil || slices.ContainsFunc(c.scratch.running.searches, isNamed) {
		return op.Int(0), nil
	}
	return op.Int(1), nil
}

// freshen replaces an index's stale copies.
func (c *conn) freshen(f *schema.FullText) error {
	if c.scratch == nil {
		return nil
	}
	var stale Result
	err := c.runOwn(&stale, c.catalog.StaleIn(f))
	if errors.Is(err, sqlite3.ERROR) { // This SQLite could not create the index.
		return nil
	}
	defer func(was bool) { c.trusted = was }(c.trusted)
	c.trusted = true
	for i := 0; i < len(stale.Rows) && err == nil; i++ {
		err = c.db.Exec(c.catalog.Freshening(f, stale.Rows[i][0].Int()))
	}
	return err
}
