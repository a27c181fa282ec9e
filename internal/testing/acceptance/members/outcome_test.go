package members_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

func TestARecutOfOneScopeLeavesTheOtherRevokedWithItsOwnCut(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		phone, _ := d.Enrol("coordinator", "north")
		acceptance.Spread(d.County, d.Grant(phone.Key(), "coordinator", "south"), phone)
		acceptance.Eventually(t, "the phone follows both groups", acceptance.Follows(t, phone, "north", "south"))
		honest := must(acceptance.AddTask(t, phone, "south", "honest"))
		for _, group := range []string{"north", "south"} {
			acceptance.Spread(d.County, must(acceptance.AddTask(t, phone, group, "later")), d.Hub)
		}
		must(d.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepThrough: []tidewatch.ID{*honest.Op}, CancelUnordered: true}))
		acceptance.WantRows(t, `[["north" 1] ["south" 2]]`, acceptance.TasksOf(t, d.Hub))

		awaitShown(t, d.lead, must(d.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), Scope: "north", KeepAll: true, Move: true})))
		acceptance.WantRows(t, `[["north" 2] ["south" 2]]`, acceptance.TasksOf(t, d.Hub))
		d.wantLive(phone.Key(), `[]`)
	})
}

func TestARecutOfOneRoleRevivesNoGrantThatTheThiefGaveItself(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		thief := d.grant(d.north, tidewatch.Grant{Key: d.north.Key(), Role: "volunteer", Scope: "north"})
		acceptance.Spread(d.County, must(d.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief, KeepNone: true})), d.lead)
		_, err := d.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief, Role: "coordinator", KeepAll: true, Move: true})
		acceptance.WantCode(t, tidewatch.ErrConstraint, err)
		awaitShown(t, d.lead, must(d.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief, KeepAll: true, Move: true})))
		d.wantLive(thief, `[]`)
	})
}

func TestAnHeirGetsNoSecondIdentityThatAPolicyCouldTell(t *testing.T) {
	t.Parallel()
	founder := acceptance.Found(t, `
		CREATE ROLE lead GRANTED BY founder; CREATE ROLE senior GRANTED BY lead; CREATE ROLE observer GRANTED BY lead;
		CREATE ROLE clerk GRANTED BY senior REPLACEABLE;
		CREATE TABLE approvals (org TEXT, who TEXT, PRIMARY KEY (org, who));
		CREATE POLICY approve ON approvals USING (who <> author() AND has_role('clerk', org));`)
	dir := t.TempDir()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "lead", Scope: "*"}))
	lead := must(tidewatch.Open(dir, tidewatch.Options{DB: must(founder.Status()).DB, Offline: true}))
	defer lead.Close()
	acceptance.Carry(t, founder, lead)
	first, heir := must(tidewatch.DeviceKey(t.TempDir())), must(tidewatch.DeviceKey(t.TempDir()))
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: heir, Role: "clerk", Scope: "north", Replaces: first}))

	for remedy, g := range map[string]tidewatch.Grant{
		"REPLACEABLE": {Key: heir, Role: "senior", Scope: "north"},
		"--replaces":  {Key: heir, Role: "clerk", Scope: "south"},
	} {
		_, err := lead.Grant(t.Context(), g)
		if acceptance.WantCode(t, tidewatch.ErrForbidden, err); !strings.Contains(err.Error(), remedy) {
			t.Errorf("the refusal does not name %s: %v", remedy, err)
		}
	}
	must(lead.Grant(t.Context(), tidewatch.Grant{Key: heir, Role: "observer", Scope: "north"})) // No policy lets an observer write.
	acceptance.Carry(t, lead, founder)
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: heir, Role: "senior", Scope: "north", Replaces: first}))
	const sql = `SELECT role FROM tidewatch_grants WHERE key = ? AND acts_as = ? ORDER BY 1`
	acceptance.WantRows(t, `[["clerk"] ["senior"]]`, must(founder.Query(t.Context(), sql, heir, first)))
}

func TestAThiefCannotLaunderAPlantedRoleByMovingIt(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		other, _ := d.Enrol("lead", "*")
		watcher := d.grant(d.north, tidewatch.Grant{Role: "observer", Scope: "north"})
		d.grant(d.lead, tidewatch.Grant{Key: watcher, Role: "volunteer", Scope: "north"})
		acceptance.Spread(d.County, must(d.lead.Move(t.Context(), tidewatch.Move{Key: watcher, From: "north", To: "south", Role: "volunteer", CancelUnsent: true})), other)
		if topUp := must(other.Do(t.Context(), tidewatch.Action{TopUp: &watcher})); !strings.Contains(topUp.Warning, "leaves out the role volunteer") {
			t.Errorf("the warning is %q", topUp.Warning)
		}
	})
}

func TestTheHeirOfAnHeirsOwnKeyIsTheSamePerson(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		vera := d.grant(d.north, tidewatch.Grant{Role: "volunteer", Scope: "north"})
		laptop := d.grant(d.north, tidewatch.Grant{Role: "volunteer", Scope: "north", Replaces: vera})
		tablet := must(tidewatch.DeviceKey(t.TempDir()))
		granted := must(d.lead.Grant(t.Context(), tidewatch.Grant{Key: tablet, Role: "volunteer", Scope: "south", Replaces: laptop}))
		if !strings.Contains(granted.Warning, "has acted as "+vera.Short()) {
			t.Errorf("the warning is %q", granted.Warning)
		}
		for _, device := range []tidewatch.Key{vera, tablet} {
			if p := must(d.lead.Person(t.Context(), device)); p.ActsAs != vera || len(p.Devices) != 3 {
				t.Errorf("got %+v", p)
			}
		}
	})
}

func TestACutThatLeavesOutASuspendedKeysOtherBranchesMustBeConfirmed(t *testing.T) {
	t.Parallel()
	founder := acceptance.Found(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE notes (id INTEGER PRIMARY KEY);
		CREATE POLICY write ON notes USING (has_role('clerk'));`)
	phone, dir := acceptance.EnrolClerk(t, founder)
	key := phone.Key()
	must(0, phone.Close())
	var branches []tidewatch.ID
	for i := range 5 {
		restored := must(tidewatch.Open(acceptance.BackUp(t, dir), tidewatch.Options{Offline: true, AcceptOldDisk: true}))
		must(0, restored.Ready(t.Context()))
		branches = append(branches, *must(restored.Exec(t.Context(), `INSERT INTO notes VALUES (?)`, i)).Op)
		acceptance.Carry(t, restored, founder)
		must(0, restored.Close())
	}
	acceptance.Play(t, founder, `SELECT count(*) FROM notes => [[0]]`)

	_, err := founder.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepThrough: branches[3:4]})
	acceptance.WantCode(t, tidewatch.ErrConstraint, err)
	for _, tip := range branches[:3] {
		if !strings.Contains(err.Error(), tip.Short()) {
			t.Errorf("the refusal does not name %s: %v", tip.Short(), err)
		}
	}
	if effect := must(founder.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: key, KeepThrough: branches[3:4], CancelUnordered: true}})); effect.Revived != 1 {
		t.Errorf("the dry run gives %+v", effect)
	}
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepThrough: branches[:4]}))
	acceptance.Play(t, founder, `SELECT count(*) FROM notes => [[4]]`)
}
