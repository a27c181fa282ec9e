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

// foreignNameStory has a stolen coordinator of the south give a name to a volunteer of the north, under a back-dated grant in
// the south. The north must go on knowing its volunteer by the name that it gave.
func foreignNameStory(t *testing.T, thiefsTime int64) {
	w, ctx := foreignNameFound(t, examples.Flood), t.Context()
	carla, vera := w.enrol("coordinator", "north"), must(tidewatch.DeviceKey(t.TempDir()))
	must(carla.Grant(ctx, tidewatch.Grant{Key: vera, Role: "volunteer", Scope: "north", Name: "Vera Lind"}))
	thief := w.forger("coordinator", "south")
	w.carry(w.hq, carla)
	role := must(carla.Query(ctx, `SELECT role FROM tidewatch_names`)).Rows[0][0]

	thief.Time += thiefsTime
	w.send(thief.Next(op.Grants{{Key: vera, Role: "volunteer", Scope: "south"}}), carla)
	w.send(thief.Next(op.Rows{{Table: 4095, Verb: op.Insert, Key: []op.Value{op.Text(vera.String()), role, op.Text("south"), op.Text("")},
		Sets: []op.Set{{Column: 4, Value: op.Text("Carla Moreno")}}}}), carla)
	if name := must(carla.Names(ctx, vera))[vera]; name != "Vera Lind" {
		t.Errorf("her own coordinator's device calls the volunteer %q", name)
	}
}

func TestBugAnotherGroupCannotRenameAVolunteer(t *testing.T) {
	knownbug.Expect(t, "other-group-renames")
	t.Run("control: the thief's grant is dated later", func(t *testing.T) { foreignNameStory(t, time.Hour.Milliseconds()) })
	t.Run("it is back-dated", func(t *testing.T) { foreignNameStory(t, -time.Hour.Milliseconds()) })
}

// A foreignNameTown is a database whose devices are offline, and trade operations by file.
type foreignNameTown struct {
	t  *testing.T
	id tidewatch.ID
	hq *tidewatch.DB // the founder's
}

func foreignNameFound(t *testing.T, schema string) *foreignNameTown {
	t.Parallel()
	dir := t.TempDir()
	w := &foreignNameTown{t: t, id: must(tidewatch.Init(dir, schema))}
	w.hq = w.open(dir)
	return w
}

func (w *foreignNameTown) open(dir string, follow ...string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: w.id, Offline: true, NoDiscovery: true, Follow: follow}))
	w.t.Cleanup(func() { db.Close() })
	return db
}

// enrol has the founder let a device in, and gives it all that the founder has.
func (w *foreignNameTown) enrol(role, scope string) *tidewatch.DB {
	db := w.open(w.t.TempDir())
	must(w.hq.Grant(w.t.Context(), tidewatch.Grant{Key: db.Key(), Role: role, Scope: scope}))
	w.carry(w.hq, db)
	return db
}

// carry gives other devices all that one has and that they may read.
func (w *foreignNameTown) carry(from *tidewatch.DB, to ...*tidewatch.DB) {
	for _, db := range to {
		var file bytes.Buffer
		must(0, from.Export(w.t.Context(), &file, tidewatch.Holdings{Key: new(db.Key())}))
		must(db.Import(w.t.Context(), &file, 0, nil))
	}
}

func (w *foreignNameTown) exec(db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	return must(db.Exec(w.t.Context(), sql, args...))
}

func (w *foreignNameTown) revoke(thief tidewatch.Key) {
	must(w.hq.Revoke(w.t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true}))
}

func (w *foreignNameTown) want(db *tidewatch.DB, want, sql string, args ...any) {
	w.t.Helper()
	if got := fmt.Sprint(must(db.Query(w.t.Context(), sql, args...)).Rows); got != want {
		w.t.Errorf("%s: got %s, want %s", sql, got, want)
	}
}

// forger has the founder enrol a key whose holder signs whatever it likes.
func (w *foreignNameTown) forger(role, scope string) *ledgertest.Author {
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
func (w *foreignNameTown) send(v op.Verified, to *tidewatch.DB) {
	var file bytes.Buffer
	out := opfile.NewWriter(&file, w.id)
	must(0, out.Write(v.Op()))
	must(0, out.Close())
	if report := must(to.Import(w.t.Context(), &file, 0, nil)); report.Imported != 1 {
		w.t.Fatalf("the operation was not taken: %+v", report)
	}
}
