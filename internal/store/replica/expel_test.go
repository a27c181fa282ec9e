package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

const ranksSchema = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead;
CREATE TABLE stock (item TEXT PRIMARY KEY, n COUNTER NOT NULL DEFAULT 0);
CREATE POLICY own ON stock USING (has_role('clerk'));
CREATE TABLE loans (id TEXT PRIMARY KEY, item TEXT REFERENCES stock ON DELETE CASCADE, shelf TEXT UNIQUE);
CREATE POLICY own ON loans USING (has_role('clerk'));`

var liar = ledgertest.Signer("liar")

// misjudgingPair is a founder and a clerk who have both saved a liar's write, as d1b82ab3 could. The write names
// a proof against a puppet, and has five branches of the puppet's granter in its past.
func misjudgingPair(t *testing.T) (a, b *device) {
	genesis := ledgertest.GenesisUnder(2, ranksSchema, 1, founder)
	ops := []*op.Op{genesis.Op()}
	add := func(v op.Verified) op.Verified {
		ops = append(ops, v.Op())
		return v
	}
	enrol := func(by *ledgertest.Author, s *op.Signer, role string) (*ledgertest.Author, op.Verified) {
		member, grant := by.Enrol(s, role, "north")
		return member, add(grant)
	}
	branch := func(of *ledgertest.Author, ms int64) op.Verified {
		fork := *of
		fork.Time = ms
		return fork.Next(op.Merge{})
	}
	first := ledgertest.Founder(founder, genesis)
	enrol(first, clerk, "clerk")
	carrier, _ := enrol(first, liar, "clerk")
	helper, _ := enrol(first, ledgertest.Signer("helper"), "clerk")
	forker, _ := enrol(first, ledgertest.Signer("forker"), "lead")
	puppet, grant := enrol(forker, ledgertest.Signer("puppet"), "clerk")
	var branches []op.Verified
	var evidence []op.SignedHeader
	for ms := range int64(5) {
		branches, evidence = append(branches, add(branch(forker, ms))), append(evidence, branch(puppet, ms).Op().SignedHeader())
	}
	add(carrier.Next(op.Merge{}, branches[:3]...))
	prev := add(carrier.Next(op.Merge{}, add(helper.Next(op.Merge{}, branches[3:]...))))
	add(first.Revoke(forker, grant))
	proof := add(must(op.Verify(must(op.NewProof(puppet.Uses[0], grant.Op().Header(), evidence)))))
	row := op.Change{Verb: op.Insert, Key: []op.Value{op.Text("invalid")}, Sets: []op.Set{{Column: 1, Add: true, Value: op.Int(1)}}}
	invalid := carrier.Next(op.Rows{row}, proof)

	a, b = openDevice(t, disktest.New(), founder), openDevice(t, disktest.New(), clerk)
	for _, d := range []*device{a, b} {
		d.load(ops)
		parents, _ := d.Ledger.Resolve(invalid.Op())
		valid := must(d.Ledger.CheckAhead(invalid, []Pos{d.Log.Find(prev.Op().ID)}, nil))
		d.Ledger.AppendAt(&valid, new(bitmap.Sorter[Pos]).Sort(parents, d.Log.Len()+1))
		must(0, d.commit())
		d.raise()
		d.wantStock(`[["invalid" 1]]`)
		t.Cleanup(func() { d.Close() })
	}
	return a, b
}

func (d *device) upgrade() {
	must(0, d.Close())
	*d = *openDevice(d.t, d.fs, d.Signer)
}

func (d *device) perform(action Action) {
	must(d.StageAction(epoch, action))
	must(0, d.commit())
}

// wantStockEverywhere also gives all that the device holds to an empty replica.
func (d *device) wantStockEverywhere(want string) {
	d.t.Helper()
	d.wantStock(want)
	other := openDevice(d.t, disktest.New(), ledgertest.Signer("other"))
	defer other.Close()
	if report := other.load(d.export(apitype.Holdings{})); report.Refused > 0 || other.latest.Hash() != d.latest.Hash() {
		d.t.Fatalf("another replica has %s after %+v", other.stock(), report)
	}
}

func TestHonestWorkAfterAnInvalidOperationReachesOthers(t *testing.T) {
	a, b := misjudgingPair(t)
	a.exec(`INSERT INTO stock VALUES ('cot', 100)`)
	a.exec(`UPDATE stock SET n = n + 200 WHERE item = 'cot'`)
	a.exec(`DELETE FROM stock WHERE item = 'cot'`)
	a.exec(`INSERT INTO stock VALUES ('cot', 1)`)
	request := &txn{id: "once", sql: `UPDATE stock SET n = n + 2`}
	must(0, a.group(request))
	for _, o := range a.export(must(b.Holdings())) {
		must(b.Ledger.Submit(must(op.Verify(o))))
	}
	must(0, b.commit())
	b.lead = -time.Minute
	b.exec(`UPDATE stock SET n = n + 4 WHERE item = 'cot'; INSERT INTO stock VALUES ('tent', 8)`)
	backup := a.fs.Kill()

	a.upgrade()
	must(0, a.group(request))
	a.wantStockEverywhere(`[["cot" 3]]`)
	b.upgrade()
	b.wantStockEverywhere(`[["tent" 8]]`)
	restored := openDevice(t, backup, founder)
	defer restored.Close()
	a.pull(b)
	a.pull(restored)
	a.upgrade()
	a.wantStockEverywhere(`[["cot" 7] ["tent" 8]]`)
}

func TestWorkThatIsSignedAgainWaitsForTheSchemaChangeThatItFollowed(t *testing.T) {
	a, b := misjudgingPair(t)
	b.exec(`INSERT INTO stock VALUES ('cot', 1)`)
	a.exec(`ALTER TABLE stock ADD COLUMN note TEXT`)
	b.pull(a)
	b.exec(`UPDATE stock SET n = n + 2, note = 'wet' WHERE item = 'cot'`)
	a.exec(`ALTER TABLE stock DROP COLUMN note`)

	b.upgrade()
	b.wantStockEverywhere(`[["cot" 1]]`)
	if b.Reissued().Waiting != 1 {
		t.Fatalf("%+v", b.Reissued())
	}
	b.exec(`UPDATE stock SET n = n + 4`)
	a.upgrade()
	b.pull(a)
	b.upgrade()
	b.wantStockEverywhere(`[["cot" 7]]`)
}

func TestARevocationThatIsSignedAgainWaitsForNoExpelledGrantOfAnothers(t *testing.T) {
	a, b := misjudgingPair(t)
	a.perform(Action{Grants: []apitype.Grant{{Key: clerk.Key(), Role: "lead", Scope: "north"}}})
	b.pull(a)
	b.perform(Action{Grants: []apitype.Grant{{Key: liar.Key(), Role: "clerk", Scope: "north"}}})
	a.pull(b)
	a.perform(Action{Revoke: &apitype.Revocation{Key: liar.Key(), KeepAll: true}})
	a.exec(`INSERT INTO stock VALUES ('cot', 1)`)

	a.upgrade()
	a.wantStockEverywhere(`[["cot" 1]]`)
	if a.Ledger.HoldsGrant(liar.Key()) {
		t.Fatal("the liar has its first grant again")
	}
	b.upgrade()
	b.pull(a)
	b.upgrade()
	a.pull(b)
	a.upgrade()
	if a.Ledger.HoldsGrant(liar.Key()) || a.Reissued().Waiting+b.Reissued().Waiting > 0 {
		t.Fatalf("the liar's second grant is not revoked: %+v, %+v", a.Reissued(), b.Reissued())
	}
}

// trade has two devices sync, and sign what they then can, a few times over.
func trade(a, b *device) {
	for range 4 {
		a.pull(b)
		must(0, errors.Join(a.StageReissue(), a.commit()))
		a, b = b, a
	}
}

func (d *device) wantRows(sql, want string) {
	d.t.Helper()
	result, _, err := d.latest.Query(d.t.Context(), sandbox.Statement{SQL: sql})
	if got := fmt.Sprint(must(result, err).Rows); got != want {
		d.t.Fatalf("%s gives %s, want %s", sql, got, want)
	}
}

func TestAPolicyThatIsSignedAgainBarsNothingThatItHadSeen(t *testing.T) {
	a, b := misjudgingPair(t)
	b.exec(`INSERT INTO stock VALUES ('cot', 1)`)
	a.pull(b)
	a.exec(`DROP POLICY own ON stock`)
	b.exec(`INSERT INTO stock VALUES ('too late', 1)`)
	a.upgrade()
	b.upgrade()
	trade(a, b)
	a.wantStockEverywhere(`[["cot" 1]]`)
}

func TestWorkThatRestsOnAnothersExpelledWorkKeepsItsMeaning(t *testing.T) {
	a, b := misjudgingPair(t)
	for range 5 {
		b.exec(`DELETE FROM stock WHERE item = 'cot'`)
		b.exec(`INSERT INTO stock VALUES ('cot', 1)`)
	}
	b.exec(`INSERT INTO loans VALUES ('ann', NULL, 'top')`)
	b.exec(`UPDATE loans SET shelf = 'bottom'`)
	a.pull(b)
	a.exec(`INSERT INTO loans VALUES ('bob', NULL, 'top')`)
	a.exec(`INSERT INTO loans VALUES ('child', 'cot', NULL)`)
	a.exec(`INSERT INTO stock VALUES ('tent', 8)`)
	a.upgrade()
	a.wantStockEverywhere(`[["tent" 8]]`)
	b.upgrade()
	trade(a, b)
	b.wantRows(`SELECT id FROM loans ORDER BY id`, `[["ann"] ["bob"] ["child"]]`)
}

func TestADeviceThatWritesWhileItsExpelledWorkComesBackForksOnceAndRepeatsNothing(t *testing.T) {
	a, b := misjudgingPair(t)
	const turns = 12
	for turn := range turns {
		a.pull(b)
		a.exec(fmt.Sprintf(`INSERT INTO loans SELECT %d, max(item), NULL FROM stock WHERE item <> 'invalid'; INSERT INTO stock VALUES ('%02[1]d', 1)`, turn))
		a, b = b, a
	}
	for range turns + 1 {
		a.upgrade()
		a.exec(`INSERT INTO stock VALUES ('cot', 1) ON CONFLICT DO UPDATE SET n = n + 1`)
		b.upgrade()
		b.pull(a)
		a, b = b, a
	}
	trade(a, b)
	a.wantRows(`SELECT sum(n), (SELECT count(*) FROM loans), (SELECT max(branches) FROM tidewatch_forks WHERE key = author()) FROM stock`, `[[25 12 2]]`)
}

func TestWorkThatWaitsForAnAuthorWhoIsGivenUpIsSignedWithoutThat(t *testing.T) {
	a, b := misjudgingPair(t)
	b.exec(`INSERT INTO loans VALUES ('ann', NULL, 'top'); INSERT INTO stock VALUES ('cot', 1)`)
	b.exec(`DELETE FROM loans`)
	a.pull(b)
	a.exec(`INSERT INTO loans VALUES ('bob', NULL, 'top'); INSERT INTO stock VALUES ('tent', 8)`)
	a.upgrade()
	a.wantStock(`[]`)
	a.GiveUpExpelled()
	must(0, errors.Join(a.StageReissue(), a.commit()))
	b.upgrade()
	a.pull(b)
	a.upgrade()
	a.wantStockEverywhere(`[["cot" 1] ["tent" 8]]`)
}

func TestACrashWhileAnInvalidOperationIsExpelledLosesAndRepeatsNothing(t *testing.T) {
	a, _ := misjudgingPair(t)
	a.exec(`INSERT INTO stock VALUES ('cot', 1)`)
	a.exec(`UPDATE stock SET n = n + 2`)
	fs, rng := a.fs.Kill(), rand.New(rand.NewPCG(1, 2))
	var crashed []*disktest.FS
	fs.SetHook(func(disktest.Call) error {
		crashed = append(crashed, fs.Crash(rng))
		return nil
	})
	openDevice(t, fs, founder).Close()
	for _, survivor := range crashed {
		d := openDevice(t, survivor, founder)
		d.wantStock(`[["cot" 3]]`)
		d.Close()
	}
}
