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

// An apiServer listens before the replica has opened, which takes
// minutes if the tables must be rebuilt, and answers catching_up until then.
type apiServer struct {
	*http.Server
	listener net.Listener // nil until listen has succeeded
	logger   *slog.Logger
	failed   chan error
	opened   chan struct{} // closed once api is set
	api      http.Handler
}

// openingWait is how long a call waits for the replica, so that a usual start refuses none.
const openingWait = time.Second

// newAPIServer makes a server whose streams end with ctx.
func newAPIServer(ctx context.Context, logger *slog.Logger) *apiServer {
	s := &apiServer{logger: logger, failed: make(chan error, 2), opened: make(chan struct{})}
	s.Server = &http.Server{
		Handler:           s,
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	return s
}

// listen starts to serve, unless the server does already.
func (s *apiServer) listen(addr string) (err error) {
	if s.listener != nil {
		return nil
	}
	s.listener, err = listenAlone(s.BaseContext(nil), addr, s.logger)
	if err == nil {
		go func() { s.failed <- s.Serve(s.listener) }()
	}
	return err
}

// listenForPages also serves on a free port of loopback, and returns that address.
func (s *apiServer) listenForPages() (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	go func() { s.failed <- s.Serve(l) }()
	return l.Addr().String(), nil
}

// open starts to pass calls on to the API.
func (s *apiServer) open(api http.Handler) {
	s.api = api
	close(s.opened)
}

func (s *apiServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	select {
	case <-s.opened:
	default:
		select {
		case <-s.opened:
		case <-time.After(openingWait):
			api.WriteError(w, &tidewatch.Error{Code: tidewatch.ErrCatchingUp, Message: "catching up: the replica is opening its folder, and may be rebuilding its tables"})
			return
		}
	}
	s.api.ServeHTTP(w, r)
}
