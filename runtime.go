package tidewatch

import "tidewatch.example/tidewatch/internal/node/tuning"

// TuneRuntime gives the whole process the settings that the command serve runs with: it
// collects garbage sooner, unless GOGC is set, and on Linux lets timers be 2 ms late.
//
// A replica works without them. They save about a third of its memory, so they suit an app
// that does little else. Call it once, at the start.
func TuneRuntime() { tuning.Apply() }
