package rows_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// A member who is offline edits a row that has a lost device's key in its own, and that points at one of that device's.
func TestAReplacementStrandsNoEdit(t *testing.T) {
	const text = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE people (key TEXT PRIMARY KEY);
		CREATE TABLE remarks (about TEXT REFERENCES people, id INTEGER, text TEXT, PRIMARY KEY (about, id));
		CREATE POLICY own ON people USING (key = author());
		CREATE POLICY members ON remarks USING (has_role('member'));`
	ctx, dir, lost := t.Context(), t.TempDir(), must(tidewatch.DeviceKey(t.TempDir()))
	c := &County{T: t, Id: must(tidewatch.Init(dir, text))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	other := c.Open(t.TempDir(), tidewatch.Options{Offline: true})
	carry := func(from, to *tidewatch.DB) {
		var file bytes.Buffer
		must(0, from.Export(ctx, &file, tidewatch.Holdings{}))
		must(to.Import(ctx, &file, 0, nil))
	}
	c.Grant(lost, "member", "*")
	c.Grant(other.Key(), "member", "*")
	must(c.Hub.Exec(ctx, `INSERT INTO people VALUES (?)`, lost))
	must(c.Hub.Exec(ctx, `INSERT INTO remarks VALUES (?, 1, 'first')`, lost))
	carry(c.Hub, other)
	must(other.Exec(ctx, `UPDATE remarks SET text = 'edited'`))

	_, ticket, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
	phone := c.Open(t.TempDir(), tidewatch.Options{})
	must(phone.Join(ctx, must(ticket, err)))
	carry(other, c.Hub)
	must(0, phone.Ready(ctx))
	carry(c.Hub, phone)
	Play(t, phone, `SELECT text FROM remarks WHERE about = author() => [["edited"]]
		SELECT * FROM tidewatch_conflicts => []`)
}
