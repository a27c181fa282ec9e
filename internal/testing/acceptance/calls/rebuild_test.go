package calls_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/sqldriver"
)

// The second statement needs the table that the migration rebuilds, so the transaction has begun by then.
func TestATransactionInOneCallWaitsForARebuild(t *testing.T) {
	const script = `BEGIN IMMEDIATE; INSERT INTO notes VALUES ('a delivery'); INSERT INTO supplies VALUES ('blankets', 1); COMMIT`
	for name, send := range map[string]func(*tidewatch.DB) error{
		"libSQL": func(db *tidewatch.DB) error {
			body := fmt.Sprintf(`{"requests": [{"type": "sequence", "sql": %q}, {"type": "close"}]}`, script)
			request, answer := httptest.NewRequest("POST", "http://localhost/v2/pipeline", strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer token")
			if api.New(db, api.Config{Token: "token"}).ServeHTTP(answer, request); strings.Contains(answer.Body.String(), "error") {
				return errors.New(answer.Body.String())
			}
			return nil
		},
		"database/sql": func(db *tidewatch.DB) error {
			pool := sqldriver.Wrap(db)
			defer pool.Close()
			_, err := pool.Exec(script)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, founder := t.Context(), Found(t, `CREATE ROLE member GRANTED BY founder;
				CREATE TABLE notes (text TEXT); CREATE TABLE shelters (id INTEGER PRIMARY KEY);
				CREATE TABLE supplies (item TEXT, shelter INTEGER REFERENCES shelters ON DELETE SET NULL);
				CREATE POLICY p ON notes USING (has_role('member')); CREATE POLICY p ON supplies USING (has_role('member'));`)
			member := OpenOffline(t, t.TempDir())
			must(founder.Grant(ctx, tidewatch.Grant{Key: member.Key(), Role: "member", Scope: "*"}))
			must(founder.Exec(ctx, `INSERT INTO shelters VALUES (1)`))
			for range 4 {
				must(founder.Exec(ctx, `WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c LIMIT 3000) INSERT INTO supplies SELECT hex(randomblob(100)), 1 FROM c`))
			}
			Carry(t, founder, member)
			must(founder.Exec(ctx, `ALTER TABLE supplies DROP FOREIGN KEY (shelter)`))
			var migration bytes.Buffer
			must(0, founder.Export(ctx, &migration, must(member.Holdings())))
			must(member.Import(ctx, &migration, 0, nil))
			if err := send(member); err != nil {
				t.Fatal(err)
			}
			WantRows(t, `[[1 1]]`, must(member.Query(ctx, `SELECT (SELECT count(*) FROM notes), count(*) FROM supplies WHERE item = 'blankets'`)))
		})
	}
}
