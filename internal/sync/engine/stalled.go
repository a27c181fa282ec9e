package engine

import "time"

// sendStalled tells a reader that gives no credit how far behind it has fallen.
func (l *link) sendStalled(now time.Time) {
	stalled, again := l.feed.Stalled(now)
	if stalled != nil {
		l.out.set(stalled.Append(l.feed.AppendHeads(l.out.bytes)))
	} else if !again.IsZero() {
		l.engine.wakeBy(again)
	}
}
