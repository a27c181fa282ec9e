// Package shell runs SQL that a person types or a script holds.
//
// Each statement is a transaction of its own. BEGIN collects writes, and COMMIT
// sends them as one: nothing runs before then, so nothing can be read in between.
package shell

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/transfer"
)

// A Shell runs statements on one replica.
type Shell struct {
	// Attach reaches the replica. A shell lets go of it whenever it waits for a
	// person, so that it keeps no other command out of the folder.
	Attach func(context.Context) (*client.Client, error)
	// Version is every query's options. Its After holds for writes too.
	Version client.Query
	Format  Format

	// Warn is called after the first write, to say what a writer should know.
	Warn       func(context.Context, *client.Client)
	Out, Notes io.Writer // both escape what they are given
	Data       io.Writer // for CSV and the schema, which are escaped only if they go to a terminal

	replica *client.Client
	pending string // a statement that has yet to end
	warned  bool
	begun   bool
	writes  []string // since BEGIN
	// keysOff is set after PRAGMA foreign_keys = OFF. Each request is a connection of its own, so each must repeat that.
	keysOff bool
}

// errQuit is how .quit ends the input.
var errQuit = errors.New("quit")

// Run runs a script, and stops at its first failure.
func (s *Shell) Run(ctx context.Context, script io.Reader) (err error) {
	defer func() { err = errors.Join(err, s.detach()) }()
	for lines := bufio.NewReader(script); err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		if failed := s.feed(ctx, line); failed != nil {
			err = failed
		}
	}
	if err != io.EOF && err != errQuit {
		return err
	}
	if s.pending != "" { // the last needs no semicolon
		if err := s.statement(ctx, s.pending); err != nil {
			return err
		}
	}
	if s.begun {
		return errors.New("BEGIN had no COMMIT, so what followed it was not saved")
	}
	return nil
}

// feed takes one line, and runs the statements that it completes.
func (s *Shell) feed(ctx context.Context, line string) error {
	if s.pending == "" {
		line = strings.TrimPrefix(line, "\ufeff") // Some editors begin a file with this mark.
	}
	if s.pending == "" && strings.HasPrefix(line, ".") {
		return s.command(ctx, strings.Fields(line))
	}
	if s.pending != "" && !strings.ContainsAny(line, ";/") { // it ends neither a statement nor a comment
		s.pending += line
		return nil
	}
	text := s.pending + line
	statements, rest := sandbox.Split(text)
	// A comment that is still open hides the next line, as it would hide this probe.
	if rest == "" && strings.Contains(text, "/*") {
		if probed, _ := sandbox.Split(text + "\nx;"); len(probed) == len(statements) {
			rest = "/*"
		}
	}
	s.pending = rest
	for _, sql := range statements {
		if err := s.statement(ctx, sql); err != nil {
			s.pending = ""
			return err
		}
	}
	return nil
}

var boundary = regexp.MustCompile(`^(BEGIN|COMMIT|END|ROLLBACK)( (DEFERRED|IMMEDIATE|EXCLUSIVE))?( TRANSACTION)?$`)

func (s *Shell) statement(ctx context.Context, sql string) error {
	if !utf8.ValidString(sql) {
		return errors.New("the SQL is in another encoding, such as UTF-16; save it as UTF-8")
	}
	if err := sandbox.RefuseHiddenLines(sql); err != nil { // Some statements never reach the replica.
		return err
	}
	if words := boundary.FindStringSubmatch(strings.Join(sandbox.Words(sql), " ")); words != nil {
		return s.transact(ctx, words[1])
	}
	kind := sandbox.KindOf(sql)
	isSavepoint := kind == sandbox.Savepoint || kind == sandbox.Release || kind == sandbox.RollbackTo
	switch write := sandbox.IsWrite(sql); {
	case isSavepoint && !s.begun:
		return errors.New("here a savepoint must come between BEGIN and COMMIT")
	case write && len(s.Version.At)+len(s.Version.From) > 0:
		return errors.New("a past view can only be read")
	case s.begun && (write || isSavepoint || s.keysOff && transfer.IsDumpsOwn(sql)):
		s.writes = append(s.writes, sql)
		return nil
	case write:
		return s.execute(ctx, sql)
	case s.begun:
		return errors.New("only writes and savepoints may come between BEGIN and COMMIT, as none of them runs before the COMMIT")
	}
	if sets, on := sandbox.SetsForeignKeys(sql); sets {
		s.keysOff = !on
		return nil
	}
	return s.query(ctx, sql)
}

func (s *Shell) transact(ctx context.Context, verb string) error {
	switch {
	case verb == "BEGIN" && s.begun:
		return errors.New("a transaction has begun already")
	case verb != "BEGIN" && !s.begun:
		return fmt.Errorf("%s has no BEGIN before it", verb)
	}
	writes := s.writes
	s.begun, s.writes = verb == "BEGIN", nil
	if s.keysOff {
		if transactions, isDump := transfer.PlanDump(writes); isDump && verb == "ROLLBACK" {
			return errors.New("the dump ends in ROLLBACK, as one of a damaged database does, so nothing was saved; to load what it has, change that to COMMIT")
		} else if isDump {
			return s.loadDump(ctx, transactions)
		}
	}
	if verb == "ROLLBACK" || len(writes) == 0 {
		return nil
	}
	return s.execute(ctx, writes...)
}

