package shell

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

func TestALoadThatWasCutShortGoesOnWhenItIsRunAgain(t *testing.T) {
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, "CREATE ROLE member GRANTED BY founder;"); err != nil {
		t.Fatal(err)
	}
	run := func(script string, afterFirstWrite func()) (string, error) {
		var out strings.Builder
		s := Shell{Format: CSV, Out: io.Discard, Notes: io.Discard, Data: &out, Warn: func(context.Context, *client.Client) { afterFirstWrite() }}
		s.Attach = func(ctx context.Context) (*client.Client, error) {
			return client.Attach(ctx, dir, tidewatch.Options{Offline: true}, time.Minute)
		}
		err := s.Run(t.Context(), strings.NewReader(script))
		return out.String(), err
	}
	dumpOf := func(rows int) string { // The table has no key, so a part that was saved twice would show.
		row := fmt.Sprintf("INSERT INTO notes VALUES('%s');\n", strings.Repeat("x", 100_000))
		return "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCREATE TABLE notes (body TEXT);\n" + strings.Repeat(row, rows) + "COMMIT;\n"
	}
	var killed sync.WaitGroup
	killed.Go(func() { run(dumpOf(7), runtime.Goexit) })
	killed.Wait()

	if _, err := run(dumpOf(8), func() {}); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("the load of another dump gives %v", err)
	}
	if _, err := run(dumpOf(7), func() {}); err != nil {
		t.Fatal(err)
	}
	const sql = `SELECT count(*) || ' rows' FROM notes; SELECT count(*) || ' left' FROM sqlite_schema WHERE name LIKE 'unfinished%';`
	if got, err := run(sql, func() {}); err != nil || !strings.Contains(got, "7 rows") || !strings.Contains(got, "0 left") {
		t.Errorf("got %q, %v", got, err)
	}
}
