package tidewatch_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// sameRecountPair returns two devices that both hold a supply of 40.
func sameRecountPair(t *testing.T) (counter, adder *tidewatch.DB) {
	const schema = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE supplies (item TEXT PRIMARY KEY, quantity COUNTER, note TEXT);
		CREATE POLICY p ON supplies USING (has_role('member'));`
	dir := t.TempDir()
	id := must(tidewatch.Init(dir, schema))
	counter = must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	adder = must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: id, Offline: true}))
	t.Cleanup(func() { counter.Close(); adder.Close() })
	must(counter.Grant(t.Context(), tidewatch.Grant{Key: adder.Key(), Role: "member", Scope: "*"}))
	must(counter.Exec(t.Context(), `INSERT INTO supplies VALUES ('cots', 40, '')`))
	carry(t, counter, adder)
	must(0, adder.Ready(t.Context()))
	return counter, adder
}

// docs/guarantees.md says of a recount to 40 and a concurrent addition of 4: "44 if the addition is later by
// the clock, else 40". A recount that confirms what the device holds writes nothing, so the earlier addition
// stays, and the shelf that somebody has just counted shows 44. The control counts 41.
func TestBugARecountThatConfirmsTheValueLosesToAnEarlierAddition(t *testing.T) {
	knownbug.Expect(t, "same-recount")
	for _, counted := range []int{41, 40} {
		t.Run(fmt.Sprint(counted), func(t *testing.T) {
			counter, adder := sameRecountPair(t)
			must(adder.Exec(t.Context(), `UPDATE supplies SET quantity = quantity + 4`))
			time.Sleep(5 * time.Millisecond)
			must(counter.Exec(t.Context(), `UPDATE supplies SET quantity = ?`, counted))
			carry(t, adder, counter)
			wantRows(t, fmt.Sprintf("[[%d]]", counted), must(counter.Query(t.Context(), `SELECT quantity FROM supplies`)))
		})
	}
}

// Here the addition arrives while the recount's transaction is open. The transaction's operation descends
// from it, and "an honest write always beats those that its author had seen". Yet a read straight after the
// commit, on the writer's own device, shows 44 where the transaction set 40.
func TestBugARecountIsLeftOutOfATransactionThatDescendsFromAnAddition(t *testing.T) {
	knownbug.Expect(t, "same-recount")
	for _, counted := range []int{41, 40} {
		t.Run(fmt.Sprint(counted), func(t *testing.T) {
			counter, adder := sameRecountPair(t)
			must(adder.Exec(t.Context(), `UPDATE supplies SET quantity = quantity + 4`))
			tx := must(counter.Begin(t.Context()))
			must(tx.Exec(t.Context(), `UPDATE supplies SET quantity = ?, note = 'counted'`, counted))
			carry(t, adder, counter)
			must(tx.Commit())
			wantRows(t, fmt.Sprintf(`[[%d "counted"]]`, counted), must(counter.Query(t.Context(), `SELECT quantity, note FROM supplies`)))
		})
	}
}
