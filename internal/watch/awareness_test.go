package watch

import (
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// The watch remembers far fewer operations here than their parents reach back. Its bounds must
// hold all the same, and must show without a search that nobody has seen an own write.
func TestAwarenessIsBoundedWhenParentsAreOld(t *testing.T) {
	const ops, unseenUntil = 400, 100
	random := rand.New(rand.NewPCG(1, 2))
	founder := ledgertest.Signer("founder")
	genesis := ledgertest.Genesis(examples.Flood, 1, founder)
	me, replica := ledgertest.Founder(founder, genesis), ledgertest.New(t, genesis)
	authors := []*ledgertest.Author{me}
	for name := range 5 {
		author, grant := me.Enrol(ledgertest.Signer(name), "coordinator", "*")
		authors = append(authors, author)
		replica.Add(grant)
	}
	first := replica.Log().Len() + 1
	var known []op.Verified // those that may be named as parents
	for n := range ops {
		author := authors[random.IntN(len(authors))]
		var parents []op.Verified
		if len(known) > 0 && random.IntN(3) == 0 {
			parents = append(parents, known[random.IntN(len(known))])
		}
		for count := 0; len(known) > 0 && n%7 == 0 && count < 20; count++ { // more than are looked at first
			parents = append(parents, known[random.IntN(len(known))])
		}
		written := author.Next(ledgertest.Shelter("a", "b"), parents...)
		if author != me || n >= unseenUntil {
			known = append(known, written)
		}
		replica.Add(written)
	}

	log, view := replica.Log().Snapshot(), replica.View()
	watch := newOverwriteWatch(founder.Key(), nil, insertFinder{})
	watch.awareness.remembered = 4
	truth := map[oplog.Pos]oplog.Pos{}
	for p, record := range log.Scan(first, log.Len()) {
		for _, parent := range record.Parents {
			truth[p] = max(truth[p], truth[parent])
		}
		if log.KeyOf(record.Author) == founder.Key() {
			truth[p] = p
		}
		if _, err := watch.scan(log, &view, p, p); err != nil {
			t.Fatal(err)
		}
		if len(watch.queue) == 0 {
			continue
		}
		got, oldest := watch.awareness.byAuthor.Get(int(record.Author)).awareness, watch.queue[0].stamp.Pos
		if got.least > truth[p] || got.most < truth[p] {
			t.Fatalf("the operation at %d has seen %d, which is not within %+v", p, truth[p], got)
		}
		if truth[p] == 0 && p < first+unseenUntil && got.most >= oldest {
			t.Fatalf("the operation at %d may have seen %d, though nobody has", p, got.most)
		}
	}
}
