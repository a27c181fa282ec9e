//go:build linux

package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
)

// Migrate has a founder change the schema of a large table in each way, while it and a peer write to a small one.
// Each write is timed until the other replica shows it.
type Migrate struct {
	Common
	Rows    int
	Changes []string // all, if empty
}

const migratedSchema = `CREATE ROLE member GRANTED BY founder;
CREATE TABLE big (id INTEGER PRIMARY KEY, spare TEXT, a TEXT, n INTEGER CHECK (n >= 0));
CREATE TABLE small (id INTEGER PRIMARY KEY, n COUNTER);
CREATE TABLE applied (name TEXT PRIMARY KEY);
CREATE POLICY anyone ON small USING (has_role('member'));`

// The peer is killed and restarted during a change that has kills set.
var migrations = []struct {
	name, sql string
	kills     bool
}{
	{name: "create_index", sql: "CREATE INDEX by_a ON big (a)"},
	{name: "drop_index", sql: "DROP INDEX by_a"},
	{name: "drop_column", sql: "ALTER TABLE big DROP COLUMN spare"},
	{name: "expression_index", sql: "CREATE INDEX by_size ON big (abs(n))", kills: true},
	{name: "foreign_key", sql: "ALTER TABLE big ADD COLUMN small INTEGER REFERENCES small"},
	{name: "full_text", sql: "CREATE VIRTUAL TABLE found USING fts5(a, content = big, content_rowid = id)"},
	{name: "drop_full_text", sql: "DROP TABLE found"},
	{name: "alter_check", sql: "ALTER TABLE big ALTER CHECK (n >= 0) TO (n >= 0 AND n < 1000)"},
	{name: "drop_foreign_key", sql: "ALTER TABLE big DROP FOREIGN KEY (small)"},
	{name: "unique_index", sql: "CREATE UNIQUE INDEX one_each ON big (small)"},
	{name: "drop_table", sql: "DROP TABLE big"},
}

// Run makes one run.
func (m Migrate) Run(ctx context.Context) (*Result, error) {
	f, ctx, err := NewFixture(ctx, m.Common, 2)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	run := &migrateRun{Migrate: m, fixture: f, figures: m.result("migrate")}
	if err := run.prepare(ctx); err != nil {
		return nil, err
	}
	run.figures.Set("rows", m.Rows)
	var problems check.Problems
	for _, change := range migrations {
		if len(m.Changes) == 0 || slices.Contains(m.Changes, change.name) {
			problems.Add(run.change(ctx, change.name, change.sql, change.kills))
		}
	}
	run.figures.Set("write_max_ms", milliseconds(run.slowest.write))
	run.figures.Set("shown_max_ms", milliseconds(run.slowest.shown))
	for _, replica := range f.Replicas {
		answer, err := replica.Query(ctx, cluster.Statement{SQL: "SELECT sum(n) FROM small"})
		problems.Add(cmp.Or(err, sameRows(answer.Rows, [][]any{{run.added[0] + run.added[1]}})))
	}
	return run.figures.Judge(problems), nil
}

type migrateRun struct {
	Migrate
	fixture       *Fixture
	founder, peer *cluster.Replica
	figures       *Result
	added         [2]int // to the small table's counter, by each replica
	slowest       waits
}

// waits are the longest that a write has taken to be saved, and to show on the other replica.
type waits struct{ write, shown time.Duration }

func (w *waits) add(other waits) {
	w.write, w.shown = max(w.write, other.write), max(w.shown, other.shown)
}

func (r *migrateRun) prepare(ctx context.Context) error {
	replicas, err := r.fixture.Add(nil, r.fixture.Network(2)...)
	if err != nil {
		return err
	}
	r.founder, r.peer = replicas[0], replicas[1]
	found := exec.CommandContext(ctx, r.Binary, "init", "--dir", r.founder.Dir, "--schema", "/dev/stdin", "--json")
	found.Stdin = strings.NewReader(migratedSchema)
	var made struct{ DB op.ID }
	text, err := found.Output()
	if err := cmp.Or(err, json.Unmarshal(text, &made)); err != nil {
		return err
	}
	r.founder.DB, r.peer.DB = made.DB, made.DB
	if err := exec.CommandContext(ctx, r.Binary, "grant", "--dir", r.founder.Dir, r.peer.Signer.Key().String(), "member", "*").Run(); err != nil {
		return fmt.Errorf("grant the peer its role: %w", err)
	}
	if err := cmp.Or(r.fixture.Start(ctx), r.fixture.AwaitLinks(ctx)); err != nil {
		return err
	}
	slog.Info("writing rows", "rows", r.Rows)
	const batch = 10_000
	last, err := execute(ctx, r.founder, "INSERT INTO small VALUES (0, 0), (1, 0)")
	for from := 0; from < r.Rows && err == nil; from += batch {
		last, err = execute(ctx, r.founder, fmt.Sprintf(`WITH RECURSIVE c(i) AS (SELECT %d UNION ALL SELECT i + 1 FROM c WHERE i < %d)
			INSERT INTO big SELECT i, 'unused', hex(randomblob(8)), i %% 1000 FROM c`, from, min(from+batch, r.Rows)-1))
	}
	return cmp.Or(err, awaitOperation(ctx, r.peer, last))
}

