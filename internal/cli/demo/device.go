package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

// stopGrace is how long a process has to stop by itself, before it is killed.
const stopGrace = 5 * time.Second

// A Device is one replica's process. Its fields never change.
type Device struct {
	Name, Role, Scope string
	Sponsor           *Device // who granted the role; nil for the founder

	Dir            string
	Key            tidewatch.Key
	Addr           string // for peers
	APIAddr, Token string
	API            *client.Client
	PID            int

	process *exec.Cmd
	// The process stops when this closes, so it ends with us even if we are killed.
	lifeline io.Closer
}

func (d *Device) start(ctx context.Context, binary string, db tidewatch.ID) error {
	log, err := os.Create(d.Dir + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	d.process = exec.Command(binary, "serve", "--dir", d.Dir, "--db", db.String(), "--json",
		"--listen", "127.0.0.1:0", "--no-discovery", "--until-stdin-closes", "--log-level", "warn")
	d.process.Stderr = log
	d.lifeline, err = d.process.StdinPipe()
	if err != nil {
		return err
	}
	out, err := d.process.StdoutPipe()
	if err != nil {
		return err
	}
	if err := d.process.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer context.AfterFunc(ctx, func() { d.process.Process.Kill() })()
	if err := d.meet(out); err != nil {
		d.stop()
		said, _ := os.ReadFile(log.Name())
		return fmt.Errorf("%w: %s", err, said)
	}
	return nil
}

// meet reads where the process says that it listens.
func (d *Device) meet(out io.Reader) error {
	var said struct {
		Key    tidewatch.Key
		Listen []string
		API    string
	}
	if json.NewDecoder(out).Decode(&said) != nil || len(said.Listen) == 0 {
		return errors.New("it did not start")
	}
	token, err := os.ReadFile(filepath.Join(d.Dir, "api-token"))
	if err != nil {
		return err
	}
	d.Key, d.Addr, d.APIAddr, d.Token = said.Key, said.Listen[0], said.API, strings.TrimSpace(string(token))
	d.API, d.PID = client.New(d.APIAddr, d.Token), d.process.Process.Pid
	d.API.Patience = patience
	return nil
}

func (d *Device) stop() {
	if d.API != nil {
		d.API.Close()
	}
	d.lifeline.Close()
	defer time.AfterFunc(stopGrace, func() { d.process.Process.Kill() }).Stop()
	d.process.Wait()
}

// Exec saves one statement on the device.
func (d *Device) Exec(ctx context.Context, sql string) (tidewatch.Result, error) {
	return d.API.Execute(ctx, nil, client.Statement{SQL: sql})
}

// Query reads the device's tables, once it shows the operations in after.
func (d *Device) Query(ctx context.Context, sql string, after ...string) (tidewatch.Rows, error) {
	return d.API.Query(ctx, client.Query{Statement: client.Statement{SQL: sql}, After: after})
}

// Await waits until the device shows an operation.
func (d *Device) Await(ctx context.Context, id tidewatch.ID) error {
	for deadline := time.Now().Add(patience); ; {
		_, err := d.Query(ctx, "SELECT 1", id.String())
		if !errors.Is(err, tidewatch.ErrTimeout) || time.Now().After(deadline) {
			return err
		}
	}
}
