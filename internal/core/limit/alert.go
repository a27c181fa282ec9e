package limit

import "time"

// What people are told of. None of these changes what a replica does.
const (
	Alerts         = 20               // of each kind, in one report
	TopWriters     = 5                // named in the status
	RecentSpending = time.Minute      // a key's recent spending covers one to two of these
	HeavySpending  = 64_000_000       // recently written bytes at which a key is pointed out, whatever its role
	HeavyGranting  = 500              // recent grants at which a key is pointed out
	HeavyCarrying  = 100              // cancelled operations brought in, at which a key is pointed out
	QuickAlerts    = 200              // keys that have written, up to which each status has a fresh report
	AlertGap       = 10 * time.Second // between two reports on more. Those for the log are up to six times as far apart
)
