package api

import (
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/value"
)

// ReadOnlyToken derives from a replica's token one that cannot write, and reads no confidential value. Nothing is
// stored for it, and it stops working when the replica's token is replaced.
func ReadOnlyToken(token string) string { return "ro-" + macOf(token, "tidewatch read-only token") }

// ParseOrigin turns a site's URL into the Origin that a browser sends for its pages.
func ParseOrigin(text string) (string, error) {
	u, err := url.Parse(strings.ToLower(text))
	if err != nil || u.Scheme == "" || u.Hostname() == "" || strings.Contains(u.Host, "*") {
		return "", fmt.Errorf("%q is not one site's address, such as http://localhost:5173", text)
	}
	usualPort := map[string]string{"http": ":80", "https": ":443"}[u.Scheme]
	return u.Scheme + "://" + strings.TrimSuffix(u.Host, usualPort), nil
}

// guarded keeps other people's web pages out. One that calls directly sends
// its own Origin, and one that rebinds its name to this address sends that
// name as the Host.
func (s *server) guarded(w http.ResponseWriter, r *http.Request) error {
	s.applyRun(w, r)
	if !s.knownHost(r.Host) {
		return errorf(tidewatch.ErrForbidden, "the API is not served under the name %q; use its address, or allow the name with --api-host", r.Host)
	}
	origin := r.Header.Get("Origin")
	switch {
	case slices.Contains(s.Origins, origin):
		h := w.Header()
		h.Set("Access-Control-Allow-Origin", origin)
		h.Set("Access-Control-Expose-Headers", RunHeader+", "+ResumeHeader+", "+SessionHeader+", "+WithheldHeader)
		h.Set("Vary", "Origin")
		if r.Method == http.MethodOptions { // the browser asks before it sends a token
			h.Set("Access-Control-Allow-Methods", "GET, POST, DELETE")
			h.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, X-Libsql-Client-Version, "+SessionHeader)
			h.Set("Access-Control-Allow-Private-Network", "true")
			h.Set("Access-Control-Max-Age", "600")
			w.WriteHeader(http.StatusNoContent)
			return nil
		}
	case origin != "" && !isOwnOrigin(origin, r):
		return errorf(tidewatch.ErrForbidden, "pages from %q may not call the API; to let them, start serve with --allow-origin", origin)
	}
	s.mux.ServeHTTP(withDeadlines(w, r))
	return nil
}

func isOwnOrigin(origin string, r *http.Request) bool {
	u, err := url.Parse(origin)
	return err == nil && strings.EqualFold(u.Host, r.Host)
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

// bears reports whether a request carries a token.
func bears(r *http.Request, token string) bool {
	scheme, sent, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return sent != "" && strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(sent), []byte(token)) == 1
}

// authorized lets in the holder of either token, whose call then carries its session's token.
func (s *server) authorized(next handler) handler {
	next = inSession(next)
	return func(w http.ResponseWriter, r *http.Request) error {
		if !bears(r, s.Token) && !bears(r, s.readOnlyToken) {
			w.Header().Set("WWW-Authenticate", "Bearer")
			if s.Run != (Run{}) {
				w.Header().Set(RunHeader, s.Run.name())
			}
			return errorf(tidewatch.ErrUnauthorized, "send the header Authorization: Bearer TOKEN, with the token in the replica's api-token file")
		}
		if !bears(r, s.Token) {
			r = r.WithContext(value.AsGuest(r.Context()))
		}
		return next(w, r)
	}
}

var errReadOnly = errorf(tidewatch.ErrForbidden, "this token is read-only; to change anything, use the one in the replica's api-token file")

// writing lets in only the holder of the replica's own token.
func (s *server) writing(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !bears(r, s.Token) {
			return errReadOnly
		}
		return next(w, r)
	}
}
