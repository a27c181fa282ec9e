package tidewatch_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A member who is offline edits a row that has a lost device's key in its own, and that points at one of that device's.
func TestBugAHandoverDropsAConcurrentEditToARowWhoseKeyItChanges(t *testing.T) {
	knownbug.Expect(t, "handover-drops-concurrent-edit")
	const text = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE people (key TEXT PRIMARY KEY);
		CREATE TABLE remarks (about TEXT REFERENCES people, id INTEGER, text TEXT, PRIMARY KEY (about, id));
		CREATE POLICY own ON people USING (key = author());
		CREATE POLICY members ON remarks USING (has_role('member'));`
	ctx, dir, lost := t.Context(), t.TempDir(), must(tidewatch.DeviceKey(t.TempDir()))
	c := &county{t: t, id: must(tidewatch.Init(dir, text))}
	c.hub = c.open(dir, tidewatch.Options{})
	other := c.open(t.TempDir(), tidewatch.Options{Offline: true})
	carry := func(from, to *tidewatch.DB) {
		var file bytes.Buffer
		must(0, from.Export(ctx, &file, tidewatch.Holdings{}))
		must(to.Import(ctx, &file, 0, nil))
	}
	c.grant(lost, "member", "*")
	c.grant(other.Key(), "member", "*")
	must(c.hub.Exec(ctx, `INSERT INTO people VALUES (?)`, lost))
	must(c.hub.Exec(ctx, `INSERT INTO remarks VALUES (?, 1, 'first')`, lost))
	carry(c.hub, other)
	must(other.Exec(ctx, `UPDATE remarks SET text = 'edited'`))

	_, ticket, err := c.hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost}})
	phone := c.open(t.TempDir(), tidewatch.Options{})
	must(phone.Join(ctx, must(ticket, err)))
	carry(other, c.hub)
	wantRows(t, `[["edited"]]`, must(c.hub.Query(ctx, `SELECT text FROM remarks WHERE about = ?`, phone.Key())))
}
