package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var errUnfit = errors.New("this cannot be mirrored")

// A warehouse applies events to one schema of PostgreSQL. It has a transaction open from the first event after a mark until the next mark.
//
// A table that the stream drops stays until the mark. If it is created again before the mark, it
// is emptied and altered to fit, so the views, indexes and privileges that others have added to it stay.
type warehouse struct {
	conn   *pgx.Conn
	schema string
	// emptied has the tables that have been created since the last mark. No row comes twice between marks, so theirs can go in by COPY.
	emptied map[string]bool
	// atMark has the statements that give new tables their keys. One sort is quicker than an insert into the index for each row.
	atMark []string
	// refusing has the tables that have refused a value since the last mark, in any try, and lifted has the indexes that are dropped for that.
	refusing map[string]bool
	lifted   []addedIndex
}

// The app cannot have tables of these names.
const (
	markTable   = "tidewatch_mark"
	shapesTable = "tidewatch_tables"
)

func openWarehouse(ctx context.Context, config *pgx.ConnConfig, schema string, refusing map[string]bool) (*warehouse, error) {
	conn, err := connect(ctx, config)
	if err != nil {
		return nil, err
	}
	w := &warehouse{conn: conn, schema: schema, emptied: map[string]bool{}, refusing: refusing}
	if err := w.prepare(ctx); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return w, nil
}

func (w *warehouse) prepare(ctx context.Context) error {
	var isAlone, hasSchema bool
	const look = `SELECT pg_try_advisory_lock(hashtext('tidewatch mirror'), hashtext($1)), EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)`
	if err := w.conn.QueryRow(ctx, look, w.schema).Scan(&isAlone, &hasSchema); err != nil {
		return err
	}
	if !isAlone {
		return fmt.Errorf("another mirror is writing to the schema %s", w.schema)
	}
	if !hasSchema { // IF NOT EXISTS would need the right to create one even so.
		if err := w.exec(ctx, "CREATE SCHEMA "+quote(w.schema)); err != nil {
			return err
		}
	}
	return w.exec(ctx, fmt.Sprintf(`
		CREATE TABLE IF NOT EXISTS %s (
			is_only bool PRIMARY KEY DEFAULT true, resume text NOT NULL, position bigint NOT NULL, synced bool NOT NULL, marked_at timestamptz NOT NULL);
		CREATE TABLE IF NOT EXISTS %s (name text PRIMARY KEY, shape jsonb NOT NULL, is_dropped bool NOT NULL)`,
		w.name(markTable), w.name(shapesTable)))
}

// lockMark comes before any change of shape shows. PostgreSQL's catalog does not keep to a report's snapshot, so the mirror waits
// for the reports that hold the mark. Later readers queue behind it, so it lets them pass now and then, ever more seldom.
func (w *warehouse) lockMark(ctx context.Context) error {
	const lockNotAvailable = "55P03"
	for patience := time.Second; ; patience *= 2 {
		err := w.exec(ctx, fmt.Sprintf("SAVEPOINT locking; SET LOCAL lock_timeout = %d; LOCK %s IN ACCESS EXCLUSIVE MODE; SET LOCAL lock_timeout = 0; RELEASE locking",
			patience.Milliseconds(), w.name(markTable)))
		if refusalCode(err) != lockNotAvailable {
			return err
		}
		if err := w.exec(ctx, "ROLLBACK TO locking"); err != nil {
			return err
		}
	}
}

// refusalCode is the SQLSTATE of an error of PostgreSQL's, or empty.
func refusalCode(err error) string {
	if refused, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refused.Code
	}
	return ""
}

// ping finds out, in quiet times, that the server has been restarted or replaced. It may then have an earlier mark.
func (w *warehouse) ping(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	if err := w.conn.Ping(ctx); err != nil {
		return fmt.Errorf("ping PostgreSQL: %w", err)
	}
	return nil
}

func quote(name string) string { return pgx.Identifier{name}.Sanitize() }

func (w *warehouse) name(table string) string { return quote(w.schema) + "." + quote(table) }

func (w *warehouse) exec(ctx context.Context, sql string, args ...any) error {
	_, err := w.conn.Exec(ctx, sql, args...)
	return err
}

