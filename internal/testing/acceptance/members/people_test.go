package members_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// A district has a lead over the groups north and south, and a coordinator of the north who may be a thief.
type district struct {
	*acceptance.County
	lead, north *tidewatch.DB
}

func newDistrict(t *testing.T) district {
	d := district{County: acceptance.NewCounty(t)}
	d.lead, _ = d.Enrol("lead", "*")
	d.north, _ = d.Enrol("coordinator", "north")
	return d
}

// grant makes a grant, to a new key unless it names one, and waits until everyone has it.
func (d district) grant(by *tidewatch.DB, g tidewatch.Grant) tidewatch.Key {
	if g.Key == (tidewatch.Key{}) {
		g.Key = op.GenerateSigner().Key()
	}
	acceptance.Spread(d.County, must(by.Grant(d.T.Context(), g)), d.Hub, d.lead, d.north)
	return g.Key
}

// awaitShown waits until a replica's tables show all of an act. Spread waits only until the replica holds one operation.
func awaitShown(t *testing.T, db *tidewatch.DB, r tidewatch.Result) {
	t.Helper()
	acceptance.Eventually(t, "the tables show the act", func() bool {
		_, err := db.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: append([]tidewatch.ID{*r.Op}, r.Ops...)})
		return err == nil
	})
}

func (d district) wantLive(key tidewatch.Key, want string) {
	d.T.Helper()
	const sql = `SELECT DISTINCT role, scope, acts_as <> key FROM tidewatch_grants WHERE key = ? AND status = 'live' ORDER BY 1, 2`
	acceptance.WantRows(d.T, want, must(d.lead.Query(d.T.Context(), sql, key)))
}

func TestAThiefCannotMakeAnHonestDeviceSomeoneElses(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		vera := d.grant(d.lead, tidewatch.Grant{Role: "volunteer", Scope: "north"})
		laptop := d.grant(d.north, tidewatch.Grant{Role: "volunteer", Scope: "north", Replaces: vera})
		honest := d.grant(d.lead, tidewatch.Grant{Role: "volunteer", Scope: "north"})
		d.grant(d.north, tidewatch.Grant{Key: honest, Role: "volunteer", Scope: "north", Replaces: vera})
		d.grant(d.north, tidewatch.Grant{Key: vera, Role: "volunteer", Scope: "north", Replaces: d.lead.Key()})

		for _, device := range []tidewatch.Key{vera, laptop} {
			p := must(d.lead.Person(t.Context(), device))
			if p.ActsAs != vera || !slices.Equal(p.Devices, []tidewatch.Key{vera, laptop}) || !slices.Equal(p.Doubtful, []tidewatch.Key{honest}) {
				t.Errorf("got %+v", p)
			}
		}
		if p := must(d.lead.Person(t.Context(), honest)); p.ActsAs != honest || len(p.Devices) != 1 {
			t.Errorf("got %+v", p)
		}
		moved := must(d.lead.Move(t.Context(), tidewatch.Move{Key: vera, From: "north", To: "south", CancelUnsent: true}))
		if !strings.Contains(moved.Warning, honest.Short()+" is not moved") {
			t.Errorf("the warning is %q", moved.Warning)
		}
		d.wantLive(vera, `[["volunteer" "south" 0]]`)
		d.wantLive(laptop, `[["volunteer" "south" 1]]`)
	})
}

func TestAMoveBringsNoAccompliceInAsAMemberOfTheNewGroup(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		southerner := d.grant(d.lead, tidewatch.Grant{Role: "volunteer", Scope: "south"})
		accomplice := d.grant(d.north, tidewatch.Grant{Role: "volunteer", Scope: "north", Replaces: southerner})
		_, err := d.lead.Move(t.Context(), tidewatch.Move{Key: accomplice, From: "north", To: "south", CancelUnsent: true})
		acceptance.WantCode(t, tidewatch.ErrForbidden, err)
		d.wantLive(accomplice, `[["volunteer" "north" 1]]`)
	})
}

func TestAMoveTakesNoRoleThatAThiefHasAdded(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		watcher := d.grant(d.lead, tidewatch.Grant{Role: "observer", Scope: "north"})
		d.grant(d.north, tidewatch.Grant{Key: watcher, Role: "volunteer", Scope: "north"})
		if moved := must(d.lead.Move(t.Context(), tidewatch.Move{Key: watcher, From: "north", To: "south", CancelUnsent: true})); !strings.Contains(moved.Warning, "leaves out the role volunteer") {
			t.Errorf("the warning is %q", moved.Warning)
		}
		d.wantLive(watcher, `[["observer" "south" 0]]`)
	})
}

