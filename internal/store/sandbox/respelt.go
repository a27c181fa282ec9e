package sandbox

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// A merge of versions under rules 1 respells a view or a trigger whose names have come to mean other things. Here SQLite checks that work. It compiles
// the new text under the present names, and the author's text under the author's. Unless the programs are the same, the text is not used.

// trialHeapBytes bounds the memory of one side of a trial.
const trialHeapBytes = 64 << 20

// trialSteps bounds the work of one side of a trial: see budget.
const trialSteps = 1 << 20

// keptVerdicts is how many trials' verdicts a process remembers.
const keptVerdicts = 1 << 14

// findMisspelt gives the ids of the views and triggers that cannot be shown to mean what their authors meant.
func findMisspelt(catalog *schema.Catalog) (ids map[[16]byte]bool, err error) {
	ids = map[[16]byte]bool{}
	for trial := range catalog.Trials {
		passed, err := verdicts.of(trial)
		if err != nil {
			return nil, err
		}
		if !passed {
			ids[trial.ID] = true
		}
	}
	return ids, nil
}

// A verdictCache remembers whether trials passed, by the hash of all that they consist of.
// Most schema changes leave a trial as it was, and each read under an earlier schema repeats them all.
type verdictCache struct {
	mu     sync.Mutex
	passed map[[sha256.Size]byte]bool
}

var verdicts = verdictCache{passed: map[[sha256.Size]byte]bool{}}

func (c *verdictCache) of(trial schema.Trial) (passed bool, err error) {
	sides, err := json.Marshal([]any{trial.Merged, trial.Original, trial.Edited, trial.IsWidened, trial.LastOrdinal, trial.IsLost})
	if err != nil {
		return false, err
	}
	key := sha256.Sum256(sides)
	c.mu.Lock()
	passed, isKnown := c.passed[key]
	c.mu.Unlock()
	if isKnown {
		return passed, nil
	}
	if passed, err = passes(trial); err != nil {
		return false, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.passed) >= keptVerdicts {
		clear(c.passed)
	}
	c.passed[key] = passed
	return passed, nil
}

// passes runs a trial.
func passes(trial schema.Trial) (bool, error) {
	if trial.IsLost {
		return false, nil
	}
	if trial.IsWidened {
		return stillCompiles(trial)
	}
	isSame, err := compare(trial)
	if isSame && len(trial.Edited) > 0 {
		isSame, err = keepsPlaces(trial)
	}
	if errors.Is(err, errNoProgram) {
		return false, nil
	}
	return isSame, err
}

// stillCompiles reports whether the merged side of a trial has a program. It needs none if the original has none.
func stillCompiles(trial schema.Trial) (bool, error) {
	standIns := standIns{}
	_, err := programsOf(trial.Original, "*", standIns)
	if errors.Is(err, errNoProgram) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	_, err = programsOf(trial.Merged, "*", standIns)
	if errors.Is(err, errNoProgram) {
		return false, nil
	}
	return err == nil, err
}

// keepsPlaces reports whether the subject takes no column by position from an edited view that has gained or lost columns.
// Views that had the same columns and have changed alike are widened together, since their columns still match.
func keepsPlaces(trial schema.Trial) (bool, error) {
	columns, err := editedColumns(trial)
	if err != nil {
		return false, err
	}
	additions := map[string][]schema.Definition{}
	for _, view := range trial.Edited {
		now, was := lowered(columns[0][view]), lowered(columns[1][view])
		if slices.Equal(was, now) || isReordered(was, now) {
			continue
		}
		if !schema.BeginAlike(was, now, trial.LastOrdinal) {
			return false, nil
		}
		change := fmt.Sprint(was, now)
		additions[change] = append(additions[change], schema.Definition{Name: view, SQL: "ALTER TABLE " + Quote(view) + " ADD _tw_beside"})
	}
	side := sidesOfEdit(trial, columns)[1]
	for _, change := range slices.Sorted(maps.Keys(additions)) {
		widened := side
		widened.Definitions = slices.Concat(side.Definitions, additions[change])
		if compiles, err := stillCompiles(schema.Trial{Merged: widened, Original: side}); !compiles {
			return false, err
		}
	}
	return true, nil
}

func lowered(names []string) (lower []string) {
	for _, name := range names {
		lower = append(lower, strings.ToLower(name))
	}
	return lower
}

// compare reports whether the sides of a trial have the same programs. It fails with errNoProgram if one has none.
func compare(trial schema.Trial) (isSame bool, err error) {
	sides := [2]schema.TrialSide{trial.Merged, trial.Original}
	results := [2]string{"*", "*"}
	if len(trial.Edited) > 0 {
		columns, err := editedColumns(trial)
		if err != nil {
			return false, err
		}
		sides = sidesOfEdit(trial, columns)
		if results, err = resultsByName(sides); err != nil {
			return false, err
		}
	}
	standIns := standIns{}
	var programs [2][]string
	for i, side := range sides {
		if programs[i], err = programsOf(side, results[i], standIns); err != nil {
			return false, err
		}
	}
	return slices.Equal(programs[0], programs[1]), nil
}

