package mobile_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/mobile"
)

// ServeApp serves its folder to anyone who can reach loopback, which on a phone is every other app, and needs no token.
func TestServeAppKeepsTheKeyToItself(t *testing.T) {
	for name, test := range map[string]struct{ app, keyURL string }{
		"a folder of its own":   {"app", "/../replica/key"},
		"the replica's folder":  {"replica", "/key"},
		"a folder above it":     {".", "/replica/key"},
		"a link that leads out": {"linked", "/data/key"},
	} {
		t.Run(name, func(t *testing.T) {
			files := t.TempDir()
			folder := filepath.Join(files, "replica")
			if _, err := mobile.Found(folder, `CREATE TABLE t (id INT PRIMARY KEY)`); err != nil {
				t.Fatal(err)
			}
			key, err := os.ReadFile(filepath.Join(folder, "key"))
			if err := errors.Join(err, os.Mkdir(filepath.Join(files, "app"), 0o700), os.Mkdir(filepath.Join(files, "linked"), 0o700),
				os.Symlink(folder, filepath.Join(files, "linked", "data"))); err != nil {
				t.Fatal(err)
			}
			replica, err := mobile.Open(folder, &mobile.Options{Paused: true, NoDiscovery: true})
			if err != nil {
				t.Fatal(err)
			}
			defer replica.Close()

			link, err := replica.ServeApp(filepath.Join(files, test.app))
			if holdsKey := test.app == "replica" || test.app == "."; holdsKey != (err != nil) {
				t.Errorf("ServeApp answers %v", err)
			}
			if err != nil {
				return
			}
			base, _, _ := strings.Cut(link, "/#")
			response, err := http.Get(base + test.keyURL)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); bytes.Equal(body, key) {
				t.Fatalf("GET %s, with no token, answers with the device's private key", test.keyURL)
			}
		})
	}
}