func TestAPersonCanBeMovedBackAndForth(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		dir := t.TempDir()
		vera := d.grant(d.north, tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "north", Name: "Vera"})
		laptop := d.grant(d.north, tidewatch.Grant{Role: "volunteer", Scope: "north", Replaces: vera})
		phone := d.Open(dir, tidewatch.Options{Peers: must(d.Hub.Status()).Addrs})
		must(0, phone.Ready(t.Context()))
		other, _ := d.Enrol("lead", "*")
		from, to := "north", "south"
		for i, mover := range []*tidewatch.DB{d.lead, other, d.Hub} {
			acceptance.Eventually(t, "the phone follows its group", acceptance.Follows(t, phone, from))
			const stock = `INSERT INTO supplies (org, shelter_org, shelter, item) VALUES (?, 'north', 'gym', ?)`
			acceptance.Spread(d.County, must(phone.Exec(t.Context(), stock, from, i)), mover)

			action := tidewatch.Action{Move: &tidewatch.Move{Key: vera, From: from, To: to, CancelUnsent: true}, RequestID: "move"}
			if effect := must(mover.DryRun(t.Context(), action)); effect.Cancelled != 0 || len(effect.Grants) != 4 {
				t.Errorf("the dry run gives %+v", effect)
			}
			moved := must(mover.Do(t.Context(), action))
			if again := must(mover.Do(t.Context(), action)); fmt.Sprint(again.Ops) != fmt.Sprint(moved.Ops) {
				t.Errorf("a retry gives %v, after %v", again.Ops, moved.Ops)
			}
			acceptance.Spread(d.County, moved, d.Hub, d.lead, other, phone)
			awaitShown(t, d.lead, moved)
			d.wantLive(laptop, `[["volunteer" "`+to+`" 1]]`)
			must(0, phone.Accept(t.Context(), grantOpOf(t, phone, vera, to)))
			from, to = to, from
		}
		acceptance.WantRows(t, `[[3]]`, must(d.Hub.Query(t.Context(), `SELECT count(*) FROM supplies`)))
		if name := must(d.Hub.Names(t.Context(), vera))[vera]; name != "Vera" {
			t.Errorf("her name is %q", name)
		}
	})
}

func grantOpOf(t *testing.T, db *tidewatch.DB, key tidewatch.Key, scope string) (id tidewatch.ID) {
	const sql = `SELECT op FROM tidewatch_grants WHERE key = ? AND scope = ? AND status = 'live'`
	acceptance.Eventually(t, "the device lists its new grant", func() bool {
		rows, err := db.Query(t.Context(), sql, key, scope)
		return err == nil && len(rows.Rows) > 0 && id.UnmarshalText([]byte(rows.Rows[0][0].Text())) == nil
	})
	return id
}

func TestAMoveThatCannotBeFinishedSavesNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := newDistrict(t)
		vera := d.grant(d.north, tidewatch.Grant{Role: "volunteer", Scope: "north"})
		south, _ := d.Enrol("coordinator", "south")
		for _, mover := range []*tidewatch.DB{d.north, south} {
			before := must(mover.Status()).Position
			_, err := mover.Move(t.Context(), tidewatch.Move{Key: vera, From: "north", To: "south", CancelUnsent: true})
			acceptance.WantCode(t, tidewatch.ErrForbidden, err)
			if log := must(mover.Log(t.Context(), tidewatch.LogFilter{Author: new(mover.Key())})); len(log.Ops) > 0 && log.Ops[0].Position > before {
				t.Errorf("it has saved %+v", log.Ops[0])
			}
		}
	})
}

func TestOnlyAFounderSharesARoleThatIsNotReplaceable(t *testing.T) {
	d := newDistrict(t)
	watcher := d.grant(d.north, tidewatch.Grant{Role: "observer", Scope: "north"})
	_, err := d.north.Invite(t.Context(), tidewatch.Invitation{As: watcher})
	acceptance.WantCode(t, tidewatch.ErrForbidden, err)

	ticket := must(d.Hub.Invite(t.Context(), tidewatch.Invitation{As: watcher}))
	laptop := d.Open(t.TempDir(), tidewatch.Options{})
	must(laptop.Join(t.Context(), ticket))
	acceptance.Eventually(t, "the laptop acts as the first device", func() bool { return must(laptop.Status()).ActsAs == watcher })
}

func TestAMoveIsRefusedWhileADeviceMayHaveUnsentWork(t *testing.T) {
	o := newOffice(t, "REPLACEABLE")
	must(0, o.lost.Pause())
	must(0, o.addToLost(o.lost))
	_, err := o.Hub.Move(t.Context(), tidewatch.Move{Key: o.lost.Key(), From: "north", To: "south"})
	acceptance.WantCode(t, tidewatch.ErrConstraint, err)
	acceptance.Carry(t, o.lost, o.Hub)
	acceptance.Play(t, o.Hub, `SELECT hours FROM totals => [[5]]`)
}

func TestAMoveIsRefusedWhileALinkedDeviceKeepsWriting(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		if !fakeclock.IsOn() {
			t.Skip("on the real clock, a busy machine can make the phone seem idle")
		}
		d := newDistrict(t)
		dir := t.TempDir()
		vera := d.grant(d.Hub, tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "north"})
		phone := d.Open(dir, tidewatch.Options{Peers: must(d.Hub.Status()).Addrs})
		must(0, phone.Ready(t.Context()))
		acceptance.Eventually(t, "the phone follows its group", acceptance.Follows(t, phone, "north"))
		move := func(from, to string) error {
			_, err := d.Hub.Move(t.Context(), tidewatch.Move{Key: vera, From: from, To: to})
			return err
		}

		outcome := make(chan error, 1)
		go func() { outcome <- move("north", "south") }()
		for i := 0; len(outcome) == 0; i++ {
			must(phone.Exec(t.Context(), `INSERT INTO supplies (org, shelter_org, shelter, item) VALUES ('north', 'north', 'gym', ?)`, i))
			time.Sleep(50 * time.Millisecond)
		}
		acceptance.WantCode(t, tidewatch.ErrConstraint, <-outcome)

		// The second move is of a device that has lost a grant.
		acceptance.Eventually(t, "the idle phone is moved", func() bool { return move("north", "south") == nil })
		acceptance.Eventually(t, "it is moved back", func() bool { return move("south", "north") == nil })
	})
}
