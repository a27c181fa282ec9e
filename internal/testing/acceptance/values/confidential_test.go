package values_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// The role's name has "int" in it, which SQLite would take for a type of numbers.
const clinic = `
CREATE ROLE doctor GRANTED BY founder;
CREATE ROLE intern GRANTED BY doctor;
CREATE TABLE charts (org TEXT, id TEXT, note ERASABLE TEXT FOR intern, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE TABLE protocols (id TEXT PRIMARY KEY, text ERASABLE TEXT FOR intern);
CREATE POLICY own ON charts USING (has_role('volunteer', org));`

const diagnosis = "needs insulin"

func (d *device) chart(id string, note []byte) (handle string) {
	handle = must(d.PutValueFor(d.camp.T.Context(), "north", "Intern", note))
	d.exec(`INSERT INTO charts VALUES ('north', ?, ?)`, id, handle)
	return handle
}

// appoint gives a volunteer a further role, and waits until its device knows.
func (c *camp) appoint(d *device, role, scope string) *device {
	acceptance.Await(c.T, d.DB, c.Grant(d.Key(), role, scope))
	return d
}

func (c *camp) dismiss(d *device, role string) {
	acceptance.Await(c.T, d.DB, must(c.hub.Revoke(c.T.Context(), tidewatch.Revocation{Key: d.Key(), Role: role, KeepAll: true})))
}

// settle waits until some devices have a value that the hub writes now, and so have had the time to fetch the earlier ones.
func (c *camp) settle(devices ...*device) {
	handle := c.hub.put("", []byte("marker"))
	c.hub.exec(`INSERT INTO notices VALUES (?, ?)`, handle, handle)
	for _, d := range devices {
		d.awaitValue(handle)
	}
}

// expectNotShown tries each call that reads a value.
func (d *device) expectNotShown(handle string) {
	t := d.camp.T
	t.Helper()
	expectCode(t, "a download", second(d.GetValue(t.Context(), handle)), tidewatch.ErrForbidden)
	if rows := must(d.Query(t.Context(), `SELECT contents(?) IS NULL`, handle)); rows.Rows[0][0].Int() != 1 {
		t.Error("a query shows the value")
	}
}

func (d *device) expectNotHeld(handle string) {
	d.camp.T.Helper()
	d.expectNotShown(handle)
	if files := d.filesWith(diagnosis); len(files) > 0 {
		d.camp.T.Errorf("the value is in %v", files)
	}
}

func TestAConfidentialValueGoesOnlyToItsRoleInItsGroup(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, clinic+notices)
	author, volunteer, otherHub := c.enrol("north", 0), c.enrol("north", 0), c.enrol("*", 0)
	intern, doctor := c.appoint(c.enrol("north", 1<<20), "intern", "north"), c.appoint(c.enrol("north", 0), "doctor", "*")
	southerner := c.appoint(c.enrol("north", 0), "intern", "south")
	scan := photoOf(diagnosis, 99_000)
	small, large := author.chart("ana", []byte(diagnosis)), author.chart("ben", scan)
	for _, reader := range []*device{c.hub, intern, doctor} {
		reader.expect(small, []byte(diagnosis))
		reader.expect(large, scan)
	}
	c.eventually("the author knows that a reader keeps the values", func() bool { return author.values().Unshared == 0 })
	author.expectNotShown(small)

	// Neither a copy of the handle nor a handle without its role names anything that a peer would give.
	stripped := small[:strings.LastIndex(small, ".")]
	author.exec(`INSERT INTO people (org, id, details) VALUES ('north', 'copy', ?)`, small)
	copied := author.exec(`INSERT INTO people (org, id, details) VALUES ('north', 'stripped', ?)`, stripped)
	acceptance.Await(t, volunteer.DB, copied)
	expectCode(t, "a handle without its role", second(volunteer.GetValue(t.Context(), stripped)), tidewatch.ErrTimeout)
	c.settle(volunteer, otherHub, southerner)
	for _, d := range []*device{volunteer, otherHub, southerner} {
		d.expectNotHeld(small)
		d.expectNotHeld(large)
		if missing := d.values().Missing; missing > 1 {
			t.Errorf("a device seeks %d values, and not only the one that nobody has", missing)
		}
	}
	c.eventually("a query that is denied the values is still synced", func() bool {
		return must(volunteer.Query(t.Context(), `SELECT contents(note) FROM charts`)).Synced
	})

	forAnyScope := must(c.hub.PutValueFor(t.Context(), "", "intern", []byte(diagnosis)))
	c.hub.exec(`INSERT INTO protocols VALUES ('triage', ?)`, forAnyScope)
	southerner.expect(forAnyScope, []byte(diagnosis))
	c.settle(volunteer)
	volunteer.expectNotHeld(forAnyScope)
}

