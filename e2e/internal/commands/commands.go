// Package commands builds the project's commands, for tests that run them as processes.
package commands

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/program"
)

// Main is a TestMain that puts tidewatch on the PATH, with any other commands, such as "examples/field".
// They listen on loopback only.
func Main(m *testing.M, others ...string) {
	bin, err := os.MkdirTemp("", "tidewatch-bin")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(bin)
	if _, err := program.Install(bin); err != nil {
		panic(err)
	}
	for _, command := range others {
		if out, err := exec.Command("go", "build", "-o", bin, "tidewatch.example/tidewatch/"+command).CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%v: %s", err, out))
		}
	}
	os.Setenv("PATH", bin+string(os.PathListSeparator)+os.Getenv("PATH"))
	os.Setenv("TIDEWATCH_LISTEN", "127.0.0.1:0")
	m.Run()
}
