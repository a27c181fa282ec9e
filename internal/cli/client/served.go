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
	"slices"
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

// spareFile keeps a block of the disk between runs, so that a serve can write its RunFile on a full one.
const spareFile = "api-spare"

// Publish tells clients where the folder's API is. Whoever finds the AddrFile finds the RunFile too.
// After a failure it may be called again.
func Publish(folder disk.FS, addr string, run api.Run) error {
	text := fmt.Appendln(nil, addr, run.Token, run.Secret)
	if err := disk.WriteFile(folder, RunFile, text); err != nil {
		return errors.Join(err, publishInSpare(folder, text))
	}
	keepSpare(folder)
	return disk.WriteFile(folder, AddrFile, fmt.Appendln(nil, addr))
}

// keepSpare makes the spare file, if there is none and the disk has room. The caller holds the folder's lock.
func keepSpare(folder disk.FS) {
	if found, err := disk.Exists(folder, spareFile); !found && err == nil {
		_ = disk.WriteFile(folder, spareFile, []byte("\n"))
	}
}

// publishInSpare turns the spare file into the RunFile. A run that was killed may have used
// the spare, and then its RunFile is overwritten instead.
func publishInSpare(folder disk.FS, text []byte) error {
	names, err := folder.List()
	name := spareFile
	if !slices.Contains(names, name) {
		name = RunFile
	}
	if !slices.Contains(names, name) {
		return err
	}
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(text, 0)
	if err := errors.Join(err, file.Truncate(int64(len(text))), file.Close()); err != nil || name == RunFile {
		return err
	}
	return folder.Rename(spareFile, RunFile)
}

// Unpublish removes what Publish wrote. The caller holds the folder's lock.
func Unpublish(dir string) error {
	if err := os.Remove(filepath.Join(dir, AddrFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// What the RunFile holds is of no use once the run has ended.
	if err := os.Rename(filepath.Join(dir, RunFile), filepath.Join(dir, spareFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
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