func TestARoleThatIsGainedOrLostBearsOnEarlierValues(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, clinic+notices)
	d, earlier := c.enrol("north", 0), c.hub.chart("ana", []byte(diagnosis))
	c.settle(d)
	c.appoint(d, "intern", "north").awaitValue(earlier)
	then := must(d.Status()).Heads

	c.dismiss(d, "intern")
	d.expectNotShown(earlier)
	if rows := must(d.Read(t.Context(), tidewatch.Query{SQL: `SELECT count(note), count(contents(note)) FROM charts`, At: then})); fmt.Sprint(rows.Rows) != "[[1 0]]" {
		t.Error("a past view gives", rows.Rows)
	}
	later := c.hub.chart("ben", []byte(diagnosis))
	if c.settle(d); d.has(later) || !d.has(earlier) || !strings.Contains(d.alert("confidential_values"), `1 of the group "north"`) {
		t.Errorf("the device has the later value: %v, the earlier: %v, and the alert %q", d.has(later), d.has(earlier), d.alert("confidential_values"))
	}
	if done := must(d.ReleaseValues(t.Context(), tidewatch.HandOver{})); done != (tidewatch.Released{Released: 1}) || d.alert("confidential_values") != "" {
		t.Errorf("the release gives %+v", done)
	}
	d.expectNotHeld(earlier)

	c.appoint(d, "intern", "north").awaitValue(later)
	d.expect(earlier, []byte(diagnosis))
}

func TestALastCopyOutlastsItsHoldersRole(t *testing.T) {
	long.Test(t)
	c := newCampWith(t, tidewatch.ValueOptions{}, clinic+notices)
	author, keeper := c.enrol("north", 0), c.enrol("*", 0)
	c.hub.restart(tidewatch.Options{Values: tidewatch.ValueOptions{CacheBytes: 1}}) // So the founder keeps no large value.
	c.Hub = c.hub.DB
	for _, pair := range [][2]*device{{author, c.hub}, {keeper, c.hub}, {author, keeper}} {
		acceptance.Link(pair[0].DB, pair[1].DB)
	}
	scan := photoOf(diagnosis, 99_000)
	handle, trusted := author.chart("ana", scan), tidewatch.HandOver{To: []tidewatch.Key{keeper.Key()}}
	if done := must(author.ReleaseValues(t.Context(), trusted)); done.Kept != 1 || author.values().Unshared != 1 {
		t.Fatalf("with no keeper that may read the value, a release gives %+v and the status %+v", done, author.values())
	}
	expectCode(t, "a wipe", author.Wipe(t.Context(), tidewatch.Wipe{HandOver: trusted}), tidewatch.ErrConstraint)

	c.appoint(keeper, "intern", "*").awaitValue(handle)
	c.eventually("the value is shared", func() bool { return author.values().Unshared == 0 })
	c.dismiss(keeper, "intern")
	c.eventually("the value is unshared again", func() bool { return author.values().Unshared == 1 })
	c.appoint(keeper, "intern", "*")
	c.eventually("the author has released its copy", func() bool { return must(author.ReleaseValues(t.Context(), trusted)).Released == 1 })

	c.dismiss(keeper, "intern")
	if done := must(keeper.ReleaseValues(t.Context(), tidewatch.HandOver{To: []tidewatch.Key{author.Key()}})); done.Kept != 1 {
		t.Fatalf("the last copy's release gives %+v", done)
	}
	c.appoint(author, "intern", "north").expect(handle, scan)
}

