package transport

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// call opens a bare link to r under a key, and discards what r sends on it.
func call(ctx context.Context, r *replica, s *op.Signer) (*pipe, error) {
	e, err := newEndpoint(s, "auto")
	if err != nil {
		return nil, err
	}
	p, err := e.dial(ctx, Addr{at: string(r.listening[0].Bytes())}, linkProtocol(testDB), func(op.Key) error { return nil })
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, p.close)
	go io.Copy(io.Discard, p)
	return p, nil
}

// Six keys with no grant take the strangers' slots, and each calls again once a second. A member
// whose grant was made in another group needs one of those slots in order to show that grant.
func TestStrangersCannotKeepTheirSlotsByCallingAgain(t *testing.T) {
	for name, freshKeys := range map[string]bool{"under the same key": false, "after hanging up, under a fresh key": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			self := op.GenerateSigner()
			victim := start(t, Config{
				Signer: self, Discovery: true,
				Group:    func(k op.Key) (string, bool) { return "north", k == self.Key() },
				Interest: func() peering.Interest { return peering.Interest{Partitioned: true, Groups: []string{"north"}} },
			})
			ctx, stop := context.WithCancel(t.Context())
			var strangers sync.WaitGroup
			defer strangers.Wait()
			defer stop()
			for range 6 {
				strangers.Go(func() {
					for signer := op.GenerateSigner(); ctx.Err() == nil; {
						p, err := call(ctx, victim, signer)
						sleep(ctx, time.Second)
						if err == nil && freshKeys {
							p.close()
							signer = op.GenerateSigner()
						}
					}
				})
			}
			eventually(t, "the strangers have their links", func() bool { return len(victim.Links()) == 6 })

			member := start(t, Config{Peers: victim.Addrs()})
			for deadline := time.Now().Add(30 * time.Second); victim.current(member.key) == nil; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the member was turned away %d times in 30 s, and never had a link on which to show its grant", member.connections())
				}
			}
		})
	}
}

// Strangers at the member's own address take every slot the moment that it can be had.
func TestAPassPutsACallerFirstAmongStrangers(t *testing.T) {
	secret := func(text string) func() []byte { return func() []byte { return []byte(text) } }
	r := start(t, Config{Discovery: true, Secret: secret("nonce"), Group: func(op.Key) (string, bool) { return "", false }})
	for range 6 {
		s := op.GenerateSigner()
		if _, err := call(t.Context(), r, s); err != nil {
			t.Fatal(err)
		}
		l := r.await(s.Key())
		r.mu.Lock()
		l.slot.Since = time.Now().Add(time.Hour) // as if it were renewed without end
		r.mu.Unlock()
	}
	liar := start(t, Config{Secret: secret("guess"), Peers: r.Addrs()})
	eventually(t, "the liar being turned away", func() bool { return liar.connections() > 1 })
	if r.connections() != 6 {
		t.Fatal("a false pass got a slot")
	}
	member := start(t, Config{Secret: secret("nonce"), Peers: r.Addrs()})
	eventually(t, "an answer", func() bool { return r.current(member.key) != nil || member.connections() > 1 })
	if member.connections() > 1 {
		t.Fatal("a caller with a pass was turned away")
	}
	exchange(r, member)
}

// A former member can make passes. It calls from an unknown member's own address, under fresh keys, and
// renews the grace of each slot without end. It may also leave one free, and displace whoever takes it.
func TestAFormerMemberCannotKeepTheStrangersSlots(t *testing.T) {
	for name, held := range map[string]int{"all are held": 6, "one is left free": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			grant := randomBytes(3 * limit.NoteBytes)
			secret := func() []byte { return []byte("nonce") }
			r := start(t, Config{
				Discovery: true, Secret: secret, Group: func(op.Key) (string, bool) { return "", false },
				Vouch: func(_ op.Key, credentials []byte) bool { return bytes.Equal(credentials, grant) },
			})
			// call returns the caller, and its link unless it is turned away.
			call := func(credentials []byte) (*replica, *Link) {
				caller := start(t, Config{Secret: secret, Credentials: func(op.Key) []byte { return credentials }})
				own, err := caller.link(t.Context(), origin{dialled: mustParse(t, r.Addrs()[0])}, func(op.Key) {})
				if err != nil {
					t.Fatal(err)
				}
				eventually(t, "the pass being sent", func() bool { return caller.connections() > 0 })
				own.Send([]byte("first words"))
				eventually(t, "an answer", func() bool { return r.current(caller.key) != nil || own.Err() != nil })
				l := r.current(caller.key)
				if l != nil {
					r.expect([]byte("first words"))
					r.mu.Lock()
					l.slot.Since = time.Now().Add(time.Hour)
					r.mu.Unlock()
				}
				return caller, l
			}
			callInVain := func(calls int) {
				for range calls {
					call([]byte("a revoked grant"))
				}
			}
			callInVain(20)
			for _, l := range r.Links()[held:] {
				l.Close(nil)
			}
			member, l := call(grant)
			if l == nil {
				t.Fatal("the member was turned away")
			}
			callInVain(20)
			if l.Err() != nil {
				t.Fatal("the member was displaced")
			}
			exchange(r, member)
		})
	}
}

