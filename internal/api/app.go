package api

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/console"
	"tidewatch.example/tidewatch/internal/store/vault"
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

// AppFiles returns a folder for [Config.App]. Anyone may fetch what is in it, so it
// refuses one that holds the replica's own folder.
func AppFiles(dir, replicaDir string) (fs.FS, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return nil, fmt.Errorf("%s is a file; give the folder that holds index.html", dir)
	}
	if encloses(info, replicaDir) {
		return nil, fmt.Errorf("anyone may fetch the files in %s, and the replica's key is among them; put the app in a folder of its own", dir)
	}
	if hasValues(info, replicaDir) {
		return nil, fmt.Errorf("anyone may fetch the files in %s, and they are the replica's erasable values; put the app in a folder of its own", dir)
	}
	return publicDir{dir, replicaDir}, nil
}

// hasValues reports whether a folder has a replica's erasable values, which may be behind a symbolic link.
func hasValues(folder fs.FileInfo, replicaDir string) bool {
	return encloses(folder, filepath.Join(replicaDir, vault.Folder))
}

// encloses reports whether a path is in a folder, or would be once it is made.
func encloses(folder fs.FileInfo, path string) bool {
	path, _ = filepath.Abs(path)
	for ; ; path = filepath.Dir(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		if info, err := os.Stat(path); err == nil && os.SameFile(info, folder) {
			return true
		}
		if path == filepath.Dir(path) {
			return false
		}
	}
}

// A publicDir is a folder out of which no symbolic link leads. It is opened and checked
// for each file, since a build tool may replace the whole folder.
type publicDir struct{ path, replicaDir string }

func (d publicDir) Open(name string) (fs.File, error) {
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	info, err := root.Stat(".")
	if err != nil {
		return nil, err
	}
	if encloses(info, d.replicaDir) || hasValues(info, d.replicaDir) {
		return nil, fs.ErrPermission
	}
	return root.Open(name)
}
