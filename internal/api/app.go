package api

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"regexp"
	"strings"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/console"
)

// home leads to the app if there is one, and otherwise to the console.
func (s *server) home(w http.ResponseWriter, r *http.Request) error {
	if s.App == nil {
		http.Redirect(w, r, console.Path, http.StatusFound)
		return nil
	}
	return s.appFile(w, r)
}

// otherPath answers what no route matches.
func (s *server) otherPath(w http.ResponseWriter, r *http.Request) error {
	fetching := r.Method == http.MethodGet || r.Method == http.MethodHead
	if s.App != nil && fetching && !apiPath.MatchString(r.URL.Path) {
		return s.appFile(w, r)
	}
	return s.authorized(noSuchCall)(w, r)
}

// apiPath matches the paths that are kept for present and future calls.
var apiPath = regexp.MustCompile(`^/v\d+($|/|-protobuf)`)

// appFile serves one of the app's files. It lists no folder, and keeps hidden
// files such as .env to itself.
func (s *server) appFile(w http.ResponseWriter, r *http.Request) error {
	name := path.Clean("/" + r.URL.Path)
	candidates := []string{name, path.Join(name, "index.html")}
	if path.Ext(name) == "" {
		candidates = append(candidates, "/index.html") // an app with a router has one page for all its paths
	}
	for _, candidate := range candidates {
		if strings.Contains(candidate, "/.") {
			break
		}
		content, err := fs.ReadFile(s.App, candidate[1:])
		if err != nil {
			continue
		}
		h := w.Header()
		if kind := console.ContentType(candidate); kind != "" {
			h.Set("Content-Type", kind)
		}
		h.Set("Content-Security-Policy", "frame-ancestors 'self'")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-cache")
		h.Set("Etag", fmt.Sprintf(`"%x"`, sha256.Sum256(content)))
		http.ServeContent(w, r, candidate, time.Time{}, bytes.NewReader(content))
		return nil
	}
	return errorf(tidewatch.ErrNotFound, "the app has no file %s", name)
}
