package client

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/console"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// These files are in the folder while serve runs, and after it has crashed.
const (
	// AddrFile holds the API's HOST:PORT.
	AddrFile = "api-addr"
	// RunFile holds that too, and then the token and the secret of an [api.Run], with spaces between.
	RunFile = "api-run"
)

// Publish tells clients where the folder's API is. Whoever finds the AddrFile finds the RunFile too.
func Publish(folder disk.FS, addr string, run api.Run) error {
	if err := disk.WriteFile(folder, RunFile, fmt.Appendln(nil, addr, run.Token, run.Secret)); err != nil {
		return err
	}
	return disk.WriteFile(folder, AddrFile, fmt.Appendln(nil, addr))
}

// Unpublish removes what Publish wrote. The caller holds the folder's lock.
func Unpublish(dir string) error {
	for _, name := range []string{AddrFile, RunFile} {
		if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ClearStale removes the address that a crash left in a folder. It fails with
// disk.ErrLocked if the folder is in use.
func ClearStale(dir string) error {
	lock, err := disk.Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return Unpublish(dir)
}

// probeTime is how long a listener has to prove itself before the folder is looked at again.
const probeTime = 5 * time.Second

// served returns nil unless the folder says where its API is, and it is there.
func served(ctx context.Context, dir string) *Client {
	text, err := os.ReadFile(filepath.Join(dir, RunFile))
	if err != nil {
		return nil
	}
	var addr string
	var run api.Run
	if _, err := fmt.Sscan(string(text), &addr, &run.Token, &run.Secret); err != nil {
		return nil
	}
	if host, port, _ := net.SplitHostPort(addr); net.ParseIP(host).IsUnspecified() {
		addr = net.JoinHostPort("127.0.0.1", port)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	probe, err := dialProven(ctx, addr, run)
	if err != nil {
		return nil
	}
	probe.Close()
	c := New(addr, run.Token)
	c.http.Transport = &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return dialProven(ctx, addr, run)
	}}
	return c
}

// dialProven returns a connection on which the listener has shown that it is the server of that run.
func dialProven(ctx context.Context, addr string, run api.Run) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := challenge(conn, addr, run); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func challenge(conn net.Conn, addr string, run api.Run) error {
	request, err := http.NewRequest(http.MethodHead, "http://"+addr+console.ClientPath, nil)
	if err != nil {
		return err
	}
	nonce := rand.Text()
	request.Header.Set(api.ChallengeHeader, nonce)
	if err := request.Write(conn); err != nil {
		return err
	}
	const mostHeaderBytes = 16 << 10
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, mostHeaderBytes)), request)
	if err != nil {
		return err
	}
	if response.Header.Get(api.ProofHeader) != run.Proof(nonce) {
		return fmt.Errorf("another program has %s now", addr)
	}
	return response.Body.Close()
}
