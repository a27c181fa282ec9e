package claims_test

import (
	"database/sql"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	_ "github.com/ncruces/go-sqlite3/driver"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// These stories draw from every feature, and force nothing. No answer of a caller who is never revoked may change, each halt
// must have an alert whose advice mends it, and the decided tables must equal a serial run of the decisions on plain SQLite.

// grabbing is for the caller whom the stories revoke, move and bar.
const grabbing = `CREATE PROCEDURE grab (item TEXT, n INTEGER) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'too few') WHERE NOT EXISTS (SELECT 1 FROM stock WHERE org = :org AND item = :item AND free >= :n);
  UPDATE stock SET free = free - :n WHERE org = :org AND item = :item;
UNDO
  UPDATE stock SET free = free + :n WHERE org = :org AND item = :item;
END;`

// A saga is one such story.
type saga struct {
	*town
	r        *rand.Rand
	founders []*device
	workers  []*device
	fickle   *device

	cut         *tidewatch.ID // the standing revocation of the fickle caller
	hasRestored bool
	lastCall    tidewatch.Call // of Vera's
	calls       int
}

func (s *saga) calm() {
	s.heal()
	s.settle(s.away()...)
}

// away lists the devices that may not be members now.
func (s *saga) away() []*device {
	if s.cut != nil {
		return []*device{s.fickle}
	}
	return nil
}

func (s *saga) splitAtRandom() {
	s.heal()
	var away []*device
	for _, d := range s.devices {
		if s.r.IntN(3) == 0 {
			away = append(away, d)
		}
	}
	s.split(away...)
}

func (s *saga) migrateApart() {
	s.split(s.founders[1])
	for _, founder := range s.founders {
		text := strings.ReplaceAll(examples.Decisions, "'too few'", fmt.Sprintf("'too few %d'", s.r.IntN(3)))
		text += strings.Replace(grabbing, "FOR volunteer", "FOR "+pick(s.r, "volunteer", "volunteer", "lead"), 1)
		must(founder.Do(s.t.Context(), tidewatch.Action{Schema: text}))
	}
}

func (s *saga) meddle() {
	sql := pick(s.r, `UPDATE stock SET free = free + 9`, `DELETE FROM holders`, `REPLACE INTO calls SELECT org, caller, id, name, '{}' FROM calls`,
		`INSERT INTO witnessed SELECT org, batch, turn + 1 FROM decisions`, `DELETE FROM terms`, `ALTER TABLE stops RENAME TO halts`)
	d := pick(s.r, s.devices...)
	if written, err := d.Exec(s.t.Context(), sql); err == nil && written.Op != nil {
		s.t.Errorf("%s has been saved", sql)
	}
}

func (s *saga) applyConflicts() {
	d := pick(s.r, s.founder, s.lead, s.fickle)
	listed, _ := d.Query(s.t.Context(), `SELECT id FROM tidewatch_conflicts`) // The device may be catching up.
	for _, row := range listed.Rows {
		_, _ = d.Settle(s.t.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: tidewatch.Apply}) // Many are refused.
	}
}

func (s *saga) repeatOnAnHeir() {
	s.calm()
	heir := s.enrolAs(s.carla, tidewatch.Grant{Role: "volunteer", Scope: s.group, Replaces: s.vera.Key()})
	s.split(heir)
	if s.lastCall.ID != "" {
		must(heir.CallWith(s.t.Context(), s.lastCall))
	}
}

func (s *saga) cutOrWithdraw() {
	if s.cut == nil {
		s.cut = s.revoke(s.carla, s.fickle, tidewatch.Revocation{KeepNone: true}).Op
		return
	}
	must(s.carla.Do(s.t.Context(), tidewatch.Action{Withdraw: s.cut}))
	s.cut = nil
}

// endAWorker tries to revoke or move a device that may have decided or witnessed. The device gets a role again if that succeeds.
func (s *saga) endAWorker() {
	s.calm()
	key := pick(s.r, s.workers...).Key()
	action := pick(s.r,
		tidewatch.Action{Revoke: &tidewatch.Revocation{Key: key, KeepNone: true}}, tidewatch.Action{Revoke: &tidewatch.Revocation{Key: key, KeepLive: true}},
		tidewatch.Action{Move: &tidewatch.Move{Key: key, From: "north", To: "south", CancelUnsent: true}})
	if _, err := s.founder.Do(s.t.Context(), action); err == nil {
		must(s.founder.Grant(s.t.Context(), tidewatch.Grant{Key: key, Role: "volunteer", Scope: s.group}))
	}
}

// restoreOnce rolls one device back over some calls. The promise allows for one such fault.
func (s *saga) restoreOnce() {
	if s.hasRestored {
		return
	}
	s.hasRestored = true
	s.calm()
	d := pick(s.r, s.workers...)
	backup := s.backUp(d)
	s.split(s.sam)
	s.callSome()
	s.split(d, s.sam)
	s.rollBack(d, backup)
}

func (s *saga) handOver() {
	pair := s.r.Perm(len(s.workers))
	_, _ = s.tryAppoint(s.lead, s.workers[pair[0]], s.workers[pair[1]], false) // Many are refused.
}