func execute(ctx context.Context, replica *cluster.Replica, script ...string) (op.ID, error) {
	var statements []cluster.Statement
	for _, sql := range script {
		statements = append(statements, cluster.Statement{SQL: sql})
	}
	var out struct{ Op op.ID }
	err := replica.Call(ctx, http.MethodPost, "/v1/execute", object{"statements": statements}, &out)
	return out.Op, err
}

func awaitOperation(ctx context.Context, replica *cluster.Replica, id op.ID) error {
	return cluster.Retry(ctx, time.Millisecond, func() error {
		_, err := replica.Query(ctx, cluster.Statement{SQL: "SELECT 1", After: []op.ID{id}})
		return err
	})
}

// change makes one, as a migration tool does, and writes until both replicas have done all its work.
func (r *migrateRun) change(ctx context.Context, name, sql string, kills bool) error {
	slog.Info("changing the schema", "sql", sql)
	var writers errgroup.Group
	var slowest [2]waits
	done := make(chan struct{})
	writers.Go(func() error { return r.keepWriting(ctx, done, 0, !kills, &slowest[0]) })
	if !kills {
		writers.Go(func() error { return r.keepWriting(ctx, done, 1, true, &slowest[1]) })
	} else {
		writers.Go(func() error {
			err := r.restartPeer(ctx, name)
			return cmp.Or(err, r.keepWriting(ctx, done, 1, true, &slowest[1]))
		})
	}
	cluster.Sleep(ctx, 500*time.Millisecond)
	began := time.Now()
	id, err := execute(ctx, r.founder, sql, fmt.Sprintf("INSERT INTO applied VALUES ('%s')", name))
	if err == nil {
		err = cmp.Or(awaitOperation(ctx, r.peer, id), r.awaitRebuilt(ctx))
	}
	r.figures.Set(name+"_s", inSeconds(time.Since(began)))
	cluster.Sleep(ctx, 2*time.Second) // The checkpoint that follows counts too.
	close(done)
	err = errors.Join(err, writers.Wait())
	slowest[0].add(slowest[1])
	r.slowest.add(slowest[0])
	r.figures.Set(name+"_write_ms", milliseconds(slowest[0].write))
	r.figures.Set(name+"_shown_ms", milliseconds(slowest[0].shown))
	if err = cmp.Or(err, cluster.Converge(ctx, r.fixture.Replicas, 0)); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// restartPeer kills the peer once the change has reached it, and times its way back to its first answer.
func (r *migrateRun) restartPeer(ctx context.Context, name string) error {
	hasChange := func() error {
		answer, err := r.peer.Query(ctx, cluster.Statement{SQL: "SELECT name FROM applied WHERE name = ?", Params: []any{name}})
		if err == nil && len(answer.Rows) == 0 {
			err = errors.New("the change has not reached the peer")
		}
		return err
	}
	patience, cancel := context.WithTimeout(ctx, startupLimit)
	defer cancel()
	if err := cluster.Retry(patience, 10*time.Millisecond, hasChange); err != nil {
		return err
	}
	r.peer.Kill()
	began := time.Now()
	err := cmp.Or(r.peer.Start(ctx), cluster.Retry(ctx, 10*time.Millisecond, hasChange))
	r.figures.Set("restart_ms", milliseconds(time.Since(began)))
	return err
}

func (r *migrateRun) awaitRebuilt(ctx context.Context) error {
	return cluster.Retry(ctx, 50*time.Millisecond, func() error {
		var status struct{ Rebuilding bool }
		err := r.peer.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
		if err == nil && status.Rebuilding {
			err = errors.New("the peer is still rebuilding")
		}
		return err
	})
}

// keepWriting has one of the two replicas write, one write after another, until done is closed.
func (r *migrateRun) keepWriting(ctx context.Context, done <-chan struct{}, own int, isFollowed bool, slowest *waits) error {
	for {
		began := time.Now()
		id, err := execute(ctx, r.fixture.Replicas[own], fmt.Sprint("UPDATE small SET n = n + 1 WHERE id = ", own))
		if err != nil {
			return err
		}
		r.added[own]++
		if slowest.add(waits{write: time.Since(began)}); isFollowed {
			if err := awaitOperation(ctx, r.fixture.Replicas[1-own], id); err != nil {
				return err
			}
			slowest.add(waits{shown: time.Since(began)})
		}
		select {
		case <-done:
			return nil
		case <-time.After(10 * time.Millisecond):
		}
	}
}
