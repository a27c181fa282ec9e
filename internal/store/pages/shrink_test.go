package pages

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestTheRoomOfALargeTableComesBackInParts(t *testing.T) {
	s := open(t, disktest.New())
	const rows = mostForgotten / 80 // of a hundred pages each
	full := commit(t, s, `CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) SELECT zeroblob(%d) FROM n`, rows, 100*Size)
	must(t, s.Checkpoint(full))
	full.Release()
	commit(t, s, `DROP TABLE t`).Release()
	for round := 0; round == 0 || s.IsSparse(); round++ {
		must(t, s.Tidy())
		if changed := len(s.writer.file.committed.frames); changed > mostForgotten || round == 10 {
			t.Fatalf("round %d changes %d pages", round, changed)
		}
		tidied := s.Publish()
		must(t, s.Checkpoint(tidied))
		tidied.Release()
	}
	if _, length := s.slots.extent(); length > 2*spareSlots {
		t.Errorf("the file still has %d slots", length)
	}
}
