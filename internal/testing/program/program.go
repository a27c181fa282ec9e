// Package program gives tests the program tidewatch, to run as a process.
//
// Linking takes seconds, so .ci/run builds the program once, and names it in the environment variable TEST_PROGRAM.
package program

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
)

// Install puts the program in a folder, under the name by which a shell finds it, and returns its path.
func Install(dir string) (string, error) {
	path := filepath.Join(dir, "tidewatch")
	if runtime.GOOS == "windows" {
		path += ".exe"
	}
	if built := os.Getenv("TEST_PROGRAM"); built != "" {
		return path, os.Symlink(built, path)
	}
	if out, err := exec.Command("go", "build", "-o", path, "tidewatch.example/tidewatch/cmd/tidewatch").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the program: %w\n%s", err, out)
	}
	return path, nil
}

// Path returns the path of a program that lasts until the test ends.
func Path(t testing.TB) string {
	t.Helper()
	path, err := Install(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return path
}
