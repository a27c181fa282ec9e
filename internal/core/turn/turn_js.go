package turn

import (
	"context"
	"slices"
	"syscall/js"
	"time"
)

// Slowness is about how many times longer work takes here than on a laptop's cores.
const Slowness = 8

const (
	// turnTime is the time until the next Yield that waits.
	turnTime = 8 * time.Millisecond
	// rightOfWay is how long a call holds up other work. A longer one may itself be waiting for that work.
	rightOfWay = 200 * time.Millisecond
)

// No lock guards these, since nothing is preempted.
var (
	end     time.Time         // of the present turn
	waiting []chan struct{}   // oldest first; one message is on its way to the bell while there are any
	bell    js.Value          // a message to this port begins the next turn, since a timer would be slowed in a hidden tab
	calls   []context.Context // each ends with its call's right of way
)

func init() {
	channel := js.Global().Get("MessageChannel").New()
	bell = channel.Get("port2")
	channel.Get("port1").Set("onmessage", js.FuncOf(func(js.Value, []js.Value) any {
		close(waiting[0])
		waiting, end = waiting[1:], time.Now().Add(turnTime)
		if len(waiting) > 0 {
			bell.Call("postMessage", nil)
		}
		return nil
	}))
}

// BeginCall gives a call that has just come a turn, and the right of way until it has answered.
func BeginCall() (answered func()) {
	call, answered := context.WithTimeout(context.Background(), rightOfWay)
	calls = append(slices.DeleteFunc(calls, func(c context.Context) bool { return c.Err() != nil }), call)
	end = time.Now().Add(turnTime)
	return answered
}

// Yield waits for another turn, if this one is over. The Worker hears its messages between turns.
func Yield() {
	if time.Until(end) > 0 {
		return
	}
	next := make(chan struct{})
	waiting = append(waiting, next)
	if len(waiting) == 1 {
		bell.Call("postMessage", nil)
	}
	<-next
}

// GiveWay waits for the calls that have come so far. It waits for no later one, so calls cannot starve its caller.
func GiveWay() {
	Yield()
	for _, call := range slices.Clone(calls) {
		<-call.Done()
	}
}
