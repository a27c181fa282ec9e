package api

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
)

// SessionHeader has a client's tidewatch.SessionToken, in a request and in its answer.
const SessionHeader = "Tidewatch-Session"

// uncheckedRoutes never wait for a session's writes. They look into or mend the replica itself, or answer nothing of the database.
var uncheckedRoutes = []string{
	"GET /v1/status", "GET /v1/holdings", "POST /v1/verify", "POST /v1/import", "POST /v1/join", "POST /v1/accept-old-disk", "POST /v1/give-up-lost-work",
	"POST /v1/network", "POST /v1/sync", "POST /v1/peers", "DELETE /v1/peers/{key}",
	"POST /v1/logins", "POST /v1/logins/secret", "POST /v1/streams",
}

// lateRoutes check the token once they have read the request, since that may ask for a stale read or be a retry.
var lateRoutes = []string{
	"POST /v1/query", "POST /v1/subscribe", "POST /v1/streams/{stream}", "GET /v1/ops/{op}", "GET /v1/ops/{op}/explain",
	"POST /v1/execute", "POST /v1/settlements", "POST /v1/grants", "POST /v1/top-ups", "POST /v1/names", "POST /v1/moves", "POST /v1/replacements",
	"POST /v1/revocations", "DELETE /v1/revocations/{op}", "POST /v1/schema", "POST /v1/founders",
}

// inSession has a call carry the request's token, or a new one, and gives the answer that token as the call has left it.
// A failure has the token too, since the token then lacks what was lost or not valid.
func inSession(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		answer := &sessionAnswer{ResponseWriter: w, token: tidewatch.SessionOf(r.Context())} // A caller within this process may have one.
		inContext := receipt.NewContext
		if answer.token == nil {
			answer.token, inContext = new(tidewatch.SessionToken), receipt.ForOneAnswer
		}
		defer answer.addToken()
		if text := r.Header.Get(SessionHeader); text != "" {
			if err := answer.token.UnmarshalText([]byte(text)); err != nil {
				return badRequest("the header %s: %v", SessionHeader, err)
			}
		}
		return next(answer, r.WithContext(inContext(r.Context(), answer.token)))
	}
}

// checking makes a route one call of its session, which checks the token before anything else unless the route is listed above.
func (s *server) checking(rt route) route {
	isCheckedFirst := !slices.Contains(uncheckedRoutes, rt.pattern) && !slices.Contains(lateRoutes, rt.pattern) && strings.Contains(rt.pattern, " /v1/")
	return route{rt.pattern, func(w http.ResponseWriter, r *http.Request) (err error) {
		ctx, end := receipt.Begin(r.Context())
		defer func() { end(err) }()
		if isCheckedFirst {
			if ctx, err = s.checkSession(ctx, false); err != nil {
				discardBody(r)
				return err
			}
		}
		return rt.handle(w, r.WithContext(ctx))
	}}
}

// checkSession checks the token, unless the call is a stale read. It must come before any prefix is looked up. The rest of the call takes the context that it returns.
func (s *server) checkSession(ctx context.Context, isStale bool) (_ context.Context, err error) {
	if !isStale {
		err = s.db.CheckSession(ctx)
	}
	return receipt.WithoutCheck(ctx), err
}

// discardBody is for the clients that read no answer until they have sent their whole file.
func discardBody(r *http.Request) {
	if r.Body != nil {
		io.Copy(io.Discard, io.LimitReader(r.Body, limit.CSVBytes))
	}
}

// A sessionAnswer adds a token to the headers, just before they are sent.
type sessionAnswer struct {
	http.ResponseWriter
	token    *tidewatch.SessionToken
	hasToken bool
}

func (a *sessionAnswer) addToken() {
	if !a.hasToken {
		a.hasToken = true
		a.Header().Set(SessionHeader, textOf(a.token))
	}
}

func textOf(token *tidewatch.SessionToken) string {
	text, _ := token.MarshalText() // It never fails.
	return string(text)
}

func (a *sessionAnswer) WriteHeader(status int) {
	a.addToken()
	a.ResponseWriter.WriteHeader(status)
}

func (a *sessionAnswer) Write(b []byte) (int, error) {
	a.addToken()
	return a.ResponseWriter.Write(b)
}

// Unwrap is for [http.ResponseController].
func (a *sessionAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

// FailLate passes on the word of a [LateFailer].
func (a *sessionAnswer) FailLate(err *tidewatch.Error) {
	if w, ok := a.ResponseWriter.(LateFailer); ok {
		w.FailLate(err)
	}
}
