//go:build !js

package values

import "time"

// siteTime is unknown outside a browser.
func siteTime() time.Time { return time.Time{} }