// sidesOfEdit gives the original side twice, with a table in the place of each edited view. That has the columns of the old view
// and of the new. On the first side only those of the new view have their names, and on the second only those of the old.
// A text may take columns by position. So a view that is only reordered selects from that table in each side's order.
func sidesOfEdit(trial schema.Trial, columns [2]map[string][]string) (sides [2]schema.TrialSide) {
	for i := range sides {
		side := trial.Original
		isEdited := func(name string) bool { return hasName(trial.Edited, name) }
		side.Definitions = slices.DeleteFunc(slices.Clone(side.Definitions), func(d schema.Definition) bool { return isEdited(d.Name) })
		for n, view := range trial.Edited {
			now, was := columns[0][view], columns[1][view]
			if isReordered(was, now) {
				table := fmt.Sprintf("_tw_edited_%d", n)
				side.Definitions = append(side.Definitions,
					schema.Definition{Name: table, SQL: fmt.Sprintf("CREATE TABLE %s (%s)", table, strings.Join(was, ", "))},
					schema.Definition{Name: view, SQL: fmt.Sprintf("CREATE VIEW %s AS SELECT %s FROM %s", Quote(view), strings.Join(columns[i][view], ", "), table)})
				continue
			}
			side.WrittenViews = slices.DeleteFunc(slices.Clone(side.WrittenViews), func(name string) bool { return strings.EqualFold(name, view) })
			gained := slices.DeleteFunc(slices.Clone(now), func(name string) bool { return hasName(was, name) })
			all := slices.Concat(was, gained)
			for place, name := range all {
				if !hasName(columns[i][view], name) {
					all[place] = fmt.Sprintf("_tw_absent_%d", place)
				}
			}
			sql := fmt.Sprintf("CREATE TABLE %s (%s)", Quote(view), strings.Join(all, ", "))
			side.Definitions = append(side.Definitions, schema.Definition{Name: view, SQL: sql})
		}
		sides[i] = side
	}
	return sides
}

// editedColumns has the columns of each edited view, as it is now and as it was.
func editedColumns(trial schema.Trial) (columns [2]map[string][]string, err error) {
	for i, side := range []schema.TrialSide{trial.Merged, trial.Original} {
		if columns[i], err = columnsIn(side, trial.Edited); err != nil {
			return columns, err
		}
	}
	return columns, nil
}

// resultsByName gives what to select from the subject on each side of an edit, if it is a view.
// That may pass on a new order of columns, so long as each keeps its name. So the names that both sides have come first, in one order.
func resultsByName(sides [2]schema.TrialSide) (results [2]string, err error) {
	if sides[0].Trigger != nil {
		return results, nil
	}
	var columns [2][]string
	for i, side := range sides {
		byView, err := columnsIn(side, []string{side.Subject})
		if err != nil {
			return results, err
		}
		columns[i] = byView[side.Subject]
	}
	shared := slices.DeleteFunc(slices.Clone(columns[0]), func(name string) bool { return !hasName(columns[1], name) })
	for i := range sides {
		others := slices.DeleteFunc(columns[i], func(name string) bool { return hasName(shared, name) })
		results[i] = strings.Join(slices.Concat(shared, others), ", ")
	}
	return results, nil
}

// isReordered reports whether two lists have the same names in different orders.
func isReordered(was, now []string) bool {
	hasGained := slices.ContainsFunc(now, func(name string) bool { return !hasName(was, name) })
	return len(was) == len(now) && !hasGained && !slices.EqualFunc(was, now, strings.EqualFold)
}

func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(each string) bool { return strings.EqualFold(each, name) })
}

// columnsIn has the quoted columns of some views on one side of a trial.
func columnsIn(side schema.TrialSide, views []string) (map[string][]string, error) {
	columns := map[string][]string{}
	side.Trigger, side.LaterViews = nil, nil
	return columns, withSide(side, nil, func(db *sqlite3.Conn) (err error) {
		for _, view := range views {
			if columns[view], err = quotedColumnsOf(db, view); err != nil {
				return err
			}
		}
		return nil
	})
}

// standIns has the columns of the tables that take the places of a trial's later views, by the place in LaterViews.
// The subject depends on such a view only by the names of its columns. Those may differ between the sides, if it selects *.
type standIns map[int][]string

