package console_test

import (
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestWhoIsOutOfTouchAmongFortyThousand(t *testing.T) {
	page := browser.New(t)
	hub := found(t, examples.FloodGroups)
	for group := range 400 {
		grants := make([]tidewatch.Grant, 100)
		for i := range grants {
			grants[i] = tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "volunteer", Scope: fmt.Sprint("group-", group)}
		}
		must(hub.Grant(t.Context(), grants...))
	}
	absent := op.GenerateSigner().Key()
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: absent, Role: "volunteer", Scope: "north", Name: "Abe"}))
	phone := hub.enrol("volunteer")
	dir, status := t.TempDir(), must(hub.Status())
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "steward", Scope: "*"}))
	hq := start(t, dir, tidewatch.Options{DB: status.DB, Peers: status.Addrs})
	must(0, phone.Close())

	page.Open(hq.link()).Press("Contacts")
	page.See("This includes the word of 1 other hub", "group-0 100 100 100 0 0", "group-99 100 100 100 0 0 north 2 1 1 0")
	page.Look("contacts")
	page.Press("north")
	page.See("Abe never never "+phone.Key().Short(), hub.Key().Short())
	page.SeeNo("out of touch")
	page.Look("contacts-group")

	must(0, hub.Close())
	page.Press("Contacts")
	page.See("1 of 1 other hub did not answer", "north 2 1 1 0")
}

// A stoppable passes on what is read until it is locked.
type stoppable struct {
	io.Reader
	lock *sync.RWMutex
}

func (s stoppable) Read(b []byte) (int, error) {
	n, err := s.Reader.Read(b)
	s.lock.RLock()
	defer s.lock.RUnlock()
	return n, err
}

func TestAFrozenPeerIsNotShownAsCaughtUp(t *testing.T) {
	page := browser.New(t)
	hub := found(t, examples.Flood)
	dir, status := t.TempDir(), must(hub.Status())
	key := must(tidewatch.DeviceKey(dir))
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: key, Role: "volunteer", Scope: "north"}))

	// Nothing reaches the phone while the line is frozen. Its beats still reach the hub, so the link stays open.
	var frozen sync.RWMutex
	line := must(net.Listen("tcp", "127.0.0.1:0"))
	defer line.Close()
	go func() {
		for near, err := line.Accept(); err == nil; near, err = line.Accept() {
			if far, err := net.Dial("tcp", status.Addrs[0]); err == nil {
				go func() { io.Copy(far, near); far.Close() }()
				go func() { io.Copy(near, stoppable{far, &frozen}); near.Close() }()
			}
		}
	}()
	start(t, dir, tidewatch.Options{DB: status.DB, Peers: []string{line.Addr().String()}})
	page.Open(hub.link()).Press("Peers")
	page.See(key.Short() + " caught up")

	frozen.Lock()
	thaw := sync.OnceFunc(frozen.Unlock)
	defer thaw()
	hub.exec(addShelter, "gym", "School gym", "")
	page.See(key.Short() + " lacks 1 operation")
	thaw()
	page.See(key.Short() + " caught up")
}
