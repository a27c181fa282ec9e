package catchup_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// A volunteer's grant is made in its group, and so comes after that group's history.
func TestABackupRestoresAllOfADevicesGroups(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("volunteer", "south")
	c.Grant(phone.Key(), "volunteer", "north")
	Eventually(t, "the phone follows both groups", Follows(t, phone, "north", "south"))
	must(0, phone.Pause())
	unsent := *must(phone.Exec(t.Context(), `INSERT INTO reports VALUES ('north', 'gym', 7, 'unsent')`)).Op
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	want := must(phone.Status())

	for _, follow := range [][]string{nil, {"south"}} {
		fresh := t.TempDir()
		must(0, os.WriteFile(filepath.Join(fresh, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
		restored := c.Open(fresh, tidewatch.Options{Offline: true, Follow: follow})
		report := must(restored.Import(t.Context(), bytes.NewReader(backup.Bytes()), 0, nil))
		must(0, restored.Close())
		restored = OpenOffline(t, fresh)
		if got := must(restored.Status()); report.Refused > 0 || got.StateHash != want.StateHash {
			t.Fatalf("following %q, it restored %d of %d operations: %v", follow, got.Position, want.Position, report.Refusals)
		}
		must(restored.StaleOp(t.Context(), unsent))
	}
}

func TestAFileBringsADeviceItsSecondGroup(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("volunteer", "north")
	must(0, phone.Pause())
	c.Grant(phone.Key(), "volunteer", "south")
	var file bytes.Buffer
	must(0, c.Hub.Export(t.Context(), &file, must(phone.Holdings())))
	if report := must(phone.Import(t.Context(), &file, 0, nil)); report.Refused > 0 {
		t.Errorf("it refused %v", report.Refusals)
	}
	WantRows(t, `[["north" 1] ["south" 1]]`, TasksOf(t, phone))
}

// stalls begin a call whose other end takes or gives a little, and then no more.
var stalls = map[string]func(*testing.T, *tidewatch.DB){
	"import": func(t *testing.T, db *tidewatch.DB) {
		var file bytes.Buffer
		must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))
		stallReading(t, file.Bytes(), func(r io.Reader) { db.Import(context.Background(), r, 0, nil) })
	},
	"export": func(t *testing.T, db *tidewatch.DB) {
		r, w := io.Pipe()
		t.Cleanup(func() { r.Close() })
		go db.Export(context.Background(), w, tidewatch.Holdings{})
		must(r.Read(make([]byte, 1)))
	},
}

func stallReading(t *testing.T, file []byte, read func(io.Reader)) {
	r, w := io.Pipe()
	t.Cleanup(func() { w.Close() })
	go read(r)
	must(w.Write(file[:len(file)/2]))
	must(w.Write(file[len(file)/2:][:1])) // so the reader is past the header
}

func TestAStalledFileHoldsUpNeitherARepairNorClose(t *testing.T) {
	for name, stall := range stalls {
		fakeclock.Run(t, name, func(t *testing.T) {
			db, dir := FoundPantry(t)
			must(db.Exec(t.Context(), `INSERT INTO items WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 2000) SELECT 'home', i, 1 FROM n`))
			must(0, db.Close())
			db = OpenOffline(t, dir)
			stall(t, db)
			must(0, os.Truncate(filepath.Join(dir, "tables.db"), 0))
			WantCode(t, tidewatch.ErrCatchingUp, second(db.Query(t.Context(), `SELECT sum(count) FROM items`)))
			Eventually(t, "the replica has repaired itself", func() bool { return db.CatchingUp() == nil })

			stall(t, db)
			var closed atomic.Bool
			go func() { closed.Store(db.Close() == nil) }()
			Eventually(t, "Close returns", closed.Load)
		})
	}
}

func TestAStalledProgressFunctionDoesNotHoldUpClose(t *testing.T) {
	fakeclock.Test(t, testAStalledProgressFunctionDoesNotHoldUpClose)
}

func testAStalledProgressFunctionDoesNotHoldUpClose(t *testing.T) {
	db, _ := FoundPantry(t)
	var file bytes.Buffer
	must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))

	stalled, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	stall := sync.OnceFunc(func() {
		close(stalled)
		<-released
	})
	r, w := io.Pipe()
	go db.Import(t.Context(), r, 0, func(tidewatch.Progress) { stall() })
	must(w.Write(file.Next(file.Len() - 1)))
	time.Sleep(2 * limit.ProgressGap) // A quicker import reports nothing.
	must(w.Write(file.Bytes()))
	must(0, w.Close())
	select {
	case <-stalled:
	case <-time.After(10 * time.Second):
		t.Fatal("the import reported no progress")
	}

	closed := make(chan error, 1)
	go func() { closed <- db.Close() }()
	select {
	case <-closed:
	case <-time.After(3 * time.Second):
		t.Fatal("Close waits for the caller's progress function")
	}
}
