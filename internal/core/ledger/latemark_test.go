package ledger_test

import (
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// readsForALateMark counts the calls of the disk with which a ledger brings a policy change into force in the north, where the change
// has missed one write. The south has so many operations, all of which the change has seen.
func readsForALateMark(t *testing.T, inSouth int) int64 {
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	ops := []op.Verified{genesis}
	enrol := func(name, group string) *ledgertest.Author {
		member, grant := founder.Enrol(ledgertest.Signer(name), "volunteer", group)
		member.Partition, ops = group, append(ops, grant)
		return member
	}
	sam, vera, nils := enrol("sam", "south"), enrol("vera", "north"), enrol("nils", "north")
	for range inSouth {
		ops = append(ops, sam.Next(op.Merge{}))
	}
	marked, missed := vera.Next(op.Merge{}), nils.Next(op.Merge{})
	theirs := ledgertest.New(t, append(ops, marked)...)
	change := theirs.Do(founder.Signer, op.Schema{Text: "DROP POLICY report ON reports"})

	l, fs := coldLedger(t, ledgertest.New(t, append(ops, missed, change)...))
	var reads atomic.Int64
	fs.SetHook(func(disktest.Call) error {
		reads.Add(1)
		return nil
	})
	parents, _ := l.Resolve(marked.Op())
	valid := must(l.Check(marked, parents))
	if _, forecast := l.ForeseeWithin(0, valid); forecast != nil {
		speculation := l.Speculate(forecast)
		must(speculation.Run(t.Context()))
		l.Offer(speculation)
	}
	l.Append(valid)
	return reads.Load()
}

func TestALateMarkCostsOnlyWhatItsPolicyChangeHasMissed(t *testing.T) {
	if few, many := readsForALateMark(t, 500), readsForALateMark(t, 10_000); many > 3*few {
		t.Errorf("it calls the disk %d times with 500 operations in another group, and %d times with 10,000", few, many)
	}
}
