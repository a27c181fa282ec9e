package differential

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	transactions = flag.Int("transactions", 2400, "how many transactions to compare")
	firstSeed    = flag.Uint64("seed", 0, "the seed of the first schema")
)

const transactionsPerSchema = 100

func init() {
	var last atomic.Int64
	sandbox.NewKey = func() int64 { return last.Add(1 << 20) }
}

func TestOneDeviceBehavesAsSQLiteDoes(t *testing.T) {
	long.Test(t)
	totals := &tally{counts: map[string]int{}}
	t.Cleanup(func() {
		for _, what := range slices.Sorted(maps.Keys(totals.counts)) {
			t.Logf("%7d %s", totals.counts[what], what)
		}
		if refused, accepted := totals.counts[refusedHere], totals.counts[acceptedBySQLite]; refused*20 > accepted {
			t.Errorf("of %d transactions that SQLite accepts, %d were refused, which is over 5%%", accepted, refused)
		}
		if refused, accepted := totals.counts[refusedAsSaved], totals.counts[acceptedBySQLite]; refused*50 > accepted {
			t.Errorf("of %d transactions that SQLite accepts, %d were refused as saved rows, which is over 2%%", accepted, refused)
		}
	})
	for i := range uint64(*transactions / transactionsPerSchema) {
		trySeed(t, *firstSeed+i, totals)
	}
}

// These have a commit that only SQLite's count refuses, a rename in a clustered oracle, and a stored random rowid.
func TestRareCasesAreCompared(t *testing.T) {
	for _, seed := range []uint64{1018, 51601, 51708} {
		trySeed(t, seed, &tally{counts: map[string]int{}})
	}
}

func trySeed(t *testing.T, seed uint64, totals *tally) {
	t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
		t.Parallel()
		r := newRun(t, seed, totals)
		for done := 0; done < transactionsPerSchema; {
			done += r.step()
		}
		r.follow()
		r.clash()
	})
}

const (
	acceptedBySQLite = "transactions that SQLite accepts"
	refusedHere      = "transactions that SQLite accepts, and the replica refuses"
	refusedAsSaved   = "transactions that SQLite accepts, and that save a row with another count"
)

func isSavedCount(err error) bool {
	return err != nil && strings.Contains(err.Error(), "would save it as")
}

type tally struct {
	sync.Mutex
	counts map[string]int
}

func (t *tally) add(what string) {
	t.Lock()
	defer t.Unlock()
	t.counts[what]++
}

// A device is a replica, and its folder.
type device struct {
	*tidewatch.DB
	t   *testing.T
	dir string
}

func openDevice(t *testing.T, dir string, db tidewatch.ID) *device {
	d := &device{must(tidewatch.Open(dir, tidewatch.Options{Offline: true, DB: db})), t, dir}
	t.Cleanup(func() { d.Close() })
	return d
}

func (d *device) restart() {
	must(0, d.Close())
	d.DB = must(tidewatch.Open(d.dir, tidewatch.Options{Offline: true}))
	must(0, d.Ready(d.t.Context()))
}

func (d *device) query(sql string) outcome { return d.read(tidewatch.Query{SQL: sql}) }

func (d *device) read(q tidewatch.Query) outcome {
	rows, err := d.Read(d.t.Context(), q)
	return outcome{err: err, columns: rows.Columns, rows: rows.Rows}
}

func (d *device) pull(from *device) {
	var file bytes.Buffer
	must(0, from.Export(d.t.Context(), &file, tidewatch.Holdings{}))
	if _, err := d.Import(d.t.Context(), &file, 0, nil); err != nil {
		d.t.Fatal(err)
	}
	must(0, d.Ready(d.t.Context()))
}

