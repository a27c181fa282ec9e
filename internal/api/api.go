// Package api serves a replica over HTTP, as docs/api.md describes. It adds
// nothing to the root package but JSON, id prefixes, access control and web pages.
package api

import (
	"encoding"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api/apijson"
	"tidewatch.example/tidewatch/internal/api/hrana"
	"tidewatch.example/tidewatch/internal/console"
	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// Config says who may call.
type Config struct {
	// Token allows every call. [ReadOnlyToken] derives one that only reads.
	Token string
	// Run, if set, lets clients tell this server from whoever has its port later. Login codes
	// then stand for the run's tokens, in place of those that last.
	Run Run
	// Hosts is the names that clients may reach the API by, besides localhost
	// and IP addresses.
	Hosts []string
	// Origins is the other sites whose pages may call, as [ParseOrigin] spells them.
	Origins []string
	// PageAddr, if set, is a second address of this server, whose port is new in each run. See [Login].
	PageAddr string
	// App, if set, is a web app's files. Anyone may fetch them, from the root path.
	App    fs.FS
	Logger *slog.Logger
}

type server struct {
	Config
	db               *tidewatch.DB
	mux              *http.ServeMux
	writers, readers clientele
	readersRequests  budget.Budget
	logins           logins
	shared           sync.Map // each open *sharedStream, by its random id
	readOnlyToken    string
	readOnlyRunToken string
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
	s := &server{Config: c, db: db, mux: http.NewServeMux(), writers: newClientele(db), readers: newClientele(db), readOnlyToken: ReadOnlyToken(c.Token)}
	s.readOnlyRunToken = ReadOnlyToken(c.Run.Token)
	for _, r := range s.readRoutes() {
		s.mux.Handle(r.pattern, s.answering(s.authorized(s.chargingReaders(s.checking(r).strict))))
	}
	for _, r := range s.writeRoutes() {
		s.mux.Handle(r.pattern, s.answering(s.authorized(s.writing(s.checking(r).strict))))
	}
	if runtime.GOOS != "js" { // Only the TypeScript client calls a replica in a browser.
		for _, r := range s.openRoutes() {
			s.mux.Handle(r.pattern, s.answering(r.handle))
		}
		for _, r := range s.hranaRoutes() {
			s.mux.Handle(r.pattern, s.answering(s.authorized(s.chargingReaders(r.handle))))
		}
	}
	s.mux.Handle("/", s.answering(s.otherPath))
	return s.answering(s.guarded)
}

// openRoutes need no token.
func (s *server) openRoutes() []route {
	return []route{
		{"GET /readyz", s.readyz},
		{"GET /metrics", s.metrics()},
		{"POST /login", call(s.login)},
		{"GET " + console.Path, plain(console.Handler().ServeHTTP)},
		{"GET " + console.ClientPath, plain(console.Handler().ServeHTTP)},
		{"GET /{$}", s.home},
	}
}

// readRoutes take either token.
func (s *server) readRoutes() []route {
	return []route{
		{"POST /v1/query", s.query},
		{"POST /v1/subscribe", s.subscribe},
		{"GET /v1/changes", bodiless(s.changes)},
		{"GET /v1/rows", bodiless(s.rows)},
		{"POST /v1/streams", s.openShared},
		{"POST /v1/streams/{stream}", call(s.editShared)},

		{"GET /v1/values/{handle}", bodiless(s.getValue)},
		{"GET /v1/values/{handle}/info", get(s.valueInfo)},

		{"GET /v1/schema", get(s.schema)},
		{"GET /v1/names", get(s.named)},
		{"GET /v1/people/{key}", get(s.person)},
		{"GET /v1/catalog", get(s.catalog)},
		{"GET /v1/ops/{op}", get(s.op)},
		{"GET /v1/ops/{op}/explain", get(s.explain)},
		{"GET /v1/log", get(s.log)},
		{"GET /v1/history", get(s.history)},
		{"GET /v1/holdings", get(s.holdings)},
		{"POST /v1/export", s.export},
		{"POST /v1/export/sqlite", bodiless(s.exportSQLite)},

		{"GET /v1/status", get(s.status)},
		{"POST /v1/contacts/gather", get(s.gatherContacts)},
		{"POST /v1/logins", call(s.newLogin)},
		{"POST /v1/logins/secret", call(s.pageSecret)},
	}
}

// hranaRoutes are libSQL's, which docs/openapi.yaml leaves to libSQL's own specification.
// Each statement outside a transaction checks the session's token, since the protocol tells of failures one statement at a time.
func (s *server) hranaRoutes() []route {
	withAccess := func(serve func(h *hrana.Server, w http.ResponseWriter, r *http.Request, readOnly bool)) handler {
		return plain(func(w http.ResponseWriter, r *http.Request) { serve(s.clienteleOf(r).hrana, w, r, !bears(r, s.Token)) })
	}
	supported := plain(func(http.ResponseWriter, *http.Request) {})
	return []route{
		{"GET /v2", supported},
		{"GET /v3", supported},
		{"POST /v2/pipeline", withAccess((*hrana.Server).Pipeline)},
		{"POST /v3/pipeline", withAccess((*hrana.Server).Pipeline)},
		{"POST /v3/cursor", withAccess((*hrana.Server).Cursor)},
	}
}

// writeRoutes refuse the read-only token.
func (s *server) writeRoutes() []route {
	return append([]route{
		{"POST /v1/execute", call(retrying(s, s.execute))},
		{"POST /v1/settlements", call(retrying(s, s.settle))},
		{"POST /v1/calls", call(s.call)},
		{"POST /v1/appointments", call(s.appoint)},
		{"POST /v1/decisions/verify", s.verifyDecisions},
		{"POST /v1/values", s.putValue},
		{"POST /v1/values/{handle}/evict", get(s.evictValue)},
		{"POST /v1/values/release", call(s.releaseValues)},

		{"POST /v1/grants", call(retrying(s, s.grant))},
		{"POST /v1/top-ups", call(retrying(s, s.topUp))},
		{"POST /v1/acceptances", call(s.accept)},
		{"POST /v1/names", call(retrying(s, s.rename))},
		{"POST /v1/invites", call(s.invite)},
		{"GET /v1/invites", get(s.tickets)},
		{"DELETE /v1/invites/{ticket}", get(s.voidTicket)},
		{"POST /v1/moves", call(retrying(s, s.move))},
		{"POST /v1/replacements", call(s.replace)},
		{"POST /v1/join", call(s.join)},
		{"POST /v1/revocations", call(retrying(s, s.revoke))},
		{"DELETE /v1/revocations/{op}", inQuery(retrying(s, s.withdraw))},
		{"POST /v1/hand-overs", call(s.askToHandOver)},
		{"POST /v1/schema", call(retrying(s, s.migrate))},
		{"POST /v1/founders", call(retrying(s, s.changeFounders))},
		{"POST /v1/proposals", call(s.propose)},
		{"POST /v1/proposals/submit", call(s.submit)},

		{"POST /v1/import", s.importFile},
		{"POST /v1/import/csv", s.importCSV},
		{"POST /v1/verify", bodiless(s.verify)},
		{"POST /v1/network", call(s.setNetwork)},
		{"POST /v1/sync", call(s.checkSync)},
		{"POST /v1/peers", call(s.addPeer)},
		{"DELETE /v1/peers/{key}", get(s.dropPeer)},
		{"DELETE /v1/groups/{group}", get(s.dropGroup)},
		{"POST /v1/wipe", call(s.wipe)},
		{"POST /v1/accept-old-disk", get(s.acceptOldDisk)},
		{"POST /v1/give-up-lost-work", get(s.giveUpLostWork)},
	}, profileRoutes...)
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
		out, err := f(r, in)
		return answer(w, out, err)
	}
}

