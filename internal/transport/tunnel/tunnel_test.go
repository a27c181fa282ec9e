//go:build !js

package tunnel

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Builds that differ in a certificate cannot reach each other by WebTransport. A new release of Go must not change it.
func TestEveryBuildDerivesTheSameCertificate(t *testing.T) {
	der, _, err := certificate(time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC))
	if got := fmt.Sprintf("%x", sha256.Sum256(der)); err != nil || got != "dd11fb573edd33c3e0b29cdedeb2045356782069c050093d25099950424846d0" {
		t.Errorf("the certificate's hash is %s: %v", got, err)
	}
}

func TestABrowserAcceptsTheCertificateOfAClockThatIsDaysOff(t *testing.T) {
	for hour := range 7 * 24 {
		now := time.Date(2027, 1, 1, hour, 30, 0, 0, time.UTC)
		for _, off := range []time.Duration{-clockSlack, 0, clockSlack} {
			der, _, _ := certificate(now.Add(off))
			c, hashes := must(x509.ParseCertificate(der)), must(CertificateHashes(now))
			if !slices.Contains(hashes[:], sha256.Sum256(der)) || now.Before(c.NotBefore) || now.After(c.NotAfter) || c.NotAfter.Sub(c.NotBefore) >= 2*week {
				t.Fatalf("at %v, the certificate from %v to %v is refused", now, c.NotBefore, c.NotAfter)
			}
		}
	}
}

// listen returns an address, and the stream or nil that the first call there comes to.
func listen(t *testing.T) (string, <-chan Stream) {
	l, accepted := must(net.Listen("tcp", "127.0.0.1:0")), make(chan Stream, 1)
	go func() {
		defer l.Close()
		conn := must(l.Accept())
		context.AfterFunc(t.Context(), func() { conn.Close() })
		s, _ := AcceptWebSocket(conn)
		accepted <- s
	}()
	return l.Addr().String(), accepted
}

func pair(t *testing.T) (*websocket.Conn, Stream) {
	address, accepted := listen(t)
	page, _, err := new(websocket.Dialer).Dial("ws://"+address, http.Header{"Origin": {"https://app.example"}})
	must(0, err)
	t.Cleanup(func() { page.Close() })
	return page, <-accepted
}

func TestAWebSocketSendsOnlyAWindowAheadOfThePagesReceipts(t *testing.T) {
	page, s := pair(t)
	written := make(chan int)
	go io.Copy(io.Discard, s)
	go func() {
		n, _ := s.Write(make([]byte, 2*windowReceipts*receiptBytes))
		written <- n
	}()
	for i := range windowReceipts + 1 {
		if _, message, err := page.ReadMessage(); len(message) != receiptBytes {
			t.Fatalf("message %d has %d bytes: %v", i, len(message), err)
		}
		if i == 0 {
			must(0, page.WriteMessage(websocket.TextMessage, nil))
		}
	}
	time.Sleep(50 * time.Millisecond)
	s.Close()
	if n := <-written; n != (windowReceipts+1)*receiptBytes {
		t.Errorf("%d bytes were sent for one receipt", n)
	}
}

func TestAWebSocketEndsAtAnEmptyMessageOrAtOneThatItHasNoUseFor(t *testing.T) {
	for last, want := range map[int]error{websocket.BinaryMessage: nil, websocket.TextMessage: errUnasked, websocket.PingMessage: errUnasked} {
		page, s := pair(t)
		must(0, errors.Join(page.WriteMessage(websocket.BinaryMessage, []byte("bytes")), page.WriteMessage(last, nil)))
		if got, err := io.ReadAll(s); string(got) != "bytes" || err != want {
			t.Errorf("before a message of type %d, it read %q: %v", last, got, err)
		}
	}
}

func TestAPlainRequestIsToldWhatThePortIsFor(t *testing.T) {
	address, accepted := listen(t)
	answer := must(http.Get("http://" + address))
	defer answer.Body.Close()
	if s := <-accepted; s != nil || answer.StatusCode != http.StatusUpgradeRequired {
		t.Errorf("the answer is %s", answer.Status)
	}
}

func TestAQUICCallerNeedsAPlaceInTheLobbyAndEndsWithIt(t *testing.T) {
	place, evict := context.WithCancel(t.Context())
	defer evict()
	lobby := func(net.Addr) (context.Context, func()) {
		if place.Err() != nil {
			return nil, nil
		}
		return place, func() {}
	}
	w := must(ListenWebTransport("udp", "127.0.0.1:0", lobby, nil))
	defer w.Close()
	go w.AcceptAll(t.Context())
	dial := func() (*quic.Conn, error) {
		return quic.DialAddr(t.Context(), w.socket.LocalAddr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http3.NextProtoH3}}, &quic.Config{KeepAlivePeriod: time.Second})
	}
	idle := must(dial())
	evict()
	<-idle.Context().Done()
	if _, err := dial(); err == nil {
		t.Error("a caller got in without a place")
	}
}

// A narrowPath is a caller's socket behind a link of MTU 1,280, which drops what it cannot carry over IPv6.
type narrowPath struct{ net.PacketConn }

func (p narrowPath) ReadFrom(b []byte) (int, net.Addr, error) {
	const mostPayload = 1280 - 48
	for {
		if n, from, err := p.PacketConn.ReadFrom(b); err != nil || n <= mostPayload {
			return n, from, err
		}
	}
}

func TestAQUICCallerGetsInOverAPathOfTheLeastMTU(t *testing.T) {
	lobby := func(net.Addr) (context.Context, func()) { return t.Context(), func() {} }
	w := must(ListenWebTransport("udp", "127.0.0.1:0", lobby, nil))
	defer w.Close()
	go w.AcceptAll(t.Context())
	socket := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer socket.Close()
	secure := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http3.NextProtoH3}}
	conn, err := quic.Dial(t.Context(), narrowPath{socket}, w.socket.LocalAddr(), secure, &quic.Config{InitialPacketSize: 1200})
	if err != nil {
		t.Fatal(err)
	}
	conn.CloseWithError(0, "")
}

// With cgo, a change to the environment can crash an app whose own threads are reading it.
func TestListeningLeavesTheEnvironmentAlone(t *testing.T) {
	const variable = "QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING"
	t.Setenv(variable, "1")
	must(ListenWebTransport("udp", "127.0.0.1:0", nil, nil)).Close()
	if value := os.Getenv(variable); value != "1" {
		t.Errorf("%s has become %q", variable, value)
	}
}