// run gives each statement's outcome. If a transaction that is sent at once fails, they
// all have its error.
func (d *device) run(tx transaction) (outcomes []outcome) {
	add := func(r tidewatch.StatementResult, err error) {
		outcomes = append(outcomes, outcome{err, r.Columns, r.Rows, r.RowsAffected, r.LastInsertID})
	}
	if tx.interactive {
		session := d.Session()
		defer session.Close()
		for _, sql := range tx.statements {
			add(session.Run(d.t.Context(), sql))
		}
		return outcomes
	}
	var whole tidewatch.Transaction
	for _, sql := range tx.statements {
		whole.Statements = append(whole.Statements, tidewatch.Statement{SQL: sql})
	}
	result, err := d.Write(d.t.Context(), whole)
	if err != nil {
		result.Results = make([]tidewatch.StatementResult, len(tx.statements))
	}
	for _, r := range result.Results {
		add(r, err)
	}
	return outcomes
}

// A run is one schema's transactions.
type run struct {
	*testing.T
	*generator
	totals        *tally
	first, second *device
	schema        []string // the statements that have made it
	migrated      bool
	apart         bool  // the second replica is writing too
	state         state // on which the replica and SQLite agree
	history       []string
	live          liveQuery
}

func newRun(t *testing.T, seed uint64, totals *tally) *run {
	r := &run{T: t, generator: &generator{Rand: rand.New(rand.NewPCG(seed, 0))}, totals: totals}
	r.schema = r.generator.schema()
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("schema:\n%s;\nlast transactions:\n%s", strings.Join(r.schema, ";\n"), strings.Join(r.history[max(0, len(r.history)-3):], "\n"))
		}
	})
	dir := t.TempDir()
	db, err := tidewatch.Init(dir, "CREATE ROLE member GRANTED BY founder;"+strings.Join(r.schema, ";\n"))
	if err != nil {
		t.Fatal(err)
	}
	r.first, r.second = openDevice(t, dir, db), openDevice(t, t.TempDir(), db)
	must(r.first.Grant(t.Context(), tidewatch.Grant{Key: r.second.Key(), Role: "member", Scope: "*"}))
	r.state = readState(r.first.query)
	r.describe()
	return r
}

// describe checks that SQLite would hold the state under its schema, and tells the generator what that has.
func (r *run) describe() {
	o, err := newOracle(r.schema, r.state, false)
	if err != nil && r.apart && strings.Contains(err.Error(), "malformed JSON") {
		r.Skip("the second device wrote a value on which the first one's new index fails, so SQLite is no further guide")
	}
	if err != nil {
		r.Fatalf("SQLite would not hold the tables: %v%s", err, maskOf(r.state).state(r.state))
	}
	defer o.Close()
	if broken := o.run("PRAGMA foreign_key_check").rows; broken != nil {
		r.Fatalf("SQLite finds broken foreign keys: %v%s", broken, maskOf(r.state).state(r.state))
	}
	o.describe(r.generator)
	if !r.migrated { // SQLite's own full-text indexes do not follow a rename
		const search = "SELECT count(*) FROM search('a')"
		r.same("a full-text query", mask{}.rows(r.first.query(search)), mask{}.rows(o.run(search)))
	}
}

func (r *run) same(what, got, want string) {
	r.Helper()
	if got != want {
		r.Fatalf("%s gives %s\nand not %s", what, got, want)
	}
}

func (r *run) sameState(where string, got, want state) {
	r.Helper()
	if err := maskOf(want).difference(got, want); err != nil {
		r.Fatalf("%s, %v", where, err)
	}
}

