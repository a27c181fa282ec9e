package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

var testDB = op.ID{1}

// A replica is a mesh with a handler that records, and checks the order of calls.
type replica struct {
	*Mesh
	t      testing.TB
	frames chan []byte
	drains chan struct{}

	state    sync.Mutex
	up       map[op.Key]*Link
	connects int
}

func start(t testing.TB, c Config) *replica {
	t.Helper()
	if c.Signer == nil {
		c.Signer = op.GenerateSigner()
	}
	if c.DB == (op.ID{}) {
		c.DB = testDB
	}
	if c.Listen == nil {
		c.Listen = []string{"127.0.0.1:0"}
	}
	r := &replica{t: t, frames: make(chan []byte, 16), drains: make(chan struct{}, 1), up: map[op.Key]*Link{}}
	m, err := Start(c, r)
	if err != nil {
		t.Fatal(err)
	}
	r.Mesh = m
	t.Cleanup(func() {
		go func() {
			for range r.frames {
			}
		}()
		m.Close()
		close(r.frames)
	})
	return r
}

func (r *replica) Connected(l *Link) {
	r.state.Lock()
	defer r.state.Unlock()
	if r.up[l.Peer()] != nil {
		r.t.Errorf("two links to %s", l.Peer().Short())
	}
	r.up[l.Peer()] = l
	r.connects++
}

func (r *replica) Disconnected(l *Link) {
	r.state.Lock()
	defer r.state.Unlock()
	delete(r.up, l.Peer())
}

func (r *replica) Received(_ *Link, frame []byte) { r.frames <- frame }

func (r *replica) Drained(*Link) {
	select {
	case r.drains <- struct{}{}:
	default:
	}
}

func (r *replica) current(k op.Key) *Link {
	r.state.Lock()
	defer r.state.Unlock()
	return r.up[k]
}

func (r *replica) connections() int {
	r.state.Lock()
	defer r.state.Unlock()
	return r.connects
}

// await returns r's link to k, once there is one.
func (r *replica) await(k op.Key) (l *Link) {
	r.t.Helper()
	eventually(r.t, "a link to "+k.Short(), func() bool { l = r.current(k); return l != nil && l.Err() == nil })
	return l
}

func (r *replica) expect(want []byte) {
	r.t.Helper()
	select {
	case got := <-r.frames:
		if !bytes.Equal(got, want) {
			r.t.Fatalf("got a frame of %d bytes, want another of %d", len(got), len(want))
		}
	case <-time.After(patience):
		r.t.Fatalf("a frame of %d bytes never came", len(want))
	}
}

// patience only keeps a failing test from hanging.
const patience = 60 * time.Second

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(rand.Int())}).Read(b)
	return b
}

// exchange sends frames of awkward sizes both ways.
func exchange(a, b *replica) {
	a.t.Helper()
	sizes := []int{1, 127, 128, 4096, inlineBytes, inlineBytes + 1, 3, 65516, 65510, 65519, 2, limit.FrameBytes, 100}
	for _, pair := range [][2]*replica{{a, b}, {b, a}} {
		l := pair[0].await(pair[1].key)
		var sent [][]byte
		for _, n := range sizes {
			sent = append(sent, randomBytes(n))
			l.Send(sent[len(sent)-1])
		}
		for _, frame := range sent {
			pair[1].expect(frame)
		}
		eventually(a.t, "an empty queue", func() bool { return l.Queued() == 0 })
	}
}

func TestFramesCross(t *testing.T) {
	for name, listen := range map[string]string{"address": "127.0.0.1:0", "multiaddr": "/ip4/127.0.0.1/tcp/0"} {
		t.Run(name, func(t *testing.T) {
			a := start(t, Config{Listen: []string{listen}})
			b := start(t, Config{Peers: a.Addrs()})
			exchange(a, b)
			if n := b.Unreached(); n != 0 {
				t.Errorf("%d peers unreached", n)
			}
		})
	}
}

