//go:build unix

package pages

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A halt can fall between two of the allocator's stores, in a call that the driver does not know to have been cut short.
func TestNothingEntersSQLiteAfterAHalt(t *testing.T) {
	s := open(t, disktest.New())
	snap := commit(t, s, "%s", fill(100))
	defer snap.Release()
	before := s.slots.inUse()
	c := connect(t, s)
	must(t, c.Attach(snap))
	must(t, c.Exec("PRAGMA cache_size=10; BEGIN; UPDATE t SET pad = zeroblob(200000)"))
	stmt, _, err := c.Prepare("SELECT ?")
	must(t, err)
	must(t, stmt.BindText(1, "freed by the call that is halted"))

	h := c.file.halter
	if c.Guard(t.Context(), func() { h.halt(h.watch); _ = stmt.ClearBindings() }) == nil {
		t.Fatal("the call was not halted")
	}
	// Any of SQLite's code would now fault, and so end the test.
	protect(h.memory, true)
	if c.Guard(t.Context(), func() { t.Error("work ran after the halt") }) == nil {
		t.Error("the halt was forgotten")
	}
	must(t, c.Close())
	if after := s.slots.inUse(); after != before {
		t.Errorf("%d slots and references are in use, and were %d", after, before)
	}
}
