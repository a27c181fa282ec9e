package values_test

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests go through what a wipe lists beside the values: each end of the log, and the key.

// enrolByLead starts a device in the east. That group's only grant is a lead's, whom the returned function revokes from before that grant.
func enrolByLead(t *testing.T, o tidewatch.ValueOptions) (d *device, cancel func() tidewatch.Result) {
	c := newCampWith(t, o, `CREATE ROLE lead GRANTED BY founder; CREATE ROLE helper GRANTED BY lead;
CREATE POLICY helps ON people USING (has_role('helper', org));`)
	leadDir, hubAddrs := t.TempDir(), must(c.hub.Status()).Addrs
	c.Grant(must(tidewatch.DeviceKey(leadDir)), "lead", "*")
	lead := c.Open(leadDir, tidewatch.Options{Peers: hubAddrs})
	must(0, lead.Ready(t.Context()))
	d = &device{camp: c, dir: t.TempDir()}
	acceptance.Await(t, c.Hub, must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(d.dir)), Role: "helper", Scope: "east"})))
	d.DB = c.Open(d.dir, tidewatch.Options{Peers: hubAddrs})
	c.eventually("the device is synced", func() bool { return must(d.Status()).Synced })
	must(0, lead.Close())
	must(0, d.Pause())
	return d, func() tidewatch.Result {
		return must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: lead.Key(), KeepNone: true}))
	}
}

func TestAWipeKeepsUnsentWritesInAGroupThatIsWhollyCancelled(t *testing.T) {
	d, cancel := enrolByLead(t, tidewatch.ValueOptions{})
	d.exec(`INSERT INTO people (org, id) VALUES ('east', 'ana')`)
	revocation := cancel()
	must(0, d.Resume())
	acceptance.Await(t, d.DB, revocation)
	d.expectNoWipe("have reached no peer", tidewatch.Wipe{})
	acceptance.Carry(t, d.DB, d.camp.Hub)
	d.wipeTo()
}

func TestAnImportedValueOfAGroupThatIsWhollyCancelledIsErased(t *testing.T) {
	d, cancel := enrolByLead(t, tidewatch.ValueOptions{})
	handle, hub := d.admit("east", "ana", []byte("Ana")), d.camp.hub
	file := d.backUp()
	cancel()
	must(hub.take(file))
	hub.hurry()
	d.camp.eventually("the hub has erased the value", func() bool { return !hub.has(handle) })
}

func TestAWipeKeepsCancelledWorkThatTheDeviceCarries(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	lost, carrier := c.enrol("north", 0), c.enrol("north", 0)
	must(0, lost.Pause())
	must(0, carrier.Pause())
	revocation := c.revoke(lost)
	lost.exec(`INSERT INTO people (org, id) VALUES ('north', 'ana')`)
	acceptance.Carry(t, lost.DB, carrier.DB)
	acceptance.Carry(t, c.Hub, carrier.DB)
	must(0, carrier.Resume())
	acceptance.Await(t, carrier.DB, revocation)
	carrier.expectNoWipe("cancelled work included", tidewatch.Wipe{})
	acceptance.Carry(t, carrier.DB, c.Hub)
	carrier.wipeTo()
}

func TestAWipeTakesOnlyANamedMembersWordAndTakesBackItsOwn(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, notices+`CREATE ROLE crier GRANTED BY founder; CREATE POLICY posts ON notices USING (has_role('crier'));`)
	writer, leaver := c.enrol("north", 0), c.enrol("north", 0)
	grant := must(c.hub.Grant(t.Context(), tidewatch.Grant{Key: writer.Key(), Role: "crier", Scope: "north"}))
	acceptance.Await(t, writer.DB, grant)
	must(0, c.hub.Close())
	acceptance.Link(writer.DB, leaver.DB)
	writer.admit("north", "ana", []byte("Ana"))
	writer.exec(`INSERT INTO notices VALUES ('roof', NULL)`)
	c.eventually("the leaver keeps everything", func() bool { return must(writer.Status()).Unacknowledged+writer.values().Unshared == 0 })
	abandoning := tidewatch.HandOver{AbandonValues: true}
	leaver.expectNoWipe("no trusted keeper", tidewatch.Wipe{HandOver: abandoning})
	abandoning.To = trusting(writer).To
	leaver.wipe(tidewatch.Wipe{HandOver: abandoning})
	c.eventually("the writer knows that it has the only copies", func() bool {
		return must(writer.Status()).Unacknowledged == 2 && writer.values().Unshared == 1
	})
}

func TestAFounderIsWipedOnlyOnceItIsRetired(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	heir := c.enrol("*", 0)
	must(0, heir.Close())
	change := func(f tidewatch.Succession) tidewatch.Result {
		return must(c.hub.Do(t.Context(), tidewatch.Action{Founders: &f}))
	}
	change(tidewatch.Succession{Add: []tidewatch.Key{heir.Key()}})
	heir.reopen(tidewatch.Options{}) // The heir has yet to hear that it is a founder.
	abandoning := tidewatch.Wipe{HandOver: tidewatch.HandOver{AbandonValues: true}, AbandonWrites: true}
	heir.expectNoWipe("is a founder", abandoning)
	c.hub.expectNoWipe("is a founder", tidewatch.Wipe{})
	acceptance.Await(t, heir.DB, change(tidewatch.Succession{Retire: []tidewatch.Key{c.hub.Key()}, Add: []tidewatch.Key{must(tidewatch.DeviceKey(t.TempDir()))}}))
	c.hub.wipeTo()
	abandoning.AbandonKey = true
	heir.wipe(abandoning)
}

func TestAStartFinishesAWipeThatWasCutOff(t *testing.T) {
	for name, isOfThisKey := range map[string]bool{"its own mark": true, "the mark of an earlier replica": false} {
		dir := t.TempDir()
		must(tidewatch.Init(dir, schema))
		key := filepath.Join(dir, "key")
		mark := sha256.Sum256(must(os.ReadFile(key)))
		if isOfThisKey {
			must(0, os.Remove(filepath.Join(dir, "ops.log")))
		} else {
			mark[0]++
		}
		must(0, os.WriteFile(filepath.Join(dir, "wiping"), append(mark[:], local.Identity(key)...), 0o600))
		db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
		if err == nil {
			must(0, db.Close())
		}
		if isGone := second(os.Stat(dir)) != nil; isGone != isOfThisKey || isGone != (err != nil) {
			t.Errorf("with %s, the start gives %v, and the folder is gone: %t", name, err, isGone)
		}
	}
}

func TestTheMarkOfAWipeThatWasCutOffDeletesNoBackup(t *testing.T) {
	for _, restored := range [][]string{{"key"}, {"ops.log"}, {"key", "ops.log"}} {
		original, dir := t.TempDir(), t.TempDir()
		must(tidewatch.Init(original, schema))
		key := filepath.Join(original, "key")
		mark := sha256.Sum256(must(os.ReadFile(key)))
		must(0, os.WriteFile(filepath.Join(dir, "wiping"), append(mark[:], local.Identity(key)...), 0o600))
		for _, name := range restored {
			must(0, os.WriteFile(filepath.Join(dir, name), must(os.ReadFile(filepath.Join(original, name))), 0o600))
		}
		if must(tidewatch.FinishWipe(dir)) || second(os.Stat(filepath.Join(dir, restored[0]))) != nil {
			t.Errorf("the restored files %q are deleted", restored)
		}
	}
}
