package api

import (
	"context"
	"mime"
	"net/http"
	"sync"
	"time"
)

// heartbeatGap is a third of the silence after which the TypeScript client gives a connection up.
const heartbeatGap = 10 * time.Second

// beat sends an empty line now and then, so that the client can tell an idle stream from a dead connection. That begins a stream whose first
// line is slow to come, as when the tables must go back to a mark. A failure then takes the stream's own form, and not a status.
// Only a client that asks gets the lines. It asks in Accept, which a page may send to any build with no further leave.
// The handler must call stop before it returns.
func (s *stream) beat(r *http.Request) (stop func()) {
	if !wantsHeartbeat(r) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(r.Context())
	var beating sync.WaitGroup
	beating.Go(func() {
		for ticks := time.Tick(heartbeatGap); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			s.Write([]byte("\n")) // A failure ends the request's context.
		}
	})
	s.stopBeating = func() {
		cancel()
		beating.Wait()
	}
	return s.stopBeating
}

// HeartbeatAccept is the Accept header of a client that asks for heartbeats.
const HeartbeatAccept = "*/*; heartbeat=true"

func wantsHeartbeat(r *http.Request) bool {
	_, params, _ := mime.ParseMediaType(r.Header.Get("Accept"))
	return params["heartbeat"] == "true"
}
