package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Stocked shelters have been deleted one by one, and are loaded again. So are their supplies, in one transaction.
func TestBugATransactionWithManyCausesIsRefused(t *testing.T) {
	knownbug.Expect(t, "many-causes-refused")
	w := newFloodTown(t, examples.Flood)
	w.emptiedOneByOne(900)
	w.exec(w.hq, loadShelters, 900)
	if _, err := w.hq.Exec(t.Context(), loadSupplies, 1); err != nil {
		t.Fatal(err)
	}
	w.want(`[[900 900]]`, `SELECT count(*), sum(quantity) FROM supplies`)
}
