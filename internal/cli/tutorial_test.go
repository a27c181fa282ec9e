//go:build unix

package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	fenced = regexp.MustCompile("(?s)```(sql|console)\n(.*?)```")
	// What differs from run to run: ids, times, and lists of addresses.
	varying = regexp.MustCompile(`[0-9a-f]{12,64}|\d{4}-\d\d-\d\d [\d:]{8}|leads to .*`)
)

// TestTutorial pastes all of the README's commands into a shell at once, and wants its answers.
func TestTutorial(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	dir, transcript := t.TempDir(), ""
	for _, block := range fenced.FindAllStringSubmatch(string(readme), -1) {
		if block[1] == "console" {
			transcript += block[2]
		} else if err := os.WriteFile(filepath.Join(dir, "list.sql"), []byte(block[2]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var script, want strings.Builder
	for line := range strings.Lines(transcript) {
		if command, typed := strings.CutPrefix(line, "$ "); typed {
			script.WriteString(command)
		} else {
			want.WriteString(line)
		}
	}
	if n := strings.Count(script.String(), "\n"); n < 10 {
		t.Fatalf("found only %d commands", n)
	}
	bash := exec.CommandContext(t.Context(), "bash")
	bash.Dir = dir
	bash.Stdin = strings.NewReader(script.String() + "wait\n")
	got, err := bash.CombinedOutput()
	if err != nil || varying.ReplaceAllString(string(got), "") != varying.ReplaceAllString(want.String(), "") {
		t.Fatalf("pasting gives (%v)\n%s\nbut the README has\n%s", err, got, &want)
	}
}
