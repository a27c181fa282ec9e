package members_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	mss "github.com/multiformats/go-multistream"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// callWithJunk makes one link under a fresh key that has no grant. It sends a frame that is no
// message, for which the replica closes the link, and some bytes behind that.
func callWithJunk(addr string, db tidewatch.ID) bool {
	socket, err := net.Dial("tcp", addr)
	if err != nil {
		return false
	}
	defer socket.Close()
	socket.SetDeadline(time.Now().Add(2 * time.Second))
	key, _, _ := crypto.GenerateEd25519Key(nil)
	security, _ := noise.New(noise.ID, key, nil)
	session, _ := security.WithSessionOptions(noise.DisablePeerIDCheck())
	if mss.SelectProtoOrFail(noise.ID, socket) != nil {
		return false
	}
	c, err := session.SecureOutbound(context.Background(), socket, "")
	if err != nil || mss.SelectProtoOrFail("/tidewatch/link/1/"+db.String(), c) != nil {
		return false
	}
	junk := binary.AppendUvarint([]byte{1, 0xff}, 1<<20)
	if _, err := c.Write(append(junk, bytes.Repeat([]byte{0xff}, 48<<10)...)); err != nil {
		return false
	}
	io.Copy(io.Discard, c) // until the replica hangs up
	return true
}

// A stranger makes up to 15,000 short calls, and leaves. A member's write must then get through as before.
func TestStrangersWhoHaveLeftHoldUpNobody(t *testing.T) {
	long.Test(t)
	const schema = `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT);
				CREATE POLICY anything ON notes USING (has_role('clerk'));`
	ctx, dir, phoneDir := t.Context(), t.TempDir(), t.TempDir()
	id := must(tidewatch.Init(dir, schema))
	hub := onLoopback(t, dir, tidewatch.Options{NoDiscovery: true})
	must(hub.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "clerk", Scope: "*"}))
	addr := must(hub.Status()).Addrs[0]
	phone := onLoopback(t, phoneDir, tidewatch.Options{DB: id, NoDiscovery: true, Peers: []string{addr}})
	must(0, phone.Ready(ctx))

	before, began := runtime.NumGoroutine(), time.Now()
	var made atomic.Int64
	var callers sync.WaitGroup
	for range 24 {
		callers.Go(func() {
			for made.Load() < 15_000 && time.Since(began) < 17*time.Second {
				if callWithJunk(addr, id) {
					made.Add(1)
				}
			}
		})
	}
	callers.Wait()
	took := time.Since(began)
	time.Sleep(3 * time.Second) // Every one of those sockets is closed by now.
	if left := runtime.NumGoroutine() - before; left > 2000 {
		t.Errorf("%d calls in %s have left %d goroutines behind", made.Load(), took.Round(time.Second), left)
	}

	written := must(phone.Exec(ctx, `INSERT INTO notes VALUES ('report', ?)`, acceptance.Noise(40_000)))
	sent := time.Now()
	for second(hub.Op(ctx, *written.Op)) != nil {
		if time.Since(sent) > 30*time.Second {
			t.Fatalf("30 s after the stranger left, a member's write of 40 kB has not crossed its link")
		}
		time.Sleep(20 * time.Millisecond)
	}
	t.Logf("the write took %s", time.Since(sent).Round(time.Millisecond))
}

// A coordinator with no network enrols a volunteer, who later finds a signal and dials the one address that
// everybody is given. That replica has not heard of the grant.
func TestAMemberWithANewGrantGetsInThroughABusyPeer(t *testing.T) {
	ctx, dir, fieldDir := t.Context(), t.TempDir(), t.TempDir()
	id := must(tidewatch.Init(dir, examples.Flood))
	hq := onLoopback(t, dir, tidewatch.Options{})
	addrs := must(hq.Status()).Addrs
	must(hq.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(fieldDir)), Role: "coordinator", Scope: "north"}))
	carry := func(from, to *tidewatch.DB) {
		var file bytes.Buffer
		must(0, from.Export(ctx, &file, tidewatch.Holdings{}))
		must(to.Import(ctx, &file, 0, nil))
	}
	coordinator := onLoopback(t, fieldDir, tidewatch.Options{DB: id, Offline: true})
	carry(hq, coordinator)
	for range 18 { // as many as it accepts
		dir := t.TempDir()
		must(hq.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "south"}))
		must(0, onLoopback(t, dir, tidewatch.Options{DB: id, Peers: addrs, NoDiscovery: true}).Ready(ctx))
	}

	phone := onLoopback(t, t.TempDir(), tidewatch.Options{DB: id, Offline: true})
	granted := must(coordinator.Grant(ctx, tidewatch.Grant{Key: phone.Key(), Role: "volunteer", Scope: "north"}))
	carry(coordinator, phone)
	must(0, phone.AddPeer(addrs[0]))
	must(0, phone.Resume())
	for began := time.Now(); second(hq.Op(ctx, *granted.Op)) != nil; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 35*time.Second {
			t.Fatalf("after 35 s the volunteer has %d peers, and its grant has reached nobody", len(must(phone.Status()).Peers))
		}
	}
}