func TestSendNeverBlocksAndQueuedTellsOfIt(t *testing.T) {
	a := start(t, Config{})
	b := start(t, Config{Peers: a.Addrs()})
	l := b.await(a.key)
	// Nobody takes a's frames, so first its socket fills, and then b's queue.
	var sent [][]byte
	for l.Queued() < 1<<20 {
		sent = append(sent, randomBytes(1+rand.IntN(inlineBytes)))
		l.Send(sent[len(sent)-1])
	}
	for _, frame := range sent {
		a.expect(frame)
	}
	eventually(t, "Drained", func() bool { return len(b.drains) > 0 && l.Queued() == 0 })
}

func TestEndlessQueueEndsTheLink(t *testing.T) {
	t.Parallel()
	a := start(t, Config{})
	l := start(t, Config{Peers: a.Addrs()}).await(a.key)
	for frame, i := make([]byte, 1<<20), 0; i < 200; i++ {
		l.Send(frame)
	}
	if !errors.Is(l.Err(), errQueueFull) {
		t.Fatalf("the link ended with %v", l.Err())
	}
}

func TestCloseDeliversLastWordsToAPeerThatIsSending(t *testing.T) {
	a := start(t, Config{})
	b := start(t, Config{Peers: a.Addrs()})
	la, lb := a.await(b.key), b.await(a.key)
	words := randomBytes(200_000)
	la.Send(words)
	la.Close(errors.New("go away"))
	for range 50 {
		lb.Send(make([]byte, 1000))
	}
	b.expect(words)
	if len(a.frames) > 0 {
		t.Error("a closed link handled a frame")
	}
}

func TestGivenPeerIsRedialledAfterItReturnsWithAnotherKey(t *testing.T) {
	a := start(t, Config{})
	b := start(t, Config{Peers: a.Addrs()})
	b.await(a.key)
	a.Close()
	eventually(t, "unreached", func() bool { return b.Unreached() == 1 })
	exchange(start(t, Config{Listen: a.Addrs()}), b)
}

func TestCrossedDialsLeaveOneLink(t *testing.T) {
	for range 30 {
		a, b := start(t, Config{}), start(t, Config{})
		_, port, _ := net.SplitHostPort(b.Addrs()[0])
		for _, err := range []error{a.Add(b.Addrs()[0]), a.Add("localhost:" + port), b.Add(a.Addrs()[0]), a.Add(a.Addrs()[0])} {
			if err != nil {
				t.Fatal(err)
			}
		}
		eventually(t, "both ends on one connection", func() bool {
			la, lb := a.current(b.key), b.current(a.key)
			return la != nil && lb != nil && la.pipe.local.Equal(lb.pipe.remote) && a.Unreached()+b.Unreached() == 0
		})
		a.Close()
		b.Close()
	}
}

func TestBothEndsSettleCrossedDialsAlike(t *testing.T) {
	low, high := op.Key{1}, op.Key{2}
	for _, ends := range [][2]op.Key{{low, high}, {high, low}} {
		m := &Mesh{endpoint: &endpoint{key: ends[0]}}
		link := func(dialler op.Key, at time.Duration) *Link {
			p := &pipe{}
			p.peer = ends[1]
			return &Link{pipe: p, origin: origin{outbound: dialler == m.key}, opened: time.Unix(0, 0).Add(at)}
		}
		if !m.supersedes(link(low, 1), link(high, 0)) || m.supersedes(link(high, 1), link(low, 0)) {
			t.Errorf("%s does not keep the lower key's dial", m.key.Short())
		}
		if !m.supersedes(link(ends[1], time.Minute), link(m.key, 0)) {
			t.Errorf("%s prefers an old link to a peer that came back", m.key.Short())
		}
	}
}