// step compares one transaction, or three that race, and says how many.
func (r *run) step() int {
	txs := []transaction{r.transaction(true)}
	if r.chance(10) {
		txs = []transaction{r.transaction(false), r.transaction(false), r.transaction(false)}
	}
	outcomes := make([][]outcome, len(txs))
	var racers sync.WaitGroup
	for i, tx := range txs {
		r.history = append(r.history, strings.Join(tx.statements, "; "))
		if len(txs) > 1 && tx.interactive {
			tx.statements[0] = "BEGIN IMMEDIATE"
		}
		racers.Go(func() { outcomes[i] = r.first.run(tx) })
	}
	racers.Wait()
	isWronglyLarge := func(err error) bool {
		return errors.Is(err, tidewatch.ErrTooLarge) && !r.state.isLarge() && !r.changesTooManyRows(txs)
	}
	for _, o := range slices.Concat(outcomes...) {
		if errors.Is(o.err, tidewatch.ErrInternal) || errors.Is(o.err, tidewatch.ErrCatchingUp) || isWronglyLarge(o.err) {
			r.Fatal(o.err)
		}
	}
	r.explain(txs, outcomes, readState(r.first.query))
	r.live.check(r)
	switch r.IntN(40) {
	case 0:
		r.live.stop()
		r.first.restart()
		r.sameState("after a restart", readState(r.first.query), r.state)
	case 1, 2:
		if !r.apart {
			r.follow()
		}
	}
	return len(txs)
}

// changesTooManyRows reports whether SQLite, in some order of the transactions, changes more rows
// than one transaction may. Triggers that feed one another can do that to small tables.
func (r *run) changesTooManyRows(txs []transaction) bool {
	return slices.ContainsFunc(orders[len(txs)], func(order []int) bool {
		o := must(newOracle(r.schema, r.state, false))
		defer o.Close()
		ctx, stop := context.WithCancel(r.Context())
		defer stop()
		o.SetInterrupt(ctx)
		before := o.TotalChanges()
		isOver := func() bool { return o.TotalChanges()-before > limit.Changes }
		o.UpdateHook(func(sqlite3.AuthorizerActionCode, string, string, int64) {
			if isOver() {
				stop()
			}
		})
		for _, i := range order {
			for _, sql := range txs[i].statements {
				o.run(sql)
			}
		}
		return isOver()
	})
}