// get is call without a body.
func get(f func(*http.Request) (any, error)) handler {
	return bodiless(func(w http.ResponseWriter, r *http.Request) error {
		out, err := f(r)
		return answer(w, out, err)
	})
}

func answer(w http.ResponseWriter, out any, err error) error {
	if err == nil {
		writeJSON(w, http.StatusOK, out)
	}
	return err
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
	if r.Body == nil {
		return nil
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit.RequestBytes))
	if refusal, ok := errors.AsType[*tidewatch.Error](err); ok {
		return refusal // by a chargedBody
	}
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return errorf(tidewatch.ErrTooLarge, "a request may have %d bytes", limit.RequestBytes)
	}
	if err != nil {
		return badRequest("reading the request's JSON: %v", err)
	}
	return decodeBytes(body, into)
}

// decodeBytes is decode for JSON that has been read.
func decodeBytes(body []byte, into any) error {
	err := apijson.DecodeStrictly(body, into)
	if err == nil || err == io.EOF {
		return nil
	}
	if misfit, ok := errors.AsType[*json.SemanticError](err); ok {
		return describeMisfit(misfit)
	}
	return badRequest("reading the request's JSON: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
}

// describeMisfit describes sound JSON that does not fit a request. The decoder's
// own message names Go types, which mean nothing to a client.
func describeMisfit(misfit *json.SemanticError) error {
	place := "the request"
	for name := range misfit.JSONPointer.Tokens() {
		if _, notIndex := strconv.Atoi(name); notIndex != nil {
			place = strconv.Quote(name)
		}
	}
	switch misfit.Err {
	case json.ErrUnknownName:
		return badRequest("reading the request's JSON: unknown field %.80q", misfit.JSONPointer.LastToken())
	case nil, strconv.ErrSyntax, strconv.ErrRange:
		found := kindNames[misfit.JSONKind]
		if misfit.Err != nil {
			found = fmt.Sprintf("%s %.40s", found, misfit.JSONValue)
		}
		return badRequest("%s has a JSON %s where %s belongs", place, found, jsonType(misfit.GoType))
	}
	return badRequest("reading %s: %v", place, misfit.Err)
}

var kindNames = map[jsontext.Kind]string{'n': "null", 't': "bool", 'f': "bool", '"': "string", '0': "number", '{': "object", '[': "array"}

// jsonType names the JSON values that decode into a Go type.
func jsonType(t reflect.Type) string {
	if reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		return "a string"
	}
	switch t.Kind() {
	case reflect.Pointer:
		return jsonType(t.Elem())
	case reflect.Struct, reflect.Map:
		return "an object"
	case reflect.Slice, reflect.Array:
		return "an array"
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	case reflect.Float32, reflect.Float64:
		return "a number"
	default:
		return "a whole number in the field's range"
	}
}

