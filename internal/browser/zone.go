//go:build js

package browser

import (
	"syscall/js"
	"time"
	_ "time/tzdata" // A Worker has no files of zones.
)

// useLocalZone gives SQL's 'localtime' and 'utc' the rules of the browser's time zone.
// By itself Go knows only the offset that the zone has at the start, which is all that a zone with no known name has.
func useLocalZone() {
	name := js.Global().Get("Intl").Call("DateTimeFormat").Call("resolvedOptions").Get("timeZone")
	if zone, err := time.LoadLocation(name.String()); err == nil {
		time.Local = zone
	}
}
