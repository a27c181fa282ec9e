package sqldriver

import (
	"runtime"
	"strings"
)

const advice = "use Begin, or keep one Conn from BEGIN to COMMIT"

var (
	errLeftOpen  = badRequest("a call on the pool cannot leave a transaction open, so the transaction has been rolled back; " + advice)
	errAbandoned = badRequest("a transaction was left open on a pooled connection, and has been rolled back; this statement did not run; " + advice)
)

// callerKeepsConn reports whether the present call has come through a sql.Conn or a sql.Tx. After any other, the connection
// goes back to the pool. Package database/sql tells a driver that only once the call has returned, which is too late to
// fail it, and a later statement may be anyone's. So this looks for those two public types among the callers.
func callerKeepsConn() bool {
	var counters [64]uintptr
	frames := runtime.CallersFrames(counters[:runtime.Callers(1, counters[:])])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if strings.HasPrefix(frame.Function, "database/sql.(*Conn).") || strings.HasPrefix(frame.Function, "database/sql.(*Tx).") {
			return true
		}
	}
	return false
}
