package node

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// writeTogether queues some transactions in order, before the save that could take them all begins.
func (h *host) writeTogether(transactions []string) {
	errs := make(chan error)
	h.saver.Lock()
	h.saver.Queue.LeastTime = time.Minute // On a busy machine one would be too slow for the save, and run again after the others.
	for i, sql := range transactions {
		go func() {
			_, err := h.noteOnce("", sql)
			errs <- err
		}()
		h.eventually("the write is queued", func() bool { return h.saver.Queue.Len() == i+1 })
	}
	h.saver.Unlock()
	for range transactions {
		must(0, <-errs)
	}
}

func TestARowEnteredAgainBesideACascadeIsWholeOnceThatIsCancelled(t *testing.T) {
	const (
		schema = `CREATE ROLE clerk GRANTED BY founder;
			CREATE TABLE towns (id TEXT PRIMARY KEY);
			CREATE TABLE shelters (id TEXT PRIMARY KEY, town TEXT REFERENCES towns ON DELETE CASCADE);
			CREATE TABLE stock (id TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON DELETE CASCADE, n COUNTER);
			CREATE TABLE notes (stock TEXT PRIMARY KEY REFERENCES stock ON DELETE CASCADE);
			CREATE POLICY abandon ON towns USING (has_role('clerk'));
			CREATE POLICY close ON shelters USING (has_role('clerk'));
			CREATE POLICY keep ON stock USING (has_role('clerk'));`
		closeGym = `DELETE FROM shelters WHERE id = 'gym'`
		enter    = `INSERT INTO stock VALUES ('water', 'hall', 5)`
	)
	for name, transactions := range map[string][]string{
		"from the parent":       {closeGym, enter},
		"from the grandparent":  {`DELETE FROM towns`, enter},
		"after an update of it": {`UPDATE stock SET shelter = 'gym', n = n + 0`, closeGym, enter},
	} {
		t.Run(name, func(t *testing.T) {
			founder := foundWith(t, schema)
			for _, rows := range []string{
				`towns VALUES ('ely')`, `shelters VALUES ('gym', 'ely'), ('hall', NULL)`, `stock VALUES ('water', 'gym', 100)`, `notes VALUES ('water')`,
			} {
				must(founder.noteOnce("", "INSERT INTO "+rows))
			}
			clerk := founder.enrol()
			must(0, clerk.Pause())
			clerk.writeTogether(transactions)
			stock := func() string {
				query := sandbox.Statement{SQL: `SELECT n, (SELECT count(*) FROM notes) FROM stock`}
				return fmt.Sprint(must(clerk.Query(clerk.ctx(), Query{Statement: query})).Rows)
			}
			if got := stock(); got != "[[5 0]]" {
				t.Fatalf("while the cascade is live, the count and the notes are %s", got)
			}

			must(founder.noteOnce("", `DROP POLICY abandon ON towns`))
			dropped := must(founder.noteOnce("", `DROP POLICY close ON shelters`))
			must(0, clerk.Resume())
			must(clerk.Query(clerk.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT 1`}, After: []op.ID{*dropped.Op}}))
			if got := stock(); got != "[[105 1]]" {
				t.Errorf("once the cascade is cancelled, the count and the notes are %s", got)
			}
		})
	}
}

func TestTheRetryOfAFetchedWriteWaitsUntilThatShows(t *testing.T) {
	lost := foundHost(t)
	must(lost.noteOnce("once", `INSERT INTO notes VALUES ('a', NULL)`))
	backup := lost.backup()
	for range 20 {
		restored := must(lost.startOffline(disktest.New()))
		var importing sync.WaitGroup
		importing.Go(func() { restored.restore(backup) })
		for found := false; !found; {
			_, found, _ = restored.Answered(t.Context(), "once")
		}
		if shown := restored.shown.Position(); shown < lost.shown.Position() {
			t.Errorf("the retry was answered at position %d, before its write", shown)
		}
		importing.Wait()
		restored.Close()
	}
}
