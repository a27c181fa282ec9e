// Package api serves a replica over HTTP, as docs/api.md describes. It adds
// nothing to the root package but JSON, id prefixes and access control.
package api

import (
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/console"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// Config says who may call.
type Config struct {
	Token string
	// Hosts is the names that clients may reach the API by, besides localhost
	// and IP addresses.
	Hosts  []string
	Logger *slog.Logger
	// Crowded, if set, is called when a query starts while two others are running.
	Crowded func()
}

type server struct {
	Config
	db      *tidewatch.DB
	mux     *http.ServeMux
	queries atomic.Int32 // running
	logins  logins
}

// A handler that has not begun its answer returns its error.
type handler func(http.ResponseWriter, *http.Request) error

type route struct {
	pattern string
	handle  handler
}

// New returns the API of db.
func New(db *tidewatch.DB, c Config) http.Handler {
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	s := &server{Config: c, db: db, mux: http.NewServeMux()}
	for _, r := range s.routes() {
		s.mux.Handle(r.pattern, s.answering(s.authorized(r.handle)))
	}
	for _, r := range s.openRoutes() {
		s.mux.Handle(r.pattern, s.answering(r.handle))
	}
	return s.answering(s.guarded)
}

// Patterns lists every route that the server has, for a check against docs/openapi.yaml.
func Patterns() (patterns []string) {
	s := new(server)
	for _, r := range slices.Concat(s.routes(), s.openRoutes()) {
		patterns = append(patterns, r.pattern)
	}
	return patterns
}

// openRoutes need no token.
func (s *server) openRoutes() []route {
	return []route{
		{"GET /readyz", s.readyz},
		{"GET /metrics", plain(metricsHandler(s.db).ServeHTTP)},
		{"POST /login", call(s.login)},
		{"GET " + console.Path, plain(console.Handler().ServeHTTP)},
		{"GET /{$}", plain(http.RedirectHandler(console.Path, http.StatusFound).ServeHTTP)},
	}
}

func (s *server) routes() []route {
	return []route{
		{"POST /v1/execute", call(s.execute)},
		{"POST /v1/query", call(s.query)},
		{"POST /v1/subscribe", s.subscribe},
		{"GET /v1/changes", s.changes},

		{"POST /v1/grants", call(s.grant)},
		{"POST /v1/invites", call(s.invite)},
		{"POST /v1/join", call(s.join)},
		{"POST /v1/revocations", call(s.revoke)},
		{"DELETE /v1/revocations/{op}", get(s.withdraw)},
		{"GET /v1/schema", get(s.schema)},
		{"POST /v1/schema", call(s.migrate)},
		{"GET /v1/catalog", get(s.catalog)},
		{"POST /v1/proposals", call(s.propose)},
		{"POST /v1/proposals/submit", call(s.submit)},

		{"GET /v1/ops/{op}", get(s.op)},
		{"GET /v1/ops/{op}/explain", get(s.explain)},
		{"GET /v1/log", get(s.log)},
		{"GET /v1/history", get(s.history)},
		{"GET /v1/holdings", get(s.holdings)},
		{"POST /v1/export", s.export},
		{"POST /v1/import", s.importFile},
		{"POST /v1/verify", s.verify},

		{"GET /v1/status", get(s.status)},
		{"POST /v1/peers", call(s.addPeer)},
		{"DELETE /v1/peers/{key}", get(s.dropPeer)},
		{"POST /v1/logins", get(s.newLogin)},

		{"/debug/pprof/", plain(pprof.Index)},
		{"/debug/pprof/profile", plain(pprof.Profile)},
		{"/debug/pprof/symbol", plain(pprof.Symbol)},
		{"/debug/pprof/trace", plain(pprof.Trace)},
		{"/", noSuchCall},
	}
}

// guarded keeps other people's web pages out. One that calls directly sends
// its own Origin, and one that rebinds its name to this address sends that
// name as the Host.
func (s *server) guarded(w http.ResponseWriter, r *http.Request) error {
	if !s.knownHost(r.Host) {
		return errorf(tidewatch.ErrForbidden, "the API is not served under the name %q; use its address, or allow the name with --api-host", r.Host)
	}
	if origin := r.Header.Get("Origin"); origin != "" {
		if u, err := url.Parse(origin); err != nil || !strings.EqualFold(u.Host, r.Host) {
			return errorf(tidewatch.ErrForbidden, "pages from %q may not call the API", origin)
		}
	}
	s.mux.ServeHTTP(w, r)
	return nil
}

func (s *server) knownHost(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return true
	}
	same := func(name string) bool { return strings.EqualFold(name, host) }
	return same("localhost") || slices.ContainsFunc(s.Hosts, same)
}

