package main

import (
	"cmp"
	"net"
	"os"
	"path/filepath"
	"strings"
)

// listenFile holds where the replica last listened for peers. It goes back there
// unless told otherwise, as that is the address that peers and tickets have.
const listenFile = "listen"

// usualListen is the last address if it is free, or else any port.
func usualListen(dir string) string {
	if text, err := os.ReadFile(filepath.Join(dir, listenFile)); err == nil {
		last := strings.TrimSpace(string(text))
		if probe, err := net.Listen("tcp", last); err == nil && probe.Close() == nil {
			return last
		}
	}
	return cmp.Or(os.Getenv("TIDEWATCH_LISTEN"), "0.0.0.0:0")
}

// rememberListen notes the host that was asked for, and the port that it got.
func rememberListen(dir, asked string, got []string) error {
	host, _, err := net.SplitHostPort(asked)
	if err != nil || len(got) == 0 {
		return nil // a multiaddr has to be given each time
	}
	_, port, err := net.SplitHostPort(got[0])
	if err != nil {
		return nil
	}
	return writeFile(filepath.Join(dir, listenFile), []byte(net.JoinHostPort(host, port)+"\n"))
}
