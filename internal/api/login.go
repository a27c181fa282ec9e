package api

import (
	"crypto/rand"
	"crypto/sha256"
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
}

type loginRequest struct {
	ReadOnly bool `json:"read_only"`
}

// newLogin never makes a code that is worth more than the caller's own token.
func (s *server) newLogin(r *http.Request, in loginRequest) (any, error) {
	token := s.Token
	if s.LoginsEndWithRun {
		token = s.Run.Token
	}
	if !bears(r, s.Token) || in.ReadOnly {
		token = ReadOnlyToken(token)
	}
	code, err := s.logins.issue(token, time.Now())
	return Login{code}, err
}

func (s *server) login(_ *http.Request, in Login) (any, error) {
	token := s.logins.redeem(in.Code, time.Now())
	if token == "" {
		return nil, errorf(tidewatch.ErrUnauthorized, "this link has been used or has expired; run tidewatch console or tidewatch app for another")
	}
	return map[string]string{"token": token}, nil
}
