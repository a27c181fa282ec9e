package node

import (
	"maps"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
)

// A hearsayWait puts off the search for operations that only others have named, while the lists keep bringing operations. It reads no clock.
//
// In a network that is a few seconds behind, every replica hears of operations that are on their way. A search asks every
// link, and each answer may take wire.AncestorsBytes. Between a hub and its thousands of phones, that would put the network further behind.
type hearsayWait struct {
	// wantedAt is when each operation of the last round was first wanted.
	wantedAt map[op.ID]time.Time
	// length is the history's in the last round, and grewAt is when a round last found it changed.
	length history.Index
	grewAt time.Time
}

// hearsayPatience is the longest that a search is put off.
const hearsayPatience = 2 * limit.CatchUpPatience

// putOff takes out of told what may yet come by a list. The history has that length now.
func (w *hearsayWait) putOff(now time.Time, length history.Index, told map[op.ID]string) {
	if length != w.length {
		w.length, w.grewAt = length, now
	}
	before := w.wantedAt
	w.wantedAt = make(map[op.ID]time.Time, len(told))
	for id := range told {
		since, isKnown := before[id]
		if !isKnown {
			since = now
		}
		w.wantedAt[id] = since
	}
	if now.Sub(w.grewAt) < limit.BehindAfter {
		maps.DeleteFunc(told, func(id op.ID, _ string) bool { return now.Sub(w.wantedAt[id]) < hearsayPatience })
	}
}
