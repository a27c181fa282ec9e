package engine

import (
	"time"

	"tidewatch.example/tidewatch/internal/sync/wire"
)

// sendStalled tells a reader that gives no credit how far behind it has fallen.
func (l *link) sendStalled(now time.Time) {
	stalled, again := l.feed.Stalled(now)
	if stalled != nil {
		l.out.set(stalled.Extension().Append(l.out.bytes))
	} else if !again.IsZero() {
		l.engine.wakeBy(again)
	}
}

// onExtension ignores the messages of later builds.
func (l *link) onExtension(m *wire.Extension) {
	if hint := m.Hint(); hint != nil {
		l.source.OnHint(hint)
	} else if stalled, is := m.Stalled(); is {
		l.list.OnStalled(stalled)
	} else if keepers, is := m.Keepers(); is {
		l.onKeepers(keepers)
	} else if inquiry, is := m.Inquiry(); is {
		l.onFollow(inquiry.Scope, true)
	} else if unwanted, is := m.Unwanted(); is {
		l.feed.OnUnwanted(unwanted)
	}
}
