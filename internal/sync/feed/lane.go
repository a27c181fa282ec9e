package feed

import (
	"slices"
	"sort"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/ring"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A hub's live lists of one group are all the same, and each skips most of the history. A lane has that sequence once for all of them.
// A list that follows a lane looks at no other group's operations, remembers its entries as one span of the lane, and shares its records.

// A lane has the latest operations of the root and of some groups. Its items are numbered by their places.
//
// Invariant: it has every such operation from index from up to lanes.end, in order.
type lane struct {
	key     string
	groups  []string
	from    dag.Index
	last    dag.Index // of indexes, or zero
	indexes ring.Ring[dag.Index]
	found   uint64  // the last result of placeFrom
	lists   []*told // that may have a span of it
}

// laneReach is how far back in the history a lane goes: a minute at the peak rate.
const laneReach = 1 << 17

// lanes has the lanes that some list follows.
type lanes struct {
	all     []*lane
	byKey   map[string]*lane
	byGroup map[string][]*lane
	// records has a place for each of the latest operations, once two lists have shared a lane.
	records []laneRecord
	none    laneRecord // stands for every place until then
	end     dag.Index  // the last operation that they have been given
}

// extend gives the lanes the operations up to end.
func (s *lanes) extend(history dag.Reader, end dag.Index) {
	for ; s.end < end && len(s.all) > 0; s.end++ {
		followers := s.all
		if partition := history.PartitionOf(history.Entry(s.end + 1).Author); partition != schema.Root {
			followers = s.byGroup[partition]
		}
		for _, l := range followers {
			l.add(s.end + 1)
		}
	}
	s.end = max(s.end, end)
}

// add forgets the oldest operations a quarter at a time, since each list must then be told.
func (l *lane) add(i dag.Index) {
	l.indexes.Push(i)
	l.last = i
	if i-*l.indexes.Front() <= laneReach+laneReach/4 && l.indexes.Len() <= wire.UsualDistance+wire.UsualDistance/4 {
		return
	}
	kept := max(l.placeFrom(i-min(i, laneReach)), l.indexes.End()-min(l.indexes.End(), wire.UsualDistance))
	for _, t := range l.lists {
		t.spillBefore(kept)
	}
	l.from = *l.indexes.At(kept - 1) + 1
	l.indexes.DropBefore(kept)
}

// placeFrom is the place of the first operation at or after i, or the end. Parents are sought in descending order,
// so the search goes back from the last answer if it can, in strides that double.
func (l *lane) placeFrom(i dag.Index) uint64 {
	first, end := l.indexes.First(), l.indexes.End()
	if l.indexes.Has(l.found) && *l.indexes.At(l.found) >= i {
		end = l.found
	}
	low := end
	for stride := uint64(1); low > first && *l.indexes.At(low - 1) >= i; stride *= 2 {
		low, end = low-min(stride, low-first), low-1
	}
	l.found = low + uint64(sort.Search(int(end-low), func(n int) bool { return *l.indexes.At(low + uint64(n)) >= i }))
	return l.found
}

// join has a list follow the lane of some groups.
func (s *lanes) join(t *told, groups []string) {
	key := strings.Join(groups, "\x00")
	l := s.byKey[key]
	if l == nil {
		if s.byKey == nil {
			s.byKey, s.byGroup = map[string]*lane{}, map[string][]*lane{}
		}
		l = &lane{key: key, groups: groups, from: s.end + 1}
		s.all, s.byKey[key] = append(s.all, l), l
		for _, group := range groups {
			s.byGroup[group] = append(s.byGroup[group], l)
		}
	}
	l.lists, t.lane = append(l.lists, t), l
}

// leave is for a list that is ending, whether or not it follows a lane.
func (s *lanes) leave(t *told) {
	l := t.lane
	if l == nil {
		return
	}
	l.lists = without(l.lists, t)
	if len(l.lists) > 0 {
		return
	}
	l.indexes.Reset(0) // A record may go on pointing at the lane.
	s.all = without(s.all, l)
	delete(s.byKey, l.key)
	for _, group := range l.groups {
		if s.byGroup[group] = without(s.byGroup[group], l); len(s.byGroup[group]) == 0 {
			delete(s.byGroup, group)
		}
	}
}

func without[T comparable](items []T, item T) []T {
	return slices.DeleteFunc(items, func(other T) bool { return other == item })
}

// A way is how one scan goes through the history: along a lane from some place, or else through every operation.
type way struct {
	lane  *lane
	place uint64
}

// skipTo moves a cursor on to the next operation that may be listed, and reports whether there is one up to end.
func (w *way) skipTo(cursor *dag.Index, end dag.Index) bool {
	if w.lane == nil || *cursor > end {
		return *cursor <= end
	}
	indexes := &w.lane.indexes
	if indexes.Has(w.place) && *indexes.At(w.place) < *cursor {
		w.place++
	}
	*cursor = end + 1
	if indexes.Has(w.place) {
		*cursor = min(*cursor, *indexes.At(w.place))
	}
	return *cursor <= end
}

// add lists the operation to which skipTo has led.
func (w *way) add(t *told, i dag.Index) {
	if w.lane == nil {
		t.add(i)
	} else {
		t.addPlace(w.place)
	}
}

// A laneRecord is a record whose distances are counted along a lane. It outlasts the memo, so that readers who have fallen
// seconds behind cost a hub no more than those who keep up. A name in it may be as stale as if the record had been that long on its way.
type laneRecord struct {
	sharedRecord
	index dag.Index
	lane  *lane
}

const (
	// laneRecords is eight seconds' worth at the peak rate, in about 6 MB.
	laneRecords = 1 << 14
	// mostLaneRecordBytes is the size of the largest that is kept.
	mostLaneRecordBytes = 1 << 10
)

// suits reports whether a list's span has the operation at i and the same of its parents as the record gives as distances. It may have prev too.
// A prev is often a minute old, so the lists that began since would otherwise each have the record made again.
func (r *laneRecord) suits(t *told, i dag.Index) bool {
	first, last := *t.lane.indexes.At(t.span.place), *t.lane.indexes.At(t.span.place + t.span.count - 1)
	return r.index == i && r.lane == t.lane && r.lastNamed < first && first <= r.firstNear && i <= last
}

// laneRecord is record, for a list that has a span.
func (f *Feed) laneRecord(entry uint64, i dag.Index) (record []byte, catalog [32]byte, err error) {
	lanes, t := &f.source.lanes, &f.told
	if lanes.records == nil && len(t.lane.lists) > 1 {
		lanes.records = make([]laneRecord, laneRecords)
	}
	kept := &lanes.none
	if lanes.records != nil {
		kept = &lanes.records[i%laneRecords]
	}
	if kept.suits(t, i) {
		return kept.bytes, kept.catalog, nil
	}
	shared, err := f.encode(entry, i)
	made := laneRecord{shared, i, t.lane}
	suitsFewer := i == kept.index && t.lane == kept.lane && made.lastNamed > kept.lastNamed
	isWorthKeeping := len(t.lane.lists) > 1 && len(made.bytes) <= mostLaneRecordBytes && i >= kept.index && !suitsFewer
	if err == nil && isWorthKeeping && !made.reachesFurther && made.suits(t, i) {
		made.bytes = append(kept.bytes[:0], made.bytes...)
		*kept = made
	}
	return shared.bytes, shared.catalog, err
}
