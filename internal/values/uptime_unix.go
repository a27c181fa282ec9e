//go:build linux || darwin

package values

import (
	"time"

	"golang.org/x/sys/unix"
)

// machineUptime reads erasure.Moment.Uptime. Go's monotonic clock will not do, since that stops while the machine sleeps.
func machineUptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(uptimeClock, &now) // A failure leaves zero, which means unknown.
	return time.Duration(now.Nano())
}
