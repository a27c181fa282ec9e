package values_test

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestALinkThatBreaksInMidBacklogErasesNoLiveRowsPhoto(t *testing.T) {
	const wait = 30 * time.Second
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20, EraseAfter: wait})
	author, stale := c.enrol("north", -1), c.enrol("north", 1<<20)
	acceptance.Link(author.DB, stale.DB)
	handle := author.admit("north", "ana", photoOf("roof", 99_000))
	acceptance.Spread(c.County, author.exec(`DELETE FROM people WHERE id = 'ana'`), stale.DB, c.Hub)
	time.Sleep(wait / 5)
	must(0, author.Close())
	must(0, stale.Close())

	c.hub.restart(tidewatch.Options{}) // At a new address, which only the line knows.
	must(0, c.hub.Ready(t.Context()))
	for range 2000 {
		c.hub.exec(`INSERT INTO people (org, id) VALUES ('north', hex(randomblob(300)))`)
	}
	c.hub.exec(`INSERT INTO people (org, id, details) VALUES ('north', 'ana', ?)`, handle)
	stale.DB = c.Open(stale.dir, tidewatch.Options{})
	time.Sleep(wait)

	line := slowLineTo(t, must(c.hub.Status()).Addrs[0])
	author.DB = c.Open(author.dir, tidewatch.Options{Peers: []string{line}})
	c.eventually("the author knows that it lacks rows", func() bool {
		peers := must(author.Status()).Peers
		return slices.ContainsFunc(peers, func(p tidewatch.Peer) bool { return p.Behind > 0 })
	})
	acceptance.Link(author.DB, stale.DB)
	if time.Sleep(2 * time.Second); !author.has(handle) {
		t.Fatal("the photo is erased while the hub is linked")
	}
	must(0, c.hub.Close())
	if time.Sleep(wait / 5); !author.has(handle) {
		t.Error("the only copy of a live row's photo is erased, with a backlog half fetched")
	}
	// The hub is gone for good, so its claim cannot be told from a lie.
	c.eventually("the claim's wait has ended", func() bool { return !author.has(handle) })
}

// slowLineTo gives the address of a line to addr that takes one call, and brings back 100 kB a second.
func slowLineTo(t *testing.T, addr string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		near, err := listener.Accept()
		if listener.Close(); err != nil {
			return
		}
		defer near.Close()
		far := must(net.Dial("tcp", addr))
		defer far.Close()
		go io.Copy(far, near)
		for second(io.CopyN(near, far, 2000)) == nil {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return listener.Addr().String()
}

func TestALeaverKeepsAPhotoWhenALinkBreaksInMidBacklog(t *testing.T) {
	const wait = 30 * time.Second
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20, EraseAfter: wait})
	author, stale := c.enrol("*", -1), c.enrol("north", 1<<20)
	acceptance.Link(author.DB, stale.DB)
	handle := author.admit("north", "ana", photoOf("roof", 99_000))
	acceptance.Spread(c.County, author.exec(`DELETE FROM people WHERE id = 'ana'`), stale.DB, c.Hub)
	time.Sleep(wait / 5)
	author.restart(tidewatch.Options{Follow: []string{"south"}, Peers: append(must(c.hub.Status()).Addrs, must(stale.Status()).Addrs...)})
	time.Sleep(wait / 5)
	must(0, author.Close())
	must(0, stale.Close())

	c.hub.restart(tidewatch.Options{}) // At a new address, which only the line knows.
	must(0, c.hub.Ready(t.Context()))
	for range 2000 {
		c.hub.exec(`INSERT INTO people (org, id) VALUES ('north', hex(randomblob(300)))`)
	}
	c.hub.exec(`INSERT INTO people (org, id, details) VALUES ('north', 'ana', ?)`, handle)
	stale.DB = c.Open(stale.dir, tidewatch.Options{})
	time.Sleep(wait)

	line := slowLineTo(t, must(c.hub.Status()).Addrs[0])
	author.DB = c.Open(author.dir, tidewatch.Options{Follow: []string{"south"}, Peers: []string{line}})
	c.eventually("the hub is linked", func() bool { return len(must(author.Status()).Peers) > 0 })
	acceptance.Link(author.DB, stale.DB)
	c.eventually("the author knows that it lacks rows", func() bool {
		peers := must(author.Status()).Peers
		return slices.ContainsFunc(peers, func(p tidewatch.Peer) bool { return p.Behind > 100 })
	})
	if time.Sleep(2 * time.Second); !author.has(handle) {
		t.Fatal("the photo is erased while the hub is linked")
	}
	must(0, c.hub.Close())
	if time.Sleep(wait / 5); !author.has(handle) {
		t.Error("the only copy of a live row's photo is erased, with a backlog half fetched")
	}
}
