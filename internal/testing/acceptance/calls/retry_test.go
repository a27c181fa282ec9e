package calls_test

import (
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestARetryOfWhatCannotRunTwiceGetsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)`)
	for name, try := range map[string]func() (tidewatch.Result, error){
		"a schema change with a write": func() (tidewatch.Result, error) {
			return db.Write(ctx, Request("a", `CREATE TABLE u (id TEXT PRIMARY KEY)`, `INSERT INTO u VALUES ('a')`))
		},
		"a migration that renames": func() (tidewatch.Result, error) {
			return db.Do(ctx, tidewatch.Action{Schema: `ALTER TABLE t RENAME COLUMN v TO w`, RequestID: "b"})
		},
	} {
		first := must(try())
		if again, err := try(); err != nil || *again.Op != *first.Op {
			t.Errorf("%s is saved, and its retry got %v, %v", name, again.Op, err)
		}
	}
	unbindable := tidewatch.Transaction{RequestID: "a", Statements: []tidewatch.Statement{{SQL: "SELECT ?", Args: []any{struct{}{}}}}}
	if again, err := db.Write(ctx, unbindable); err != nil || again.Op == nil {
		t.Errorf("the id alone decides, and a retry with other statements got %v, %v", again.Op, err)
	}
}

func TestARetryWaitsForASlowWriteThatIsRunning(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)`)
	slow := Request("once", `INSERT INTO t SELECT 1, `+Slowly(t, db))
	var tries sync.WaitGroup
	for range 2 {
		tries.Go(func() {
			if result, err := db.Write(t.Context(), slow); err != nil || len(result.Results) != 1 {
				t.Errorf("one of two tries of a write that is saved got %v, %v", result, err)
			}
		})
	}
	tries.Wait()
	Play(t, db, `SELECT count(*) FROM t => [[1]]`)
}

func TestARetriedActionListsItsOperations(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(tidewatch.Init(dir, `CREATE ROLE member GRANTED BY founder`))
	grant := tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "member", Scope: "*", Name: "Vera"}
	var answers []tidewatch.Result
	for range 2 {
		db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
		answers = append(answers, must(db.Do(t.Context(), tidewatch.Action{Grants: []tidewatch.Grant{grant}, RequestID: "once"})))
		must(0, db.Close())
	}
	if len(answers[0].Ops) != 2 || !reflect.DeepEqual(answers[0], answers[1]) {
		t.Errorf("the answer was %+v, and the retry's is %+v", answers[0], answers[1])
	}
}

func TestARetryRepeatsItsWarningAfterARestart(t *testing.T) {
	c, ctx := NewTown(t), t.Context()
	volunteer := must(tidewatch.DeviceKey(t.TempDir()))
	enroller, _ := c.Enrol("coordinator", "north")
	planter, _ := c.Enrol("coordinator", "south")
	lead, dir := c.Enrol("lead", "north")
	Spread(c, must(enroller.Grant(ctx, tidewatch.Grant{Key: volunteer, Role: "volunteer", Scope: "north"})), planter, lead)
	Spread(c, must(planter.Grant(ctx, tidewatch.Grant{Key: volunteer, Role: "observer", Scope: "south"})), lead)
	warnings := func() [2]string {
		topUp := must(lead.Do(ctx, tidewatch.Action{TopUp: &volunteer, RequestID: "top-up"}))
		replaced, _, err := lead.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: volunteer, KeepAll: true}, RequestID: "replacement"})
		return [2]string{topUp.Warning, must(replaced, err).Warning}
	}
	first := warnings()
	if first[0] == "" || first[1] == "" {
		t.Fatalf("the first answers warn of %q", first)
	}
	if again := warnings(); again != first {
		t.Errorf("a retry warns of %q, want %q", again, first)
	}
	must(0, lead.Close())
	lead = c.Open(dir, tidewatch.Options{})
	if again := warnings(); again != first {
		t.Errorf("after a restart, a retry warns of %q, want %q", again, first)
	}
}