// proxy forwards connections to target. Closing the client's side leaves the
// target's open and silent, as a partition or a power cut would.
func proxy(t *testing.T, target string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	context.AfterFunc(ctx, func() { l.Close() })
	go func() {
		for {
			in, err := l.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("tcp", target)
			if err != nil {
				in.Close()
				continue
			}
			context.AfterFunc(ctx, func() { in.Close(); out.Close() })
			go io.Copy(in, out)
			go io.Copy(out, in)
		}
	}()
	return l.Addr().String()
}

func TestFreshConnectionReplacesAHalfOpenOne(t *testing.T) {
	a, signer := start(t, Config{}), op.GenerateSigner()
	through := []string{proxy(t, a.Addrs()[0])}
	b := start(t, Config{Signer: signer, Peers: through})
	old := a.await(b.key)
	b.await(a.key)
	b.Close()
	b = start(t, Config{Signer: signer, Peers: through})
	<-old.done
	if !errors.Is(old.Err(), errReplaced) {
		t.Fatalf("the old link ended with %v", old.Err())
	}
	exchange(a, b)
}

func TestHeartbeat(t *testing.T) {
	a := start(t, Config{})
	b := start(t, Config{Peers: []string{proxy(t, a.Addrs()[0])}})
	l := a.await(b.key)
	far := b.await(a.key)
	for range 3 * silentTicks {
		_, sent := far.Bytes()
		far.tick()
		if _, now := far.Bytes(); now > sent {
			eventually(t, "the beat's arrival", func() bool { return l.unheard.Load() == 0 })
		}
		_, sent = l.Bytes()
		l.tick()
		if _, now := l.Bytes(); now > sent {
			eventually(t, "the beat's arrival", func() bool { return far.unheard.Load() == 0 })
		}
	}
	if l.Err() != nil || len(a.frames) > 0 {
		t.Fatalf("an idle link ended with %v, and handed over %d frames", l.Err(), len(a.frames))
	}
	b.Close()
	for range silentTicks {
		l.tick()
	}
	if !errors.Is(l.Err(), errSilent) {
		t.Fatalf("a silent link ended with %v", l.Err())
	}
}

// A relay may acknowledge a link's bytes and swallow them, so that only the heartbeat can tell.
func TestASilentLinkEndsInTimeForReplicasToConverge(t *testing.T) {
	const promised = 30 * time.Second
	a := start(t, Config{})
	b := start(t, Config{Peers: []string{proxy(t, a.Addrs()[0])}})
	l := a.await(b.key)
	b.await(a.key)
	b.Close()
	ticks := 0
	for ; l.Err() == nil; ticks++ {
		l.tick()
	}
	if redialled := time.Duration(ticks)*tickTime + lingerTime + lastRedial; redialled >= promised {
		t.Fatalf("the link ends after %d ticks, and is made again after %v", ticks, redialled)
	}
}

func TestWrongKeyAndWrongDatabaseAreRefused(t *testing.T) {
	a := start(t, Config{})
	at, _ := ParseAddr(a.Addrs()[0])
	dial := func(c Config, to Addr) error {
		_, err := start(t, c).link(t.Context(), origin{dialled: to}, func(op.Key) {})
		return err
	}
	if err := dial(Config{DB: op.ID{2}}, at); !errors.Is(err, ErrOtherDatabase) {
		t.Errorf("another database: %v", err)
	}
	at.Key = op.GenerateSigner().Key()
	if err := dial(Config{}, at); err == nil || !strings.Contains(err.Error(), "has key") {
		t.Errorf("another key: %v", err)
	}
	if a.connections() > 0 {
		t.Error("the listener made a link")
	}
}

