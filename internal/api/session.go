package api

import (
	"net/http"

	"tidewatch.example/tidewatch"
)

// SessionHeader has a client's tidewatch.SessionToken, in a request and in its answer.
const SessionHeader = "Tidewatch-Session"

// inSession has a call carry the request's token, or a new one, and gives the answer that token as the call has left it.
// A failure has the token too, since the token then lacks what was lost or not valid.
func inSession(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		answer := &sessionAnswer{ResponseWriter: w, token: new(tidewatch.SessionToken)}
		defer answer.addToken()
		if text := r.Header.Get(SessionHeader); text != "" {
			if err := answer.token.UnmarshalText([]byte(text)); err != nil {
				return badRequest("the header %s: %v", SessionHeader, err)
			}
		}
		return next(answer, r.WithContext(tidewatch.WithSession(r.Context(), answer.token)))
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
