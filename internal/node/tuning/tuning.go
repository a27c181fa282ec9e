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

// Apply makes the settings. GOGC and GOMAXPROCS, if they are set, still hold.
func Apply() { once.Do(apply) }

var once sync.Once

func apply() {
	isApplied.Store(true)
	loosenTimers()
	MachineLoad() // The first figure is since the machine started.
	tunesGarbage := os.Getenv("GOGC") == ""
	if tunesGarbage {
		debug.SetGCPercent(leastGCPercent)
	}
	tunesThreads := os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > 1
	go govern(tunesThreads, tunesGarbage)
}
