// Package replica runs the tidewatch binary and calls its HTTP API. It imports
// only the standard library, so that both the checker and the benchmarks can use it.
package replica

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Build builds the binary of the workspace that the working folder is in, and returns its path in dir.
func Build(dir string) (string, error) {
	binary := filepath.Join(dir, "tidewatch")
	out, err := exec.Command("go", "build", "-o", binary, "tidewatch.example/tidewatch/cmd/tidewatch").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building tidewatch: %w: %s", err, out)
	}
	return binary, nil
}

// A Folder is a replica's folder, and the binary that opens it.
type Folder struct {
	Binary, Dir string
	// PassphraseFile is set if the folder is encrypted.
	PassphraseFile string
}

// flags are those that every command on the folder needs.
func (f Folder) flags() []string {
	if f.PassphraseFile == "" {
		return []string{"--dir", f.Dir}
	}
	return []string{"--dir", f.Dir, "--passphrase-file", f.PassphraseFile}
}

// WriteKey makes the folder if need be, and saves the device's key in it.
func (f Folder) WriteKey(key ed25519.PrivateKey) error {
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

// WriteNewKey is WriteKey for a key that has never been used, which the folder then says.
func (f Folder) WriteNewKey(key ed25519.PrivateKey) error {
	if err := f.WriteKey(key); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.Dir, "new-key"), fmt.Appendf(nil, "%x\n", key.Public()), 0o600)
}

// Run runs a command other than serve.
func (f Folder) Run(args ...string) error {
	_, err := f.Output(args...)
	return err
}

// Output runs a command other than serve, and returns what it printed.
func (f Folder) Output(args ...string) ([]byte, error) {
	out, err := exec.Command(f.Binary, slices.Concat(args, f.flags())...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, fmt.Errorf("tidewatch %s: %w: %.500s%s", args[0], err, out, exit.Stderr[max(0, len(exit.Stderr)-500):])
	}
	return out, err
}

// CopyTo copies the folder's files into dir.
func (f Folder) CopyTo(dir string) error {
	out, err := exec.Command("cp", "-a", f.Dir+"/.", dir).CombinedOutput()
	if err != nil {
		return fmt.Errorf("copying %s: %w: %s", f.Dir, err, out)
	}
	return nil
}

// ExportCopy returns an export file of all that the folder of a stopped replica holds.
// It exports from a copy, so that the replica itself still has to recover from its crash.
// A replica that misses a write of its own refuses that. That is reported, and what is left is exported all the same.
// So does one that has only a part of its first download. If it may, that part is exported.
func (f Folder) ExportCopy(mayBePartial bool) (file []byte, missesOwnWrite bool, err error) {
	scratch, err := os.MkdirTemp("", "tidewatch-export")
	if err != nil {
		return nil, false, err
	}
	defer os.RemoveAll(scratch)
	twin := Folder{Binary: f.Binary, Dir: filepath.Join(scratch, "copy")}
	if err := f.CopyTo(twin.Dir); err != nil {
		return nil, false, err
	}
	export := filepath.Join(scratch, "export")
	err = twin.Run("export", export)
	missesOwnWrite = err != nil && strings.Contains(err.Error(), "to accept the loss")
	if missesOwnWrite || err != nil && mayBePartial && strings.Contains(err.Error(), "no whole backup") {
		// An export for some holdings is no backup, and these leave nothing out.
		holdings := filepath.Join(scratch, "holdings.json")
		err = errors.Join(os.WriteFile(holdings, fmt.Appendf(nil, `{"heads": ["%064x"], "tips": []}`, 1), 0o600), twin.Run("export", "--except", holdings, "--for", "anyone", export))
	}
	if err != nil {
		return nil, false, err
	}
	file, err = os.ReadFile(export)
	return file, missesOwnWrite, err
}

// Options say how to run serve.
type Options struct {
	// Args are serve's flags, other than --dir.
	Args []string
	// Env is added to this process's environment.
	Env []string
	// Wrapper is a command that executes the binary in its own place, such as taskset or nsenter.
	Wrapper []string
	// Log gets what the replica prints. It may be nil.
	Log *os.File
	// Transport carries the calls to the API. The default is a pool of connections for this process alone.
	Transport http.RoundTripper
}

// A Process is one run of serve.
type Process struct {
	*os.Process
	API *API
	// Listen is where peers on this machine connect.
	Listen string
	// Exited is closed once the process has ended. From then on, State says how.
	Exited chan struct{}
	State  *os.ProcessState
}

const (
	startTimeout = 2 * time.Minute
	pollInterval = 5 * time.Millisecond
)

// Serve starts the replica, and waits until its API answers. The replica may still be
// catching up by then. It outlives ctx, and stops by itself when this process ends.
func (f Folder) Serve(ctx context.Context, o Options) (*Process, error) {
	os.Remove(filepath.Join(f.Dir, "api-addr"))
	argv := slices.Concat(o.Wrapper, []string{f.Binary, "serve", "--until-stdin-closes"}, f.flags(), o.Args)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), o.Env...)
	if o.Log != nil {
		cmd.Stdout, cmd.Stderr = o.Log, o.Log
	}
	if _, err := cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	if o.Transport == nil {
		o.Transport = &http.Transport{MaxIdleConnsPerHost: 32}
	}
	p := &Process{Process: cmd.Process, API: &API{Transport: o.Transport}, Exited: make(chan struct{})}
	go func() {
		cmd.Wait()
		p.State = cmd.ProcessState
		close(p.Exited)
	}()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !p.findAPI(ctx, f) {
		select {
		case <-p.Exited:
			return nil, fmt.Errorf("serve on %s ended with %v: see its log", f.Dir, p.State)
		case <-ctx.Done():
			p.Kill()
			return nil, fmt.Errorf("waiting for serve on %s: %w", f.Dir, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return p, nil
}

// findAPI fills in the addresses and the token, and reports whether the replica has published them yet.
func (p *Process) findAPI(ctx context.Context, f Folder) bool {
	read := func(name string) string {
		text, _ := os.ReadFile(filepath.Join(f.Dir, name))
		return strings.TrimSpace(string(text))
	}
	p.API.Addr = read("api-addr")
	p.API.Token = read("api-token")
	if p.API.Addr == "" {
		return false
	}
	if f.PassphraseFile != "" {
		token, _ := f.Output("token")
		p.API.Token = strings.TrimSpace(string(token))
	}
	status, err := p.API.Status(ctx)
	if err != nil || len(status.Addrs) == 0 {
		return false
	}
	addr := status.Addrs[0]
	p.Listen = "127.0.0.1:" + addr[strings.LastIndexByte(addr, ':')+1:]
	return true
}

// Kill sends SIGKILL, and waits until the process has ended.
func (p *Process) Kill() {
	p.Process.Kill()
	<-p.Exited
}

// SignalByName sends a signal such as STOP, for which package syscall has no constant on some systems.
func (p *Process) SignalByName(name string) error {
	return exec.Command("sh", "-c", fmt.Sprint("kill -s ", name, " ", p.Pid)).Run()
}

// Stop sends SIGINT, and waits until the process has ended. If that takes longer
// than timeout, it kills the process and returns an error.
func (p *Process) Stop(timeout time.Duration) error {
	p.Signal(os.Interrupt)
	select {
	case <-p.Exited:
		return nil
	case <-time.After(timeout):
		p.Kill()
		return fmt.Errorf("serve did not stop within %v of SIGINT", timeout)
	}
}
