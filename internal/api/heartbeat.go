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

// beat sends an empty line now and then, once the stream has begun, so that the client can tell an idle stream from a dead connection.
// Only a client that asks gets the lines. It asks in Accept, which a page may send to any build with no further leave.
// The handler must call stop before it returns.
func (s *stream) beat(r *http.Request) (stop func()) {
	if _, params, _ := mime.ParseMediaType(r.Header.Get("Accept")); params["heartbeat"] != "true" {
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
			if s.begun.Load() {
				s.Write([]byte("\n")) // A failure ends the request's context.
			}
		}
	})
	return func() {
		cancel()
		beating.Wait()
	}
}