func TestDropAndBan(t *testing.T) {
	a := start(t, Config{})
	b := start(t, Config{Peers: a.Addrs()})
	l := b.await(a.key)
	if err := b.Drop(a.key); err != nil {
		t.Fatal(err)
	}
	<-l.done
	if err := b.Drop(a.key); !errors.Is(err, ErrNoSuchPeer) || b.Unreached() != 0 {
		t.Fatalf("after Drop: %v, %d unreached", err, b.Unreached())
	}

	at, _ := ParseAddr(a.Addrs()[0])
	a.Ban(b.key, time.Hour)
	if _, err := b.link(t.Context(), origin{dialled: at}, func(op.Key) {}); err == nil {
		t.Fatal("a banned peer got a link")
	}
	a.Ban(b.key, 0)
	b.Add(a.Addrs()[0])
	exchange(a, b)
}

func TestDialsComeFromTheListenAddress(t *testing.T) {
	if l, err := net.Listen("tcp", "127.0.0.7:0"); err != nil {
		t.Skip("this system has only one loopback address")
	} else {
		l.Close()
	}
	a := start(t, Config{Listen: []string{"127.0.0.1:0"}})
	b := start(t, Config{Listen: []string{"127.0.0.7:0"}, Peers: a.Addrs()})
	if from := a.await(b.key).Addr(); !strings.Contains(from, "127.0.0.7") {
		t.Errorf("the link came from %s", from)
	}
}

func TestBadConfigIsRefused(t *testing.T) {
	taken := start(t, Config{Discovery: true}).Addrs()
	for _, c := range []Config{
		{Listen: taken, Discovery: true}, {Listen: []string{"nonsense"}}, {Peers: []string{"host"}},
		{Peers: []string{"host:0"}}, {Congestion: "fast"}, {Listen: []string{"/ip4/127.0.0.1/udp/0/quic-v1"}},
	} {
		c.Signer = op.GenerateSigner()
		if m, err := Start(c, nil); err == nil {
			m.Close()
			t.Errorf("%+v was accepted", c)
		}
	}
}

func TestEnrolment(t *testing.T) {
	t.Parallel()
	joiner := op.GenerateSigner()
	a := start(t, Config{
		Listen: []string{"127.0.0.1:0"},
		Group:  func(op.Key) (string, bool) { return "", false },
		Enrol:  func(peer op.Key, request []byte) []byte { return append(peer[:], request...) },
	})
	impostor := start(t, Config{Enrol: func(op.Key, []byte) []byte { t.Error("an impostor saw the request"); return nil }})
	request, key := randomBytes(limit.EnrolBytes-32), joiner.Key()
	for _, addr := range a.Addrs() {
		reply, err := RequestEnrolment(t.Context(), joiner, testDB, a.key, []string{impostor.Addrs()[0], "127.0.0.1:1", addr}, request)
		if err != nil || !bytes.Equal(reply, slices.Concat(key[:], request)) {
			t.Fatalf("at %s: %d bytes, %v", addr, len(reply), err)
		}
	}
	if _, err := RequestEnrolment(t.Context(), joiner, op.ID{2}, a.key, a.Addrs()[:1], nil); !errors.Is(err, ErrOtherDatabase) {
		t.Errorf("another database: %v", err)
	}
	if a.connections() > 0 {
		t.Error("an enrolment became a link")
	}
}

// The inviter answers nobody until more have asked than its lobby holds, and then not until their handshakes' time is up.
func TestARoomfulWaitsForASlowInviter(t *testing.T) {
	t.Parallel()
	const room = limit.Handshakes + 20
	asked, saved := make(chan struct{}), make(chan struct{})
	inviter := start(t, Config{Enrol: func(op.Key, []byte) []byte {
		asked <- struct{}{}
		<-saved
		return []byte("welcome")
	}})
	var joining sync.WaitGroup
	for range room {
		joining.Go(func() {
			if _, err := RequestEnrolment(t.Context(), op.GenerateSigner(), testDB, inviter.key, inviter.Addrs(), nil); err != nil {
				t.Error(err)
			}
		})
		select {
		case <-asked:
		case <-time.After(patience):
		}
		if t.Failed() {
			break
		}
	}
	time.Sleep(handshakeTime)
	close(saved)
	joining.Wait()
}
