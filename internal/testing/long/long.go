// Package long sizes the tests that need much processor time, so that go test work suits a machine with two cores.
//
// If the environment variable LONG_TESTS is set, every test runs at its full size. .ci/run sets it.
// Otherwise a search tries only its first few seeds, and a long test that has no smaller form is skipped.
// A case that runs either way has the same seed, workload and limits either way.
package long

import (
	"os"
	"testing"
)

func isWanted() bool { return os.Getenv("LONG_TESTS") != "" }

// Count returns how many seeds or cases a search tries: all of them with LONG_TESTS, and otherwise a few.
func Count[N int | uint64](all, few N) N {
	if isWanted() {
		return all
	}
	return few
}

// Test marks t as a long test, which is skipped without LONG_TESTS.
func Test(t *testing.T) {
	t.Helper()
	if !isWanted() {
		t.Skip("this test is long; set LONG_TESTS=1 to run it, as .ci/run does")
	}
}
