// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// The environment variable KNOWN_BUGS says what becomes of such a test.
//
//	unset   It is skipped.
//	expect  It runs in a process of its own, since some bugs crash, and must fail there.
//	show    It runs as any other test does, and so shows its bug.
package knownbug

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"testing"
)

const variable = "KNOWN_BUGS"

// Expect marks t as a test that fails because of the bug with this slug, under which
// README.md lists it. It must be the first statement of a top-level test. Once the bug is gone the test
// fails with KNOWN_BUGS=expect, so that the mark has to be removed.
func Expect(t *testing.T, slug string) {
	t.Helper()
	switch mode := os.Getenv(variable); mode {
	case "":
		t.Skipf("it shows the open bug %s; set %s=show to see that", slug, variable)
	case "show":
	case "expect":
		t.Parallel()
		expectFailure(t, slug)
	default:
		t.Fatalf("%s is %q, and must be expect or show", variable, mode)
	}
}

// expectFailure runs t again in a child process, and ends t. It does not return.
func expectFailure(t *testing.T, slug string) {
	t.Helper()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=10m")
	child.Env = append(os.Environ(), variable+"=show")
	output, err := child.CombinedOutput()

	var exit *exec.ExitError
	switch {
	case errors.As(err, &exit):
		t.Skipf("it failed as expected, because of the open bug %s", slug)
	case err != nil:
		t.Fatalf("starting the test's own process: %v", err)
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name())):
		t.Skipf("it cannot run here:\n%s", output)
	default:
		t.Fatalf("it passed: if %s is fixed, remove the mark and its line in README.md\n%s", slug, output)
	}
}
