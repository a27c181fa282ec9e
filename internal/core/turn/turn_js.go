package turn

import (
	"syscall/js"
	"time"
)

// Slowness is about how many times longer work takes here than on a laptop's cores.
const Slowness = 8

const (
	// A turn is the time until the next Yield that waits. A call gets a longer one, so that it usually ends within its first.
	usualTurn = 8 * time.Millisecond
	callTurn  = 40 * time.Millisecond
	// overdue is how far a turn is overrun before YieldIfOverdue waits.
	overdue = 60 * time.Millisecond
)

// No lock guards these, since nothing is preempted.
var (
	end     time.Time       // of the present turn
	waiting []chan struct{} // oldest first; one message is on its way to the bell while there are any
	bell    js.Value        // a message to this port begins the next turn, since a timer would be slowed in a hidden tab
)

func init() {
	channel := js.Global().Get("MessageChannel").New()
	bell = channel.Get("port2")
	channel.Get("port1").Set("onmessage", js.FuncOf(func(js.Value, []js.Value) any {
		close(waiting[0])
		waiting, end = waiting[1:], time.Now().Add(usualTurn)
		if len(waiting) > 0 {
			bell.Call("postMessage", nil)
		}
		return nil
	}))
}

// BeginCall gives a turn to a call that has just come.
func BeginCall() { end = time.Now().Add(callTurn) }

// Yield waits for another turn, if this one is over. The Worker hears its messages between turns.
func Yield() { yieldBeyond(0) }

// YieldIfOverdue is Yield for a caller that a call may be waiting for.
func YieldIfOverdue() { yieldBeyond(overdue) }

func yieldBeyond(grace time.Duration) {
	if time.Since(end) < grace {
		return
	}
	next := make(chan struct{})
	waiting = append(waiting, next)
	if len(waiting) == 1 {
		bell.Call("postMessage", nil)
	}
	<-next
}
