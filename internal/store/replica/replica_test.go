package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/pipeline"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

const testSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE stock (org TEXT NOT NULL, item TEXT NOT NULL, n COUNTER NOT NULL DEFAULT 0, PRIMARY KEY (org, item));
CREATE POLICY own ON stock FOR ALL USING (has_role('clerk', org)) WITH CHECK (n <= 100);`

var (
	founder = ledgertest.Signer("founder")
	clerk   = ledgertest.Signer("clerk")
	epoch   = time.UnixMilli(1_800_000_000_000)
	small   = Options{Log: oplog.Options{Inline: true, CheckpointOps: 4, Journal: local.Options{LapBytes: 10 << 10}}}
)

// A device drives a replica as a node's steps do.
type device struct {
	*Replica
	t      *testing.T
	fs     *disktest.FS
	latest *Snapshot
	lead   time.Duration // of the clock by which it runs SQL
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func openDevice(t *testing.T, fs *disktest.FS, signer *op.Signer) *device {
	t.Helper()
	r, latest, err := Open(fs, signer, small)
	if err != nil {
		t.Fatalf("Open: %v", err)
	}
	return &device{Replica: r, t: t, fs: fs, latest: latest}
}

func foundDevice(t *testing.T) *device {
	fs := disktest.New()
	must(Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: testSchema}, epoch))
	return openDevice(t, fs, founder)
}

// pair returns the founder's device, and that of a clerk of "north".
func pair(t *testing.T) (a, b *device) {
	a, b = foundDevice(t), openDevice(t, disktest.New(), clerk)
	t.Cleanup(func() { a.Close(); b.Close() })
	must(a.StageAction(epoch, Action{Grants: []apitype.Grant{{Key: clerk.Key(), Role: "clerk", Scope: "north"}}}))
	must(0, a.commit())
	b.pull(a)
	return a, b
}

// raise saves the standard raise, as a node does before it writes.
func (d *device) raise() {
	must(0, errors.Join(d.Ledger.Desk().StageRaise(), d.commit()))
}

func (d *device) commit() error {
	saved, err := d.Commit(epoch)
	if err != nil {
		return err
	}
	d.latest.Release()
	d.latest = must(d.Show(saved))
	return nil
}

type txn struct {
	id, sql string
	result  Result
	err     error
}

// group runs transactions, whose statements are split at ";", with one Commit.
func (d *device) group(txns ...*txn) error {
	g := must(d.NewGroup(d.latest))
	for _, x := range txns {
		var statements []sandbox.Statement
		for sql := range strings.SplitSeq(x.sql, ";") {
			statements = append(statements, sandbox.Statement{SQL: sql})
		}
		x.result, x.err = g.Stage(d.t.Context(), epoch.Add(d.lead), statements, x.id)
	}
	g.Close()
	return d.commit()
}

func (d *device) exec(sql string) {
	x := &txn{sql: sql}
	must(0, errors.Join(d.group(x), x.err))
}

func (d *device) stock() string {
	result, _, err := d.latest.Query(d.t.Context(), sandbox.Statement{SQL: `SELECT item, n FROM stock ORDER BY item`})
	return fmt.Sprint(must(result, err).Rows)
}

func (d *device) wantStock(want string) {
	d.t.Helper()
	if got := d.stock(); got != want {
		d.t.Fatalf("stock is %s, want %s", got, want)
	}
}

func (d *device) export(except apitype.Holdings) (ops []*op.Op) {
	var file bytes.Buffer
	must(0, must(d.PlanExport(except)).Write(d.t.Context(), &file))
	c, err := ReadChecked(context.Background(), pipeline.NewReader(opfile.NewReader(&file).Next))
	if !errors.Is(err, io.EOF) {
		d.t.Fatal(err)
	}
	return c.ops
}

func (d *device) load(ops []*op.Op) apitype.ImportReport {
	im := d.NewImporter()
	for batch := range slices.Chunk(ops, 3) {
		must(0, errors.Join(im.Stage(Checked{batch, op.VerifyAll(batch)}), d.commit()))
		im.Saved()
	}
	report := im.Finish()
	return report
}

func (d *device) pull(from *device) { d.load(from.export(must(d.Holdings()))) }

func TestEachTransactionInAGroupFailsAlone(t *testing.T) {
	_, b := pair(t)
	txns := []*txn{
		{sql: `INSERT INTO stock VALUES ('north', 'a', 1)`},
		{sql: `UPDATE stock SET n = n + 10; INSERT INTO stock VALUES ('south', 'b', 1)`},
		{sql: `UPDATE stock SET n = n + 20; INSERT INTO stock VALUES ('north', 'a', 1)`},
		{sql: `INSERT INTO stock VALUES ('north', 'c', 500)`},
		{sql: `INSERT INTO stock SELECT 'north', 'c', sum(n) FROM stock`},
	}
	must(0, b.group(txns...))
	for i, want := range []error{nil, schema.ErrForbidden, schema.ErrConstraint, schema.ErrForbidden, nil} {
		if !errors.Is(txns[i].err, want) {
			t.Errorf("transaction %d: %v, want %v", i, txns[i].err, want)
		}
	}
	b.wantStock(`[["a" 1] ["c" 1]]`)
	if sets := must(b.Explain(b.Log.Len())).Changes[0].Sets; !sets[0].Add {
		t.Error("a refused insert made the next insert of its row a recount")
	}
}

func TestARetryGetsTheFirstAnswer(t *testing.T) {
	a, _ := pair(t)
	const upsert = `INSERT INTO stock VALUES ('north', 'a', 1) ON CONFLICT DO UPDATE SET n = n + 1`
	idle, first, racing := &txn{id: "idle", sql: `DELETE FROM stock`}, &txn{id: "x", sql: upsert}, &txn{id: "x", sql: upsert}
	must(0, a.group(idle, first, racing))

	a = openDevice(t, a.fs.Crash(nil), founder)
	defer a.Close()
	idleAgain, late := &txn{id: "idle", sql: idle.sql}, &txn{id: "x", sql: upsert}
	must(0, a.group(idleAgain, late))
	if *racing.result.Op != *first.result.Op || *late.result.Op != *first.result.Op || late.result.RowsAffected != 1 || idleAgain.result.Op != nil {
		t.Errorf("first %v, racing %v, late %v, idle %v", first.result, racing.result, late.result, idleAgain.result)
	}
	a.wantStock(`[["a" 1]]`)
}

// Two writes fail together, and only the second is tried again. The file must not keep its first answer as the later one.
func TestTheAnswerOfAFailedWriteDoesNotHideThatOfItsRetry(t *testing.T) {
	d, txns := foundDevice(t), workload(0)
	d.fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write && c.Name == "ops.log" {
			return disktest.ErrInjected
		}
		return nil
	})
	if d.group(txns...) == nil {
		t.Fatal("the save did not fail")
	}
	d.fs.SetHook(nil)
	retry := txns[1]
	must(0, d.group(retry))
	first := *must(retry.result, retry.err).Op
	for range 6 {
		d.exec(retry.sql)
	}
	must(0, d.Close())

	d = openDevice(t, d.fs, founder)
	defer d.Close()
	must(0, d.group(retry))
	if *must(retry.result, retry.err).Op != first {
		t.Fatal("the retry wrote again")
	}
}

const workloadGroups = 6

// workload is a group that adds 1 to "a" twice, each time under a request id.
func workload(i int) []*txn {
	const upsert = `INSERT INTO stock VALUES ('north', 'a', 1) ON CONFLICT DO UPDATE SET n = n + 1`
	return []*txn{{id: fmt.Sprint(i, "x"), sql: upsert}, {id: fmt.Sprint(i, "y"), sql: upsert}}
}

// runWorkload notes each answer as soon as a client would have it.
func runWorkload(d *device, told map[string]op.ID) {
	for i := range workloadGroups {
		if txns := workload(i); d.group(txns...) == nil {
			for _, x := range txns {
				told[x.id] = *must(x.result, x.err).Op
			}
		}
		if i%2 == 1 {
			d.Checkpoint()()
		}
	}
}

// checkSurvivor retries every request on what a crash left. Each must take effect
// exactly once, and each that had been answered must get that answer.
func checkSurvivor(t *testing.T, fs *disktest.FS, told map[string]op.ID) {
	t.Helper()
	d := openDevice(t, fs, founder)
	defer d.Close()
	if d.Log.Damage() != nil || int(d.latest.Position()) < 1+len(told) {
		t.Fatalf("position %d after %d answers; damage: %v", d.latest.Position(), len(told), d.Log.Damage())
	}
	again := map[string]op.ID{}
	runWorkload(d, again)
	for id, want := range told {
		if again[id] != want {
			t.Fatalf("request %s was told %s, and now %s", id, want.Short(), again[id].Short())
		}
	}
	d.wantStock(fmt.Sprintf(`[["a" %d]]`, 2*workloadGroups))
}

func TestCrashAtEveryCall(t *testing.T) {
	d, told, rng := foundDevice(t), map[string]op.ID{}, rand.New(rand.NewPCG(1, 2))
	var crashes []func()
	d.fs.SetHook(func(disktest.Call) error {
		told := maps.Clone(told)
		for _, fs := range []*disktest.FS{d.fs.Crash(nil), d.fs.Crash(rng), d.fs.Kill()} {
			crashes = append(crashes, func() { checkSurvivor(t, fs, told) })
		}
		return nil
	})
	runWorkload(d, told)
	d.Close()
	if len(crashes) < 100 {
		t.Fatalf("only %d crashes", len(crashes))
	}
	for _, check := range crashes {
		check()
	}
}

func TestFailureAtEveryCall(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for n := 1; ; n++ {
		d, told := foundDevice(t), map[string]op.ID{}
		before := d.fs.Calls()
		d.fs.FailAt(n, []error{disktest.ErrInjected, disk.ErrFull}[n%2])
		runWorkload(d, told)
		d.fs.SetHook(nil)
		if d.fs.Calls()-before < n {
			return
		}
		d.wantStock(fmt.Sprintf(`[["a" %d]]`, len(told))) // no more and no less than was answered
		checkSurvivor(t, d.fs.Crash(rng), told)
		runWorkload(d, told) // and it carries on without a restart
		d.wantStock(fmt.Sprintf(`[["a" %d]]`, 2*workloadGroups))
		checkSurvivor(t, d.fs.Crash(nil), told)
		d.Close()
	}
}

func TestADraftAddsToARowThatArrivedMeanwhile(t *testing.T) {
	a, b := pair(t)
	a.exec(`INSERT INTO stock VALUES ('north', 'old', 9); INSERT INTO stock VALUES ('north', 'z', 0)`)
	a.exec(`DELETE FROM stock`)
	b.pull(a)
	draft := must(b.latest.NewDraft())
	defer draft.Close()
	must(draft.Run(t.Context(), sandbox.Statement{SQL: `INSERT INTO stock VALUES ('north', 'new', 2), ('north', 'old', 2)`}))
	a.exec(`INSERT INTO stock VALUES ('north', 'new', 5)`)
	b.pull(a)
	must(draft.Stage(t.Context(), b.Replica, epoch, ""))
	must(0, b.commit())
	b.wantStock(`[["new" 7] ["old" 2]]`)
}

func TestADraftCostsNoMoreBecausePeersWrote(t *testing.T) {
	allocated := func(peerWrites bool) uint64 {
		a, b := pair(t)
		draft := must(b.latest.NewDraft())
		defer draft.Close()
		must(draft.Run(t.Context(), sandbox.Statement{SQL: `WITH RECURSIVE i(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM i LIMIT 2000)
			INSERT INTO stock SELECT 'north', n, 1 FROM i`}))
		if peerWrites {
			a.exec(`INSERT INTO stock VALUES ('north', 'other', 5)`)
			b.pull(a)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must(draft.Stage(t.Context(), b.Replica, epoch, ""))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if alone, busy := allocated(false), allocated(true); busy > 2*alone {
		t.Errorf("staging allocated %d bytes alone, and %d after a peer had written", alone, busy)
	}
}

func TestADraftDoesNotOutliveItsSchema(t *testing.T) {
	a, _ := pair(t)
	draft := must(a.latest.NewDraft())
	defer draft.Close()
	must(draft.Run(t.Context(), sandbox.Statement{SQL: `INSERT INTO stock VALUES ('north', 'a', 2)`}))
	must(a.StageAction(epoch, Action{Schema: testSchema + `CREATE TABLE more (id INTEGER NOT NULL, PRIMARY KEY (id));`}))
	must(0, a.commit())
	if _, err := draft.Stage(t.Context(), a.Replica, epoch, ""); !errors.Is(err, ErrSchemaChanged) {
		t.Fatal(err)
	}
}

func TestImportTakesAnyOrderAndSaysWhatItRefused(t *testing.T) {
	a, b := pair(t)
	for i := range 10 {
		a.exec(fmt.Sprintf(`INSERT INTO stock VALUES ('north', 'a%d', 1)`, i))
		b.exec(fmt.Sprintf(`INSERT INTO stock VALUES ('north', 'b%d', 1)`, i))
	}
	a.pull(b)
	ops := a.export(apitype.Holdings{})
	last := ops[len(ops)-1]

	forged := last.Encode()
	forged[len(forged)-5] ^= 1 // in the signature, so it has the same id
	ledgertest.Know(last)
	liar := &ledgertest.Author{Signer: clerk, DB: last.DB, Uses: last.Uses, Seq: last.Seq, Prev: last.ID}
	forbidden := liar.Next(op.Rows{{Verb: op.Delete, Key: []op.Value{op.Text("south"), op.Text("x")}}})
	ops = append(ops, ops[3], forbidden.Op(), liar.Next(op.Merge{}).Op())
	rand.New(rand.NewPCG(5, 6)).Shuffle(len(ops), func(i, j int) { ops[i], ops[j] = ops[j], ops[i] })

	c := openDevice(t, disktest.New(), ledgertest.Signer("c"))
	defer c.Close()
	report := c.load(slices.Insert(ops, 0, must(op.Parse(forged))))
	if report.Imported != 22 || report.Known != 1 || report.Refused != 3 || c.latest.Hash() != a.latest.Hash() {
		t.Fatalf("%+v", report)
	}
	for i, want := range []string{"bad signature", "forbidden", "missing or was refused"} {
		if got := report.Refusals[i].Reason; !strings.Contains(got, want) {
			t.Errorf("refusal %d is %q, want %q", i, got, want)
		}
	}
}

func TestExportLeavesOutWhatTheOtherHas(t *testing.T) {
	a, b := pair(t)
	b.exec(`INSERT INTO stock VALUES ('north', 'shared', 1)`)
	a.pull(b)
	heads := apitype.Holdings{Heads: b.latest.Heads()}
	a.exec(`INSERT INTO stock VALUES ('north', 'a', 1)`)
	b.exec(`INSERT INTO stock VALUES ('north', 'b', 1)`)
	for want, ops := range map[string][]*op.Op{"tips": a.export(must(b.Holdings())), "heads": a.export(heads)} {
		if len(ops) != 1 || ops[0].ID != a.Log.ID(a.Log.Len()) {
			t.Errorf("by %s: %d operations", want, len(ops))
		}
	}
}

func TestVerifyFindsAWrongVerdict(t *testing.T) {
	a, _ := pair(t)
	a.exec(`INSERT INTO stock VALUES ('north', 'a', 1)`)
	verify := func() (apitype.VerifyReport, error) {
		return a.latest.Verify(t.Context(), disktest.New(), NewMeter(time.Now, nil))
	}
	if report := must(verify()); !report.OK || report.Recomputed != a.latest.Hash() {
		t.Fatalf("%+v", report)
	}
	wrong := a.saved(must(a.Commit(epoch)).Batch)
	wrong.View.Cancelled = wrong.View.Cancelled.With([]Pos{a.Log.Len()}, nil)
	a.latest = must(a.Show(wrong))
	if report, err := verify(); report.OK || !IsDamage(err) {
		t.Fatalf("%+v", report)
	}
}

// The repair that follows replays the log too, and so does the next verification.
func TestVerifyFindsDamagedTablesWithoutReplayingTheLog(t *testing.T) {
	d := foundDevice(t)
	d.exec(`INSERT INTO stock VALUES ('north', 'decaying', 1)`)
	must(0, errors.Join(d.Checkpoint()(), d.Close()))
	file := must(disk.ReadFile(d.fs, "tables.db"))
	for at := range file {
		if bytes.HasPrefix(file[at:], []byte("decaying")) {
			d.fs.Flip("tables.db", int64(at), 0)
		}
	}
	d = openDevice(t, d.fs, founder)
	defer d.Close()
	scratch := disktest.New()
	if report, err := d.latest.Verify(t.Context(), scratch, NewMeter(time.Now, nil)); report.OK || !IsDamage(err) {
		t.Fatalf("%+v, %v", report, err)
	}
	if scratch.Calls() > 0 {
		t.Error("the log was replayed")
	}
}

// No one operation is large, but together they would make a row that SQLite cannot hold.
func TestARowCannotOutgrowTheTables(t *testing.T) {
	text := "CREATE TABLE wide (id TEXT PRIMARY KEY"
	for i := 1; i < limit.TableColumns; i++ {
		text += fmt.Sprintf(", c%d BLOB", i)
	}
	fs := disktest.New()
	must(Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: text + ");"}, epoch))
	d := openDevice(t, fs, founder)
	defer d.Close()
	d.exec(`INSERT INTO wide (id) VALUES ('a')`)
	for size := limit.ValueBytes; ; size /= 2 { // the largest that is allowed
		var err error
		for i := 1; i < limit.TableColumns && err == nil; i++ {
			sets := []op.Set{{Column: i, Value: op.Blob(make([]byte, size))}}
			_, err = d.Author.Write(founder, epoch.UnixMilli(), op.Rows{{Verb: op.Update, Key: []op.Value{op.Text("a")}, Sets: sets}})
		}
		if err == nil {
			break
		} else if !errors.Is(err, op.ErrTooLarge) {
			t.Fatal(err)
		}
	}
	must(0, d.commit())
	d.exec(`UPDATE wide SET c1 = NULL`)
	d.exec(`DELETE FROM wide`)
}

// Only the founders can revoke a key of the top rank, and a proposal is one operation.
// So a thief must not escape by holding more grants than one can name.
func TestProposalsEndMoreGrantsThanOneHolds(t *testing.T) {
	a, _ := pair(t)
	must(a.StageAction(epoch, Action{Grants: slices.Repeat([]apitype.Grant{{Key: clerk.Key(), Role: "clerk", Scope: "south"}}, limit.Grants)}))
	must(0, a.commit())
	for _, stays := range []bool{true, false} {
		p, err := a.Propose(epoch, Action{Revoke: &apitype.Revocation{Key: clerk.Key(), KeepAll: true}})
		if err != nil || stays && p.Warning == "" {
			t.Fatalf("warning %q, error %v", p.Warning, err)
		}
		must(a.StageProposal(time.Now(), must(OpenProposal(p.File)), false))
		must(0, a.commit())
		if a.Ledger.Membership(clerk.Key()).Member != stays {
			t.Fatalf("a member is %v, want %v", !stays, stays)
		}
	}
}

func TestAGroupReadsWhatTheTablesWillHaveOfAKeyThatIsUsedAgain(t *testing.T) {
	a, b := pair(t)
	b.exec(`INSERT INTO stock VALUES ('north', 'rice', 1)`)
	a.pull(b)
	a.exec(`UPDATE stock SET n = n + 40`)
	must(a.StageAction(epoch, Action{Revoke: &apitype.Revocation{Key: clerk.Key(), KeepNone: true}}))
	must(0, a.commit())

	g := must(a.NewGroup(a.latest))
	for _, item := range []string{"oats", "rice"} {
		if g.Err() != nil {
			t.Fatalf("the group has ended before %s: %v", item, g.Err())
		}
		must(g.Stage(t.Context(), epoch, []sandbox.Statement{{SQL: `INSERT INTO stock VALUES ('north', '` + item + `', 2)`}}, ""))
	}
	read := must(g.Stage(t.Context(), epoch, []sandbox.Statement{{SQL: `SELECT n FROM stock WHERE item = 'rice'`}}, ""))
	if got := read.Results[0].Rows[0][0].Int(); got != 2 {
		t.Errorf("a further transaction reads %d, want 2", got)
	}
	g.Close()
	must(0, a.commit())
	a.wantStock(`[["oats" 2] ["rice" 2]]`)
}

// The owner tells its history of a save once Commit has returned. A step that ran in between would
// see the new verdicts beside the old history, and judge its links by that mixture for good.
func TestACommitLetsNobodyInOnceItHasPublished(t *testing.T) {
	a, b := foundDevice(t), openDevice(t, disktest.New(), clerk)
	t.Cleanup(func() { a.Close(); b.Close() })
	b.Aside = func(wait func()) {
		if b.Ledger.View().Len != 0 {
			t.Error("the commit of the genesis let others in after it had published its verdicts")
		}
		wait()
	}
	b.pull(a)
}

// The first try finds no row, and so leaves no note in the log. Its retry must not delete a row that has come since.
func TestARetryOfAWriteThatChangedNothingOutlastsDamage(t *testing.T) {
	d := foundDevice(t)
	try := func() {
		x := &txn{id: "once", sql: `DELETE FROM stock`}
		must(0, errors.Join(d.group(x), x.err))
	}
	try()
	d.exec(`INSERT INTO stock VALUES ('north', 'a', 1)`)
	d = openDevice(t, d.fs.Kill(), founder) // which moves the answer to the files of facts
	for range 20 {
		d.exec(`INSERT INTO stock VALUES ('north', 'b', 1)`)
		d.exec(`DELETE FROM stock WHERE item = 'b'`)
	}
	// The first start mends the first copy, so that it can stand in for the second.
	for _, name := range []string{"journal.facts", "journal.facts.copy"} {
		fs, key := d.fs.Kill(), keyOfRequest("once")
		fs.Flip(name, int64(bytes.Index(must(disk.ReadFile(fs, name)), key[:])), 0)
		d = openDevice(t, fs, founder)
		try()
		d.wantStock(`[["a" 1]]`)
	}
}

// The ledger's checkpoint names policy changes that come after the damage, which is found only as they are read.
func TestDamageBeforeACheckpointsPolicyChangesIsCutAtTheStart(t *testing.T) {
	d := foundDevice(t)
	var middle int
	for most := range 3 {
		before := len(must(disk.ReadFile(d.fs, "ops.log")))
		policy := fmt.Sprintf(`CREATE OR REPLACE POLICY own ON stock FOR ALL USING (has_role('clerk', org)) WITH CHECK (n <= %d);`, 50-most)
		must(d.Author.Write(founder, millis(epoch), op.Schema{Text: policy}))
		must(0, d.commit())
		middle = cmp.Or(middle, (before+len(must(disk.ReadFile(d.fs, "ops.log"))))/2)
	}
	for id := range 20 {
		d.exec(fmt.Sprintf(`INSERT INTO stock VALUES ('north', '%d', 1)`, id))
	}
	must(0, d.Close())
	d.fs.Flip("ops.log", int64(middle), 0)
	d.fs.Flip("ops.log", int64(middle)+1, 0)
	large := small
	large.Log.CheckBytes, large.Log.RecentBytes = 1, 1
	r, _, err := Open(d.fs, founder, large)
	must(0, err)
	defer r.Close()
	if r.Log.Damage() == nil {
		t.Error("the log was not cut")
	}
}

func TestASaveNeedsOneFsync(t *testing.T) {
	fs := disktest.New()
	must(Found(fs, founder, op.Genesis{Founders: []op.Key{founder.Key()}, Threshold: 1, Schema: testSchema}, epoch))
	must(0, errors.Join(fs.Remove(local.RecentFile), fs.Sync())) // so that it is made again at the usual size
	r, latest, err := Open(fs, founder, Options{})
	a, b := &device{Replica: must(r, err), t: t, fs: fs, latest: latest}, openDevice(t, disktest.New(), clerk)
	defer a.Close()
	defer b.Close()
	const insert = `INSERT INTO stock VALUES ('north', hex(randomblob(8)), 1) RETURNING item`
	for _, save := range []struct {
		name string
		run  func()
	}{
		{"an action with a request id", func() {
			must(a.StageAction(epoch, Action{RequestID: "action", Grants: []apitype.Grant{{Key: clerk.Key(), Role: "clerk", Scope: "north"}}}))
			must(0, a.commit())
		}},
		{"a write", func() { a.exec(insert) }},
		{"a write with a request id", func() { must(0, a.group(&txn{id: "write", sql: insert})) }},
		{"a request that writes nothing", func() { must(0, a.group(&txn{id: "idle", sql: `DELETE FROM stock WHERE n = 7`})) }},
		{"a peer's write", func() {
			b.pull(a)
			b.exec(insert)
			a.pull(b)
		}},
	} {
		var synced []string
		fs.SetHook(func(c disktest.Call) error {
			if c.Kind == disktest.Sync || c.Kind == disktest.SyncDir {
				synced = append(synced, c.Name)
			}
			return nil
		})
		save.run()
		fs.SetHook(nil)
		if len(synced) != 1 {
			t.Errorf("%s has fsynced %q", save.name, synced)
		}
	}
}
