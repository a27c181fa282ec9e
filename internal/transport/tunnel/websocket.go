//go:build !js

package tunnel

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gorilla/websocket"
)

// In a WebSocket, binary messages carry the bytes, and an empty one ends them. A page cannot
// hold back what it is sent, so it sends a text message for each receiptBytes that it has read,
// and the replica sends no more than windowReceipts of those ahead. The TypeScript client has the other half.
const (
	receiptBytes   = 32 << 10
	windowReceipts = 8
)

// requestBytes bounds a browser's request for a tunnel.
const requestBytes = 16 << 10

var errUnasked = errors.New("the browser sent a message that the tunnel has no use for")

// AcceptWebSocket answers the request with which a connection begins. If that fails or takes too long, the caller closes the connection.
func AcceptWebSocket(conn net.Conn) (Stream, error) {
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(conn, requestBytes)))
	if err != nil {
		return nil, err
	}
	refuse := func(http.ResponseWriter, *http.Request, int, error) {
		io.WriteString(conn, "HTTP/1.0 426 Upgrade Required\r\n\r\nThis port is for a Tidewatch replica's peers. Its API and console have another.\n")
	}
	upgrader := websocket.Upgrader{CheckOrigin: anyOrigin, Error: refuse}
	messages, err := upgrader.Upgrade(hijacked{conn: conn}, request, nil)
	if err != nil {
		return nil, err
	}
	// Browsers send no pings, and the link's meter would not count them.
	messages.SetPingHandler(func(string) error { return errUnasked })
	messages.SetPongHandler(func(string) error { return errUnasked })
	return &webSocket{Conn: messages, unreceipted: make(chan struct{}, windowReceipts), closed: make(chan struct{})}, nil
}

func anyOrigin(*http.Request) bool { return true }

// hijacked hands a connection to an upgrader, which calls no other method.
type hijacked struct {
	http.ResponseWriter
	conn net.Conn
}

func (h hijacked) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.conn, bufio.NewReadWriter(bufio.NewReader(h.conn), bufio.NewWriter(h.conn)), nil
}

type webSocket struct {
	*websocket.Conn
	unreceipted chan struct{} // has an item for each receiptBytes that have been begun, until their receipt comes
	closed      chan struct{}
	closing     sync.Once

	// The reader owns these.
	message  io.Reader // the one that is being read, or nil
	hasEnded bool

	writing sync.Mutex
	room    int // what is left of the last receiptBytes that were begun
}

func (s *webSocket) Read(b []byte) (n int, err error) {
	for n == 0 && err == nil && len(b) > 0 {
		if s.hasEnded {
			return 0, io.EOF
		}
		isFresh := s.message == nil
		if isFresh {
			if s.message, err = s.nextBinary(); err != nil {
				return 0, err
			}
		}
		if n, err = s.message.Read(b); err == io.EOF {
			s.message, s.hasEnded, err = nil, isFresh && n == 0, nil
		}
	}
	return n, err
}

// nextBinary takes in any receipts that come before the next binary message.
func (s *webSocket) nextBinary() (io.Reader, error) {
	for {
		kind, message, err := s.NextReader()
		if err != nil || kind == websocket.BinaryMessage {
			return message, err
		}
		if _, err := message.Read(make([]byte, 1)); err != io.EOF {
			return nil, errUnasked
		}
		select {
		case <-s.unreceipted:
		default:
			return nil, errUnasked
		}
	}
}

func (s *webSocket) Write(b []byte) (n int, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	for n < len(b) {
		if s.room == 0 {
			select {
			case s.unreceipted <- struct{}{}:
				s.room = receiptBytes
			case <-s.closed:
				return n, net.ErrClosed
			}
		}
		size := min(s.room, len(b)-n)
		if err := s.WriteMessage(websocket.BinaryMessage, b[n:n+size]); err != nil {
			return n, err
		}
		n, s.room = n+size, s.room-size
	}
	return n, nil
}

func (s *webSocket) CloseWrite() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.WriteMessage(websocket.BinaryMessage, nil)
}

func (s *webSocket) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return s.Conn.Close()
}

func (s *webSocket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}