func (s *server) authorized(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		if token == "" || !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(token), []byte(s.Token)) != 1 {
			w.Header().Set("WWW-Authenticate", "Bearer")
			return errorf(tidewatch.ErrUnauthorized, "send the header Authorization: Bearer TOKEN, with the token in the replica's api-token file")
		}
		return next(w, r)
	}
}

func (s *server) answering(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := stopping(r, h(w, r)); err != nil {
			if code := failure(err).Error.Code; code == tidewatch.ErrInternal {
				s.Logger.Error("a call failed", "method", r.Method, "path", r.URL.Path, "error", err)
			}
			WriteError(w, err)
		}
	}
}

// stopping corrects the error of a call whose context has ended. If the client is
// still there to hear it, the server is shutting down, and a retry may work.
func stopping(r *http.Request, err error) error {
	if r.Context().Err() != nil && errors.Is(err, tidewatch.ErrTimeout) {
		return &tidewatch.Error{Code: tidewatch.ErrClosed}
	}
	return err
}

// call adapts a function from a JSON body to a JSON answer.
func call[In any](f func(*http.Request, In) (any, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var in In
		if err := decode(w, r, &in); err != nil {
			return err
		}
		return get(func(r *http.Request) (any, error) { return f(r, in) })(w, r)
	}
}

// get is call without a body.
func get(f func(*http.Request) (any, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		out, err := f(r)
		if err == nil {
			writeJSON(w, http.StatusOK, out)
		}
		return err
	}
}

func plain(h http.HandlerFunc) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		h(w, r)
		return nil
	}
}

func noSuchCall(_ http.ResponseWriter, r *http.Request) error {
	return errorf(tidewatch.ErrNotFound, "there is no call %s %s", r.Method, r.URL.Path)
}

// decode reads a body. It refuses unknown fields: a misspelt "dry_run" must
// not revoke anyone. No body is the same as {}.
func decode(w http.ResponseWriter, r *http.Request, into any) error {
	d := json.NewDecoder(http.MaxBytesReader(w, r.Body, limit.RequestBytes))
	d.DisallowUnknownFields()
	err := d.Decode(into)
	if err == nil {
		if _, err = d.Token(); err == nil {
			err = errors.New("more follows the first value")
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return errorf(tidewatch.ErrTooLarge, "a request may have %d bytes", limit.RequestBytes)
	}
	return badRequest("reading the request's JSON: %v", err)
}

func writeJSON(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(v) // fails only if the client has gone
}

var statuses = map[tidewatch.Code]int{
	tidewatch.ErrSyntax:        http.StatusBadRequest,
	tidewatch.ErrBadRequest:    http.StatusBadRequest,
	tidewatch.ErrUnauthorized:  http.StatusUnauthorized,
	tidewatch.ErrForbidden:     http.StatusForbidden,
	tidewatch.ErrNotFound:      http.StatusNotFound,
	tidewatch.ErrConstraint:    http.StatusConflict,
	tidewatch.ErrTooLarge:      http.StatusRequestEntityTooLarge,
	tidewatch.ErrCatchingUp:    http.StatusServiceUnavailable,
	tidewatch.ErrOverloaded:    http.StatusServiceUnavailable,
	tidewatch.ErrTimeout:       http.StatusServiceUnavailable,
	tidewatch.ErrDiskFull:      http.StatusInsufficientStorage,
	tidewatch.ErrTicketWrong:   http.StatusForbidden,
	tidewatch.ErrTicketUsed:    http.StatusForbidden,
	tidewatch.ErrTicketExpired: http.StatusForbidden,
	tidewatch.ErrInternal:      http.StatusInternalServerError,
}

// A Failure is the body of every answer that is not a success.
type Failure struct {
	Error *tidewatch.Error `json:"error"`
}

func failure(err error) Failure {
	e, ok := errors.AsType[*tidewatch.Error](err)
	switch {
	case !ok:
		e = &tidewatch.Error{Code: tidewatch.ErrInternal, Message: err.Error()}
	case e.Code == tidewatch.ErrClosed: // to a client, it is a server that will be back
		e = &tidewatch.Error{Code: tidewatch.ErrCatchingUp, Message: "the replica is shutting down"}
	}
	return Failure{e}
}

// WriteError answers with err's status and code.
func WriteError(w http.ResponseWriter, err error) {
	f := failure(err)
	status, ok := statuses[f.Error.Code]
	if !ok {
		status = http.StatusInternalServerError
	}
	if status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	writeJSON(w, status, f)
}

func errorf(code tidewatch.Code, format string, args ...any) error {
	return &tidewatch.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func badRequest(format string, args ...any) error {
	return errorf(tidewatch.ErrBadRequest, format, args...)
}
