// Package tuning fits the Go runtime to a process that does little but run a replica.
//
// The settings are the whole process's, so nothing applies them unasked but the command
// serve. An app that embeds a replica can choose them too.
package tuning

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// gcPercent is how much garbage may gather, as a percentage of the live heap. Go's own
// 100 saves a few percent of the processor, and takes a third more memory.
const gcPercent = 40

// Apply makes the settings. GOGC and GOMAXPROCS, if they are set, still hold.
func Apply() { once.Do(apply) }

var once sync.Once

func apply() {
	loosenTimers()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > 1 {
		go governThreads()
	}
}
