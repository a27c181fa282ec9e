package liar

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/check/wire"
)

// largestWindow is the most entries that a reader may let a feeder announce.
const largestWindow = 81_920

// SlowRead links under a member's key until ctx ends, asks for the replica's whole log
// in full forms, and passes none of it on. It reads so many bytes a second or, if
// that is 0, nothing once it has asked. It returns how many operations it asked for.
func SlowRead(ctx context.Context, key wire.Key, db wire.ID, target Target, rate int) (asked int) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		e := &slowReader{ctx: ctx, rate: rate}
		l, err := dialAs(ctx, key, db, target, e, nil)
		if err != nil {
			continue
		}
		for beating := true; beating; {
			_, err := l.stream.Write([]byte{0, 0})
			beating = err == nil && e.sleep(time.Second) && !l.hungUp()
		}
		l.host.Close()
		l.mu.Lock()
		asked += e.asked
		l.mu.Unlock()
	}
	return asked
}

// A slowReader is the reader of one link.
type slowReader struct {
	ctx   context.Context
	rate  int
	asked int
}

// ask pulls all the entries of a Have.
func (e *slowReader) ask(l *link, have wire.Reader) {
	n := int(have.Uint())
	l.send(wire.Buffer{tagPull}.Uint(1).Count(1).Count(e.asked).Count(n), wire.Buffer{tagCredit}.Uint(0).Uint(largestWindow))
	e.asked += n
}

// consume takes as long over a frame as the rate says.
func (e *slowReader) consume(size uint64) {
	if e.rate > 0 {
		e.sleep(time.Duration(size) * time.Second / time.Duration(e.rate))
	} else if e.asked > 0 {
		e.sleep(linkTimeout)
	}
}

func (e *slowReader) sleep(d time.Duration) bool {
	select {
	case <-e.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