func (s *Shell) execute(ctx context.Context, writes ...string) error {
	return s.executeAfter(ctx, nil, writes...)
}

// executeAfter begins the transaction with some statements of the shell's own, whose results it does not print.
func (s *Shell) executeAfter(ctx context.Context, own []string, writes ...string) error {
	if err := s.attach(ctx); err != nil {
		return err
	}
	var statements []client.Statement
	if s.keysOff {
		own = slices.Concat([]string{"PRAGMA foreign_keys = OFF"}, own)
	}
	for _, sql := range slices.Concat(own, writes) {
		statements = append(statements, client.Statement{SQL: sql})
	}
	result, err := s.replica.Execute(ctx, s.Version.After, statements...)
	if _, answered := errors.AsType[*tidewatch.Error](err); err != nil && !answered {
		return fmt.Errorf("%w; the write may have been saved, so look at the log before you repeat it", err)
	} else if err != nil && s.keysOff {
		return fmt.Errorf("%w (PRAGMA foreign_keys = OFF counts as the first statement)", err)
	} else if err != nil {
		return err
	}
	result.Results = result.Results[min(len(own), len(result.Results)):]
	if !s.warned {
		s.warned = true
		defer s.Warn(ctx, s.replica)
	}
	return s.printResult(result)
}

func (s *Shell) query(ctx context.Context, sql string) error {
	if err := s.attach(ctx); err != nil {
		return err
	}
	q := s.Version
	q.SQL = sql
	rows, err := s.replica.Query(ctx, q)
	if err != nil {
		return err
	}
	if s.Format != JSON { // JSON has the same as fields
		s.noteCoverage(rows)
	}
	return s.printRows(rows)
}

// namedGroups is the most groups that a note lists by name.
const namedGroups = 8

// noteCoverage says what an answer may lack.
func (s *Shell) noteCoverage(rows tidewatch.Rows) {
	if s.Version.Stale && !rows.Synced {
		fmt.Fprintln(s.Notes, "note: this device is not in sync with a peer, so it may lack their latest changes")
	}
	s.NoteGroups(rows)
}

// NoteGroups says which groups an answer leaves out, or may not have in full.
func (s *Shell) NoteGroups(rows tidewatch.Rows) {
	switch {
	case rows.Groups == nil || slices.Contains(rows.Groups, "*"):
	case len(s.Version.At) > 0:
		fmt.Fprintf(s.Notes, "note: of the groups, this view has only %q; give --at an operation in each group that you want, of those that this device follows\n", rows.Groups)
	default:
		fmt.Fprintf(s.Notes, "note: of the groups, this device follows only %q\n", rows.Groups)
	}
	if unsynced := rows.UnsyncedGroups; len(unsynced) > namedGroups {
		fmt.Fprintf(s.Notes, "note: %d groups are not synced, so their rows may be out of date or missing; status lists them\n", len(unsynced))
	} else if len(unsynced) > 0 {
		fmt.Fprintf(s.Notes, "note: the groups %q are not synced, so their rows may be out of date or missing\n", unsynced)
	}
}

func (s *Shell) attach(ctx context.Context) (err error) {
	if s.replica == nil {
		s.replica, err = s.Attach(ctx)
	}
	return err
}

func (s *Shell) detach() error {
	c := s.replica
	s.replica = nil
	if c == nil {
		return nil
	}
	return c.Close()
}

const help = `A statement ends with a semicolon, and may take several lines.
BEGIN; ... COMMIT; saves several writes as one operation.

.tables                 list the tables
.schema                 print the schema
.mode table|csv|json    choose how answers are printed
.quit                   leave; so does Ctrl-D. Ctrl-C drops a statement, or stops one
`

func (s *Shell) command(ctx context.Context, words []string) error {
	switch words[0] {
	case ".help":
		_, err := io.WriteString(s.Out, help)
		return err
	case ".quit", ".exit":
		return errQuit
	case ".mode":
		return s.Format.Set(strings.Join(words[1:], " "))
	case ".schema":
		return s.printSchema(ctx)
	case ".tables":
		return s.printTables(ctx)
	}
	return fmt.Errorf("there is no command %s; try .help", words[0])
}

func (s *Shell) printSchema(ctx context.Context) error {
	if err := s.attach(ctx); err != nil {
		return err
	}
	text, err := s.replica.Schema(ctx)
	if err == nil {
		_, err = io.WriteString(s.Data, text)
	}
	return err
}

func (s *Shell) printTables(ctx context.Context) error {
	if err := s.attach(ctx); err != nil {
		return err
	}
	catalog, err := s.replica.Catalog(ctx)
	if err != nil {
		return err
	}
	for _, t := range catalog.Tables {
		fmt.Fprintln(s.Out, t.Name)
	}
	_, err = io.WriteString(s.Out, "tidewatch_forks\ntidewatch_grants\ntidewatch_revocations\n")
	return err
}