// replace is for each side in turn. A view that does not compile on the second side has the first side's columns there.
func (s standIns) replace(db *sqlite3.Conn, views []string) error {
	for i, view := range views {
		columns, err := quotedColumnsOf(db, view)
		if err == nil {
			s[i] = columns
		} else if !errors.Is(err, sqlite3.ERROR) {
			return err
		}
	}
	for i, view := range views {
		if len(s[i]) == 0 { // It does not compile, and stays. The subject may not need it.
			continue
		}
		if err := db.Exec(fmt.Sprintf("DROP VIEW %s; CREATE TABLE %[1]s (%s)", Quote(view), strings.Join(s[i], ", "))); err != nil {
			return err
		}
	}
	return nil
}

// A budget ends SQLite's work after trialSteps. A step is a question to the authorizer, or a look for an
// interrupt, and SQLite makes both as it compiles. It reads no clock, so a slow replica decides as a fast one does.
type budget struct {
	context.Context
	steps int
}

// Err takes a step. The driver only ever polls it.
func (b *budget) Err() error {
	b.steps++
	if b.steps > trialSteps {
		return context.DeadlineExceeded
	}
	return nil
}

func (b *budget) authorize(sqlite3.AuthorizerActionCode, string, string, string, string) sqlite3.AuthorizerReturnCode {
	if b.Err() != nil {
		return sqlite3.AUTH_DENY
	}
	return sqlite3.AUTH_OK
}

var errNoProgram = errors.New("SQLite cannot compile it")

// engineTables stand in for those that a view or a trigger may read beside the app's.
const engineTables = `
	CREATE TABLE tidewatch_issued (id, op, key, role, scope, granted_by, time, status, role_id, allowance, local, acts_as);
	CREATE TABLE tidewatch_grants (id, op, key, role, scope, granted_by, time, status, name, allowance, spent, acts_as);
	CREATE TABLE tidewatch_revocations (op, grant_id, key, role, scope, revoked_by, time, keep_through, status);
	CREATE TABLE tidewatch_forks (key, branches, suspended, partition);
	CREATE TABLE tidewatch_names (key, role, scope, partition, name, asked);
	CREATE TABLE tidewatch_contacts (key, last_contact, seen_by, build, behind, unsent, last_write);
	CREATE TABLE tidewatch_hidden (table_name, key, hidden, reason, row);
	CREATE TABLE tidewatch_conflicts (table_name, key, id, kind, op, author, time, amounts, recounts, others, reason, written)`

// withSide calls use with a database that has the definitions of one side of a trial, within a trial's bounds.
func withSide(side schema.TrialSide, standIns standIns, use func(*sqlite3.Conn) error) (err error) {
	db, err := sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), trialHeapBytes), ":memory:")
	if err != nil {
		return err
	}
	defer func() {
		if r := recover(); r != nil { // SQLite has run out of heap or of stack.
			err = errNoProgram
		} else if err != nil {
			err = fmt.Errorf("%w: %w", errNoProgram, err)
		}
		_ = db.Close()
	}()
	budget := &budget{Context: context.Background()}
	db.SetInterrupt(budget)
	if err := db.SetAuthorizer(budget.authorize); err != nil {
		return err
	}
	if err := defineSide(db, side, standIns); err != nil {
		return err
	}
	return use(db)
}

// programsOf lists the instructions of the statements that use the subject of one side of a trial. Results is what to select from a view.
func programsOf(side schema.TrialSide, results string, standIns standIns) (instructions []string, err error) {
	err = withSide(side, standIns, func(db *sqlite3.Conn) (err error) {
		statements := []string{"SELECT " + results + " FROM " + Quote(side.Subject)}
		if side.Trigger != nil {
			if statements, err = writesTo(db, side); err != nil {
				return err
			}
		}
		trees, err := treesOf(db)
		if err != nil {
			return err
		}
		for _, sql := range statements {
			program, err := programOf(db, sql, trees)
			if err != nil {
				return err
			}
			instructions = append(instructions, program...)
		}
		return nil
	})
	return instructions, err
}

func defineSide(db *sqlite3.Conn, side schema.TrialSide, standIns standIns) error {
	if err := cmp.Or(fts5.Register(db), db.Exec("PRAGMA foreign_keys = OFF; PRAGMA trusted_schema = ON; BEGIN;"+engineTables)); err != nil {
		return err
	}
	for _, d := range side.Definitions {
		if err := execOne(db, d.SQL); err != nil && !errors.Is(err, sqlite3.ERROR) {
			return err
		}
	}
	if err := standIns.replace(db, side.LaterViews); err != nil {
		return err
	}
	for i, view := range side.WrittenViews { // A write to a view compiles only if that has a trigger for it.
		for _, event := range []string{"INSERT", "UPDATE", "DELETE"} {
			sql := fmt.Sprintf("CREATE TRIGGER _tw_%s_%d INSTEAD OF %[1]s ON %[3]s BEGIN SELECT 1; END", event, i, Quote(view))
			if err := execUnlessRefused(db, sql); err != nil {
				return err
			}
		}
	}
	if side.Trigger == nil {
		return nil
	}
	return execOne(db, triggerOf(side))
}

