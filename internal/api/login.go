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
	expiry map[[sha256.Size]byte]time.Time // by hash, so that a lookup's timing tells nothing
}

func (l *logins) issue(now time.Time) (string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.expiry, func(_ [sha256.Size]byte, t time.Time) bool { return !now.Before(t) })
	if len(l.expiry) >= limit.Logins {
		return "", errorf(tidewatch.ErrOverloaded, "%d login codes are unused; wait until some expire", len(l.expiry))
	}
	if l.expiry == nil {
		l.expiry = map[[sha256.Size]byte]time.Time{}
	}
	code := rand.Text()
	l.expiry[sha256.Sum256([]byte(code))] = now.Add(limit.LoginLife)
	return code, nil
}

func (l *logins) redeem(code string, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	hash := sha256.Sum256([]byte(code))
	expiry := l.expiry[hash]
	delete(l.expiry, hash)
	return now.Before(expiry)
}

// A Login is the answer of POST /v1/logins, and the body of POST /login.
type Login struct {
	Code string `json:"code"`
}

func (s *server) newLogin(*http.Request) (any, error) {
	code, err := s.logins.issue(time.Now())
	return Login{code}, err
}

func (s *server) login(_ *http.Request, in Login) (any, error) {
	if !s.logins.redeem(in.Code, time.Now()) {
		return nil, errorf(tidewatch.ErrUnauthorized, "this link has been used or has expired; run tidewatch console for another")
	}
	return map[string]string{"token": s.Token}, nil
}