var orders = map[int][][]int{1: {{0}}, 3: {{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}}

// explain looks for a serial order and a layout in which SQLite does what the replica did.
func (r *run) explain(txs []transaction, outcomes [][]outcome, after state) {
	var best *replay
	var first error
	for _, a := range r.arrangements() {
		for _, order := range orders[len(txs)] {
			p := &replay{run: r, arrangement: a, skipped: map[*outcome]bool{}}
			err := errAgain
			for errors.Is(err, errAgain) {
				err = p.try(txs, outcomes, order, after)
			}
			if first == nil {
				first = err
			}
			if err == nil && (best == nil || len(p.refusals) < len(best.refusals)) {
				best = p
			}
		}
		if best != nil && (len(best.refusals) == 0 || a.clustered) {
			break
		}
	}
	if best == nil {
		r.Fatalf("%v\nbefore:%s", first, maskOf(r.state).state(r.state))
	}
	best.count(txs, outcomes)
	r.state, r.schema = after, append(r.schema, best.defined...)
	r.migrated = r.migrated || len(best.defined) > 0
	if len(best.defined) > 0 || r.chance(10) {
		r.describe()
	}
}

// An arrangement settles orders that SQL leaves open.
type arrangement struct {
	clustered bool   // rows are visited by key
	rebuilt   string // a table whose foreign keys act first, as they do once a migration has rebuilt it
}

func (r *run) arrangements() []arrangement {
	all := []arrangement{{}, {clustered: true}}
	if r.migrated {
		for _, t := range r.tables {
			all = append(all, arrangement{true, t.name})
		}
	}
	return all
}

// A replay runs transactions on SQLite, leaving out what the replica refused.
type replay struct {
	*run
	arrangement
	skipped  map[*outcome]bool
	refusals map[int]error // by transaction

	defined []string // the schema changes that were committed
}

// errAgain means that SQLite has run something that it should now be spared.
var errAgain = errors.New("again")

func (p *replay) try(txs []transaction, outcomes [][]outcome, order []int, after state) error {
	o := must(newOracle(p.schema, p.state, p.clustered))
	defer o.Close()
	if o.clustered {
		o.indexChildren()
	}
	if p.rebuilt != "" {
		o.declareLast(p.rebuilt)
	}
	p.defined = nil
	for _, i := range order {
		must(0, o.Exec("DELETE FROM log WHERE 0"))
		o.SetLastInsertRowID(0)
		if err := p.transaction(o, i, txs[i], outcomes[i]); err != nil {
			return err
		}
	}
	return maskOf(p.state).difference(after, readState(func(sql string) outcome { return o.run(sql) }))
}

func (p *replay) transaction(o oracle, number int, tx transaction, outcomes []outcome) error {
	defer func() { _ = o.Exec("ROLLBACK") }() // if it is still open
	if !tx.interactive && outcomes[0].err != nil {
		return p.refusedWhole(o, number, tx, &outcomes[0])
	}
	statements := tx.statements
	if !tx.interactive {
		statements = slices.Concat([]string{"BEGIN"}, statements, []string{"COMMIT"})
		outcomes = slices.Concat([]outcome{{}}, outcomes, []outcome{{}})
	}
	var defined []string
	var savepoints []int
	hasSkipped := false
	for i, sql := range statements {
		ours := &outcomes[i]
		hasSkipped = hasSkipped || p.skipped[ours]
		if p.skipped[ours] || hasSkipped && sql == "SELECT changes()" { // which counts a statement that SQLite has not run
			continue
		}
		if sql == "ROLLBACK" && o.GetAutocommit() { // after OR ROLLBACK
			continue
		}
		theirs := p.ask(o, sql, ours)
		if isIgnoredFailure(sql, *ours, theirs) {
			p.totals.add("schemas given up, as OR IGNORE skipped a row on which SQLite's generated column fails")
			p.Skip("this difference is in docs/protocol/sql.md")
		}
		if ours.err != nil && (theirs.err == nil || !isSameError(ours.err, theirs.err)) {
			return p.skip(number, ours, theirs.err == nil)
		}
		if sql == "COMMIT" && ours.err == nil && p.skipFailure(o, outcomes, theirs.err == nil) {
			return errAgain
		}
		if sql == "COMMIT" && ours.err == nil && isMiscounted(o, statements, theirs) {
			p.totals.add("commits that SQLite refuses after a REPLACE, though no key is broken")
			must(0, o.Exec("PRAGMA defer_foreign_keys = OFF")) // This clears its count, so the results can still be compared.
			theirs = o.run(sql)
		}
		if err := p.compare(sql, *ours, theirs); err != nil {
			return err
		}
		if p.isKeyless(sql) && theirs.affected > 0 { // The replica's rowid is random there, and SQLite's is small.
			o.SetLastInsertRowID(1 << 55)
		}
		switch kind := sandbox.KindOf(sql); {
		case theirs.err != nil:
		case kind == sandbox.Define:
			defined = append(defined, sql)
		case kind == sandbox.Savepoint:
			savepoints = append(savepoints, len(defined))
		case kind == sandbox.Release:
			savepoints = savepoints[:len(savepoints)-1]
		case kind == sandbox.RollbackTo:
			defined = defined[:savepoints[len(savepoints)-1]]
		case kind == sandbox.Commit:
			p.defined = append(p.defined, defined...)
		}
	}
	return nil
}

// isIgnoredFailure recognises one of the two known cases in which the replica succeeds and SQLite does not.
// SQLite computes a row's generated columns before it finds that a NOT NULL has it skipped.
func isIgnoredFailure(sql string, ours, theirs outcome) bool {
	isMalformed := theirs.err != nil && strings.Contains(theirs.err.Error(), "malformed JSON")
	return ours.err == nil && isMalformed && strings.Contains(sql, " OR IGNORE ") && strings.Contains(sql, "NULL")
}

// isMiscounted recognises the other, which is in docs/protocol/sql.md too. After INSERT OR REPLACE, SQLite's count of
// broken deferred keys can be too high, and it refuses a commit in which its own check finds none.
func isMiscounted(o oracle, statements []string, theirs outcome) bool {
	isRefused := theirs.err != nil && strings.Contains(theirs.err.Error(), "FOREIGN KEY")
	replaces := slices.ContainsFunc(statements, func(sql string) bool { return strings.Contains(sql, "REPLACE INTO ") })
	return isRefused && replaces && o.run("PRAGMA foreign_key_check").rows == nil
}

// ask runs a statement on SQLite, given what the replica made of it.
func (p *replay) ask(o oracle, sql string, ours *outcome) outcome {
	// Triggers that the replica's refusal cut short can keep SQLite busy for hours.
	if ours.err != nil {
		ctx, cancel := context.WithTimeout(p.Context(), 5*time.Second)
		defer cancel()
		defer o.SetInterrupt(o.SetInterrupt(ctx))
	}
	// Laying a table out by its key makes that key NOT NULL, which the schema does not say.
	if o.clustered && strings.Contains(sql, "pragma_table_xinfo") {
		o = must(newOracle(p.schema, nil, false))
		defer o.Close()
	}
	return o.run(sql)
}

// skipFailure handles two faults of SQLite's after a statement has failed on a foreign key. It
// may refuse to commit where its own check finds no broken key, or commit where that finds one.
func (p *replay) skipFailure(o oracle, outcomes []outcome, committed bool) bool {
	for i := range outcomes {
		if ours := &outcomes[i]; tidewatch.SQLiteCode(ours.err) == "SQLITE_CONSTRAINT_FOREIGNKEY" && !p.skipped[ours] && committed == (o.run("PRAGMA foreign_key_check").rows != nil) {
			p.skipped[ours] = true
			return true
		}
	}
	return false
}

// refusedWhole finds out whether SQLite would have accepted a transaction that failed.
func (p *replay) refusedWhole(o oracle, number int, tx transaction, ours *outcome) error {
	if p.skipped[ours] {
		return nil
	}
	for _, sql := range slices.Concat([]string{"BEGIN"}, tx.statements, []string{"COMMIT"}) {
		if p.ask(o, sql, ours).err != nil {
			return nil
		}
	}
	return p.skip(number, ours, true)
}

func (p *replay) skip(number int, ours *outcome, isRefusal bool) error {
	p.skipped[ours] = true
	// After OR ROLLBACK, SQLite has left the transaction, and the replica waits to be told to.
	followsError := errors.Is(ours.err, sandbox.ErrAborted)
	if isRefusal && !followsError && p.refusals[number] == nil {
		if p.refusals == nil {
			p.refusals = map[int]error{}
		}
		p.refusals[number] = ours.err
	}
	return errAgain
}

func isSameError(ours, theirs error) bool {
	refusal, ok := errors.AsType[*sandbox.Refusal](ours)
	if !ok || errors.Is(ours, sandbox.ErrAborted) {
		return false
	}
	isCheck := strings.HasPrefix(refusal.Error(), "CHECK") && strings.Contains(theirs.Error(), "CHECK")
	return isCheck || strings.HasSuffix(theirs.Error(), refusal.Error())
}

func (p *replay) compare(sql string, ours, theirs outcome) error {
	m := maskOf(p.state)
	switch {
	case ours.err != nil:
	case theirs.err != nil:
		return fmt.Errorf("%s succeeds, and SQLite says %w", sql, theirs.err)
	case m.rows(ours) != m.rows(theirs):
		return fmt.Errorf("%s gives %s\nand SQLite %s", sql, m.rows(ours), m.rows(theirs))
	case ours.affected != theirs.affected:
		return fmt.Errorf("%s affects %d rows, and in SQLite %d", sql, ours.affected, theirs.affected)
	case ours.lastInsertID != nil && *theirs.lastInsertID > 1000 != (*ours.lastInsertID > 1000) && !p.isKeyless(sql):
		return fmt.Errorf("%s inserts the key %d, and SQLite %d", sql, *ours.lastInsertID, *theirs.lastInsertID)
	}
	return nil
}

// isKeyless reports whether a statement inserts into a table whose rowid no query of the fuzzer's reads.
func (p *replay) isKeyless(sql string) bool {
	return slices.ContainsFunc(p.tables, func(t table) bool { return len(t.key) == 0 && strings.Contains(sql, "INTO "+t.name+" ") })
}

var particulars = regexp.MustCompile(`statement \d+: |[a-z]+\d+|\[[^\]]*\]|\([^)]*\)|"[^"]*"|x'..'|;.*`)

func (p *replay) count(txs []transaction, outcomes [][]outcome) {
	if p.rebuilt != "" {
		p.totals.add("steps that depend on the order of foreign keys")
	} else if p.clustered {
		p.totals.add("steps that depend on the order of rows")
	}
	for i := range txs {
		p.totals.add("transactions")
		failed := outcomes[i][len(outcomes[i])-1].err != nil
		if err := p.refusals[i]; isSavedCount(err) {
			p.totals.add(refusedAsSaved)
		} else if err != nil {
			p.totals.add(refusedHere)
			p.totals.add("refused: " + particulars.ReplaceAllString(err.Error(), ""))
		}
		if !failed || p.refusals[i] != nil {
			p.totals.add(acceptedBySQLite)
		}
	}
}

// A liveQuery follows one table.
type liveQuery struct {
	table string
	last  string
	next  func() (tidewatch.Update, error, bool)
	end   func()
}

func (l *liveQuery) stop() {
	if l.end != nil {
		l.end()
	}
	*l = liveQuery{}
}

func (l *liveQuery) check(r *run) {
	if _, exists := r.state[l.table]; !exists {
		l.stop()
		l.table = r.table().name
		ctx, cancel := context.WithTimeout(r.Context(), 5*time.Minute)
		next, end := iter.Pull2(r.first.Subscribe(ctx, tidewatch.Query{SQL: "SELECT * FROM " + l.table}))
		l.next, l.end = next, func() { cancel(); end() }
	}
	m := maskOf(r.state)
	if want := m.rows(r.state[l.table]); want != l.last {
		update, err, _ := l.next()
		l.last = m.rows(outcome{err: err, columns: update.Answer.Columns, rows: update.Answer.Rows})
		r.same("a live query", l.last, want)
	}
}

// follow has the second replica catch up.
func (r *run) follow() {
	r.second.pull(r.first)
	r.agree()
}

func (r *run) agree() {
	r.Helper()
	r.state = readState(r.first.query)
	r.sameState("on the second replica", readState(r.second.query), r.state)
	r.same("its hash", must(r.second.Status()).StateHash.String(), must(r.first.Status()).StateHash.String())
}

// clash has both devices write while apart, the founder changing the schema too. SQLite is
// no guide to the result, but must be able to hold it. Then the second is revoked.
func (r *run) clash() {
	r.live.stop()
	ctx := r.Context()
	var last *op.ID
	for _, name := range append([]table{{name: "log"}}, r.tables...) {
		last = must(r.first.Exec(ctx, "CREATE POLICY anyone ON "+name.name+" USING (TRUE)")).Op
	}
	r.follow()
	before := r.state
	r.apart = true
	for range 3 {
		for range 8 {
			tx := r.transaction(false)
			r.history = append(r.history, "second: "+strings.Join(tx.statements, "; "))
			r.second.run(tx)
		}
		for range 8 {
			r.step()
		}
		r.live.stop()
		r.first.pull(r.second)
		r.follow()
		r.describe()
		const hidden = "SELECT * FROM tidewatch_hidden"
		r.same("the list of hidden rows", maskOf(r.state).rows(r.second.query(hidden)), maskOf(r.state).rows(r.first.query(hidden)))
	}
	past := readState(func(sql string) outcome { return r.first.read(tidewatch.Query{SQL: sql, At: []op.ID{*last}}) })
	r.sameState("in a past view", past, before)
	must(r.first.Do(ctx, tidewatch.Action{Revoke: &tidewatch.Revocation{Key: r.second.Key(), KeepNone: true}}))
	r.follow()
	r.describe()
	if _, err := r.first.Verify(ctx, nil); err != nil {
		r.Fatal(err)
	}
}
