package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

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
				PrepareToServe(dir)
				return local(db), nil
			}
		} else if c := served(ctx, dir); c != nil {
			c.Patience = patience
			return c, nil
		}
		switch {
		case errors.Is(err, syscall.EROFS):
			return nil, fmt.Errorf("%w; copy the folder to a disk that takes writes, and use the copy, from which export gets all its writes and values", err)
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
		if c := served(ctx, dir); c != nil {
			c.Patience = patience
			return c, nil
		}
	}
	return nil, errors.New("serve is not running")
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

// PrepareToServe writes the files that a later serve needs, since the disk may be full by then. That reports any failure itself.
func PrepareToServe(dir string) {
	if plain, err := disk.Dir(dir); err == nil {
		keepSpare(plain)
		if folder, err := crypt.Open(plain); err == nil {
			_, _ = replica.EnsureToken(folder)
		}
	}
}
