// Package program builds the project's commands, for tests that run them as processes.
package program

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

// Main is a TestMain that puts commands on the PATH, such as "cmd/tidewatch". They
// listen on loopback only.
func Main(m *testing.M, commands ...string) {
	bin, err := os.MkdirTemp("", "tidewatch-bin")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(bin)
	build := exec.Command("go", "build", "-o", bin)
	for _, command := range commands {
		build.Args = append(build.Args, "tidewatch.example/tidewatch/"+command)
	}
	if out, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	os.Setenv("PATH", bin+string(os.PathListSeparator)+os.Getenv("PATH"))
	os.Setenv("TIDEWATCH_LISTEN", "127.0.0.1:0")
	m.Run()
}
