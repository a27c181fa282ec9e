package cli

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
)

// A door is the API's server. It listens before the replica has opened, which takes
// minutes if the tables must be rebuilt, and answers catching_up until then.
type door struct {
	*http.Server
	listener net.Listener // nil until listen has succeeded
	failed   chan error
	opened   chan struct{} // closed once api is set
	api      http.Handler
}

// doorWait is how long a call waits for the replica, so that a usual start refuses none.
const doorWait = time.Second

// newDoor makes a server whose streams end with ctx.
func newDoor(ctx context.Context, logger *slog.Logger) *door {
	d := &door{failed: make(chan error, 1), opened: make(chan struct{})}
	d.Server = &http.Server{
		Handler:           d,
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	return d
}

// listen starts to serve, unless the door does already.
func (d *door) listen(addr string) (err error) {
	if d.listener != nil {
		return nil
	}
	if d.listener, err = net.Listen("tcp", addr); err == nil {
		go func() { d.failed <- d.Serve(d.listener) }()
	}
	return err
}

func (d *door) open(api http.Handler) {
	d.api = api
	close(d.opened)
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	select {
	case <-d.opened:
	default:
		select {
		case <-d.opened:
		case <-time.After(doorWait):
			api.WriteError(w, &tidewatch.Error{Code: tidewatch.ErrCatchingUp, Message: "catching up: the replica is opening its folder, and may be rebuilding its tables"})
			return
		}
	}
	d.api.ServeHTTP(w, r)
}
