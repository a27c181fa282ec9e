package node

import (
	"bytes"
	"slices"
	"strings"
	"testing"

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