// lastResume is that of the stored mark, or empty.
func (w *warehouse) lastResume(ctx context.Context) (resume string, err error) {
	err = w.conn.QueryRow(ctx, `SELECT coalesce(max(resume), '') FROM `+w.name(markTable)).Scan(&resume)
	return resume, err
}

func (w *warehouse) apply(ctx context.Context, e event) (err error) {
	const idle = 'I'
	if w.conn.PgConn().TxStatus() == idle {
		if err := w.exec(ctx, "BEGIN"); err != nil {
			return err
		}
	}
	e.Table = e.Table.inPostgres()
	switch e.Kind {
	case "resumed":
	case "reset":
		err = w.exec(ctx, `UPDATE `+w.name(shapesTable)+` SET is_dropped = true`)
	case "drop":
		err = w.exec(ctx, `UPDATE `+w.name(shapesTable)+` SET is_dropped = true WHERE name = $1`, e.Table.Name)
	case "create":
		err, w.emptied[e.Table.Name] = w.create(ctx, e.Table), true
	case "insert", "update":
		if err = w.put(ctx, e.Table, e.Rows); isUnfitValue(err) {
			w.refusing[e.Table.Name] = true
		}
	case "delete":
		err = w.delete(ctx, e.Table, e.Keys)
	case "mark":
		if err = w.commit(ctx, e.Mark); err == nil {
			clear(w.refusing)
		}
		w.emptied, w.atMark, w.lifted = map[string]bool{}, nil, nil
	default:
		err = fmt.Errorf("%w: the event is of an unknown kind", errUnfit)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", strings.TrimSpace(e.Kind+" "+e.Table.Name), err)
	}
	return nil
}

func (w *warehouse) commit(ctx context.Context, m mark) error {
	if err := w.restoreIndexes(ctx); err != nil {
		return err
	}
	rows, _ := w.conn.Query(ctx, `DELETE FROM `+w.name(shapesTable)+` WHERE is_dropped RETURNING name`) // CollectRows gets the error.
	dropped, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	if len(w.atMark)+len(dropped) > 0 { // Nobody sees a new table before the commit, so its copy has held up no report.
		if err := w.lockMark(ctx); err != nil {
			return err
		}
	}
	var batch pgx.Batch
	for _, statement := range w.atMark {
		batch.Queue(statement)
	}
	for _, table := range dropped {
		batch.Queue("DROP TABLE " + w.name(table))
	}
	batch.Queue(`INSERT INTO `+w.name(markTable)+` VALUES (true, $1, $2, $3, clock_timestamp())
		ON CONFLICT (is_only) DO UPDATE SET resume = $1, position = $2, synced = $3, marked_at = clock_timestamp()`, m.Resume, m.Position, m.Synced)
	batch.Queue("COMMIT")
	return w.conn.SendBatch(ctx, &batch).Close()
}

// create makes an empty table of a shape, out of the one that the mirror has had under that name, if any.
func (w *warehouse) create(ctx context.Context, t table) error {
	var old table
	first := "DELETE FROM " + w.name(t.Name) // Unlike TRUNCATE, this leaves the old rows to those who are reading.
	err := w.conn.QueryRow(ctx, `SELECT shape FROM `+w.name(shapesTable)+` WHERE name = $1`, t.Name).Scan(&old)
	if errors.Is(err, pgx.ErrNoRows) {
		first = "CREATE TABLE " + w.name(t.Name) + " ()"
	} else if err != nil {
		return err
	}
	script, changes := []string{first}, alterations(old, t)
	if old.Key != nil && len(changes) > 0 {
		if err := w.lockMark(ctx); err != nil {
			return err
		}
	}
	for _, change := range changes {
		script = append(script, "ALTER TABLE "+w.name(t.Name)+" "+change)
	}
	if last := len(script) - 1; old.Key == nil {
		script, w.atMark = script[:last], append(w.atMark, script[last])
	}
	err = w.exec(ctx, strings.Join(script, "; "))
	const duplicateTable = "42P07"
	if refusalCode(err) == duplicateTable {
		return fmt.Errorf("%w, as the name is taken: %w", errUnfit, err)
	} else if err != nil {
		return err
	}
	return w.exec(ctx, `INSERT INTO `+w.name(shapesTable)+` VALUES ($1, $2, false) ON CONFLICT (name) DO UPDATE SET shape = $2, is_dropped = false`, t.Name, t)
}

