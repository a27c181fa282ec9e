//go:build unix

package cli

import (
	"bufio"
	"os"
	"os/exec"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestServeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	_, err := tidewatch.Init(dir, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	check(err)
	reader, log, err := os.Pipe()
	check(err)
	check(reader.Close())
	defer log.Close()
	serve := exec.CommandContext(t.Context(), "tidewatch", "serve", "--dir", dir, "--json", "--no-discovery", "--log-level=debug",
		"--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--until-stdin-closes")
	serve.Stderr = log
	input, err := serve.StdinPipe()
	check(err)
	output, err := serve.StdoutPipe()
	check(err)
	check(serve.Start())
	_, unstarted := bufio.NewReader(output).ReadString('\n')
	check(input.Close())
	if err := serve.Wait(); err != nil || unstarted != nil {
		t.Errorf("serve ended with %v, and reading its first line gave %v", err, unstarted)
	}
}
