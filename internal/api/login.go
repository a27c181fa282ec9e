package api

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// logins holds the codes that a browser may trade for the token. A link ends up
// in terminals, process lists and browser histories, so it carries one of these
// instead: it works once, and not for long.
type logins struct {
	mu     sync.Mutex
	unused map[[sha256.Size]byte]login // by hash, so that a lookup's timing tells nothing
}

type login struct {
	token  string
	expiry time.Time
}

func (l *logins) issue(token string, now time.Time) (string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.unused, func(_ [sha256.Size]byte, old login) bool { return !now.Before(old.expiry) })
	if len(l.unused) >= limit.Logins {
		return "", errorf(tidewatch.ErrOverloaded, "%d login codes are unused; wait until some expire", len(l.unused))
	}
	if l.unused == nil {
		l.unused = map[[sha256.Size]byte]login{}
	}
	code := rand.Text()
	l.unused[sha256.Sum256([]byte(code))] = login{token, now.Add(limit.LoginLife)}
	return code, nil
}

// redeem returns the token that a code stands for, or "".
func (l *logins) redeem(code string, now time.Time) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	hash := sha256.Sum256([]byte(code))
	found := l.unused[hash]
	delete(l.unused, hash)
	if !now.Before(found.expiry) {
		return ""
	}
	return found.token
}

// A Login is the answer of POST /v1/logins, and the body of POST /login.
type Login struct {
	Code string `json:"code"`
	// Addr is where a link should lead, if the API's own port is fixed. Whoever had that port before
	// this run can have left a script in the browser, which would get a link's code.
	Addr string `json:"addr,omitempty"`
}

type loginRequest struct {
	// The code is traded for a token that only reads.
	//
	// A token that leaks can then change nothing. It is off because most clients write. Set it for a display or a
	// report. The gain was not measured. See journal/small-switches.md.
	ReadOnly bool `json:"read_only"`
}

// newLogin never makes a code that is worth more than the caller's own token.
func (s *server) newLogin(r *http.Request, in loginRequest) (any, error) {
	token := s.Token
	if s.Run != (Run{}) { // A page goes on calling its port after the run, when anyone may have it.
		token = s.Run.Token
	}
	if !bears(r, s.Token) || in.ReadOnly {
		token = ReadOnlyToken(token)
	}
	code, err := s.logins.issue(token, time.Now())
	return Login{code, s.PageAddr}, err
}

// A page must store nothing that outlasts the run, since whoever has the port later can serve a script that reads it.
// But while it stays open it can keep a secret in memory. From that and the name of the next run it works out a login code,
// which is of no use to whoever has the port meanwhile, since they cannot foresee that name.

// pageSecret gives the caller such a secret, which is worth no more than its own token.
func (s *server) pageSecret(r *http.Request, _ struct{}) (any, error) {
	token := s.Token
	if !bears(r, s.Token) {
		token = s.readOnlyToken
	}
	return map[string]string{"secret": pageSecretOf(r, token)}, nil
}

// pageSecretOf depends on the address, so that whoever has an old one cannot relay a page's code to a new one.
func pageSecretOf(r *http.Request, token string) string {
	return macOf(token, fmt.Sprint("tidewatch page secret ", r.Context().Value(http.LocalAddrContextKey)))
}

// resume returns the run's token for a code that was made from a page's secret, or "".
func (s *server) resume(r *http.Request, code string) string {
	isMadeFrom := func(token string) bool {
		return hmac.Equal([]byte(code), []byte(macOf(pageSecretOf(r, token), s.Run.name())))
	}
	switch {
	case s.Run == Run{}:
		return ""
	case isMadeFrom(s.Token):
		return s.Run.Token
	case isMadeFrom(s.readOnlyToken):
		return s.readOnlyRunToken
	}
	return ""
}

func (s *server) login(r *http.Request, in Login) (any, error) {
	token := cmp.Or(s.logins.redeem(in.Code, time.Now()), s.resume(r, in.Code))
	if token == "" {
		return nil, errorf(tidewatch.ErrUnauthorized, "this link has been used or has expired; run tidewatch console or tidewatch app for another")
	}
	return map[string]string{"token": token}, nil
}