// The restored folder gets the first writes back from the hub, without their answers.
func TestARetryAfterARestoreWritesNothing(t *testing.T) {
	t.Parallel()
	hub, device, restore := ADeviceWithABackup(t)
	requests := []tidewatch.Transaction{
		Request("append", `UPDATE t SET a = coalesce(a, '') || 'x'`),
		Request("insert", `INSERT INTO t (id) VALUES ('l'), ('m')`),
	}
	var answers []tidewatch.Result
	for _, tx := range requests {
		answers = append(answers, must(device.Write(t.Context(), tx)))
	}
	Carry(t, device, hub)
	restored := restore()
	must(restored.Write(t.Context(), Request("new", `UPDATE t SET a = a || 'y'`)))
	for i, tx := range requests {
		first, retry := answers[i], must(restored.Write(t.Context(), tx))
		if *retry.Op != *first.Op || retry.RowsAffected != first.RowsAffected || retry.Warning == "" || first.ResultsLost || !retry.ResultsLost {
			t.Errorf("the answer was %+v, and the retry's is %+v", first, retry)
		}
	}
	if got := must(restored.Query(t.Context(), `SELECT a FROM t WHERE id = 'k'`)).Rows[0][0].Text(); got != "xy" {
		t.Errorf("one x and one y were appended, and the row has %v", got)
	}
}

func TestActionsAndSchemaChangesAreNotRepeatedAfterTheLossOfADisk(t *testing.T) {
	t.Parallel()
	dir, keyOnly := t.TempDir(), t.TempDir()
	id := must(tidewatch.Init(dir, `CREATE ROLE member GRANTED BY founder`))
	must(0, os.WriteFile(filepath.Join(keyOnly, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	grant := tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "member", Scope: "*", Name: "Vera"}
	ask := func(db *tidewatch.DB) []tidewatch.ID {
		granted := must(db.Do(t.Context(), tidewatch.Action{Grants: []tidewatch.Grant{grant}, RequestID: "grant"}))
		migrated := must(db.Write(t.Context(), Request("migrate", `CREATE TABLE t (id INTEGER PRIMARY KEY)`, `INSERT INTO t VALUES (1)`)))
		return append(granted.Ops, *migrated.Op)
	}
	lost := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer lost.Close()
	first := ask(lost)
	restored := must(tidewatch.Open(keyOnly, tidewatch.Options{DB: id, Offline: true, AcceptOldDisk: true}))
	defer restored.Close()
	Carry(t, lost, restored)
	must(0, restored.Ready(t.Context()))
	if retried := ask(restored); !reflect.DeepEqual(retried, first) {
		t.Errorf("the requests made %v, and their retries %v", first, retried)
	}
}

// The device goes back to a copy and writes there, so its first write comes back on another branch.
func TestARetryFindsItsWriteOnAnotherBranch(t *testing.T) {
	c := NewCounty(t)
	device, dir := c.Enrol("coordinator", "south")
	must(0, device.Close())
	copied := t.TempDir() + "/copy"
	must(0, CopyUnnoticed(copied, dir))
	offline := tidewatch.Options{Offline: true, AcceptOldDisk: true}
	device, restored := c.Open(dir, offline), c.Open(copied, offline)
	tx := Request("once", `UPDATE tasks SET title = title || '!'`)
	first := must(device.Write(t.Context(), tx))
	must(AddTask(t, restored, "south", "forks"))
	Carry(t, device, restored)
	if retry := must(restored.Write(t.Context(), tx)); *retry.Op != *first.Op {
		t.Errorf("the answer was %+v, and the retry's is %+v", first, retry)
	}
}

// The device is restored, tries the request before its write is back, gets that back, and then drops its group.
func TestAFetchedWritesAnswerOutlastsAnIdleRetryAndADrop(t *testing.T) {
	c := NewCounty(t)
	device, dir := c.Enrol("lead", "*")
	must(0, device.Close())
	copied := t.TempDir() + "/copy"
	must(0, CopyUnnoticed(copied, dir))
	offline := tidewatch.Options{Offline: true, AcceptOldDisk: true}
	device, restored := c.Open(dir, offline), c.Open(copied, offline)
	must(AddTask(t, device, "south", "new"))
	tx := Request("once", `UPDATE tasks SET title = title || '!' WHERE id = 'new'`)
	first := must(device.Write(t.Context(), tx))
	Carry(t, device, c.Hub)
	must(restored.Write(t.Context(), tx))
	wantFirst := func(when string) {
		if retry := must(restored.Write(t.Context(), tx)); retry.Op == nil || *retry.Op != *first.Op {
			t.Errorf("the answer was %+v, and %s it is %+v", first, when, retry)
		}
	}
	Carry(t, device, restored)
	wantFirst("once the write is back")
	restored = OnlyNorth(c, restored, copied, c.Hub)
	Eventually(t, "the south is dropped", func() bool { return restored.DropGroup(t.Context(), "south") == nil })
	wantFirst("after the drop")
}
