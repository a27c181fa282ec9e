//go:build unix

package released_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/released"
)

func TestAFolderAnswersAsItDid(t *testing.T) {
	forEachDevice(t, func(t *testing.T, f *fixture, d released.Device) {
		dir := stampAsOriginal(f.folders[d.Name].unpack(t))
		for range 2 { // The second opening reads what the first has migrated.
			r := checkAlone(t, d, dir)
			if !d.IsIncomplete {
				r.checkVerifies()
			}
			must(0, r.Close())
		}
	})
}

// checkAlone opens an original folder with no peer, and compares all that was recorded of it.
func checkAlone(t *testing.T, d released.Device, dir string) *replica {
	t.Helper()
	r := open(t, d.Name, dir, tidewatch.Options{Follow: d.Follow, Offline: true})
	calls := slices.Clone(d.Alone)
	for i, c := range calls {
		if d.IsIncomplete && strings.HasPrefix(c.Path, "/v1/ops/") {
			calls[i].Path += "?stale=true"
		}
	}
	r.checkAnswers(calls)
	if _, err := r.Query(t.Context(), "SELECT 1"); errors.Is(err, tidewatch.ErrCatchingUp) != d.IsIncomplete {
		t.Errorf("a query gave %v in a folder whose incompleteness is %v", err, d.IsIncomplete)
	}
	return r
}

func TestAFolderCanBeEncryptedBeforeItIsOpened(t *testing.T) {
	forEachDevice(t, func(t *testing.T, f *fixture, d released.Device) {
		dir := stampAsOriginal(f.folders[d.Name].unpack(t))
		if err := tidewatch.Encrypt(dir, []byte("correct horse")); err != nil {
			t.Fatal(err)
		}
		checkAlone(t, d, dir)
	})
}

func TestUnsentWritesArriveAndTheTicketCanBeSpent(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) {
		all := f.openAll(t, "")
		f.link(all)
		for _, d := range f.Devices {
			all[d.Name].awaitAnswers(d.Reunited)
			all[d.Name].checkVerifies()
			all[d.Name].awaitHashesOf(all[f.Devices[0].Name])
		}
		f.checkTicket(t, all[f.Inviter])
		all[f.Devices[0].Name].checkFurther(f.Further)
	})
}

func TestACopyHoldsAllAndWaitsForItsPeers(t *testing.T) {
	forEachDevice(t, func(t *testing.T, f *fixture, d released.Device) {
		alone := open(t, d.Name, f.folders[d.Name].unpack(t), tidewatch.Options{Follow: d.Follow})
		alone.checkAnswers(callsTo(d.Alone, "/v1/query", "/v1/status"))
		if _, err := alone.Exec(t.Context(), "DELETE FROM notes"); !errors.Is(err, tidewatch.ErrCatchingUp) {
			t.Errorf("a write in a copy that has met no peer gave %v", err)
		}
		must(0, alone.Close())

		all := f.openAll(t, d.Name)
		f.link(all)
		all[d.Name].awaitAnswers(d.Reunited)
		all[d.Name].checkVerifies()
		if d.Name == f.Inviter {
			if _, err := f.join(t, all[d.Name]); !errors.Is(err, tidewatch.ErrTicketVoid) {
				t.Errorf("the ticket of a copy, which may have been spent since, gave %v", err)
			}
		}
	})
}

func TestABackupImports(t *testing.T) {
	forEachFixture(t, func(t *testing.T, f *fixture) { f.restore(t) })
}

// restore imports the backup into an empty folder, and compares all that was recorded of that.
func (f *fixture) restore(t *testing.T) *replica {
	r := open(t, "the backup", t.TempDir(), tidewatch.Options{Offline: true})
	if report, err := r.Import(t.Context(), bytes.NewReader(f.backup), 0, nil); err != nil || report.Refused > 0 {
		t.Fatalf("importing: %v, %+v", err, report)
	}
	r.awaitAnswers(f.Backup)
	r.checkVerifies()
	return r
}

// openAll opens every folder as the original, but for the named one, which is a copy. Each follows all its groups.
func (f *fixture) openAll(t *testing.T, copied string) map[string]*replica {
	all := map[string]*replica{}
	for _, d := range f.Devices {
		dir := f.folders[d.Name].unpack(t)
		if d.Name != copied {
			stampAsOriginal(dir)
		}
		all[d.Name] = open(t, d.Name, dir, tidewatch.Options{Offline: d.Name != copied})
	}
	return all
}

// link connects each replica to every other.
func (f *fixture) link(all map[string]*replica) {
	for i, d := range f.Devices {
		must(0, all[d.Name].Resume())
		for _, earlier := range f.Devices[:i] {
			must(0, all[d.Name].AddPeer(all[earlier.Name].addr()))
		}
	}
}

// join has a new device show the fixture's ticket.
func (f *fixture) join(t *testing.T, inviter *replica) (tidewatch.Enrolment, error) {
	ticket := must(tidewatch.ParseTicket(f.Ticket))
	ticket.Addrs = []string{inviter.addr()}
	newcomer := open(t, "the newcomer", t.TempDir(), tidewatch.Options{DB: ticket.DB})
	return newcomer.Join(t.Context(), ticket)
}

func (f *fixture) checkTicket(t *testing.T, inviter *replica) {
	t.Helper()
	if enrolment, err := f.join(t, inviter); err != nil || enrolment.Role != "volunteer" || enrolment.Name != "newcomer" {
		t.Errorf("the ticket gave %+v, %v", enrolment, err)
	}
	if _, err := f.join(t, inviter); !errors.Is(err, tidewatch.ErrTicketUsed) {
		t.Errorf("the ticket's second use gave %v", err)
	}
}
