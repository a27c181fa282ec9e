package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func (h *host) hasAlert(kind string) bool {
	return slices.ContainsFunc(must(h.Status()).Alerts, func(a apitype.Alert) bool { return a.Kind == kind })
}

// The replica falls one operation behind. A grant is admitted only by a save, and a row change before that.
func TestAReplicaThatCannotSaveSaysThatItIsBehind(t *testing.T) {
	for name, write := range map[string]func(*host){
		"a row change": func(h *host) { h.note("b") },
		"a grant":      func(h *host) { h.grantStranger("*") },
	} {
		t.Run(name, func(t *testing.T) {
			hq := foundHost(t)
			full := hq.enrol()
			full.wantNotes("a", hq.note("a"))
			full.eventually("it is synced", full.synced)
			full.fs.SetHook(refuseChanges)
			write(hq)
			full.eventually("it has failed for a while", func() bool { return full.failures() >= 3 })
			full.eventually("it says how far behind it is", func() bool {
				s := must(full.Status())
				return !s.Synced && s.Behind >= 1 && s.LagMs >= limit.FailureGap.Milliseconds() && s.LimitedBy == Disk && full.hasAlert(alert.CannotSave)
			})
			if rows := must(full.Query(full.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT id FROM notes`}})); rows.Synced {
				t.Error("a read says that it is synced")
			}
			full.fs.SetHook(nil)
			full.eventually("it has caught up", func() bool {
				s := must(full.Status())
				return s.Synced && s.Behind == 0 && s.LagMs == 0 && !full.hasAlert(alert.CannotSave)
			})
		})
	}
}

// The hub's disk fills before the phone writes. The phone is then restored from its key, and reaches only the hub.
func TestAHubThatCannotSaveVouchesForNobody(t *testing.T) {
	hq := foundHost(t)
	hub, phone := hq.enrol(), hq.enrol()
	hub.wantNotes("a", hq.note("a"))
	hub.fs.SetHook(refuseChanges)
	hq.grantStranger("*") // The hub can admit nothing that follows, and so cannot relay it either.
	phone.wantNotes("ab", hq.note("b"))
	hq.wantNotes("abown", phone.note("own"))
	phone.Close()
	hub.eventually("the hub fails to save", func() bool { return hub.failures() > 0 })

	phone = startHost(t, disktest.New(), Config{Signer: phone.config.Signer, DB: hq.db(), Peers: must(hub.Status()).Addrs})
	phone.eventually("the phone has what the hub has", func() bool { return phone.shown.Position() >= hub.shown.Position() })
	for until := time.Now().Add(2 * limit.CatchUpPatience); time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
		if notes, err := phone.notes(); !errors.Is(err, ErrCatchingUp) {
			t.Fatalf("the phone answers %q, %v", notes, err)
		}
	}
	hub.fs.SetHook(nil)
	must(0, phone.AddPeer(must(hq.Status()).Addrs[0])) // Only that peer has the phone's list of peers.
	must(0, phone.WaitReady(phone.ctx()))
	phone.wantNotes("abown")
}

// The disk fills at each of several points of a first download, for good. The device may answer only if it has everything.
func TestAFirstDownloadThatFillsTheDiskAnswersNothing(t *testing.T) {
	hq := foundHost(t)
	const notes, noteBytes = 60, 20_000
	signers := map[int64]*op.Signer{}
	for room := int64(1_200_000); room < 3_200_000; room += 250_000 {
		signers[room] = op.GenerateSigner()
		must(hq.Do(hq.ctx(), replica.Action{Grants: []apitype.Grant{{Key: signers[room].Key(), Role: "clerk", Scope: "*"}}}))
	}
	for i := range notes {
		must(hq.noteOnce("", fmt.Sprintf(`INSERT INTO notes VALUES ('%d', randomblob(%d))`, i, noteBytes)))
	}
	var devices []*host
	for room, signer := range signers {
		fs := disktest.New()
		fs.SetLimit(room)
		devices = append(devices, startHost(t, fs, Config{Signer: signer, DB: hq.db(), Peers: must(hq.Status()).Addrs}))
	}
	count := Query{Statement: sandbox.Statement{SQL: `SELECT count(*) FROM notes`}}
	for until := time.Now().Add(2 * limit.CatchUpPatience); time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
		for _, d := range devices {
			if rows, err := d.Query(d.ctx(), count); err == nil && rows.Rows[0][0].Int() != notes {
				t.Fatalf("a device answers with %d notes of %d", rows.Rows[0][0].Int(), notes)
			}
		}
	}
	if !slices.ContainsFunc(devices, func(d *host) bool { return d.hasAlert(alert.CannotSave) }) {
		t.Fatal("no disk has filled")
	}
	for _, d := range devices {
		d.fs.SetLimit(0)
		must(0, d.WaitReady(d.ctx()))
	}
}
