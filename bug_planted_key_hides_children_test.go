package tidewatch_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// plantedKeyStory has a thief mention a shelter that nobody has entered yet, and be revoked. Later two coordinators
// who are apart both enter that shelter, which makes one row. What each has put there must show.
func plantedKeyStory(t *testing.T, scope string, plant op.Rows) {
	const shelter = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)`
	w := plantedKeyFound(t, examples.Flood)
	away := w.enrol("coordinator", "north")
	w.send(w.forger("volunteer", scope).Next(plant), w.hq)
	thief := must(w.hq.Log(t.Context(), tidewatch.LogFilter{Limit: 1})).Ops[0].Author
	w.revoke(thief)

	w.exec(away, shelter)
	w.exec(away, `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('north', 'north', 'gym', 'insulin', 40)`)
	w.exec(away, `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 't', 'Sandbags', 'north', 'gym')`)
	w.exec(away, `INSERT INTO assignments (org, task, volunteer) VALUES ('north', 't', 'vera')`)
	w.exec(w.hq, shelter)
	w.carry(away, w.hq)
	w.want(w.hq, `[[1 1 1 1]]`, `SELECT count(*), (SELECT count(*) FROM supplies), (SELECT count(*) FROM tasks), (SELECT count(*) FROM assignments) FROM shelters`)
}

// plantedKeyStock is the south's stock at a shelter of the north's, which the policies allow a volunteer of the south.
func plantedKeyStock(shelter string) op.Rows {
	return op.Rows{{Table: 1, Verb: op.Insert, Key: []op.Value{op.Text("south"), op.Text("north"), op.Text(shelter), op.Text("soap")},
		Sets: []op.Set{{Column: 4, Add: true, Value: op.Int(0)}, {Column: 5, Value: op.Text("")}}}}
}

func TestBugARevokedVolunteerHidesNobodysRows(t *testing.T) {
	knownbug.Expect(t, "planted-key-hides-children")
	t.Run("control: the thief names another shelter", func(t *testing.T) { plantedKeyStory(t, "south", plantedKeyStock("hall")) })
	t.Run("a volunteer of another group points at the key", func(t *testing.T) { plantedKeyStory(t, "south", plantedKeyStock("gym")) })
	t.Run("a volunteer of the same group updates the key", func(t *testing.T) { plantedKeyStory(t, "north", ledgertest.Report("north", "gym", 0)) })
}

// A plantedKeyTown is a database whose devices are offline, and trade operations by file.
type plantedKeyTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func plantedKeyFound(t *testing.T, schema string) *plantedKeyTown {
	t.Parallel()
	dir := t.TempDir()
	w := &plantedKeyTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *plantedKeyTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *plantedKeyTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *plantedKeyTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *plantedKeyTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *plantedKeyTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *plantedKeyTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}

// forger has the founder enrol a key whose holder signs whatever it likes.
func (w *plantedKeyTown) forger(role, scope string) *ledgertest.Author {
	signer := op.GenerateSigner()
	made := must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: signer.Key(), Role: role, Scope: scope}))
	var file bytes.Buffer
	must(0, w.hq.Export(w.t.Context(), &file, tidewatch.Holdings{}))
	for in := opfile.NewReader(&file); ; {
		o, err := in.Next()
		if err != nil {
			return &ledgertest.Author{Signer: signer, DB: w.id, Uses: []op.GrantRef{{Op: *made.Op}}, Time: time.Now().UnixMilli()}
		}
		ledgertest.Know(o)
	}
}

// send hands a device one operation, which must be valid.
func (w *plantedKeyTown) send(v op.Verified, to *tidewatch.DB) {
	var file bytes.Buffer
	out := opfile.NewWriter(&file, w.id)
	must(0, out.Write(v.Op()))
	must(0, out.Close())
	if report := must(to.Import(w.t.Context(), &file, 0, nil)); report.Imported != 1 {
		w.t.Fatalf("the operation was not taken: %+v", report)
	}
}
