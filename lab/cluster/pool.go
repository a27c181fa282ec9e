//go:build linux

package cluster

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
)

// A pool is an http.RoundTripper for short answers, which makes each request on its caller's goroutine.
// An http.Transport passes a request through two more goroutines, and waking those costs more than the request.
type pool struct {
	turns chan struct{} // holds one value for each request under way

	mu   sync.Mutex
	idle []*connection // the latest to be used is last
}

type connection struct {
	net.Conn
	*bufio.ReadWriter
	host string
}

func newPool(connections int) *pool { return &pool{turns: make(chan struct{}, max(1, connections))} }

// RoundTrip returns once the whole answer has come.
func (p *pool) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	select {
	case p.turns <- struct{}{}:
		defer func() { <-p.turns }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	c, err := p.take(ctx, request.URL.Host)
	if err != nil {
		return nil, err
	}
	keepOpen := context.AfterFunc(ctx, func() { c.Close() })
	response, err := c.exchange(request)
	if !keepOpen() || err != nil || response.Close {
		c.Close()
		return response, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
	return response, nil
}

func (p *pool) take(ctx context.Context, host string) (*connection, error) {
	for c := p.pop(); c != nil; c = p.pop() {
		if c.host == host {
			return c, nil
		}
		c.Close()
	}
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", host)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: conn, ReadWriter: bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn)), host: host}, nil
}

func (p *pool) pop() (c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	return c
}

// CloseIdleConnections is called by the method of http.Client that has the same name.
func (p *pool) CloseIdleConnections() {
	for c := p.pop(); c != nil; c = p.pop() {
		c.Close()
	}
}

func (c *connection) exchange(request *http.Request) (*http.Response, error) {
	if err := errors.Join(request.Write(c.Writer), c.Flush()); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.Reader, request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
