package tidewatch_test

import (
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// movedGateSlowLink is an address that leads to another, and brings back so many bytes a second.
func movedGateSlowLink(t *testing.T, to string, perSecond int) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go func() { io.Copy(far, near); far.Close() }()
			go func() {
				defer near.Close()
				b := make([]byte, 1024)
				for {
					n, err := far.Read(b)
					if _, werr := near.Write(b[:n]); err != nil || werr != nil {
						return
					}
					time.Sleep(time.Duration(n) * time.Second / time.Duration(perSecond))
				}
			}()
		}
	}()
	return l.Addr().String()
}

// A volunteer has been moved from north to south, and has written there. Its phone is restored from a backup that
// was made before the move. The hub delivers 50 kB a second throughout, so the phone must wait for it.
func TestBugARestoredDeviceWaitsForTheGroupThatItWasMovedTo(t *testing.T) {
	knownbug.Expect(t, "moved-device-ready-early")
	c := newCounty(t)
	phone, dir := c.enrol("volunteer", "north")
	must(0, phone.Close())
	backup := t.TempDir() + "/backup"
	must(0, os.CopyFS(backup, os.DirFS(dir)))

	c.fill("south", 2500)
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()}))
	c.grant(phone.Key(), "volunteer", "south")
	must(c.hub.Exec(t.Context(), `UPDATE tasks SET title = hex(randomblob(90)) WHERE org = 'south' AND CAST(id AS INTEGER) % 4 = 0`))
	phone = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	eventually(t, "the phone has moved", follows(t, phone, "south"))
	const stock = `INSERT INTO supplies (org, shelter_org, shelter, item) VALUES ('south', 'north', 'gym', ?)`
	own := *must(phone.Exec(t.Context(), stock, "cots")).Op
	must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{own}}))
	must(0, phone.Close())

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	phone = c.open(backup, tidewatch.Options{Peers: []string{movedGateSlowLink(t, must(c.hub.Status()).Addrs[0], 50_000)}})
	must(0, phone.Ready(ctx))
	if second(phone.Op(ctx, own)) == nil {
		return
	}
	t.Errorf("it is ready without its own write, though the hub has sent it %d bytes and is still sending", must(phone.Status()).Peers[0].BytesIn)

	// An app that tries until its write is taken then forks the key.
	for second(phone.Exec(ctx, stock, "water")) != nil && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	for second(phone.Op(ctx, own)) != nil && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	if len(must(phone.Status()).Forked) > 0 {
		t.Error("its key has forked")
	}
}