// triggerOf creates the subject of one side. Like createTrigger, it leaves out the statements that feed a full-text index.
func triggerOf(side schema.TrialSide) string {
	t, body := side.Trigger, ""
	for _, sql := range t.Body {
		if KindOf(sql) == Write && side.InFullText(parseWrite(sql).table) {
			sql = "SELECT 1"
		}
		body += sql + ";\n"
	}
	return fmt.Sprintf("CREATE TRIGGER %s %s ON %s %s BEGIN %s END", Quote(t.Name), t.Event, Quote(side.Subject), t.When, body)
}

// writesTo lists statements that fire a trigger in every way. An update of each column alone tries its UPDATE OF.
func writesTo(db *sqlite3.Conn, side schema.TrialSide) ([]string, error) {
	target := Quote(side.Subject)
	statements := []string{"INSERT INTO " + target + " DEFAULT VALUES", "DELETE FROM " + target}
	columns, err := quotedColumnsOf(db, side.Subject)
	for _, column := range columns {
		statements = append(statements, "UPDATE "+target+" SET "+column+" = NULL")
	}
	return statements, err
}

func quotedColumnsOf(db *sqlite3.Conn, table string) (names []string, err error) {
	columns, err := prepareWithAnyFunction(db, "PRAGMA table_info("+Quote(table)+")")
	if err != nil {
		return nil, err
	}
	const name = 1 // one of the pragma's columns
	for columns.Step() {
		names = append(names, Quote(columns.ColumnText(name)))
	}
	return names, columns.Close()
}

// opcodesWithNames are those whose fourth operand is a name, a text with one, an address, or a hint.
var opcodesWithNames = strings.Fields(`Init Trace Explain OpenRead Halt HaltIfNull Insert Delete Clear TableLock TypeCheck VOpen VBegin VUpdate`)

// rootOperands says which operand of an opcode is the root page of a table or an index.
var rootOperands = map[string]int{"OpenRead": explainP2, "OpenWrite": explainP2, "ReopenIdx": explainP2, "TableLock": explainP2, "Clear": explainP1}

// These are the columns of EXPLAIN.
const explainOpcode, explainP1, explainP2, explainP3, explainP4, explainP5 = 1, 2, 3, 4, 5, 6

// treesOf numbers the tables and indexes in the order of their creation, by root page. The pages
// themselves depend on how long the names are, since the schema's own pages lie between them.
func treesOf(db *sqlite3.Conn) (map[string]string, error) {
	roots, _, err := db.Prepare("SELECT rootpage, rowid FROM sqlite_schema")
	if err != nil {
		return nil, err
	}
	trees := map[string]string{}
	for roots.Step() {
		trees[roots.ColumnText(0)] = roots.ColumnText(1)
	}
	return trees, roots.Close()
}

// programOf lists a statement's instructions, with those of its triggers, and leaves out all names.
func programOf(db *sqlite3.Conn, sql string, trees map[string]string) (instructions []string, err error) {
	program, err := prepareWithAnyFunction(db, "EXPLAIN "+sql)
	if err != nil {
		return nil, err
	}
	for program.Step() {
		instruction := ""
		for _, column := range []int{explainOpcode, explainP1, explainP2, explainP3, explainP5} {
			operand := program.ColumnText(column)
			if column == rootOperands[program.ColumnText(explainOpcode)] {
				operand = trees[operand]
			}
			instruction += operand + " "
		}
		if !slices.Contains(opcodesWithNames, program.ColumnText(explainOpcode)) {
			instruction += program.ColumnText(explainP4)
		}
		instructions = append(instructions, instruction)
	}
	return instructions, program.Close()
}

var lackingFunction = regexp.MustCompile(`(?:no such|unknown) function: (\w+)`)

// prepareWithAnyFunction defines each function that a statement lacks. The statement never calls it.
func prepareWithAnyFunction(db *sqlite3.Conn, sql string) (*sqlite3.Stmt, error) {
	var defined []string
	for {
		stmt, _, err := db.Prepare(sql)
		if err == nil {
			return stmt, nil
		}
		match := lackingFunction.FindStringSubmatch(err.Error())
		if match == nil || slices.Contains(defined, match[1]) {
			return nil, err
		}
		function := match[1]
		defined = append(defined, function)
		if err := db.CreateFunction(function, -1, sqlite3.INNOCUOUS, func(sqlite3.Context, ...sqlite3.Value) {}); err != nil {
			return nil, err
		}
	}
}
