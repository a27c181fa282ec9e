package tables

import (
	"fmt"
	"runtime"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

// allocationsOfDeletingAChain enters a list of linked rows so many times under the same keys, and deletes its head after each.
// It counts the bytes that the last delete allocates.
func allocationsOfDeletingAChain(t *testing.T, length int64, rounds int) uint64 {
	r := founded(t, `CREATE TABLE stops (id INTEGER PRIMARY KEY, after INTEGER REFERENCES stops ON DELETE CASCADE)`)
	var before, after runtime.MemStats
	for range rounds {
		var chain op.Rows
		var previous op.Value
		for id := range length {
			chain = append(chain, op.Change{Verb: op.Insert, Key: []op.Value{op.Int(id)}, Sets: []op.Set{{Column: 1, Value: previous}}})
			previous = op.Int(id)
		}
		r.write(founder, 1, chain)
		r.commit()
		r.expect(`SELECT count(*) FROM stops`, fmt.Sprint(length))
		runtime.ReadMemStats(&before)
		r.write(founder, 1, op.Rows{{Verb: op.Delete, Key: []op.Value{op.Int(0)}}})
		r.commit()
		runtime.ReadMemStats(&after)
		r.expect(`SELECT count(*) FROM stops`, "0")
	}
	return after.TotalAlloc - before.TotalAlloc
}

func TestDeletingAReenteredChainCostsInProportionToItsLength(t *testing.T) {
	short, long := allocationsOfDeletingAChain(t, 500, 3), allocationsOfDeletingAChain(t, 2000, 3)
	if long > 8*short {
		t.Errorf("the delete allocates %d bytes for 500 rows, and %d for 2,000", short, long)
	}
	t.Log(short, long)
}
