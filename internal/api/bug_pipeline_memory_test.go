package api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// One answer may take 64 MB, and /v1/execute holds all of a request's results to that together. A libSQL pipeline or
// batch keeps every statement's rows until its end. This one is 10 KB long, and needs only the read-only token.
// The 8 MiB that a request may have would ask for terabytes, and the system would end the process.
//
// It measures the whole process, so it is not parallel.
func TestBugPipelineMemory(t *testing.T) {
	knownbug.Expect(t, "pipeline-memory")
	server := pipelineMemoryServe(t, pipelineMemoryFound(t, `CREATE TABLE t (id INT PRIMARY KEY)`))
	const statements, most = 160, 512 << 20
	one := `{"type": "execute", "stmt": {"sql": "SELECT zeroblob(4000000)"}}`
	body := `{"requests": [` + strings.Repeat(one+", ", statements) + `{"type": "close"}]}`

	live := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before, done := live(), make(chan struct{})
	go func() {
		defer close(done)
		request, _ := http.NewRequest("POST", server.URL+"/v2/pipeline", strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+api.ReadOnlyToken("secret"))
		if response, err := server.Client().Do(request); err == nil {
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}()
	peak := before
	for running := true; running; {
		select {
		case <-done:
			running = false
		case <-time.After(50 * time.Millisecond):
			peak = max(peak, live())
		}
	}
	if peak-before > most {
		t.Fatalf("a request of %d KB made the replica hold %d MB", len(body)>>10, (peak-before)>>20)
	}
}

// pipelineMemoryFound founds a database that stays off the network.
func pipelineMemoryFound(t *testing.T, schema string) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, schema); err != nil {
		t.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

// pipelineMemoryServe serves a replica's API, with the token "secret".
func pipelineMemoryServe(t *testing.T, db *tidewatch.DB) *httptest.Server {
	server := httptest.NewServer(api.New(db, api.Config{Token: "secret"}))
	t.Cleanup(server.Close)
	return server
}
