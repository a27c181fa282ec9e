package sqldriver_test

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/sqldriver"
)

func TestARestoredFolderSaysWhyItWaitsAndCanBeAccepted(t *testing.T) {
	dir, restored := t.TempDir(), t.TempDir()
	must(tidewatch.Init(dir, `CREATE TABLE notes (id INTEGER PRIMARY KEY);`))
	var backup bytes.Buffer
	replica := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	must(0, errors.Join(replica.Export(t.Context(), &backup, tidewatch.Holdings{}), replica.Close()))
	must(0, os.WriteFile(filepath.Join(restored, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	replica = must(tidewatch.Open(restored, tidewatch.Options{Offline: true}))
	must(replica.Import(t.Context(), &backup, 0, nil))
	must(0, replica.Close())

	source := restored + "?listen=127.0.0.1:0&discovery=off"
	db := must(sql.Open(sqldriver.Name, source))
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := db.ExecContext(brief, `INSERT INTO notes VALUES (1)`)
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "restored") {
		t.Errorf("the wait ends with %v", err)
	}
	must(0, db.Close())

	db = must(sql.Open(sqldriver.Name, source+"&accept_old_disk=on"))
	defer db.Close()
	must(db.ExecContext(t.Context(), `INSERT INTO notes VALUES (1)`))
}
