package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// These files lie beside the record.
const (
	logFile    = "serve.log"
	statusFile = "last-status.json"
)

// Diagnose saves the replica's status, metrics and goroutines beside its record, for whoever looks into a stall.
func (a *Agent) Diagnose(ctx context.Context) {
	s := a.current.Load()
	if s == nil {
		return
	}
	ctx, done := s.within(ctx, patience)
	defer done()
	var report []byte
	for _, call := range []string{"GET /v1/status", "GET /metrics", "GET /debug/pprof/goroutine?debug=1"} {
		answer, _ := s.API.Fetch(ctx, call, nil)
		report = fmt.Appendf(report, "--- %s\n%s\n", call, answer)
	}
	os.WriteFile(filepath.Join(a.Out, fmt.Sprintf("stall-%.0f.txt", a.Clock().Seconds())), report, 0o644)
}

// keepStatus saves the replica's status beside its record, without the fields that are long and tell nothing of a stall.
func (a *Agent) keepStatus(ctx context.Context, s *session) {
	ctx, done := s.within(ctx, patience)
	defer done()
	answer, err := s.API.Fetch(ctx, "GET /v1/status", nil)
	var status map[string]any
	if err == nil {
		err = json.Unmarshal(answer, &status)
	}
	if err != nil {
		status = map[string]any{"error": err.Error()}
	}
	for _, field := range []string{"heads", "alerts", "forked", "addrs", "db", "state_hash", "writers"} {
		delete(status, field)
	}
	answer, _ = json.Marshal(status)
	os.WriteFile(filepath.Join(a.Out, statusFile), longKey.ReplaceAll(answer, []byte("$1")), 0o644)
}

// longKey matches a key or an id, and captures the digits by which a replica's messages name it.
var longKey = regexp.MustCompile(`([0-9a-f]{12})[0-9a-f]{52}`)

// LastStatus is the status that the replica of a record gave before its last reads.
func LastStatus(out string) string {
	status, _ := os.ReadFile(filepath.Join(out, statusFile))
	return string(status)
}

// LastLogLines is the end of that replica's log. It leaves out the alerts, of which the liars cause many, and the banner of each start.
func LastLogLines(out string, count int) []string {
	log, _ := os.ReadFile(filepath.Join(out, logFile))
	lines := slices.DeleteFunc(strings.Split(longKey.ReplaceAllString(string(log), "$1"), "\n"), func(line string) bool {
		isEntry := strings.HasPrefix(line, "time=") || strings.HasPrefix(line, "--- started")
		return !isEntry || strings.Contains(line, " alert=")
	})
	return lines[max(0, len(lines)-count):]
}