func writeJSON(w http.ResponseWriter, status int, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	apijson.Write(w, v) // fails only if the client has gone
}

var statuses = map[tidewatch.Code]int{
	tidewatch.ErrSyntax:         http.StatusBadRequest,
	tidewatch.ErrBadRequest:     http.StatusBadRequest,
	tidewatch.ErrUnauthorized:   http.StatusUnauthorized,
	tidewatch.ErrAllowanceSpent: http.StatusForbidden,
	tidewatch.ErrCrossPartition: http.StatusBadRequest,
	tidewatch.ErrUpgradeNeeded:  http.StatusConflict,
	tidewatch.ErrForbidden:      http.StatusForbidden,
	tidewatch.ErrNotFound:       http.StatusNotFound,
	tidewatch.ErrConstraint:     http.StatusConflict,
	tidewatch.ErrTooLarge:       http.StatusRequestEntityTooLarge,
	tidewatch.ErrCatchingUp:     http.StatusServiceUnavailable,
	tidewatch.ErrLostWrite:      http.StatusConflict,
	tidewatch.ErrOverloaded:     http.StatusServiceUnavailable,
	tidewatch.ErrTimeout:        http.StatusServiceUnavailable,
	tidewatch.ErrDiskFull:       http.StatusInsufficientStorage,
	tidewatch.ErrTicketWrong:    http.StatusForbidden,
	tidewatch.ErrTicketUsed:     http.StatusForbidden,
	tidewatch.ErrTicketVoid:     http.StatusForbidden,
	tidewatch.ErrTicketExpired:  http.StatusForbidden,
	tidewatch.ErrInternal:       http.StatusInternalServerError,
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
