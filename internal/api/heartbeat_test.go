package api

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAClientThatAsksGetsHeartbeats(t *testing.T) {
	for accept, want := range map[string]string{"*/*": "1\n", "*/*; heartbeat=true": "\n1\n\n\n"} {
		synctest.Test(t, func(t *testing.T) {
			w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/v1/changes", nil)
			r.Header.Set("Accept", accept)
			out := newStream(w, jsonLines)
			stop := out.beat(r)
			time.Sleep(heartbeatGap + time.Second) // So long may the first line take, as when the tables go back to a mark.
			out.line(1)
			time.Sleep(2 * heartbeatGap)
			stop()
			if got := w.Body.String(); got != want {
				t.Errorf("with Accept: %s, the stream has %q, want %q", accept, got, want)
			}
		})
	}
}
