package values

import (
	"crypto/rand"
	"strings"
	"syscall/js"
	"time"

	"tidewatch.example/tidewatch/internal/browser/jsval"
)

// siteTime asks the site that served this code for the time. It returns zero if the site gives none.
func siteTime() time.Time {
	location := js.Global().Get("location")
	if !location.Truthy() {
		return time.Time{}
	}
	url := location.Get("origin").String()
	if path := location.Get("pathname").String(); strings.HasPrefix(path, "/") { // A blob's is no path.
		url += path
	}
	request, err := jsval.Try(func() js.Value {
		patience := js.Global().Get("AbortSignal").Call("timeout", answerTime.Milliseconds())
		// The query keeps any cache on the way from giving an old answer.
		return js.Global().Call("fetch", url+"?"+rand.Text(), map[string]any{"method": "HEAD", "cache": "no-store", "redirect": "error", "signal": patience})
	})
	if err != nil {
		return time.Time{}
	}
	response, err := jsval.Await(request)
	if err != nil {
		return time.Time{}
	}
	date, _ := time.Parse(time.RFC1123, response.Get("headers").Call("get", "Date").String())
	return date
}
