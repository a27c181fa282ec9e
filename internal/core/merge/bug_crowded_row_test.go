package merge

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A liar has inserted one row thousands of times, each with another source. One more such insert must not read them all.
func TestBugOneInsertReadsAllOfACrowdedRow(t *testing.T) {
	knownbug.Expect(t, "crowded-row-slows-writes")
	w, row := &world{}, &Row{}
	insert := func(n int) {
		items := AppendExistence(nil, &op.RawChange{Verb: op.Insert, Source: uint64(n) << 32}, "", false)
		w.write(row, Stamp{Time: int64(n), Depth: uint32(n), Pos: bitmap.Pos(n)}, append(items, item(firstCounter, true, op.Int(1)))...)
	}
	const inserts, perChunk = 5000, 100
	for n := 1; n <= inserts; n++ {
		insert(n)
		if n%perChunk == 0 {
			must(t, row.Spill(w))
		}
	}
	must(t, row.Resolve(w, w))
	w.reads = 0
	insert(inserts + 1)
	must(t, row.Resolve(w, w))
	if w.reads > 3 {
		t.Errorf("read %d chunks, of %d", w.reads, len(w.chunks))
	}
}
