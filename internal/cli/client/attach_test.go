package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The server crashes, another user takes its port, and some process holds the folder, as the next
// serve does while it opens. Neither a client that was attached nor a new one may trust that user.
func TestWhoeverHasADeadServersPortIsSentNothing(t *testing.T) {
	dir, run := t.TempDir(), api.NewRun()
	must(tidewatch.Init(dir, `CREATE TABLE notes (id TEXT PRIMARY KEY)`))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer db.Close()
	folder := must(disk.Dir(dir))
	var handler atomic.Pointer[http.Handler]
	handler.Store(new(api.New(db, api.Config{Token: must(replica.EnsureToken(folder)), Run: run})))
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*handler.Load()).ServeHTTP(w, r) }))
	defer port.Close()
	must(0, client.Publish(folder, port.Listener.Addr().String(), run))
	attach := func() (*client.Client, error) { return client.Attach(t.Context(), dir, tidewatch.Options{}, 0) }
	attached := must(attach())
	must(attached.Status(t.Context()))
	if info := must(os.Stat(filepath.Join(dir, client.RunFile))); info.Mode() != must(os.Stat(filepath.Join(dir, "key"))).Mode() {
		t.Errorf("the run's credentials have the mode %s", info.Mode())
	}

	port.CloseClientConnections()
	handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			t.Error("a stranger on the old port was sent a token")
		}
		w.Write([]byte("{}"))
	}))))
	if _, err := attached.Status(t.Context()); err == nil {
		t.Error("a stranger's answer was believed")
	}
	if _, err := attach(); !errors.Is(err, tidewatch.ErrLocked) {
		t.Errorf("attaching gives %v", err)
	}
}
