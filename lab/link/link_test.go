//go:build linux

package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"
)

// TestMain runs the tests in a namespace of their own, where one can be had.
func TestMain(m *testing.M) {
	cmd := exec.Command(os.Args[0], os.Args[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if Isolated() || Isolate(cmd) != nil {
		os.Exit(m.Run())
	}
	if cmd.Wait() != nil {
		os.Exit(1)
	}
}

func start(t testing.TB, p Profile, devices int) (*Link, []*net.UDPConn) {
	l, err := Start(p, devices)
	if !Isolated() || errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		t.Skip(ErrUnavailable)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	conns := make([]*net.UDPConn, devices)
	for i := range conns {
		if conns[i], err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(port(i))); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conns[i].Close() })
	}
	return l, conns
}

func port(device int) netip.AddrPort { return netip.AddrPortFrom(Addr(device), 7000) }

func TestPacketsAreDelayedLostAndCounted(t *testing.T) {
	const sent, size, headers = 120, 100, 28
	l, conns := start(t, Profile{RoundTrip: 100 * time.Millisecond, Loss: 0.5, Up: 50e6, Down: 50e6}, 2)
	began := time.Now()
	for i := range sent {
		conns[0].WriteToUDPAddrPort(binary.BigEndian.AppendUint32(make([]byte, size-4), uint32(i)), port(1))
	}
	got, last := 0, -1
	conns[1].SetReadDeadline(began.Add(20 * time.Second))
	for buf := make([]byte, MTU); got+int(l.Stats().Lost) < sent; got++ {
		if _, err := conns[1].Read(buf); err != nil {
			t.Fatalf("after %d packets: %v, %+v", got, err, l.Stats())
		}
		if took := time.Since(began); took < 50*time.Millisecond-tick {
			t.Fatalf("a packet came after only %v", took)
		}
		n := int(binary.BigEndian.Uint32(buf[size-4:]))
		if n <= last {
			t.Fatalf("packet %d came after %d", n, last)
		}
		last = n
	}
	if got < sent/5 || got > sent*4/5 {
		t.Errorf("%d of %d packets came at 50%% loss", got, sent)
	}
	// The last packet is counted just after it is delivered.
	if n := int(l.Received(1)); n < (got-1)*(size+headers) || n > got*(size+headers) || l.Received(0) != 0 {
		t.Errorf("counted %d and %d bytes for %d packets", l.Received(0), n, got)
	}
}

func TestAPartitionLosesOnlyWhatCrossesIt(t *testing.T) {
	l, conns := start(t, Profile{Up: 50e6, Down: 50e6}, 3)
	receive := func(device int, want string) {
		t.Helper()
		buf := make([]byte, MTU)
		conns[device].SetReadDeadline(time.Now().Add(20 * time.Second))
		if n, err := conns[device].Read(buf); err != nil || string(buf[:n]) != want {
			t.Fatalf("device %d got %q, %v; want %q", device, buf[:n], err, want)
		}
	}
	l.Partition(0, 1)
	conns[0].WriteToUDPAddrPort([]byte("across"), port(2))
	conns[0].WriteToUDPAddrPort([]byte("within"), port(1))
	receive(1, "within") // one worker serves so few, in order
	l.Partition()
	conns[0].WriteToUDPAddrPort([]byte("healed"), port(2))
	receive(2, "healed")
}

func TestTCPIsHeldToTheDownlink(t *testing.T) {
	l, _ := start(t, Profile{RoundTrip: 10 * time.Millisecond, Loss: 0.02, Up: 50e6, Down: 1.6e6}, 2)
	listener, err := net.Listen("tcp", port(1).String())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	want := bytes.Repeat([]byte("flood"), 20_000)
	began := time.Now()
	go func() {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: Addr(0).AsSlice()}}
		if c, err := dialer.Dial("tcp", port(1).String()); err == nil {
			c.Write(want)
			c.Close()
		}
	}()
	c, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var got bytes.Buffer
	if _, err := got.ReadFrom(c); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("got %d bytes of %d: %v", got.Len(), len(want), err)
	}
	if took, stats := time.Since(began), l.Stats(); took < 500*time.Millisecond || stats.Packets < 100_000/MTU || stats.Stray > 0 {
		t.Errorf("100 KB crossed 1.6 Mbit/s in %v: %+v", took, stats)
	}
}

// BenchmarkPackets offers a fixed rate for two seconds among 1,000 devices.
func BenchmarkPackets(b *testing.B) {
	for _, rate := range []int{200_000, 400_000, 800_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			const devices, senders, seconds = 1000, 8, 2
			l, conns := start(b, Field, devices)
			began := time.Now()
			var wg sync.WaitGroup
			for s := range senders {
				wg.Go(func() {
					payload := make([]byte, 200)
					for i := s; i < rate*seconds; i += senders {
						time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
						conns[i%devices].WriteToUDPAddrPort(payload, port((i+1+i/devices%16)%devices))
					}
				})
			}
			wg.Wait()
			took := time.Since(began)
			time.Sleep(Field.RoundTrip)
			stats := l.Stats()
			b.ReportMetric(float64(stats.Packets)/took.Seconds(), "packets/s")
			b.ReportMetric(100*float64(stats.Late)/float64(stats.Packets), "%late")
			b.ReportMetric(float64(stats.Unread), "unread")
			b.ReportMetric(float64(stats.Overflowed), "overflowed")
		})
	}
}

func TestADeviceThatRefusesCallsCanStillMakeThem(t *testing.T) {
	l, _ := start(t, Profile{Up: 50e6, Down: 50e6}, 2)
	l.RefuseCalls(1)
	call := func(from, to int, patience time.Duration) error {
		listener, err := net.Listen("tcp", port(to).String())
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: Addr(from).AsSlice()}, Timeout: patience}
		conn, err := dialer.Dial("tcp", port(to).String())
		if err == nil {
			conn.Close()
		}
		return err
	}
	if err := call(1, 0, 20*time.Second); err != nil {
		t.Errorf("it cannot call out: %v", err)
	}
	if err := call(0, 1, time.Second); !os.IsTimeout(err) {
		t.Errorf("a call to it gave %v", err)
	}
	if l.SetDark(0, true); !os.IsTimeout(call(1, 0, time.Second)) {
		t.Error("a device with no power has answered")
	}
}
