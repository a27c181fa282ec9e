//go:build !linux && !darwin && !windows

package values

import "time"

// machineUptime is unknown here, as in a browser.
func machineUptime() time.Duration { return 0 }
