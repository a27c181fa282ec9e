package liar

import (
	"context"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// SlowRead links under a member's key until ctx ends, asks for the replica's whole log, and passes none of it on.
// Half of the keys ask for full forms. It reads so many bytes a second or, if that is 0, nothing once it has asked.
// It returns how many operations it asked for.
func SlowRead(ctx context.Context, key wire.Key, world *app.World, target Target, rate int) (asked int) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		r := &slowReader{ctx: ctx, rate: rate, full: key.Seed()[0]%2 == 0}
		l, err := dial(ctx, key, world, target, r)
		if err != nil {
			continue
		}
		for r.sleep(time.Second) && !l.hungUp() {
			if _, err := l.stream.Write([]byte{0, 0}); err != nil {
				break
			}
		}
		l.close()
		asked += int(r.asked.Load())
	}
	return asked
}

// A slowReader is the behaviour of one such link. It has nothing to list.
type slowReader struct {
	promptSender
	ctx   context.Context
	rate  int
	full  bool
	asked atomic.Int64
}

// react pulls every entry as soon as it is announced.
func (r *slowReader) react(l *link, tag byte, fields wire.Reader) {
	r.promptSender.react(l, tag, fields)
	if tag != tagEntries {
		return
	}
	fields.Uint() // the backlog
	count := int64(fields.Uint())
	first := r.asked.Add(count) - count
	pulls := wire.Buffer{tagPull}.Count(1).Int(first).Uint(uint64(count))
	if r.full {
		pulls = nil
		for entry := first; entry < first+count; entry++ {
			pulls = append(pulls, tagPullFull).Uint(uint64(entry))
		}
	}
	l.send(pulls, wire.Buffer{tagCredit}.Uint(0).Uint(0).Uint(largestWindow).Uint(1<<30).Uint(everyPush).Uint(0))
}

// consume takes as long over a frame as the rate says.
func (r *slowReader) consume(size uint64) {
	if r.rate > 0 {
		r.sleep(time.Duration(size) * time.Second / time.Duration(r.rate))
	} else if r.asked.Load() > 0 {
		r.sleep(linkTimeout)
	}
}

func (r *slowReader) sleep(d time.Duration) bool {
	select {
	case <-r.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
