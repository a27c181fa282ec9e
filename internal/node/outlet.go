package node

import (
	"runtime"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/transport"
)

// An outgoing is a frame that the engine has made for a link.
type outgoing struct {
	link      *transport.Link
	frame     []byte
	isBacklog bool
}

// framesPerWriter is how many frames of one step are worth a goroutine of their own. They take a millisecond or two.
const framesPerWriter = 128

// An outlet writes a step's frames. A hub has hundreds in each, which other cores seal and write while the next step begins.
// The frames' bytes are the engine's, which must not take them back while the outlet is busy. Only the step's goroutine uses an outlet.
type outlet struct {
	frames  []outgoing // to be written; those of one link lie together
	writers sync.WaitGroup
	writing atomic.Int32 // how many of the writers have frames left
}

// add is for an outlet that is not busy.
func (o *outlet) add(out outgoing) { o.frames = append(o.frames, out) }

func (o *outlet) isBusy() bool { return o.writing.Load() > 0 }

func (o *outlet) wait() { o.writers.Wait() }

// write writes a few frames itself, and leaves many to other goroutines.
func (o *outlet) write() {
	if len(o.frames) >= framesPerWriter {
		o.writeInBackground()
		return
	}
	writeFrames(o.frames)
	o.frames = o.frames[:0]
}

// writeInBackground leaves a thread to the next step, and one to the saves and the readers.
func (o *outlet) writeInBackground() {
	each := max(framesPerWriter, len(o.frames)/max(runtime.GOMAXPROCS(0)-2, 1)+1)
	for rest := o.frames; len(rest) > 0; {
		count := min(each, len(rest))
		for count < len(rest) && rest[count].link == rest[count-1].link {
			count++
		}
		share := rest[:count]
		o.writing.Add(1)
		o.writers.Go(func() {
			writeFrames(share)
			o.writing.Add(-1)
		})
		rest = rest[count:]
	}
	o.frames = o.frames[:0]
}

func writeFrames(frames []outgoing) {
	for _, out := range frames {
		if out.isBacklog {
			out.link.SendBacklog(out.frame)
		} else {
			out.link.SendCopy(out.frame)
		}
	}
	clear(frames)
}
