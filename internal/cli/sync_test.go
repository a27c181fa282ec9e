package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

// A field is an office and two clerks, who all begin with the same operations and no link.
type field struct {
	t                        *testing.T
	office, phone, neighbour *tidewatch.DB
}

func newField(t *testing.T) *field {
	t.Parallel()
	f, dir := &field{t: t}, t.TempDir()
	id, err := tidewatch.Init(dir, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT); CREATE POLICY anything ON notes USING (has_role('clerk'));`)
	f.check(err)
	open := func(dir string) *tidewatch.DB {
		db, err := tidewatch.Open(dir, tidewatch.Options{DB: id, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true})
		f.check(err)
		t.Cleanup(func() { db.Close() })
		return db
	}
	f.office, f.phone, f.neighbour = open(dir), open(t.TempDir()), open(t.TempDir())
	for _, db := range []*tidewatch.DB{f.phone, f.neighbour} {
		_, err := f.office.Grant(t.Context(), tidewatch.Grant{Key: db.Key(), Role: "clerk", Scope: "*"})
		f.check(err)
	}
	for _, db := range []*tidewatch.DB{f.phone, f.neighbour} {
		f.check(db.AddPeer(f.addr(f.office)))
		f.check(db.Ready(t.Context()))
		f.check(db.DropPeer(f.office.Key()))
	}
	return f
}

func (f *field) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *field) addr(db *tidewatch.DB) string {
	s, err := db.Status()
	f.check(err)
	return s.Addrs[0]
}

func (f *field) write(db *tidewatch.DB, notes, bytes int) {
	for range notes {
		_, err := db.Exec(f.t.Context(), `INSERT INTO notes (body) VALUES (hex(randomblob(?)))`, bytes/2)
		f.check(err)
	}
}

// sync runs the command at the phone.
func (f *field) sync(wait time.Duration, peers ...string) error {
	c, err := client.Serve(f.phone)
	f.check(err)
	defer c.Close()
	g := &globals{dir: f.t.TempDir(), wait: wait, out: io.Discard, notes: io.Discard}
	return g.sync(f.t.Context(), c, peers, false)
}

func (f *field) wantNotes(db *tidewatch.DB, want int) {
	f.t.Helper()
	rows, err := db.Query(f.t.Context(), `SELECT id FROM notes`)
	if err != nil || len(rows.Rows) != want {
		f.t.Fatalf("after sync there are %d notes of %d (%v)", len(rows.Rows), want, err)
	}
}

// slowLine is an address that leads to a replica after a second, at so many bytes a second each way.
func (f *field) slowLine(to *tidewatch.DB, perSecond int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	f.t.Cleanup(func() { listener.Close() })
	carry := func(from, to net.Conn) {
		defer to.Close()
		for {
			if _, err := io.CopyN(to, from, 1024); err != nil {
				return
			}
			time.Sleep(1024 * time.Second / time.Duration(perSecond))
		}
	}
	addr := f.addr(to)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			time.Sleep(time.Second)
			if far, err := net.Dial("tcp", addr); err == nil {
				go carry(near, far)
				go carry(far, near)
			}
		}
	}()
	return fmt.Sprint(listener.Addr())
}

func TestSyncWaitsForEveryPeer(t *testing.T) {
	f := newField(t)
	f.write(f.office, 1, 10)
	f.check(f.sync(time.Minute, f.addr(f.neighbour), f.slowLine(f.office, 200_000)))
	f.wantNotes(f.phone, 1)

	f.write(f.office, 10, 50_000) // a backlog, on a link that has been caught up with
	f.check(f.sync(time.Minute))
	f.wantNotes(f.phone, 11)

	if err := f.sync(time.Second, "127.0.0.1:1"); err == nil {
		t.Error("it is in sync with an address where nobody answers")
	}
}

// The neighbour has nothing new, and the office leaves in the middle of its backlog.
func TestSyncDoesNotForgetAPeerWhoseLinkBreaks(t *testing.T) {
	f := newField(t)
	f.check(f.sync(time.Minute, f.addr(f.neighbour), f.slowLine(f.office, 20_000)))
	f.write(f.office, 4, 400_000)
	for deadline, isTold := time.Now().Add(time.Minute), false; !isTold && time.Now().Before(deadline); time.Sleep(pollGap) {
		status, err := f.phone.Status()
		f.check(err)
		isTold = status.Behind > 0
	}
	state, err := f.phone.CheckSync(t.Context(), 0)
	f.check(err)
	f.check(f.office.Pause())
	f.check(f.phone.DropPeer(f.office.Key()))
	for range 40 {
		time.Sleep(pollGap)
		state, err = f.phone.CheckSync(t.Context(), state.Since)
		if err != nil || state.Done || !slices.Contains(state.Awaited, f.office.Key()) {
			t.Fatalf("without the office's writes, the state is %+v (%v)", state, err)
		}
	}
	// A later sync does not wait for a peer that had left before, but only for the writes that the peer had listed.
	if err := f.sync(time.Second); err == nil {
		t.Fatal("a later sync is done without the office's writes")
	}
	f.check(f.phone.GiveUpLostWork(t.Context()))
	f.check(f.sync(time.Minute))

	f.check(f.office.Resume())
	f.check(f.phone.AddPeer(f.addr(f.office)))
	for deadline := time.Now().Add(time.Minute); !state.Done && time.Now().Before(deadline); time.Sleep(pollGap) {
		state, err = f.phone.CheckSync(t.Context(), state.Since)
		f.check(err)
	}
	if !state.Done {
		t.Fatalf("the office is back, and the state is %+v", state)
	}
	f.wantNotes(f.phone, 4)
}

// Another peer may have brought all that the absent one had.
func TestSyncSaysOnlyThatItCannotTellWhatAnAbsentPeerHad(t *testing.T) {
	err := stalledAt(tidewatch.Status{Synced: true}, tidewatch.SyncState{Awaited: []tidewatch.Key{{1}}}, time.Second)
	if !strings.Contains(err.Error(), "cannot tell") {
		t.Errorf("the error is %q", err)
	}
}

func TestSyncGoesOnWhileItsWritesAreGoingOut(t *testing.T) {
	f := newField(t)
	f.write(f.phone, 100, 10_000)
	f.check(f.sync(5*time.Second, f.slowLine(f.office, 100_000)))
	f.wantNotes(f.office, 100)
}

// Each link brings the beginning of one large write, and then breaks.
func TestSyncGivesUpOnALinkThatKeepsBreaking(t *testing.T) {
	f := newField(t)
	f.write(f.office, 1, 400_000)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	defer listener.Close()
	addr := f.addr(f.office)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", addr); err == nil {
				go io.Copy(far, near)
				io.CopyN(near, far, 100_000)
				time.Sleep(500 * time.Millisecond)
				far.Close()
			}
			near.Close()
		}
	}()
	outcome := make(chan error, 1)
	go func() { outcome <- f.sync(12*time.Second, listener.Addr().String()) }()
	select {
	case err := <-outcome:
		if err == nil {
			t.Error("sync has succeeded without the write")
		}
	case <-time.After(50 * time.Second):
		t.Error("sync has not given up")
	}
}

func TestATicketIsIssuedWithoutDiallingAnyone(t *testing.T) {
	t.Parallel()
	f, dir := &field{t: t}, t.TempDir()
	id, err := tidewatch.Init(dir, `CREATE ROLE clerk GRANTED BY founder;`)
	f.check(err)
	options := tidewatch.Options{DB: id, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}
	office, err := tidewatch.Open(dir, options)
	f.check(err)
	defer office.Close()
	phone, err := tidewatch.Open(t.TempDir(), options)
	f.check(err)
	defer phone.Close()
	_, err = office.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "clerk", Scope: "*"})
	f.check(err)
	f.check(office.AddPeer(f.addr(phone)))
	f.check(phone.Ready(t.Context()))
	f.check(office.Close())
	office, err = tidewatch.Open(dir, tidewatch.Options{Offline: true})
	f.check(err)
	written, err := office.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "clerk", Scope: "north"})
	f.check(errors.Join(err, office.Close()))
	hasSpread := func(wait time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		_, err := phone.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*written.Op}})
		return err == nil
	}

	g := &globals{dir: dir, wait: time.Minute, out: io.Discard, notes: io.Discard}
	c, err := g.attachListening(t.Context())
	f.check(err)
	if hasSpread(2 * time.Second) {
		t.Error("the command has dialled a peer")
	}
	f.check(c.Close())
	office, err = tidewatch.Open(dir, options)
	f.check(err)
	defer office.Close()
	if !hasSpread(time.Minute) {
		t.Error("the peer that was added has been forgotten")
	}
}

func TestACommandGoesOnWhenItsUsualPortIsTakenAtTheLastMoment(t *testing.T) {
	t.Parallel()
	f, dir := &field{t: t}, t.TempDir()
	_, err := tidewatch.Init(dir, `CREATE ROLE clerk GRANTED BY founder;`)
	f.check(err)
	options := tidewatch.Options{NoDiscovery: true}
	listenAsUsual(dir, &options)
	if other, err := net.Listen("tcp", options.Listen[0]); err == nil { // Otherwise it has been taken already.
		defer other.Close()
	}
	db, err := tidewatch.Open(dir, options)
	f.check(err)
	f.check(db.Close())
}

// A link carries much, and breaks. The next begins its count at zero.
func TestSyncWaitsForANewLinkThatGetsFurtherWithAWrite(t *testing.T) {
	var record highWater
	for _, step := range []struct {
		bytes   uint64
		isMoved bool
	}{{50_000_000, true}, {50_100_000, true}, {20_000, false}, {90_000, false}, {200_000, true}, {30_000, false}} {
		var s tidewatch.Status
		s.Peers = slices.Grow(s.Peers, 1)[:1]
		s.Peers[0].BytesIn = step.bytes
		if got := record.raise(s); got != step.isMoved {
			t.Errorf("at %d bytes, movement is %v", step.bytes, got)
		}
	}
}
