//go:build unix

package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/cli/client"
)

var (
	fenced = regexp.MustCompile("(?s)```(sql|console)\n(.*?)```")
	// What differs from run to run: ids, times, and lists of addresses.
	varying   = regexp.MustCompile(`[0-9a-f]{12,64}|\d{4}-\d\d-\d\d [\d:]{8}|leads to .*`)
	serveLine = regexp.MustCompile(`^tidewatch serve --dir (\S+) .*&$`)
)

// TestTutorial types the README's commands into one shell, and wants its answers.
func TestTutorial(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	dir, transcript := t.TempDir(), ""
	for _, block := range fenced.FindAllStringSubmatch(string(readme), -1) {
		if block[1] == "console" {
			transcript += "\n" + block[2]
		} else if err := os.WriteFile(filepath.Join(dir, "list.sql"), []byte(block[2]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	steps := strings.Split(transcript, "\n$ ")[1:]
	if len(steps) < 10 {
		t.Fatalf("found only %d commands", len(steps))
	}
	enter := startBash(t, dir)
	for _, step := range steps {
		line, want, _ := strings.Cut(step, "\n")
		var got string
		matches := func() bool {
			got = enter(line)
			return varying.ReplaceAllString(got, "") == varying.ReplaceAllString(strings.TrimSpace(want), "")
		}
		// A person types more slowly than a change travels, so a read may be repeated.
		if !matches() && !(strings.Contains(line, "SELECT") && eventually(matches)) {
			t.Fatalf("$ %s\n%s\nbut the README has\n%s", line, got, want)
		}
		// Nor does a person outrun a serve that is starting. If invite does, it says to start one.
		if m := serveLine.FindStringSubmatch(line); m != nil && !eventually(func() bool {
			_, err := os.Stat(filepath.Join(dir, m[1], client.AddrFile))
			return err == nil
		}) {
			t.Fatalf("$ %s\nnever served", line)
		}
	}
}

// startBash returns a function that runs a line, and gives what it printed.
func startBash(t *testing.T, dir string) func(line string) string {
	const end = "\x04"
	bash := exec.Command("bash")
	bash.Dir = dir
	in, _ := bash.StdinPipe()
	out, _ := bash.StdoutPipe()
	bash.Stderr = bash.Stdout
	if err := bash.Start(); err != nil {
		t.Skip("needs bash:", err)
	}
	t.Cleanup(func() {
		fmt.Fprintln(in, "kill -KILL $(jobs -p) 2> /dev/null; wait")
		in.Close()
		bash.Wait()
	})
	printed := bufio.NewReader(out)
	return func(line string) string {
		fmt.Fprintf(in, "%s\nprintf '\\4'\n", line)
		text, _ := printed.ReadString(end[0])
		return strings.TrimSpace(strings.TrimSuffix(text, end))
	}
}
