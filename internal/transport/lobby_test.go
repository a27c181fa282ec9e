package transport

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"

	"tidewatch.example/tidewatch/internal/core/limit"
)

var sharedAddress = netip.MustParseAddr("192.0.2.1")

// flood has a stranger at the shared address call so many times, and never finish. No grace ends meanwhile.
func flood(t *testing.T, l *lobby, calls int, proved proof) {
	for range calls {
		if ctx, _ := l.enter(t.Context(), sharedAddress); ctx != nil {
			l.note(ctx, proved)
		}
		l.guests[len(l.guests)-1].arrived = time.Now().Add(time.Hour)
	}
}

// The stranger holds every place, and renews each before its grace is over.
func TestAStrangerAtAMembersAddressCannotKeepItFromTheLobby(t *testing.T) {
	var l lobby
	flood(t, &l, limit.Handshakes, provedNothing)
	member, _ := l.enter(t.Context(), sharedAddress)
	if member == nil {
		t.Fatal("the member was turned away")
	}
	l.note(member, provedInsider)
	flood(t, &l, 20*limit.Handshakes, provedNothing)
	for i := range limit.Handshakes {
		l.enter(t.Context(), netip.AddrFrom4([4]byte{198, 51, 100, byte(i)}))
	}
	if member.Err() != nil || len(l.guests) != limit.Handshakes {
		t.Errorf("after its knock the member's handshake ended (%v), and there are %d guests", member.Err(), len(l.guests))
	}
}

// A former member can knock too. Three in five should outlast 32 of its calls.
func TestACallerWhoCanProveNoMoreThanItsNeighbourHasAFairChance(t *testing.T) {
	var l lobby
	flood(t, &l, limit.Handshakes, provedInsider)
	survivors := 0
	for range 100 {
		member, leave := l.enter(t.Context(), sharedAddress)
		if member == nil {
			t.Fatal("the member was turned away")
		}
		l.note(member, provedInsider)
		l.guests[len(l.guests)-1].arrived = time.Now().Add(time.Hour)
		flood(t, &l, 32, provedInsider)
		if member.Err() == nil {
			survivors++
		}
		leave()
	}
	if survivors < 25 {
		t.Errorf("%d handshakes of 100 were left to finish", survivors)
	}
}

func TestACrowdDoesNotEvictItsOldest(t *testing.T) {
	var l lobby
	first, _ := l.enter(t.Context(), sharedAddress)
	l.guests[0].arrived = time.Now().Add(time.Hour)
	flood(t, &l, 20*limit.Handshakes, provedNothing)
	if first.Err() != nil {
		t.Error("the first of a crowd was evicted within its grace")
	}
}

// Each call stops after its first packet.
func TestAKnockCountsOnceAndOnlyWithTheSecret(t *testing.T) {
	secret := []byte("nonce")
	r := start(t, Config{Secret: func() []byte { return secret }})
	good := r.knock()
	for i, c := range []struct {
		knock protocol.ID
		want  proof
	}{{good, provedInsider}, {good, provedNothing}, {knockWith([]byte("guess"), knockNonce{1}), provedNothing}} {
		socket, err := net.Dial("tcp", r.Addrs()[0])
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(t.Context(), func() { socket.Close() })
		p := proposeNoise(socket, c.knock)
		if _, err := p.Write(nil); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(socket, p.answers); err != nil {
			t.Fatal(err)
		}
		r.lobby.mu.Lock()
		got := r.lobby.guests[len(r.lobby.guests)-1].proved
		r.lobby.mu.Unlock()
		if got != c.want {
			t.Errorf("call %d has proved %d, want %d", i, got, c.want)
		}
	}
}
