package node

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// The hub has the only copy of a phone's writes, and is killed before any index names the older operation that then decays.
func TestOthersWritesOutlastDamageToAParentThatNoIndexNames(t *testing.T) {
	founder := foundHost(t)
	hub, phone := founder.enrol(), founder.enrol()
	older := founder.note("decays")
	hub.wantNotes("decays", older)
	phone.wantNotes("decays", older)
	must(0, founder.Pause())
	must(0, phone.Pause())
	phone.note("x")
	phone.note("y")
	must(0, carryAll(phone, hub))
	phone.Close()
	left := hub.fs.Kill()
	hub.Close()
	decay(left, "decays")

	hub = startHost(t, left, Config{Signer: hub.config.Signer, Offline: true})
	hub.Close()
	hub = startHost(t, left, Config{Signer: hub.config.Signer, Offline: true})
	must(0, carryAll(founder, hub))
	hub.eventually("the repair ends", func() bool { return !must(replica.NeedsRepair(left)) })
	must(0, carryAll(hub, founder))
	founder.wantNotes("decaysxy")
	if names := must(left.List()); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "salvage") }) {
		t.Errorf("after the repair, the folder has %v", names)
	}
}

// The first cut takes the phone's last write for good, and its stamp stays in the journal. The second cut is at an older operation.
func TestOthersWritesOutlastASecondCut(t *testing.T) {
	founder := foundHost(t)
	hub, phone := founder.enrol(), founder.enrol()
	older := founder.note("decays")
	hub.wantNotes("decays", older)
	phone.wantNotes("decays", older)
	must(0, founder.Pause())
	must(0, phone.Pause())
	for _, text := range []string{"x", "y", "the last write"} {
		phone.note(text)
		must(0, carryAll(phone, hub))
	}
	phone.Close()
	for _, text := range []string{"the last write", "decays"} {
		left := hub.fs.Kill()
		hub.Close()
		decay(left, text)
		must(0, left.Remove("ops.index"))
		hub = startHost(t, left, Config{Signer: hub.config.Signer, Offline: true})
	}
	must(0, carryAll(founder, hub))
	if loose := must(hub.fasten(func(*op.Op) error { return nil })); loose.Waiting > 0 {
		t.Fatalf("%d sound records still wait, though their parent is back", loose.Waiting)
	}
}

func TestVerifyReadsTheDiskAndNotItsCache(t *testing.T) {
	a := foundHost(t)
	a.note("decays")
	a.note(strings.Repeat("x", 1000)) // The log's last sector is waiting to be written, and so stays in the cache.
	a.Node = must(a.Restart())
	a.fs.FlipBelowCache(logFile, int64(bytes.Index(must(disk.ReadFile(a.fs, logFile)), []byte("decays"))), 2)
	if report, _ := a.Verify(a.ctx(), nil); report.OK || len(report.Problems) == 0 {
		t.Fatalf("the disk has a bad bit, and the report is %+v", report)
	}
}

func TestVerifyReadsTheTablesFromTheDiskAgain(t *testing.T) {
	a := foundHost(t)
	a.note("decays")
	a.Node = must(a.Restart())
	if report := must(a.Verify(a.ctx(), nil)); !report.OK {
		t.Fatalf("before any damage, the report is %+v", report)
	}
	const tablesFile = "tables.db"
	stored := must(disk.ReadFile(a.fs, tablesFile))
	for at := range stored {
		if bytes.HasPrefix(stored[at:], []byte("decays")) {
			a.fs.Flip(tablesFile, int64(at), 2)
		}
	}
	if report, _ := a.Verify(a.ctx(), nil); report.OK {
		t.Fatalf("the tables have a bad bit, and the report is %+v", report)
	}
}
