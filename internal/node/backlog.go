package node

import (
	"context"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A backlogWatch tells when a backlog from peers is running out. A backlog gathers before it is
// saved, and again before it is shown, since large batches are cheaper. Its end has nothing to wait for.
type backlogWatch struct {
	longAt time.Time // when many operations were last listed and missing
}

// isEnding takes in how many operations are listed and missing now.
func (w *backlogWatch) isEnding(now time.Time, missing int) bool {
	if missing > limit.BulkShowOps {
		w.longAt = now
		return false
	}
	return now.Sub(w.longAt) < limit.ShowGap
}

// A flushPacer spaces out the change streams' questions to the tables while the replica is behind. Each costs
// about the same however much has come, and in a backlog nearly every save raises one.
type flushPacer struct{ last atomic.Pointer[time.Time] }

// await adds at most an eighth to the replica's lag. A stream asks two questions in a row at most.
func (p *flushPacer) await(life context.Context, lag func() time.Duration) {
	const lagPerRest, longestRest, poll = 8, 2 * time.Second, 100 * time.Millisecond
	if last := p.last.Load(); last != nil {
		for time.Since(*last) < min(lag()/lagPerRest, longestRest) && sleep(life, poll) {
		}
	}
	p.last.Store(new(time.Now()))
}
