package acceptance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

func FoundPantry(t *testing.T) (*tidewatch.DB, string) {
	fakeclock.Parallel(t)
	dir := t.TempDir()
	must(tidewatch.Init(dir, Pantry))
	db := must(tidewatch.Open(dir, tidewatch.Options{}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}

func WantRows(t *testing.T, want string, rows tidewatch.Rows) {
	t.Helper()
	if got := fmt.Sprint(rows.Rows); got != want {
		t.Fatalf("%s, want %s", got, want)
	}
}

func WantCode(t *testing.T, want tidewatch.Code, err error) {
	t.Helper()
	if e, ok := errors.AsType[*tidewatch.Error](err); !ok || !errors.Is(err, want) || e.Code != want {
		t.Fatalf("%v, want %s", err, want)
	}
}

// These tests pin down cases in which one device must behave as SQLite does. The
// differential fuzzer looks for more.

func Found(t *testing.T, schema string) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db
}

// Play runs a transcript in one session. Each line is a statement, and after " => " its
// rows, or "!" and a part of its error.
func Play(t *testing.T, db *tidewatch.DB, transcript string) {
	t.Helper()
	session := db.Session()
	defer session.Close()
	for line := range strings.Lines(strings.TrimSpace(transcript)) {
		sql, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		result, err := session.Run(t.Context(), sql)
		part, wantsError := strings.CutPrefix(want, "!")
		switch {
		case wantsError && (err == nil || !strings.Contains(err.Error(), part)):
			t.Fatalf("%s: got %v, %v; want an error with %q", sql, result.Rows, err, part)
		case !wantsError && err != nil:
			t.Fatalf("%s: %v", sql, err)
		case !wantsError && want != "" && fmt.Sprint(result.Rows) != want:
			t.Fatalf("%s: got %v, want %s", sql, result.Rows, want)
		}
	}
}

func Request(id string, statements ...string) tidewatch.Transaction {
	tx := tidewatch.Transaction{RequestID: id}
	for _, sql := range statements {
		tx.Statements = append(tx.Statements, tidewatch.Statement{SQL: sql})
	}
	return tx
}

// Slowly spells the number 1 so that it takes a fifth of a second or so to work out, whatever the machine.
func Slowly(t *testing.T, db *tidewatch.DB) string {
	for rows := 1000; ; rows *= 2 {
		one := fmt.Sprintf(`(WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) SELECT min(i) FROM n)`, rows)
		began := time.Now()
		must(db.Query(t.Context(), "SELECT "+one))
		if time.Since(began) > 200*time.Millisecond {
			return one
		}
	}
}

// ADeviceWithABackup returns a hub with one row, and a member. Calling restore closes the member,
// and opens a copy of its folder as it is now, which is then given all that the hub has.
func ADeviceWithABackup(t *testing.T) (hub, device *tidewatch.DB, restore func() *tidewatch.DB) {
	hub, _ = TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k')`)
	dir, backup := t.TempDir(), t.TempDir()
	open := func(dir string) *tidewatch.DB {
		db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(hub.Status()).DB, Offline: true, AcceptOldDisk: dir == backup}))
		t.Cleanup(func() { db.Close() })
		return db
	}
	device = open(dir)
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: device.Key(), Role: "member", Scope: "*"}))
	Carry(t, hub, device)
	must(0, device.Close())
	must(0, CopyUnnoticed(backup, dir))
	must(0, os.Chmod(filepath.Join(backup, "key"), 0o600))
	device = open(dir)
	must(0, device.Ready(t.Context()))
	return hub, device, func() *tidewatch.DB {
		must(0, device.Close())
		restored := open(backup)
		Carry(t, hub, restored)
		must(0, restored.Ready(t.Context()))
		return restored
	}
}
