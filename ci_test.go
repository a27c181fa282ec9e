package tidewatch_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// With SQLite's own code under the race detector, a large statement takes most of the time that the product allows it.
func TestCIKeepsTheRaceDetectorOutOfSQLite(t *testing.T) {
	script, err := os.ReadFile(".ci/run")
	if err != nil {
		t.Fatal(err)
	}
	raceFlag := regexp.MustCompile(`[ (]-race\b`)
	for line := range strings.Lines(string(script)) {
		if raceFlag.MatchString(line) && !strings.Contains(line, "go-sqlite3-wasm/...=-race=false") {
			t.Errorf("this line of .ci/run should use race_test: %s", line)
		}
	}
}
