package cli

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The squatter has to be another process, so the test runs itself again as that.
func TestOnWindowsTheAPIDoesNotStartBesideASquattersConnection(t *testing.T) {
	const squatAt = "TIDEWATCH_TEST_SQUAT_AT"
	f := &field{t: t}
	if addr := os.Getenv(squatAt); addr != "" {
		l, err := net.Listen("tcp", addr)
		f.check(err)
		fmt.Println(l.Addr())
		kept, err := l.Accept()
		f.check(err)
		f.check(l.Close())
		fmt.Println("closed")
		io.Copy(io.Discard, kept)
		f.check(kept.Close())
		fmt.Println("gone")
		return
	}
	squatter := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	squatter.Env = append(os.Environ(), squatAt+"=127.0.0.1:0")
	out, err := squatter.StdoutPipe()
	f.check(err)
	f.check(squatter.Start())
	t.Cleanup(func() { squatter.Wait() })
	lines := bufio.NewScanner(out)
	lines.Scan()
	addr, logger := lines.Text(), slog.New(slog.DiscardHandler)
	page, err := net.Dial("tcp", addr)
	f.check(err)
	lines.Scan()
	if _, err := listenAlone(t.Context(), addr, logger); err == nil || !strings.Contains(err.Error(), "still has a connection") {
		t.Fatalf("listening beside the squatter's connection gives %v", err)
	}
	f.check(page.Close())
	lines.Scan()
	l, err := listenAlone(t.Context(), addr, logger)
	f.check(err)
	f.check(l.Close())
}
