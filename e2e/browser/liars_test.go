//go:build linux

package browser_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/transport"
)

var kills = flag.Int("kills", 2, "how many `times` a browser is killed among liars; 15 meets every flood")

// The laptop writes throughout. In each round a further member floods one browser, which writes until it is killed.
func TestBrowsersThatAreKilledUnderLoadAmongLiarsLoseNothing(t *testing.T) {
	l := newLaptop(t)
	l.exec("INSERT INTO reports (org, shelter) VALUES ('north', 'gym')")
	phones := []*phone{l.enrol("websocket"), l.enrol("webtransport")}
	for _, kind := range liar.Kinds {
		relay := l.startLiar(func(signer *op.Signer, h *history.History) liar.Actor {
			return liar.NewMember(signer.Key(), h, kind, rand.Uint64())
		}, must(l.Status()).Addrs...)
		for _, p := range phones {
			p.linkTo(relay)
		}
	}
	stopLoad := background(t, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			must(l.Exec(context.Background(), "UPDATE reports SET note = hex(randomblob(50))"))
		}
	})

	answered, firstAttack := make([]int, *kills), rand.IntN(liar.Attacks)
	for round := range answered {
		victim, attack := phones[round%2], liar.Attack((firstAttack+round)%liar.Attacks)
		t.Log("flooding with", attack)
		flooder := l.startLiar(func(signer *op.Signer, h *history.History) liar.Actor {
			pen := must(liar.NewPen(signer, h.Ledger()))
			return liar.NewFlooder(attack, &pen, liar.NewArsenal(pen, 2000), rand.Uint64())
		})
		victim.linkTo(flooder)
		victim.Eval(`void (async () => { for (window.answered = 0; ; answered++) await stock(%s + "-" + answered) })()`, strconv.Itoa(round))
		victim.await("true", `answered > %s`, 20+rand.IntN(100))
		answered[round] = must(strconv.Atoi(victim.Eval(`answered`)))
		t.Logf("its peak was %.0f MB", victim.peakMB())
		victim.kill()
		flooder.stop()
		victim.switchOn()
	}
	stopLoad()

	l.agreeWith(phones...)
	for round, count := range answered {
		phones[1-round%2].expect(strconv.Itoa(count), `one(%s)`, countOfRound(round, count))
	}
	for _, p := range phones {
		key := must(tidewatch.ParseKey(p.Eval(`db.status().then((s) => s.key)`)))
		p.expect("false", `db.status().then((s) => s.forked.includes(%s))`, key)
	}
}

// countOfRound is a query that counts those of a round's first writes that are there.
func countOfRound(round, writes int) string {
	return fmt.Sprintf("SELECT count(*) FROM supplies WHERE item GLOB '%d-*' AND CAST(substr(item, instr(item, '-') + 1) AS INTEGER) < %d", round, writes)
}

// background runs work until stop is called, or the test ends.
func background(t testing.TB, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

type lyingPeer struct {
	address    string
	wasDropped atomic.Bool
	stop       func()
}

// linkTo returns once the browser has a link to a liar, or has had one.
func (p *phone) linkTo(peer *lyingPeer) {
	p.Eval(`codeOf(db.addPeer(%s))`, peer.address) // That may fail if the link ends at once.
	p.Until("links to a liar", func() bool {
		return peer.wasDropped.Load() || p.Eval(`db.status().then((s) => s.peers.some((p) => p.addr.includes(%s)))`, peer.address) == "true"
	})
}

// startLiar enrols a volunteer of north, and then has an actor listen with that volunteer's key and log.
func (l *laptop) startLiar(cast func(*op.Signer, *history.History) liar.Actor, peers ...string) *lyingPeer {
	dir, ticket := l.t.TempDir(), must(tidewatch.ParseTicket(l.ticket("north")))
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: ticket.DB, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}))
	must(db.Join(l.t.Context(), ticket))
	must(0, db.Ready(l.t.Context()))
	must(0, db.Close())

	folder := must(disk.Dir(dir))
	signer, log := must(replica.ReadKey(folder)), must(oplog.Open(folder, oplog.Options{}))
	h := history.New(must(ledger.Open(log, ticket.DB)), signer.Key(), folder)
	actor, free := cast(signer, h), must(net.Listen("tcp", "127.0.0.1:0"))
	peer := &lyingPeer{address: free.Addr().String()}
	must(0, free.Close())
	peer.stop = background(l.t, func(ctx context.Context) {
		defer log.Close()
		defer h.Close()
		err := liar.Run(ctx, transport.Config{Signer: signer, DB: ticket.DB, Listen: []string{peer.address}, Peers: peers}, actor)
		if errors.Is(err, liar.ErrDropped) {
			peer.wasDropped.Store(true)
		} else if err != nil {
			l.t.Error(err)
		}
	})
	return peer
}
