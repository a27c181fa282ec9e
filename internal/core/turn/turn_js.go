package turn

import (
	"syscall/js"
	"time"
)

// longestTurn is how long the goroutines run before the Worker hears its messages.
const longestTurn = 8 * time.Millisecond

// No lock guards these, since nothing is preempted.
var (
	began   time.Time     // when the goroutines' turn did
	resumed chan struct{} // closed when their next turn begins; nil unless some are waiting for that
	bell    = newBell()
)

// newBell returns a port on which a message begins the next turn. Unlike a timer, a message is not slowed in a hidden tab.
func newBell() js.Value {
	channel := js.Global().Get("MessageChannel").New()
	channel.Get("port1").Set("onmessage", js.FuncOf(func(js.Value, []js.Value) any {
		close(resumed)
		resumed, began = nil, time.Now()
		return nil
	}))
	return channel.Get("port2")
}

// Yield waits for the Worker to hear its messages, if the goroutines have had their turn.
func Yield() {
	if resumed == nil {
		if time.Since(began) < longestTurn {
			return
		}
		resumed = make(chan struct{})
		bell.Call("postMessage", nil)
	}
	<-resumed
}
