package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// TestTwoBuilds runs scripts in which this build meets a later one. In them, $NEXT is the
// later program, and $NEXT_RULES is its rules number.
func TestTwoBuilds(t *testing.T) {
	long.Test(t)
	t.Parallel()
	runScripts(t, "testdata/upgrade", map[string]string{
		"NEXT":       buildNext(t),
		"NEXT_RULES": fmt.Sprint(limit.Rules + 1),
	})
}

// buildNext builds the program with the further rules number of testdata/upgrade/amendments.go.
// An overlay keeps that out of the product's source.
func buildNext(t *testing.T) (program string) {
	const limits = "../core/limit/protocol.go"
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	source, err := os.ReadFile(limits)
	check(err)
	raised := strings.Replace(string(source), "const Rules = ", "const Rules = 1 + ", 1)
	check(os.WriteFile(filepath.Join(dir, "protocol.go"), []byte(raised), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{
		limits:                         filepath.Join(dir, "protocol.go"),
		"../core/schema/amendments.go": "testdata/upgrade/amendments.go",
	}})
	check(err)
	check(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))

	program = filepath.Join(dir, "next.exe")
	build := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "../../cmd/tidewatch")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the later program: %v\n%s", err, out)
	}
	return program
}
