package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// AddrFile holds the API's HOST:PORT while serve runs.
const AddrFile = "api-addr"

// ClearStale removes the AddrFile that a crash left in a folder, so that nobody
// sends the token to whatever listens there now. It fails with disk.ErrLocked if
// the folder is in use.
func ClearStale(dir string) error {
	lock, err := disk.Lock(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := os.Remove(filepath.Join(dir, AddrFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Attach returns a client of the serve that holds dir. If none does, it opens the
// replica in this process with these options, and holds the folder until Close.
// It waits for as long as patience for another such process, or for a serve that
// is starting or stopping.
func Attach(ctx context.Context, dir string, o tidewatch.Options, patience time.Duration) (*Client, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(retryGap) {
		err := ClearStale(dir)
		if err == nil {
			var db *tidewatch.DB
			if db, err = tidewatch.Open(dir, o); err == nil {
				return local(db), nil
			}
		} else if c := served(dir); c != nil {
			c.Patience = patience
			return c, nil
		}
		switch {
		case !errors.Is(err, disk.ErrLocked):
			return nil, err
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case time.Now().After(deadline):
			return nil, &tidewatch.Error{Code: tidewatch.ErrLocked,
				Message: fmt.Sprintf("another process has %s open, and serves no API; let it finish, or allow longer with --wait", dir)}
		}
	}
}

// AwaitServe is Attach for a command that is of no use without serve. That may have
// been started a moment ago, so it waits for as long as patience.
func AwaitServe(ctx context.Context, dir string, patience time.Duration) (*Client, error) {
	for deadline := time.Now().Add(patience); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(retryGap) {
		if !errors.Is(ClearStale(dir), disk.ErrLocked) {
			continue
		}
		if c := served(dir); c != nil {
			c.Patience = patience
			return c, nil
		}
	}
	return nil, errors.New("serve is not running")
}

// served returns nil unless the folder says where its API is, and it is there.
func served(dir string) *Client {
	addr, err := os.ReadFile(filepath.Join(dir, AddrFile))
	if err != nil {
		return nil
	}
	host, port, err := net.SplitHostPort(strings.TrimSpace(string(addr)))
	if err != nil {
		return nil
	}
	if net.ParseIP(host).IsUnspecified() {
		host = "127.0.0.1"
	}
	probe, err := net.DialTimeout("tcp", net.JoinHostPort(host, port), time.Second)
	if err != nil {
		return nil
	}
	probe.Close()
	folder, err := disk.Dir(dir)
	if err != nil {
		return nil
	}
	token, err := replica.ReadToken(folder)
	if err != nil {
		return nil
	}
	return New(net.JoinHostPort(host, port), token)
}

// local serves db through memory, so a command behaves the same with and without
// serve, and opens no socket.
func local(db *tidewatch.DB) *Client {
	c := New("localhost", rand.Text())
	listener := &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
	server := &http.Server{Handler: api.New(db, api.Config{Token: c.token})}
	go server.Serve(listener)
	c.Local, c.http.Transport = db, &http.Transport{DialContext: listener.dial}
	c.close = func() error { return errors.Join(server.Close(), db.Close()) }
	return c
}

// Serve offers db's API on a loopback port, under a token of its own, until the
// client that it returns is closed.
func Serve(db *tidewatch.DB) (*Client, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	c := New(listener.Addr().String(), rand.Text())
	server := &http.Server{Handler: api.New(db, api.Config{Token: c.token}), ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener)
	c.close = server.Close
	return c, nil
}

type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func (l *pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
