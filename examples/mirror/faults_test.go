//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// await waits until a query of one text gives that text.
func (p *postgres) await(sql, want string) {
	p.t.Helper()
	eventually(p.t, func() error {
		return p.with(func(conn *pgx.Conn) error {
			var got string
			if err := conn.QueryRow(p.t.Context(), sql).Scan(&got); err != nil || got != want {
				return fmt.Errorf("%s gives %q, and not %q: %v", sql, got, want, err)
			}
			return nil
		})
	})
}

// wantEnd runs a mirror that should end by itself.
func wantEnd(t *testing.T, m *mirror, want string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := m.run(ctx); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestADatabaseThatCannotHoldEveryTextIsRefused(t *testing.T) {
	t.Parallel()
	p, hub := startPostgres(t), found(t, shelter)
	p.exec(`CREATE DATABASE western ENCODING 'WIN1252' TEMPLATE template0`)
	m := hub.mirrorTo(p)
	m.postgres.Database = "western"
	wantEnd(t, m, "WIN1252")
}

func TestEveryNameHasAPlaceInTheCopy(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("n", longestName)
	p, hub := startPostgres(t), found(t, fmt.Sprintf(`CREATE TABLE excluded (xmin INTEGER PRIMARY KEY, xmin_ TEXT, ctid TEXT, %[1]sa TEXT);
		CREATE TABLE %[1]sa (a TEXT); CREATE TABLE %[1]sb (b TEXT)`, long))
	launch(t, hub.mirrorTo(p))
	p.await(`SELECT count(*)::text FROM pg_tables WHERE tablename LIKE 'nnn%'`, "2")
	must(0, hub.write(`INSERT INTO excluded VALUES (1, 'b', 'c', 'd')`))
	p.await(`SELECT concat(xmin__, xmin_, ctid_, `+shortened(long+"a")+`) FROM tidewatch.excluded`, "1bcd")
}

func TestAChangeOfShapeWaitsForAReport(t *testing.T) {
	t.Parallel()
	p, hub := startPostgres(t), found(t, `CREATE TABLE shelters (id TEXT PRIMARY KEY, beds INTEGER NOT NULL); CREATE TABLE people (name TEXT)`)
	must(0, hub.write(`INSERT INTO shelters VALUES ('gym', 120)`))
	launch(t, hub.mirrorTo(p))
	for _, migration := range []string{`ALTER TABLE shelters RENAME beds TO capacity`, `ALTER TABLE shelters RENAME TO halls`, `CREATE TABLE later (a TEXT)`} {
		awaitCopy(t, hub, p)
		must(0, p.with(func(report *pgx.Conn) error {
			must(report.Exec(t.Context(), `BEGIN ISOLATION LEVEL REPEATABLE READ; `+beginReport+`; SELECT FROM tidewatch.people`))
			must(0, hub.write(migration))
			p.await(`SELECT count(*)::text FROM pg_locks WHERE NOT granted`, "1")
			return nil
		}))
	}
	awaitCopy(t, hub, p)
}

func TestOnlyAnIndexThatCannotTakeAValueIsDropped(t *testing.T) {
	t.Parallel()
	p, hub := startPostgres(t), found(t, `CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT, paid TEXT)`)
	launch(t, hub.mirrorTo(p))
	awaitCopy(t, hub, p)
	p.exec(`CREATE INDEX whole ON tidewatch.notes (note); CREATE INDEX start ON tidewatch.notes (left(note, 200));
		CREATE INDEX amount ON tidewatch.notes ((paid::numeric))`)
	var note string
	for range 1000 {
		note += fmt.Sprintf("%x", rand.Uint64())
	}
	const indexes = `SELECT string_agg(indexname, ' ' ORDER BY indexname) FROM pg_indexes WHERE tablename = 'notes' AND indexname NOT LIKE 'tidewatch%'`
	must(0, hub.write(`INSERT INTO notes VALUES (1, ?, '5')`, note))
	awaitCopy(t, hub, p)
	p.await(indexes, "amount start")
	must(0, hub.write(`UPDATE notes SET paid = 'in kind'`))
	awaitCopy(t, hub, p)
	p.await(indexes, "start")
}

func TestTheCopyOfANamedTableOutlastsItsRenaming(t *testing.T) {
	t.Parallel()
	p, hub := startPostgres(t), found(t, `CREATE TABLE donations (item TEXT PRIMARY KEY)`)
	must(0, hub.write(`INSERT INTO donations VALUES ('boots')`))
	m := hub.mirrorTo(p, "donations")
	stop := launch(t, m)
	awaitCopy(t, hub, p)
	stop()
	must(0, hub.write(`ALTER TABLE donations RENAME TO gifts`))
	wantEnd(t, m, "donations")
	p.await(`SELECT item FROM tidewatch.donations`, "boots")
}

func TestTheMirrorOutlastsAServerThatIsReadOnlyOrImpatient(t *testing.T) {
	t.Parallel()
	p, hub := startPostgres(t), found(t, shelter)
	p.exec(`CREATE ROLE copier SUPERUSER LOGIN; ALTER ROLE copier SET default_transaction_read_only = on`)
	m := hub.mirrorTo(p)
	m.postgres.User = "copier"
	if err := m.connectAndCopy(t.Context(), map[string]bool{}); isLasting(err) || !strings.Contains(err.Error(), "read-only") {
		t.Fatalf("a read-only server gave %v", err)
	}
	p.exec(`ALTER ROLE copier RESET ALL; ALTER ROLE copier SET statement_timeout = '500ms'`)
	launch(t, m)
	awaitCopy(t, hub, p)
	p.exec(`CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN NULL; END';
		CREATE TRIGGER slow AFTER INSERT ON tidewatch.evacuees EXECUTE FUNCTION slow()`)
	must(0, hub.write(`INSERT INTO evacuees VALUES (1, 'Ana')`))
	awaitCopy(t, hub, p)
}

// The replica is quiet, so only a heartbeat can show that the connection has ended.
func TestTheMirrorNoticesAServerThatHasLostItsLatestCommits(t *testing.T) {
	t.Parallel()
	p, hub := startPostgres(t), found(t, shelter)
	must(0, hub.write(`INSERT INTO evacuees VALUES (1, 'Ana')`))
	launch(t, hub.mirrorTo(p))
	awaitCopy(t, hub, p)
	p.exec(`DROP SCHEMA tidewatch CASCADE`)
	p.exec(`SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory'`)
	awaitCopy(t, hub, p)
}

// The events are far more than the sockets hold, and the first waits until the replica has sent them all.
func TestTheStreamIsReadToItsMarkHoweverLongPostgreSQLTakes(t *testing.T) {
	t.Parallel()
	sent := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		defer close(sent)
		for range 256 {
			fmt.Fprintf(w, `{"kind": "insert", "rows": [["%s"]]}`+"\n", strings.Repeat("x", 64<<10))
		}
		fmt.Fprintln(w, `{"kind": "mark"}`)
	}))
	defer server.Close()
	errEnough := errors.New("enough")
	apply := func(event) error {
		select {
		case <-sent:
			return errEnough
		case <-time.After(time.Minute):
			return errors.New("the replica is held up")
		}
	}
	if err := must(newReplica(server.URL, "token")).follow(t.Context(), nil, "", apply, nil); !errors.Is(err, errEnough) {
		t.Fatal(err)
	}
}