// The two interns are like phones behind NAT: each reaches only a hub, which lacks their role.
// meetOnlyAtACarrier returns two phones with the role, whose only peer is a hub without it.
func (c *camp) meetOnlyAtACarrier() (author, reader, carrier *device) {
	carrier = c.enrol("*", 0)
	author, reader = c.appoint(c.enrol("north", 0), "intern", "north"), c.appoint(c.enrol("north", 0), "intern", "north")
	c.settle(carrier)
	must(0, c.hub.Close())
	for _, phone := range []*device{author, reader} {
		phone.restart(tidewatch.Options{Peers: must(carrier.Status()).Addrs})
		c.eventually("the phone is synced", func() bool { return must(phone.Status()).Synced })
	}
	return author, reader, carrier
}

func TestBugAHubCarriesAConfidentialValueThatItMayNotRead(t *testing.T) {
	knownbug.Expect(t, "hubs-read-notes")
	fakeclock.Test(t, func(t *testing.T) {
		author, reader, carrier := newCampWith(t, tidewatch.ValueOptions{}, clinic+notices).meetOnlyAtACarrier()
		handle := author.chart("ana", []byte(diagnosis))
		carrier.expectNotHeld(handle)
		reader.expect(handle, []byte(diagnosis))
	})
}

func TestAnAuthorIsToldIfNoPeerMayCarryItsValue(t *testing.T) {
	fakeclock.Test(t, testAnAuthorIsToldIfNoPeerMayCarryItsValue)
}

func testAnAuthorIsToldIfNoPeerMayCarryItsValue(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, clinic+notices)
	author, reader, carrier := c.meetOnlyAtACarrier()
	handle := author.chart("ana", []byte(diagnosis))
	reader.awaitValue(author.admit("north", "ben", []byte("marker")))
	c.eventually("only the confidential value is unshared", func() bool { return author.values().Unshared == 1 })
	if info := must(author.ValueInfo(t.Context(), handle)); info.Shared || reader.has(handle) {
		t.Errorf("the author says %+v, and the other phone has the value: %v", info, reader.has(handle))
	}
	c.eventually("the author has the alert", func() bool {
		return strings.Contains(author.alert("confidential_values"), `1 of the group "north"`)
	})

	must(0, author.Pause())
	c.eventually("a device with no link has no such alert", func() bool { return author.alert("confidential_values") == "" })
	must(0, author.Resume())

	c.hub.restart(tidewatch.Options{Offline: true})
	must(c.hub.Grant(t.Context(), tidewatch.Grant{Key: carrier.Key(), Role: "intern", Scope: "*"}))
	acceptance.Carry(t, c.hub.DB, carrier.DB)
	reader.expect(handle, []byte(diagnosis))
	c.eventually("the alert has ended", func() bool { return author.values().Unshared == 0 && author.alert("confidential_values") == "" })
}

func TestAFileHasConfidentialValuesOnlyAtItsOwnersWord(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, clinic+notices)
	volunteer, intern := c.enrol("north", 0), c.appoint(c.enrol("north", 0), "intern", "north")
	for _, d := range []*device{volunteer, intern} {
		d.restart(tidewatch.Options{Offline: true})
	}
	ctx, handle := t.Context(), c.hub.chart("ana", []byte(diagnosis))
	forVolunteer, forIntern := must(volunteer.Holdings()), must(intern.Holdings())
	forVolunteer.MissingValues = []string{strings.Split(handle, ".")[2]}
	keyless := forIntern
	keyless.Key, keyless.ClaimedKey = nil, nil
	expectCode(t, "an export for no key", c.hub.ExportConfidential(ctx, new(bytes.Buffer), keyless), tidewatch.ErrBadRequest)
	for name, x := range map[string]struct {
		except         tidewatch.Holdings
		isConfidential bool
	}{"a volunteer": {forVolunteer, true}, "a volunteer, by default": {forVolunteer, false}} {
		var file bytes.Buffer
		export := c.hub.Export
		if x.isConfidential {
			export = c.hub.ExportConfidential
		}
		if must(0, export(ctx, &file, x.except)); bytes.Contains(file.Bytes(), []byte(diagnosis)) {
			t.Errorf("a file for %s has the value", name)
		}
	}
	for d, except := range map[*device]tidewatch.Holdings{intern: forIntern, volunteer: {}} {
		var file bytes.Buffer
		if expectCode(t, "an export", c.hub.Export(ctx, &file, except), tidewatch.ErrForbidden); file.Len() > 0 {
			t.Error("a refused export has written", file.Len())
		}
		must(0, c.hub.ExportConfidential(ctx, &file, except))
		if report := must(d.Import(ctx, &file, 0, nil)); report.Values != 1 {
			t.Errorf("the import gives %+v", report)
		}
	}
	intern.expect(handle, []byte(diagnosis))
	if volunteer.expectNotShown(handle); volunteer.alert("confidential_values") == "" {
		t.Error("a device that has imported a backup does not say what it holds")
	}
}