// alterations lead from one shape of an empty table to another. Any new key comes last.
func alterations(old, next table) (changes []string) {
	// A constraint's index shares its namespace with the tables, of which none has this prefix.
	constraint := quote(fmt.Sprintf("tidewatch_key_%.16x", sha256.Sum256([]byte(next.Name))))
	hasOtherKey := !slices.Equal(old.keyColumns(), next.keyColumns())
	if hasOtherKey && old.Key != nil {
		changes = append(changes, "DROP CONSTRAINT "+constraint)
		for _, name := range old.Key {
			changes = append(changes, "ALTER "+quote(name)+" DROP NOT NULL")
		}
	}
	for _, c := range old.Columns {
		if !slices.Contains(next.Columns, c) {
			changes = append(changes, "DROP "+quote(c.Name))
		}
	}
	for _, c := range next.Columns {
		if !slices.Contains(old.Columns, c) {
			changes = append(changes, "ADD "+quote(c.Name)+" "+postgresTypes[c.Type])
		}
	}
	if hasOtherKey {
		changes = append(changes, fmt.Sprintf("ADD CONSTRAINT %s PRIMARY KEY (%s)", constraint, list(next.keyColumns(), "NAME")))
	}
	return changes
}

// list spells each column by a format, in which NAME, TYPE and NUMBER stand for its own.
func list(columns []column, format string) string {
	var parts []string
	for i, c := range columns {
		parts = append(parts, strings.NewReplacer("NAME", quote(c.Name), "TYPE", postgresTypes[c.Type], "NUMBER", fmt.Sprint(i+1)).Replace(format))
	}
	return strings.Join(parts, ", ")
}

// selectGiven is a SELECT of the rows that byColumn has made into parameters.
func selectGiven(columns []column) string {
	return fmt.Sprintf("SELECT %s FROM ROWS FROM (%s) AS given (%s)",
		list(columns, "cNUMBER::TYPE"), list(columns, "unnest($NUMBER::text[])"), list(columns, "cNUMBER"))
}

func (w *warehouse) put(ctx context.Context, t table, rows [][]json.RawMessage) error {
	if w.refusing[t.Name] {
		if err := w.liftIndexes(ctx, t.Name); err != nil {
			return err
		}
	}
	if w.emptied[t.Name] {
		return w.copyIn(ctx, t, rows)
	}
	arrays, err := byColumn(t.Columns, rows)
	if err != nil {
		return err
	}
	return w.exec(ctx, fmt.Sprintf("INSERT INTO %s AS target (%s) %s ON CONFLICT (%s) DO UPDATE SET %s",
		w.name(t.Name), list(t.Columns, "NAME"), selectGiven(t.Columns), list(t.keyColumns(), "NAME"), list(t.Columns, "NAME = excluded.NAME")), arrays...)
}

func (w *warehouse) copyIn(ctx context.Context, t table, rows [][]json.RawMessage) error {
	text, err := forCopy(t.Columns, rows)
	if err == nil {
		_, err = w.conn.PgConn().CopyFrom(ctx, text, fmt.Sprintf("COPY %s (%s) FROM STDIN", w.name(t.Name), list(t.Columns, "NAME")))
	}
	return err
}

func (w *warehouse) delete(ctx context.Context, t table, keys [][]json.RawMessage) error {
	key := t.keyColumns()
	arrays, err := byColumn(key, keys)
	if err != nil {
		return err
	}
	// A plan that PostgreSQL had kept from when the table was small would read the whole table.
	args := append([]any{pgx.QueryExecModeDescribeExec}, arrays...)
	return w.exec(ctx, fmt.Sprintf("DELETE FROM %s WHERE (%s) IN (%s)", w.name(t.Name), list(key, "NAME"), selectGiven(key)), args...)
}