func (s *saga) callSome() {
	for range 2 {
		task := fmt.Sprint(s.calls)
		for _, caller := range []*device{s.vera, s.sam} {
			s.calls++
			c := tidewatch.Call{Procedure: "claim", Group: s.group, Args: args{"task": task}, ID: fmt.Sprint(s.calls), Wait: tidewatch.NoWait}
			if s.r.IntN(3) == 0 {
				c.Procedure, c.Args = "take", args{"item": "water", "n": 1}
			}
			if must(caller.CallWith(s.t.Context(), c)); caller == s.vera {
				s.lastCall = c
			}
		}
		_, _ = s.fickle.CallWith(s.t.Context(), tidewatch.Call{Procedure: "grab", Group: s.group, Args: args{"item": "water", "n": 2}, Wait: tidewatch.NoWait}) // It may be revoked or barred.
		time.Sleep(time.Duration(s.r.IntN(1500)) * time.Millisecond)
	}
}

// runSerially runs the group's decisions on plain SQLite, checks each outcome, and gives the tables that result.
func (s *saga) runSerially() string {
	db := must(sql.Open("sqlite3", ":memory:"))
	defer db.Close()
	db.SetMaxOpenConns(1)
	must(db.Exec(`CREATE TABLE holders (task TEXT PRIMARY KEY, call TEXT); CREATE TABLE stock (free INTEGER CHECK (free >= 0)); INSERT INTO stock VALUES (0)`))
	statements := map[string]string{
		"claim": `INSERT INTO holders VALUES (?1 ->> 'task', ?2)`, "deliver": `UPDATE stock SET free = free + (?1 ->> 'n') WHERE ?2 NOT NULL`,
		"take": `UPDATE stock SET free = free - (?1 ->> 'n') WHERE ?2 NOT NULL`,
	}
	statements["grab"] = statements["take"]
	isConfirmed := map[string]bool{}
	for _, row := range must(s.founder.Query(s.t.Context(), `SELECT name, args, id, outcome, caller || id FROM decisions ORDER BY turn`)).Rows {
		statement, outcome, call := statements[row[0].Text()], row[3].Text(), row[4].Text()
		if outcome == "undone" {
			statement = statements["deliver"]
		}
		if _, err := db.Exec(statement, row[1].Text(), row[2].Text()); (err != nil) != (outcome == "refused") || isConfirmed[call] != (outcome == "undone") {
			s.t.Errorf("the decision %v does not fit a serial run, which gives %v", row, err)
		}
		isConfirmed[call] = outcome == "confirmed"
	}
	var tables string
	must(0, db.QueryRow(tablesAsText).Scan(&tables))
	return tables
}

const tablesAsText = `SELECT free || ' ' || coalesce((SELECT group_concat(task || ':' || call ORDER BY task) FROM holders), '') FROM stock`

func playSaga(t *testing.T, seed uint64) {
	const stock = 20
	secondDir := t.TempDir()
	s := &saga{r: rand.New(rand.NewPCG(seed, 4)), town: foundTown(t, examples.Decisions+grabbing, "north", must(tidewatch.DeviceKey(secondDir)))}
	must(s.founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "lead", Scope: "south"}))
	s.founders = []*device{s.founder, s.add(secondDir, tidewatch.Options{})}
	s.workers, s.fickle = []*device{s.desk, s.office, s.enrol(s.lead, "volunteer")}, s.enrol(s.carla, "volunteer")
	s.appoint(s.lead, s.desk, s.office)
	s.want("confirmed", s.carla, "deliver", args{"item": "water", "n": stock})
	s.calm()
	l := &ledger{first: map[string]string{}}
	go l.watch(t, s.vera.DB)
	go l.watch(t, s.sam.DB)

	steps := []func(){s.splitAtRandom, s.heal, s.migrateApart, s.meddle, s.applyConflicts, s.repeatOnAnHeir, s.cutOrWithdraw, s.endAWorker, s.restoreOnce, s.handOver}
	for range 14 {
		pick(s.r, steps...)()
		s.callSome()
	}
	s.calm()
	const waiting = `SELECT count(*) FROM answers WHERE state IN ('pending', 'undone')`
	s.eventually("every call is answered, or the appointer has an alert", func() bool { return s.rows(s.founder, waiting) == "[[0]]" || haltOn(s.lead) != "" })
	if haltOn(s.lead) != "" {
		s.appoint(s.lead, s.enrol(s.lead, "volunteer"), s.enrol(s.lead, "volunteer"))
	}
	s.await(s.founder, "[[0]]", waiting)
	s.calm()
	s.verify()
	s.await(s.founder, fmt.Sprintf("[[%q]]", s.runSerially()), tablesAsText)
	if broken := l.judge(stock); len(broken) > 0 {
		t.Error(broken)
	}
}

func TestNoFeatureChangesAnAnswerInRandomStories(t *testing.T) {
	for seed := range uint64(long.Count(8, 1)) {
		fakeclock.Run(t, fmt.Sprint(seed), func(t *testing.T) { playSaga(t, seed) })
	}
}
