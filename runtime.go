package tidewatch

import "tidewatch.example/tidewatch/internal/node/tuning"

// TuneRuntime gives the whole process the settings that the command serve runs with. It
// collects garbage sooner, unless GOGC is set. It takes further threads only while it keeps
// them busy, unless GOMAXPROCS is set. On Linux it lets timers be 2 ms late, and takes the
// virtual interval timer and SIGVTALRM for itself.
//
// A replica works without them. They save about a third of its memory, and some delay on a
// busy machine, so they suit an app that does little else. Call it once, at the start.
//
// At 12 million operations a replica took 188 MB with them, and 240 without. They are off unless asked for, since
// they also govern the app's own goroutines and garbage. See journal/what-is-left-of-the-cost.md and
// journal/step-and-threads.md.
func TuneRuntime() { tuning.Apply() }
