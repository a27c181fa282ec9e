// Package replica runs the tidewatch binary and calls its HTTP API.
package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/wire"
)

// A Folder is a replica's folder, and the binary that opens it.
type Folder struct{ Binary, Dir string }

// WriteKey makes the folder if need be, and saves the device's key in it.
func (f Folder) WriteKey(key wire.Key) error {
	if err := os.MkdirAll(f.Dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(f.Dir, "key"), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%x\n", key.Seed())
	return errors.Join(err, file.Sync(), file.Close())
}

// Run runs a command other than serve.
func (f Folder) Run(args ...string) error {
	_, err := f.Output(args...)
	return err
}

// Output runs a command other than serve, and returns what it printed.
func (f Folder) Output(args ...string) ([]byte, error) {
	out, err := exec.Command(f.Binary, append(args, "--dir", f.Dir)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("tidewatch %s: %w: %.500s%.500s", args[0], err, out, exit.Stderr)
	}
	return out, err
}

// CopyTo copies the folder's files into dir.
func (f Folder) CopyTo(dir string) error {
	if out, err := exec.Command("cp", "-a", f.Dir+"/.", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("copying %s: %w: %s", f.Dir, err, out)
	}
	return nil
}

// Holdings is what the folder of a stopped replica holds by itself. It exports
// from a copy, so that the replica still has to recover from what it left.
func (f Folder) Holdings() ([]*wire.Op, error) {
	scratch, err := os.MkdirTemp("", "tidewatch-check")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	twin, export := Folder{f.Binary, filepath.Join(scratch, "copy")}, filepath.Join(scratch, "export")
	if err := f.CopyTo(twin.Dir); err != nil {
		return nil, err
	}
	if err := twin.Run("export", export); err != nil {
		return nil, err
	}
	file, err := os.ReadFile(export)
	if err != nil {
		return nil, err
	}
	return wire.Import(file)
}

// A Process is one run of serve.
type Process struct {
	*os.Process
	API    *API
	Listen string           // where peers connect
	Exited chan struct{}    // closed once it has
	State  *os.ProcessState // how, from then on
}

// Serve starts the replica, and waits until its API answers. It dies with this process.
func (f Folder) Serve(ctx context.Context, log *os.File, args ...string) (*Process, error) {
	os.Remove(filepath.Join(f.Dir, "api-addr"))
	cmd := exec.Command(f.Binary, append([]string{"serve", "--dir", f.Dir, "--no-discovery", "--until-stdin-closes"}, args...)...)
	cmd.Stdout, cmd.Stderr = log, log
	if _, err := cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{Process: cmd.Process, Exited: make(chan struct{})}
	go func() {
		cmd.Wait()
		p.State = cmd.ProcessState
		close(p.Exited)
	}()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for !p.find(ctx, f.Dir) {
		select {
		case <-p.Exited:
			return nil, fmt.Errorf("serve ended with %v: see %s", p.State, log.Name())
		case <-ctx.Done():
			p.Kill()
			return nil, fmt.Errorf("waiting for serve: %w", ctx.Err())
		case <-time.After(5 * time.Millisecond):
		}
	}
	return p, nil
}

func (p *Process) find(ctx context.Context, dir string) bool {
	read := func(name string) string {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		return strings.TrimSpace(string(text))
	}
	p.API = &API{Addr: read("api-addr"), Token: read("api-token"), Transport: &http.Transport{MaxIdleConnsPerHost: 32}}
	if p.API.Addr == "" {
		return false
	}
	status, err := Call[Status](ctx, p.API, "GET /v1/status", nil)
	if err != nil || len(status.Addrs) == 0 {
		return false
	}
	p.Listen = "127.0.0.1" + status.Addrs[0][strings.LastIndexByte(status.Addrs[0], ':'):]
	return true
}

// Kill sends SIGKILL, and waits for it to work.
func (p *Process) Kill() {
	p.Process.Kill()
	<-p.Exited
}

// Build builds the binary of the module that the working folder is in, and returns its path in dir.
func Build(dir string) (string, error) {
	binary := filepath.Join(dir, "tidewatch")
	if out, err := exec.Command("go", "build", "-o", binary, "tidewatch.example/tidewatch/cmd/tidewatch").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tidewatch: %w: %s", err, out)
	}
	return binary, nil
}