func TestAConfidentialValueIsErasedAndStaysSo(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{EraseAfter: time.Second}, clinic+notices)
	author := c.enrol("north", 0)
	handles := []string{author.chart("ana", []byte(diagnosis)), author.admit("north", "ana", []byte(diagnosis)), author.chart("ben", []byte(diagnosis))}
	for _, handle := range handles {
		c.hub.awaitValue(handle)
	}
	var backup bytes.Buffer
	must(0, c.hub.ExportConfidential(t.Context(), &backup, tidewatch.Holdings{}))
	author.exec(`DELETE FROM charts`)
	author.exec(`DELETE FROM people WHERE id = 'ana'`)
	c.eventually("both devices have erased the values", func() bool { return c.hub.values().Held+author.values().Held == 0 })
	c.hub.restart(tidewatch.Options{Offline: true})
	if report := must(c.hub.Import(t.Context(), &backup, 0, nil)); report.Values != 0 || report.ValuesSkipped != len(handles) {
		t.Errorf("an old backup's import gives %+v", report)
	}
}

func TestAColumnTakesOnlyValuesForItsRoleAndKeepsThatRole(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, clinic)
	ctx := t.Context()
	for _, role := range []string{"", "doctor", "volunteer"} {
		handle := must(c.hub.PutValueFor(ctx, "north", role, []byte(diagnosis)))
		expectCode(t, "a value for "+role, second(c.hub.Exec(ctx, `INSERT INTO charts VALUES ('north', 'ana', ?)`, handle)), tidewatch.ErrConstraint)
	}
	expectCode(t, "an unknown role", second(c.hub.PutValueFor(ctx, "north", "medic", nil)), tidewatch.ErrBadRequest)
	for _, change := range []string{
		`charts ALTER note TO note ERASABLE TEXT`, `charts ALTER note TO note ERASABLE TEXT FOR volunteer`, `people ALTER details TO details ERASABLE TEXT FOR intern`,
	} {
		if _, err := c.hub.Exec(ctx, "ALTER TABLE "+change); err == nil || !strings.Contains(err.Error(), "who may read") {
			t.Errorf("%s gives %v", change, err)
		}
	}
	c.hub.exec(`ALTER TABLE charts RENAME note TO history`)
	c.hub.exec(`ALTER TABLE charts ADD COLUMN verdict ERASABLE TEXT FOR doctor`)
	handle := must(c.hub.PutValueFor(ctx, "north", "doctor", []byte(diagnosis)))
	c.hub.exec(`INSERT INTO charts (org, id, verdict) VALUES ('north', 'ana', ?)`, handle)
	expectCode(t, "a renamed column", second(c.hub.Exec(ctx, `UPDATE charts SET history = verdict`)), tidewatch.ErrConstraint)
	printed := must(c.hub.Schema(ctx))
	if must(tidewatch.Init(t.TempDir(), printed)); !strings.Contains(printed, "ERASABLE TEXT FOR doctor") {
		t.Error("the schema is printed as", printed)
	}
}

func TestEncryptingAndWipingReachConfidentialValues(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, clinic)
	d, handle := c.appoint(c.enrol("north", 0), "intern", "north"), c.hub.chart("ana", []byte(diagnosis))
	d.awaitValue(handle)
	must(0, d.Close())
	must(0, tidewatch.Encrypt(d.dir, bytes.Repeat([]byte{1}, 32)))
	if files := d.filesWith(diagnosis); len(files) > 0 {
		t.Error("the value is in", files)
	}
	d.restart(tidewatch.Options{Offline: true})
	d.expect(handle, []byte(diagnosis))
	if must(0, d.Wipe(t.Context(), tidewatch.Wipe{HandOver: tidewatch.HandOver{AbandonValues: true}, AbandonWrites: true})); d.has(handle) {
		t.Error("the wipe has left the value")
	}
}
