package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

type keys []op.Key

func (k keys) Any(test func(op.Key) bool) bool { return slices.ContainsFunc(k, test) }

func listedBy(authors ...*ledgertest.Author) Arrival {
	var listers keys
	for _, a := range authors {
		listers = append(listers, a.Key())
	}
	return Arrival{Listers: listers}
}

// take admits an operation that may have to go straight to the log, and saves what is due.
func (f *fixture) take(v op.Verified, how Arrival) (err error) {
	f.Appending(func() { _, err = f.offer(v, how) })
	f.wantSaved(0, true)
	return err
}

// enrol has a coordinator enrol a volunteer.
func (f *fixture) enrol(by *ledgertest.Author, name any) *ledgertest.Author {
	f.t.Helper()
	volunteer, grant := by.Enrol(ledgertest.Signer("volunteer", name), "volunteer", "g")
	if err := f.take(grant, Arrival{}); err != nil {
		f.t.Fatal(err)
	}
	return volunteer
}

const bulkRows = 1000

func bulk() (rows op.Rows) {
	for i := range bulkRows {
		rows = append(rows, ledgertest.Report("g", fmt.Sprintf("%04d", i), 1)...)
	}
	return rows
}

// A flood is a thief's puppets, who take turns at writing large operations, while another coordinator writes too.
type flood struct {
	*fixture
	thief, honest *ledgertest.Author
	puppets       []*ledgertest.Author
	next          op.Verified
	rows          int // that have been admitted
}

func newFlood(t *testing.T) *flood {
	f := &flood{fixture: newFixture(t)}
	f.thief, f.honest = f.others[0], f.others[1]
	for i := range 4 {
		f.puppets = append(f.puppets, f.enrol(f.thief, i))
	}
	f.next = f.puppets[0].Next(bulk())
	return f
}

// offer offers the puppets' operations until one is paced, or that many have been admitted.
func (f *flood) offer(most int, how Arrival) {
	f.t.Helper()
	for range most {
		err := f.take(f.next, how)
		if errors.Is(err, ErrPaced) {
			return
		} else if err != nil {
			f.t.Fatal(err)
		}
		f.rows += bulkRows
		f.next = f.puppets[f.rows/bulkRows%len(f.puppets)].Next(bulk())
	}
}

// run floods for so many seconds, by links of the thief's own, of a puppet's and of a stranger's.
func (f *flood) run(seconds int) {
	stranger := &ledgertest.Author{Signer: ledgertest.Signer("stranger")}
	for range seconds {
		f.now = f.now.Add(time.Second)
		f.admit(f.honest.Next(report()))
		f.offer(20, listedBy(f.thief, f.puppets[0], stranger))
	}
}

func (f *flood) wantRows(about int) {
	f.t.Helper()
	if f.rows < about-2*bulkRows || f.rows > about+2*bulkRows {
		f.t.Fatalf("%d rows were admitted, want about %d", f.rows, about)
	}
}

func TestAThiefAndItsPuppetsHaveOneShare(t *testing.T) {
	f := newFlood(t)
	f.run(20)
	f.wantRows(limit.ShareBurst + 20*limit.LargeShare)

	enrolled := f.enrol(f.thief, "honest")
	if err := f.take(enrolled.Next(report()), listedBy(enrolled)); err != nil {
		t.Errorf("a small write under the same sponsor: %v", err)
	}
	if err := f.take(f.thief.Revoke(f.puppets[3]), listedBy(f.thief)); err != nil {
		t.Errorf("a revocation by the sponsor: %v", err)
	}
	if err := f.take(f.honest.Next(bulk()), listedBy(f.honest)); err != nil {
		t.Errorf("another sponsor's large write: %v", err)
	}
}

func TestWhatAnIndependentMemberListsIsTakenAndCounted(t *testing.T) {
	f := newFlood(t)
	f.admit(f.honest.Next(report()))
	f.offer(30, listedBy(f.thief, f.honest))
	f.wantRows(30 * bulkRows)
	f.rows = 0
	f.run(5)
	f.wantRows(5 * limit.LargeShare)
}

func TestNothingIsPacedOnceTheOthersHaveStoppedWriting(t *testing.T) {
	f := newFlood(t)
	f.run(1)
	f.rows, f.now = 0, f.now.Add(limit.WritingLately)
	f.offer(30, listedBy(f.thief))
	f.wantRows(30 * bulkRows)

	f.rows = 0
	f.NoteOwnWrite(f.now)
	f.offer(30, listedBy(f.thief))
	f.wantRows(int(limit.WritingLately.Seconds()) * limit.LargeShare) // what it earned in the lull
}

func TestRowsCountEvenIfTheyWereSkimmed(t *testing.T) {
	o, err := op.Skim(newFixture(t).others[0].Next(bulk()).Op().Encode())
	if err != nil || !o.Skimmed() {
		t.Fatalf("the rows were not left out: %v", err)
	}
	if work := workOf(o); work != bulkRows {
		t.Errorf("it counts for %d rows, want %d", work, bulkRows)
	}
}

func TestLongValuesCountByTheirBytes(t *testing.T) {
	const noteColumn, rowsWorth = 8, 100
	rows := report()
	rows[0].Sets = []op.Set{{Column: noteColumn, Value: op.Text(strings.Repeat("x", rowsWorth*limit.LargeRowBytes))}}
	if work := workOf(newFixture(t).others[0].Next(rows).Op()); work != rowsWorth {
		t.Errorf("it counts for %d rows, want %d", work, rowsWorth)
	}
}

func TestBarriersArePacedEvenWithoutAnAllowance(t *testing.T) {
	f := newFlood(t)
	lead, grant := f.founder.Enrol(ledgertest.Signer("lead"), "lead", "g")
	if err := f.take(grant, Arrival{}); err != nil {
		t.Fatal(err)
	}
	volunteer := f.enrol(lead, "the lead's")
	f.admit(f.honest.Next(report()))
	for range 20 {
		if err := f.take(lead.Next(bulk()), listedBy(lead)); err != nil {
			t.Fatalf("a bulk load: %v", err)
		}
	}
	for range limit.ShareBurst / limit.ActRows {
		if errors.Is(f.take(lead.Revoke(volunteer), listedBy(lead)), ErrPaced) {
			return
		}
	}
	t.Error("no revocation was paced")
}

func TestARoleWithNoAllowanceIsNotPaced(t *testing.T) {
	f := newFlood(t)
	f.admit(f.honest.Next(report()))
	for range 20 {
		if err := f.take(f.founder.Next(bulk()), listedBy(f.founder)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestASponsorPaysForRereadingOnlyItsOwnWrites(t *testing.T) {
	f := newFlood(t)
	save := func(v op.Verified) []Pos {
		if err := f.take(v, Arrival{}); err != nil {
			t.Fatal(err)
		}
		f.wantSaved(time.Second, true)
		return []Pos{f.log.Find(v.Op().ID)}
	}
	crowd := slices.Repeat(save(f.puppets[1].Next(report())), 2*limit.ShareBurst*limit.RereadsPerRow/limit.RereadSample)
	thiefs, honest := save(f.thief.Next(report())), save(f.honest.Next(report()))
	f.ChargeReread(f.now, slices.Concat(honest, thiefs), crowd)
	if err := f.take(f.honest.Next(report()), listedBy(f.honest)); err != nil {
		t.Errorf("a write by another sponsor: %v", err)
	}
	if err := f.take(f.thief.Next(report()), listedBy(f.thief)); !errors.Is(err, ErrPaced) {
		t.Errorf("a write by the sponsor that crowded the row: %v", err)
	}
}
