package sandbox

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// wouldDisturbMove reports whether a trigger of a statement's table writes one of the tables in Statement.MovesWith.
func (s *Scratch) wouldDisturbMove(st Statement) bool {
	if len(st.MovesWith) == 0 {
		return false
	}
	target := parseWrite(st.SQL).table
	writesMoved := func(sql string) bool { return IsWrite(sql) && hasName(st.MovesWith, parseWrite(sql).table) }
	return slices.ContainsFunc(s.catalog.Triggers, func(t *schema.Trigger) bool {
		return s.catalog.Target(t) == target && hasWord(t.Event, "UPDATE") && slices.ContainsFunc(t.Body, writesMoved)
	})
}

// silenceTriggers turns the schema's triggers off or on. Those that keep full-text indexes are temporary, and always fire.
func (c *conn) silenceTriggers(isSilenced bool) error {
	if c.isSilenced == isSilenced {
		return nil
	}
	c.isSilenced = isSilenced
	_, err := c.db.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, !isSilenced)
	return err
}