// Callers who prove to be members only once they have links must not get round the limit on members.
func TestAStrangerWhoProvesToBeAMemberNeedsAMembersSlot(t *testing.T) {
	var members sync.Map
	r := start(t, Config{Discovery: true, Group: func(k op.Key) (string, bool) {
		_, member := members.Load(k)
		return "north", member
	}})
	for range 2 * peering.Inbound {
		s := op.GenerateSigner()
		if _, err := call(t.Context(), r, s); err != nil {
			t.Fatal(err)
		}
		r.await(s.Key())
		members.Store(s.Key(), true)
	}
	eventually(t, "only as many links as there are slots", func() bool { return len(r.Links()) == peering.Inbound })
}

// A member repeats its join, takes a fellow's slot, hangs up, and does it all again once that slot is filled.
func TestARepeatedJoinDisplacesOnlyOneFellow(t *testing.T) {
	r := start(t, Config{Discovery: true})
	fill := func() {
		s := op.GenerateSigner()
		if _, err := call(t.Context(), r, s); err != nil {
			t.Fatal(err)
		}
		r.await(s.Key())
	}
	for range peering.Inbound {
		fill()
	}
	liar := op.GenerateSigner()
	r.Expect(liar.Key())
	p, err := call(t.Context(), r, liar)
	if err != nil {
		t.Fatal(err)
	}
	r.await(liar.Key())
	p.close()
	eventually(t, "its slot being free", func() bool { return r.current(liar.Key()) == nil })
	fill()

	r.Expect(liar.Key())
	before := r.connections()
	again := start(t, Config{Signer: liar, Peers: r.Addrs()})
	eventually(t, "an answer", func() bool { return r.connections() > before || again.connections() > 1 })
	if r.connections() > before {
		t.Fatal("the same key displaced a second fellow at once")
	}

	r.mu.Lock()
	r.favoured[liar.Key()] = time.Now().Add(-favourTime)
	r.mu.Unlock()
	r.await(liar.Key()) // An honest device whose first link was cut still gets its slot.
}

// A caller that does not hang up when its link is closed keeps that link lingering, with no slot.
func TestFewClosedLinksLinger(t *testing.T) {
	r := start(t, Config{})
	var lingering atomic.Int32
	for range 3 * limit.ClosingLinks {
		s := op.GenerateSigner()
		if _, err := call(t.Context(), r, s); err != nil {
			t.Fatal(err)
		}
		l := r.await(s.Key())
		if n := lingering.Load(); n > limit.ClosingLinks+limit.ClosingLinks/2 {
			t.Fatalf("%d closed links linger", n)
		}
		l.Close(nil)
		lingering.Add(1)
		context.AfterFunc(l.piped, func() { lingering.Add(-1) })
	}
}

func TestLobbyFavoursTheAddressThatHasHadFewTurns(t *testing.T) {
	var l lobby
	for i := range limit.Handshakes {
		from := netip.AddrFrom4([4]byte{192, 0, 2, byte(i)})
		_, leave := l.enter(t.Context(), from)
		leave()
		l.enter(t.Context(), from)
	}
	if ctx, _ := l.enter(t.Context(), netip.MustParseAddr("198.51.100.1")); ctx == nil {
		t.Fatal("callers from many addresses keep the lobby by hanging up and calling again")
	}
}

func TestBothEndsSayThatThereIsNoRoom(t *testing.T) {
	hub := start(t, Config{})
	var last *pipe
	for range limit.InboundLinks {
		s := op.GenerateSigner()
		var err error
		if last, err = call(t.Context(), hub, s); err != nil {
			t.Fatal(err)
		}
		hub.await(s.Key())
	}
	reports := func(r *replica, keys ...op.Key) func() bool {
		return func() bool { return slices.Equal(r.config.Crowding.Full(time.Now()), keys) }
	}
	if !reports(hub)() {
		t.Fatal("the hub says that it is full, and has turned nobody away")
	}
	var log lockedBuffer
	late := start(t, Config{Peers: hub.Addrs(), Logger: slog.New(slog.NewTextHandler(&log, nil))})
	eventually(t, "the hub's report", reports(hub, hub.key))
	eventually(t, "the member's report", reports(late, hub.key))
	eventually(t, "more calls", func() bool { return late.connections() > 3 })
	if n := strings.Count(log.String(), "no room"); n != 1 {
		t.Errorf("the member's log has %d warnings", n)
	}

	last.close()
	hub.await(late.key).Send([]byte("welcome"))
	eventually(t, "the end of the member's report", reports(late))
}

type lockedBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}
