package story

import (
	"io"
	"sync/atomic"
	"time"
)

// A line carries bytes at full speed, until it is slowed or broken.
type line struct {
	bytesPerSecond atomic.Int64 // or 0 for no limit
	isBroken       atomic.Bool
}

// carry copies until either end fails, or the line is broken.
func (l *line) carry(to io.Writer, from io.Reader) {
	packet := make([]byte, 4096)
	for {
		n, err := from.Read(packet)
		if rate := l.bytesPerSecond.Load(); rate > 0 {
			time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		}
		if l.isBroken.Load() {
			return
		}
		if _, unsent := to.Write(packet[:n]); unsent != nil || err != nil {
			return
		}
	}
}
