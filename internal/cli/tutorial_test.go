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
	paste(t, readPage(t, "README.md"), "list.sql", "wait")
}

func TestTheRecipeForAConfidentialNote(t *testing.T) {
	t.Parallel()
	_, section, _ := strings.Cut(readPage(t, "docs/values.md"), "## Values that only a role may read")
	paste(t, section, "clinic.sql", "kill %1; wait")
}

func readPage(t *testing.T, name string) string {
	page, err := os.ReadFile("../../" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

// paste saves a page's SQL in a file, and runs the page's commands and then a last one.
func paste(t *testing.T, page, sqlFile, last string) {
	dir, transcript := t.TempDir(), ""
	for _, block := range fenced.FindAllStringSubmatch(page, -1) {
		if block[1] == "console" {
			transcript += block[2]
		} else if err := os.WriteFile(filepath.Join(dir, sqlFile), []byte(block[2]), 0o600); err != nil {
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
	if n := strings.Count(script.String(), "\n"); n < 9 {
		t.Fatalf("found only %d commands", n)
	}
	bash := exec.CommandContext(t.Context(), "bash")
	bash.Dir = dir
	bash.Stdin = strings.NewReader(script.String() + last + "\n")
	got, err := bash.CombinedOutput()
	if err != nil || varying.ReplaceAllString(string(got), "") != varying.ReplaceAllString(want.String(), "") {
		t.Fatalf("pasting gives (%v)\n%s\nbut the page has\n%s", err, got, &want)
	}
}
