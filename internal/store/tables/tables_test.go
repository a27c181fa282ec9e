package tables

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/lthash"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

const stockSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE stock (item TEXT NOT NULL, n COUNTER NOT NULL DEFAULT 0, note TEXT, PRIMARY KEY (item));
CREATE POLICY all_of_it ON stock FOR ALL USING (has_role('clerk', item));`

func stock(verb op.Verb, item string, sets ...op.Set) op.Rows {
	return op.Rows{{Verb: verb, Key: []op.Value{op.Text(item)}, Sets: sets}}
}

func add(n int64) op.Set     { return op.Set{Column: 1, Add: true, Value: op.Int(n)} }
func recount(n int64) op.Set { return op.Set{Column: 1, Value: op.Int(n)} }
func note(s string) op.Set   { return op.Set{Column: 2, Value: op.Text(s)} }

var thief = op.NewSigner([32]byte{2})

func (r *replica) enrol(s *op.Signer) Pos {
	return r.write(founder, 1, op.Grants{{Key: s.Key(), Role: "clerk", Scope: "*"}})
}

func (r *replica) revokeAll(grant Pos) Pos {
	return r.write(founder, 1, op.Revocation{Grants: []op.GrantRef{{Op: r.log().ID(grant)}}})
}

func (r *replica) pastOf(at, from []Pos) *State {
	v := must(must(r.ledger.PastView(at, from)).View(context.Background()))
	s := must(Past(context.Background(), r.flushed(), r.log(), v))
	r.t.Cleanup(s.Release)
	return s
}

func TestTheftAndItsUndoing(t *testing.T) {
	r := founded(t, stockSchema)
	r.write(founder, 10, stock(op.Insert, "rice", add(40), note("dry")))
	grant := r.enrol(thief)
	r.write(thief, math.MaxInt64, stock(op.Update, "rice", add(5000), note("gone")))
	gold := r.write(thief, 11, stock(op.Insert, "gold", add(1), note("")))
	then := r.state.Hash()
	r.write(founder, 12, stock(op.Update, "rice", recount(40)))
	r.write(founder, 13, stock(op.Update, "rice", add(-3)))
	last := r.write(founder, 14, stock(op.Update, "gold", add(1)))
	r.expect(`SELECT * FROM stock`, `"gold" 2 ""`, `"rice" 37 "gone"`)
	before := r.state.Hash()

	revocation := r.revokeAll(grant)
	r.expect(`SELECT * FROM stock`, `"rice" 37 "dry"`)
	r.expect(`SELECT g.role, g.status, r.status, r.keep_through FROM tidewatch_issued g JOIN tidewatch_revocations r ON grant_id = id`,
		`"clerk" "revoked" "live" "[]"`)
	if !slices.Equal(r.state.Cancelled, []Pos{gold - 1, gold}) || r.state.Hash() == before {
		t.Errorf("cancelled %v, hash %x", r.state.Cancelled, r.state.Hash())
	}

	believed := r.pastOf([]Pos{gold}, []Pos{gold})
	expect(t, believed, `SELECT * FROM stock`, `"gold" 1 ""`, `"rice" 5040 "gone"`)
	expect(t, believed, `SELECT status FROM tidewatch_issued UNION ALL SELECT op FROM tidewatch_revocations`, `"live"`)
	if believed.Hash() != then {
		t.Error("the past view's hash is not the one of that time")
	}
	expect(t, r.pastOf([]Pos{gold}, nil), `SELECT * FROM stock`, `"rice" 40 "dry"`)
	expect(t, r.pastOf([]Pos{1}, nil), `SELECT * FROM tidewatch_issued`)

	h := must(History(context.Background(), r.flushed(), r.log(), r.state.Catalog.Tables[0].ID, []op.Value{op.Text("rice")}, 10))
	var lines []string
	for _, w := range h.Writes {
		lines = append(lines, fmt.Sprint(last-w.Pos, w.Verb, w.Live, w.Won, w.Sets))
	}
	if want := []string{
		`4 update false false [{n true 5000 false} {note false "gone" false}]`, // The others have their own times back.
		`1 update true false [{n true -3 true}]`,
		`2 update true false [{n false 40 true}]`,
		`6 insert true true [{n true 40 false} {note false "dry" true}]`,
	}; !slices.Equal(lines, want) || !h.Shown || h.More {
		t.Errorf("history: %+v\n%s", h, strings.Join(lines, "\n"))
	}

	r.write(founder, 15, op.Withdrawal{Revocation: r.log().ID(revocation)})
	r.expect(`SELECT status FROM tidewatch_revocations`, `"withdrawn"`)
	if r.state.Hash() != before || len(r.state.Revived) != 2 {
		t.Errorf("withdrawing revived %v and did not restore the hash", r.state.Revived)
	}
}

func TestForksAreListed(t *testing.T) {
	r := founded(t, stockSchema)
	db := r.ledger.DB()
	for time := range int64(3) {
		r.admit(must(ledgertest.Sign(founder, op.Draft{DB: db, Seq: 2, Prev: db, Time: time, Uses: []op.GrantRef{{Op: db}}})))
		r.commit()
	}
	r.expect(`SELECT key, branches FROM tidewatch_forks`, fmt.Sprintf(`"%v" 3`, founder.Key()))
}

func TestACutIsStoredOnceAndShownWithEachGrant(t *testing.T) {
	r := founded(t, stockSchema)
	grant := op.Grant{Key: thief.Key(), Role: "clerk", Scope: "*"}
	other := ledgertest.Signer("other")
	at := r.write(founder, 1, op.Grants{grant, grant, {Key: other.Key(), Role: "clerk", Scope: "*"}})
	made := r.log().ID(at)
	revocation := op.Revocation{Grants: []op.GrantRef{{Op: made}, {Op: made, Index: 1}, {Op: made, Index: 2}}}
	for i := range 5 {
		p := r.write([]*op.Signer{thief, other}[i%2], 1, op.Merge{})
		revocation.Cut = append(revocation.Cut, r.log().ID(p))
	}
	r.write(founder, 1, revocation)
	r.expect(`SELECT count(*), count(keep_through) FROM tidewatch_revocations`, `3 3`)
	r.expect(`SELECT count(*) FROM tidewatch_local_cuts`, `1`)
}

func TestStamp(t *testing.T) {
	r := founded(t, stockSchema)
	stamp := func(time int64, item string, lift int64, endsOldRow bool) func() {
		t.Helper()
		rows, keep := r.stamp(stock(op.Insert, item, add(1), note("")), time)
		if rows[0].Lift != lift || !rows[0].Sets[0].Add || (rows[0].Entry == op.Again) != endsOldRow {
			t.Fatalf("got %+v, want lift %d, an addition, and a key that is used again: %v", rows[0], lift, endsOldRow)
		}
		return keep
	}
	stamp(100, "rice", 0, false)
	stamp(90, "rice", 0, false)()
	stamp(95, "rice", 0, true)
	stamp(80, "rice", 11, true) // 1 more, so that a delete fits between the two lives
	r.tables.Forget()
	stamp(80, "rice", 0, false)

	grant := r.enrol(thief)
	r.write(thief, 500, stock(op.Insert, "gold", add(1), note("")))
	stamp(100, "gold", 401, true)
	r.revokeAll(grant)
	stamp(100, "gold", 0, true) // a cancelled write lifts nothing
	stamp(100, "rice", 0, false)
}

func TestNothingIsStampedUnderEarlierRules(t *testing.T) {
	for rules := uint32(1); rules < limit.Rules; rules++ {
		r := foundedUnder(t, rules, stockSchema)
		edits := []merge.Edit{{Change: stock(op.Insert, "rice", add(1), note(""))[0]}}
		if _, err := r.tables.Stamp(Transaction{Catalog: r.ledger.Catalog(), Edits: edits}); !errors.Is(err, schema.ErrConstraint) {
			t.Errorf("under rules %d, stamping gave %v", rules, err)
		}
	}
}

func TestAddingAColumnRewritesNoRows(t *testing.T) {
	r := founded(t, stockSchema)
	r.fill(5000)
	check(t, r.tables.Checkpoint()())
	rows := *r.state.rows()
	r.write(founder, 1, op.Schema{Text: `ALTER TABLE stock ADD COLUMN unit TEXT NOT NULL DEFAULT 'kg';`})
	if dirty := r.tables.Dirty(); dirty > 16<<10 || *r.state.rows() != rows {
		t.Errorf("%d bytes are dirty, or the rows' hash changed", dirty)
	}
	r.expect(`SELECT unit, count(*) FROM stock GROUP BY 1`, `"kg" 5000`)
}

// Old rows get an added column's default from SQLite's reading of its spelling.
func TestASchemaChangeRevisitsGrantsOnlyIfItRenamesARole(t *testing.T) {
	r := founded(t, "CREATE TABLE t (k TEXT PRIMARY KEY)")
	r.write(founder, 1, op.Merge{})
	r.write(founder, 1, op.Schema{Text: "CREATE ROLE helper GRANTED BY founder"})
	const grants = 2000
	for range grants / 100 {
		r.write(founder, 1, slices.Repeat(op.Grants{{Key: founder.Key(), Role: "helper", Scope: "*"}}, 100))
	}
	n := 0
	if allocs := testing.AllocsPerRun(1, func() {
		n++
		r.write(founder, 1, op.Schema{Text: fmt.Sprintf("CREATE ROLE r%d GRANTED BY founder", n)})
	}); allocs > grants {
		t.Errorf("a new role took %v allocations, with %d grants", allocs, grants)
	}
	db := r.ledger.DB()
	r.admit(must(ledgertest.Sign(founder, op.Draft{DB: db, Seq: 1, Uses: []op.GrantRef{{Op: db}}, Body: op.Schema{Text: "CREATE ROLE helper GRANTED BY founder"}})))
	r.commit()
	r.expect(`SELECT count(*) FROM tidewatch_issued WHERE role GLOB 'helper_*'`, fmt.Sprint(grants))
}

func TestRealDefaultsAreExact(t *testing.T) {
	r := founded(t, stockSchema)
	r.fill(1)
	rng := rand.New(rand.NewPCG(1, 1))
	var text strings.Builder
	for i := range 240 {
		fmt.Fprintf(&text, "ALTER TABLE stock ADD COLUMN c%d REAL DEFAULT %.16e;", i, math.Float64frombits(rng.Uint64N(0x7ff<<52)))
	}
	r.write(founder, 1, op.Schema{Text: text.String()})
	check(t, r.state.Audit(context.Background()))
	// Past the 63rd, columns share a bit of the mask.
	r.write(founder, 2, stock(op.Update, "0", op.Set{Column: 5, Value: op.Real(1)}, op.Set{Column: 200, Value: op.Real(2)}))
	r.expect(`SELECT c2, c197 FROM stock`, `1 2`)
}

func (r *replica) fill(n int) {
	var rows op.Rows
	for i := range n {
		rows = append(rows, stock(op.Insert, fmt.Sprint(i), add(1), note("some text to take up room"))...)
	}
	r.write(founder, 1, rows)
}

func TestLargestValues(t *testing.T) {
	r := founded(t, stockSchema)
	huge := strings.Repeat("é", limit.ValueBytes/2)
	longKey := huge[:limit.KeyBytes]
	r.write(founder, 1, stock(op.Insert, longKey, add(math.MinInt64), note("")))
	r.write(founder, 1, stock(op.Insert, "a", add(math.MaxInt64), note(huge)))
	r.write(founder, 1, stock(op.Update, "a", add(2)))
	check(t, r.tables.Checkpoint()())
	r.reopen(r.fs)
	r.write(founder, 1, stock(op.Update, longKey, add(-1)))
	r.expect(`SELECT length(item), n, length(note) FROM stock`, `1 -9223372036854775807 262144`, `512 9223372036854775807 0`)

	_, err := author.New(r.ledger.Desk()).Write(founder, 1, stock(op.Insert, longKey+"x", add(0), note("")))
	if !errors.Is(err, op.ErrTooLarge) {
		t.Errorf("a key that is too long gave %v", err)
	}
}

// Each set of changed columns has a statement of its own. If those kept their last
// values, a few hundred updates would use up SQLite's memory.
func TestCachedStatementsKeepNoLargeValues(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes minutes under an emulator")
	}
	const flags = 9
	r := founded(t, `CREATE TABLE t (k INTEGER PRIMARY KEY, data TEXT,
		a INTEGER, b INTEGER, c INTEGER, d INTEGER, e INTEGER, f INTEGER, g INTEGER, h INTEGER, i INTEGER)`)
	filler := strings.Repeat("x", limit.ValueBytes-10)
	for n := range 1<<flags - 1 {
		c := op.Change{Verb: op.Update, Key: []op.Value{op.Int(1)}, Sets: []op.Set{{Column: 1, Value: op.Text(fmt.Sprint(n, filler))}}}
		if n == 0 {
			c.Verb = op.Insert
		}
		for bit := range flags {
			if n == 0 || n>>bit&1 != 0 {
				c.Sets = append(c.Sets, op.Set{Column: 2 + bit, Value: op.Int(int64(n))})
			}
		}
		r.write(founder, 1, op.Rows{c})
	}
	r.expect(`SELECT substr(data, 1, 4) FROM t`, `"510x"`)
}

func TestOpenKeepsOnlyWhatFitsTheLog(t *testing.T) {
	r := founded(t, stockSchema)
	r.fill(10)
	check(t, r.tables.Checkpoint()())
	r.write(founder, 1, stock(op.Delete, "3"))
	saved := r.fs.(*disktest.FS).Crash(nil)
	r.reopen(saved.Crash(nil))
	if r.tables.Position() != 2 {
		t.Errorf("opened at %d, want the checkpoint", r.tables.Position())
	}

	shorter, other := founded(t, stockSchema), founded(t, stockSchema)
	other.fill(4)
	for _, r := range []*replica{shorter, other} {
		want := r.state.Hash()
		r.reopen(saved.Crash(nil))
		r.commit()
		if r.state.Hash() != want {
			t.Error("kept tables that were made from another log")
		}
	}
}

func TestTablesThatAnotherSQLiteMadeAreRebuilt(t *testing.T) {
	r := founded(t, stockSchema)
	r.fill(10)
	check(t, r.tables.Checkpoint()())
	check(t, r.tables.store.Writer().Exec(
		`UPDATE _tw_meta SET value = CAST(replace(CAST(value AS TEXT), sqlite_version(), '3.0.0') AS BLOB) WHERE name = 'header'`))
	check(t, r.tables.Checkpoint()())
	r.reopen(r.fs.(*disktest.FS).Crash(nil))
	if r.tables.Position() != 0 {
		t.Errorf("opened at %d, want the beginning", r.tables.Position())
	}
}

func TestDamageIsNeverShown(t *testing.T) {
	r := founded(t, stockSchema)
	r.fill(300)
	check(t, r.tables.Checkpoint()())
	saved := r.fs.(*disktest.FS).Crash(nil)
	r.fill(300)
	want, noticed := r.state.Hash(), 0
	for offset := int64(100); offset < saved.Used(); offset += 4096 {
		fs := saved.Crash(nil)
		fs.Flip(File, offset, 1)
		r.reopen(fs)
		s, err := r.tables.Advance(r.log(), r.ledger.View(), ledger.Batch{})
		if errors.Is(err, ErrDamaged) {
			noticed++
			if r.tables.Checkpoint()() == nil {
				t.Fatal("saved a checkpoint after an error")
			}
			continue
		}
		check(t, err)
		if s.Hash() != want {
			t.Fatalf("damage at %d changed the hash", offset)
		}
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}

func TestGoesOnWithAFullDisk(t *testing.T) {
	r := founded(t, stockSchema)
	r.options = Options{CacheBytes: 1, StepChanges: 1}
	fs := disktest.New()
	fs.SetLimit(1)
	r.reopen(fs)
	for range 3 {
		r.fill(1000)
		if r.tables.Checkpoint()() == nil {
			t.Fatal("saved a checkpoint on a full disk")
		}
	}
	r.reopen(fs)
	r.commit()
	r.expect(`SELECT count(*), sum(n) FROM stock`, `1000 3000`)
	fs.SetLimit(1 << 30)
	check(t, r.tables.Checkpoint()())
	if r.tables.Dirty() != 0 {
		t.Errorf("%d bytes are dirty after a checkpoint", r.tables.Dirty())
	}
	r.reopen(fs.Crash(nil))
	if r.tables.Position() != 4 {
		t.Errorf("opened at %d", r.tables.Position())
	}
}

func TestPastStopsWithItsContext(t *testing.T) {
	r := founded(t, stockSchema)
	r.fill(10)
	v := must(must(r.ledger.PastView([]Pos{1}, nil)).View(context.Background()))
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	if _, err := Past(ctx, r.flushed(), r.log(), v); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	r.expect(`SELECT count(*) FROM stock`, `10`)
}

// This spells out what docs/protocol/tables.md says, as replicas compare their hashes.
func TestStateHashIsAsSpecified(t *testing.T) {
	r := founded(t, stockSchema)
	r.write(founder, 1, stock(op.Insert, "a", add(0), note("b")))
	db := r.ledger.DB()
	name := func(s string) string {
		id := sha256.Sum256(binary.BigEndian.AppendUint32(append([]byte("tidewatch name\x00"), db[:]...), uint32(strings.Index(stockSchema, s))))
		return string(id[:16])
	}
	var rows lthash.Accumulator
	rows.Add(sha256.Sum256([]byte("tidewatch row\x00" + name("stock") + "\x0ba" + name("note") + "\x0bb")))
	catalog, authority := sha256.Sum256(append([]byte("tidewatch catalog\x00"), db[:]...)), r.ledger.View().AuthorityHash
	if r.state.Hash() != sha256.Sum256(slices.Concat([]byte("tidewatch state\x00"), catalog[:], authority[:], rows.Sum[:])) {
		t.Error("the state hash is not the specified one")
	}
}

func TestConflictsListsWhatIsHiddenOrNulled(t *testing.T) {
	r := founded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, code INTEGER UNIQUE,
		up INTEGER REFERENCES t, side INTEGER REFERENCES t ON DELETE SET NULL)`)
	insert := func(id int64, code, up, side op.Value) {
		r.write(founder, 1, op.Rows{{Key: []op.Value{op.Int(id)}, Sets: []op.Set{set(1, code), set(2, up), set(3, side)}}})
	}
	null, seven := op.Value{}, op.Int(7)
	insert(1, seven, null, null)
	insert(2, seven, null, null)
	insert(3, null, op.Int(1), null)
	insert(4, null, op.Int(2), op.Int(3))
	r.expect(`SELECT * FROM t`, `2 7 NULL NULL`, `4 NULL 2 NULL`)

	var got []string
	check(t, Conflicts(context.Background(), r.flushed(), r.log(), []*schema.Table{r.state.Catalog.Tables[0]}, func(_ *schema.Table, c merge.Conflict) bool {
		got = append(got, fmt.Sprint(c.Values, c.Hidden, len(c.Broken), len(c.Lost)))
		return true
	}))
	if want := []string{"[1 7 NULL NULL] true 0 1", "[3 NULL 1 NULL] true 1 0", "[4 NULL 2 3] false 1 0"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Each change is valid alone. Together they add more columns than SQLite allows.
func TestConcurrentSchemaChangesCannotPassSQLitesLimit(t *testing.T) {
	r := founded(t, stockSchema)
	r.write(founder, 1, stock(op.Insert, "rice", add(1), note("")))
	db := r.ledger.DB()
	for change := range 9 {
		var text strings.Builder
		for column := range 240 {
			fmt.Fprintf(&text, "ALTER TABLE stock ADD c%d_%d INTEGER;", change, column)
		}
		draft := op.Draft{DB: db, Seq: 2, Prev: db, Uses: []op.GrantRef{{Op: db}}, Body: op.Schema{Text: text.String()}}
		r.admit(must(ledgertest.Sign(founder, draft)))
		r.commit()
	}
	check(t, r.tables.Checkpoint()())
	r.reopen(r.fs)
	r.write(founder, 1, stock(op.Update, "rice", add(1)))
	r.expect(`SELECT item, n FROM stock`, `"rice" 2`)
}

func TestEachPartitionHasAHashOfItsOwn(t *testing.T) {
	r := founded(t, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE notices (id INTEGER PRIMARY KEY);
		CREATE TABLE stock (org TEXT, item INTEGER, PRIMARY KEY (org, item)) PARTITION BY (org);`)
	r.write(founder, 1, op.Grants{{Key: thief.Key(), Role: "clerk", Scope: "north"}, {Key: thief.Key(), Role: "clerk", Scope: "south"}})
	partitions := []string{schema.Root, "north", "south"}
	hashes := func() (all [3][32]byte) {
		for i, partition := range partitions {
			all[i] = r.state.HashOf(partition)
		}
		return all
	}
	for i, change := range []op.Change{
		{Key: []op.Value{op.Int(1)}},
		{Table: 1, Key: []op.Value{op.Text("north"), op.Int(1)}},
		{Table: 1, Key: []op.Value{op.Text("south"), op.Int(1)}},
	} {
		before := hashes()
		r.write(founder, 1, op.Rows{change})
		for j, after := range hashes() {
			if changed := after != before[j]; changed != (i == j) {
				t.Errorf("a write to %q: the hash of %q changed: %v", partitions[i], partitions[j], changed)
			}
		}
	}
	want := hashes()
	check(t, r.tables.Checkpoint()())
	r.reopen(r.fs)
	r.commit()
	if hashes() != want || r.state.HashOf(partitions...) != r.state.Hash() {
		t.Error("the hashes changed at a restart, or do not add up to the whole")
	}
}
