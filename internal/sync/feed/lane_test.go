package feed

import (
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/sync/dag"
)

// A modelList is a list on a lane, beside a plain account of all that it has been told.
type modelList struct {
	told
	cursor  dag.Index
	indexes []dag.Index
}

// scan lists all up to end, but for one operation in so many.
func (m *modelList) scan(random *rand.Rand, end dag.Index, skipsOneIn int) {
	for w := (way{m.lane, m.lane.placeFrom(m.cursor)}); w.skipTo(&m.cursor, end); m.cursor++ {
		if random.IntN(skipsOneIn) > 0 {
			w.add(&m.told, m.cursor)
			m.indexes = append(m.indexes, m.cursor)
		}
	}
}

func TestAListOnALaneForgetsOnlyWhatIsDone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all lanes
	steady, skipping, stuck := new(modelList), new(modelList), new(modelList)
	lists := []*modelList{steady, skipping, stuck}
	for _, m := range lists {
		all.join(&m.told, []string{"north"})
		m.cursor = 1
	}
	lane := steady.lane
	for end := dag.Index(1); end < 3*laneReach; end++ {
		if random.IntN(5) == 0 {
			lane.add(end)
		}
		if end%500 != 0 {
			continue
		}
		steady.scan(random, end, 1<<40)
		skipping.scan(random, end, 700)
		if end <= 10_000 {
			stuck.scan(random, end, 1<<40)
		}
		steady.noteDone(steady.end-min(steady.end, 100), 1<<16)
		skipping.noteDone(skipping.end-min(skipping.end, 1000), 1<<16)
		for _, m := range lists {
			for range 20 {
				entry := m.end - 1 - random.Uint64N(min(m.end, 3000))
				want, got := m.indexes[entry], m.indexOf(entry)
				if got != want && (got != 0 || entry >= m.done) {
					t.Fatalf("entry %d stands for %d, and not %d; those before %d are done", entry, got, want, m.done)
				}
				if run := m.runOf(want); got != 0 && (!run.has(want) || run.entryOf(want) != entry) {
					t.Fatalf("%d is in %+v, and not at entry %d", want, run, entry)
				}
				if entry > 0 && m.indexes[entry-1] < want-1 && m.runOf(want-1).count > 0 {
					t.Fatalf("%d was found, and never listed", want-1)
				}
			}
		}
	}
	if steady.runs.Len() > 0 || lane.indexes.Len() > laneReach/3 {
		t.Errorf("a list that skips nothing has %d runs, and its lane %d places", steady.runs.Len(), lane.indexes.Len())
	}
	for _, m := range lists {
		all.leave(&m.told)
	}
	if len(all.all)+len(all.byKey)+len(all.byGroup) > 0 {
		t.Errorf("a lane outlasts its lists: %+v", all)
	}
}
