package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"tidewatch.example/tidewatch/internal/browser/engine"
)

// publish writes the site from which a browser installs the app: the app's files, and the engine.
func publish(ctx context.Context, app fs.FS, dir string) error {
	if err := os.CopyFS(dir, app); err != nil {
		return err
	}
	if err := engine.Build(ctx, filepath.Join(dir, "engine")); err != nil {
		return err
	}
	return listForOffline(dir)
}

// listForOffline tells the site's service worker which files to keep. Their hash changes the worker whenever a file changes, so browsers update.
func listForOffline(dir string) error {
	files, hash := os.DirFS(dir), sha256.New()
	var names []string
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, name)
		hash.Write(content)
		names = append(names, name)
		return err
	})
	if err != nil {
		return err
	}
	script, err := fs.ReadFile(files, "offline.js")
	if err != nil {
		return err
	}
	list, _ := json.Marshal(names) // Strings cannot fail.
	return os.WriteFile(filepath.Join(dir, "offline.js"), fmt.Appendf(nil, "const site = { version: \"%x\", files: %s };\n%s", hash.Sum(nil), list, script), 0o644)
}

// site serves what publish writes. That waits for the first request, since compiling the engine may take a minute.
func site(ctx context.Context, app fs.FS, dir string) http.HandlerFunc {
	published := sync.OnceValue(func() error { return publish(ctx, app, dir) })
	return func(w http.ResponseWriter, r *http.Request) {
		if err := published(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		http.FileServer(http.Dir(dir)).ServeHTTP(w, r)
	}
}
