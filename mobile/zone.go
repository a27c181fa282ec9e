package mobile

import (
	"fmt"
	"runtime"
	"time"
	_ "time/tzdata" // Not every phone has files of zones where Go looks for them.
)

// lacksZone is set on a phone until the app has named its time zone. Go takes a phone's local time to be UTC.
var lacksZone = runtime.GOOS == "android" || runtime.GOOS == "ios"

// SetTimeZone gives SQL's 'localtime' and 'utc' the rules of a zone, such as "Europe/Oslo". That is TimeZone.getDefault().getID()
// on Android, and TimeZone.current.identifier on iOS. On a phone, Open fails until it has been called.
// A fixed offset such as "GMT+05:30" will do too, and is the way out for a zone that is newer than this build.
// It sets the zone of the whole process, so call it while no replica is open.
func SetTimeZone(name string) error {
	zone, err := time.LoadLocation(name)
	for _, layout := range []string{"GMT-07:00", "GMT-0700"} { // Java and iOS spell a zone that has no name so.
		if t, notOffset := time.Parse(layout, name); notOffset == nil {
			_, offset := t.Zone()
			zone, err = time.FixedZone(name, offset), nil
		}
	}
	if err != nil || name == "" || name == "Local" {
		return badRequest(fmt.Sprintf("%.80q is not a time zone that this build knows; give a name such as Europe/Oslo, or the offset, as in GMT+05:30", name))
	}
	time.Local, lacksZone = zone, false
	return nil
}

// checkZone keeps a default such as date('now', 'localtime') from giving every device the wrong day.
func checkZone() error {
	if lacksZone {
		return badRequest("call SetTimeZone with the phone's time zone before Open")
	}
	return nil
}
