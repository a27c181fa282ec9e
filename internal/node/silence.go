package node

import (
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A silenceWatch notes when a device that follows some groups last had news of each, so that the mesh
// can look for a hub that has more. It reads no clock. The step's lock guards it, but for published.
type silenceWatch struct {
	// hasNews has the followed groups. One is true if another's write there has been saved since the last review.
	hasNews   map[string]bool
	newsAt    map[string]time.Time
	published atomic.Pointer[silence]
}

// A silence is the fields of those names in peering.Interest.
type silence struct {
	newsAt        time.Time
	hasEmptyGroup bool
}

func (w *silenceWatch) noteSaved(ops []ledger.Applied, self op.Key) {
	if len(w.hasNews) == 0 {
		return
	}
	for _, a := range ops {
		if hasNews, isFollowed := w.hasNews[a.Op.Partition]; isFollowed && !hasNews && a.Op.Author != self {
			w.hasNews[a.Op.Partition] = true
		}
	}
}

// review takes in the followed groups. Holds reports whether the log has anything of one.
func (w *silenceWatch) review(now time.Time, groups []string, holds func(group string) bool) {
	var s silence
	newsAt := make(map[string]time.Time, len(groups))
	for _, group := range groups {
		at, isKnown := w.newsAt[group]
		if !isKnown || w.hasNews[group] {
			at = now
		}
		newsAt[group] = at
		s = silence{earlier(s.newsAt, at), s.hasEmptyGroup || !holds(group)}
	}
	w.newsAt, w.hasNews = newsAt, make(map[string]bool, len(groups))
	for group := range newsAt {
		w.hasNews[group] = false
	}
	w.published.Store(&s)
}
