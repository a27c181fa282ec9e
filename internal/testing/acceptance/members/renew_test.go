package members_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func wantRoles(c *County, db *tidewatch.DB, key tidewatch.Key, want string) {
	c.T.Helper()
	const sql = `SELECT role, scope FROM tidewatch_grants WHERE key = ? AND status = 'live' AND granted_by = ?`
	WantRows(c.T, want, must(db.Query(c.T.Context(), sql, key, db.Key())))
}

func TestARenewalMakesNoThiefsGrantLast(t *testing.T) {
	for _, thief := range []struct{ role, scope, gives string }{
		{"lead", "north", "coordinator"},     // The renewer could grant this,
		{"coordinator", "south", "observer"}, // and this must not block the renewal.
	} {
		t.Run(thief.role, func(t *testing.T) {
			c, ctx := NewTown(t), t.Context()
			volunteer := must(tidewatch.DeviceKey(t.TempDir()))
			enroller, _ := c.Enrol("coordinator", "north")
			planter, _ := c.Enrol(thief.role, thief.scope)
			lead, _ := c.Enrol("lead", "north")
			Spread(c, must(enroller.Grant(ctx, tidewatch.Grant{Key: volunteer, Role: "volunteer", Scope: "north"})), planter, lead)
			Spread(c, must(planter.Grant(ctx, tidewatch.Grant{Key: volunteer, Role: thief.gives, Scope: thief.scope})), lead)
			wantWarning := func(r tidewatch.Result) {
				t.Helper()
				if !strings.Contains(r.Warning, thief.gives) || !strings.Contains(r.Warning, planter.Key().Short()) {
					t.Errorf("the warning %q does not say what is left out, and who gave it", r.Warning)
				}
			}

			wantWarning(must(lead.TopUp(ctx, volunteer)))
			wantRoles(c, lead, volunteer, `[["volunteer" "north"]]`)

			result, ticket, err := lead.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: volunteer, KeepAll: true}})
			wantWarning(must(result, err))
			successor := c.Open(t.TempDir(), tidewatch.Options{})
			must(successor.Join(ctx, ticket))
			wantRoles(c, lead, successor.Key(), `[["volunteer" "north"]]`)
		})
	}
}

func TestAThiefsGrantCannotStandInForAnEnrolment(t *testing.T) {
	c, ctx := NewTown(t), t.Context()
	accomplice := must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(accomplice, "volunteer", "north")
	thief, _ := c.Enrol("lead", "north")
	must(thief.Revoke(ctx, tidewatch.Revocation{Key: accomplice, KeepAll: true}))
	Spread(c, must(thief.Grant(ctx, tidewatch.Grant{Key: accomplice, Role: "coordinator", Scope: "north"})), c.Hub)
	if _, err := c.Hub.TopUp(ctx, accomplice); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Errorf("a top-up gives the error %v", err)
	}
}

func TestADeviceWithRowsInTwoGroupsCanBeReplaced(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	lost := must(tidewatch.DeviceKey(t.TempDir()))
	for _, group := range []string{"north", "south"} {
		c.Grant(lost, "volunteer", group)
		must(c.Hub.Exec(ctx, `INSERT INTO assignments (org, task, volunteer) VALUES (?, 'first', ?)`, group, lost))
	}
	_, ticket, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
	phone := c.Open(t.TempDir(), tidewatch.Options{})
	must(phone.Join(ctx, must(ticket, err)))
	wantOwn(c, phone, `SELECT count(*) FROM assignments WHERE volunteer = author() => [[2]]`)
}

func TestNoTicketLetsARevokedKeyBackIn(t *testing.T) {
	c, ctx := NewTown(t), t.Context()
	copied, _ := c.Enrol("volunteer", "north")
	_, replacement, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: copied.Key(), KeepAll: true}})
	invitation := must(c.Hub.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	for _, ticket := range []tidewatch.Ticket{must(replacement, err), invitation} {
		if _, err := copied.Join(ctx, ticket); !errors.Is(err, tidewatch.ErrForbidden) {
			t.Fatalf("joining with the revoked key gives the error %v", err)
		}
		must(c.Open(t.TempDir(), tidewatch.Options{}).Join(ctx, ticket))
	}
	wantRoles(c, c.Hub, copied.Key(), `[]`)
}

func TestAnotherGroupCannotRenameAVolunteer(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	carla, vera := c.enrol("coordinator", "north"), must(tidewatch.DeviceKey(t.TempDir()))
	must(carla.Grant(ctx, tidewatch.Grant{Key: vera, Role: "volunteer", Scope: "north", Name: "Vera Lind"}))
	Carry(t, carla, c.hq)
	wantName := func() {
		t.Helper()
		Carry(t, c.hq, carla)
		if name := must(carla.Names(ctx, vera))[vera]; name != "Vera Lind" {
			t.Errorf("her own coordinator's device calls the volunteer %q", name)
		}
	}

	backdater := c.forger("coordinator", "south") // Its clock says 1970.
	role := must(carla.Query(ctx, `SELECT role FROM tidewatch_names`)).Rows[0][0]
	c.receive(backdater.Next(op.Grants{{Key: vera, Role: "volunteer", Scope: "south"}}), backdater.Next(op.Rows{{
		Table: 4095, Verb: op.Insert, Key: []op.Value{op.Text(vera.String()), role, op.Text("south"), op.Text("")},
		Sets: []op.Set{{Column: 4, Value: op.Text("Carla Moreno")}, {Column: 5, Value: op.Int(0)}},
	}}))
	wantName()

	lead := c.enrol("lead", "south")
	must(lead.Grant(ctx, tidewatch.Grant{Key: vera, Role: "coordinator", Scope: "south", Name: "Carla Moreno"}))
	Carry(t, lead, c.hq)
	wantName()
}

func TestAnotherGroupCannotNameAnUnnamedDevice(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	vera := must(tidewatch.DeviceKey(t.TempDir()))
	c.grant(vera, "volunteer", "north")
	thief := c.enrol("coordinator", "south")
	must(thief.Grant(ctx, tidewatch.Grant{Key: vera, Role: "volunteer", Scope: "south", Name: "Carla Moreno"}))
	Carry(t, thief, c.hq)
	if name := must(c.hq.Names(ctx, vera))[vera]; name != "" { // A replacement would copy it, and make it last.
		t.Errorf("the volunteer of the north is called %q", name)
	}
}

func TestTheTableOfGrantsShowsWhichARaiseHasReached(t *testing.T) {
	ctx := t.Context()
	founder, ticket := newInviter(t, t.TempDir())
	coordinator := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB, Offline: true})
	must(founder.Grant(ctx, tidewatch.Grant{Key: coordinator.Key(), Role: "coordinator", Scope: "north"}))
	Carry(t, founder, coordinator)
	const raise = "ALTER ROLE volunteer ALLOWANCE 100 MB"
	must(founder.Exec(ctx, raise))
	must(coordinator.Grant(ctx, tidewatch.Grant{Key: founder.Key(), Role: "volunteer", Scope: "north"}))
	Carry(t, coordinator, founder)
	for _, want := range []int64{4e6, 100e6} {
		if got := must(founder.Query(ctx, "SELECT allowance FROM tidewatch_grants WHERE role = 'volunteer'")).Rows[0][0].Int(); got != want {
			t.Errorf("the allowance is %d, want %d", got, want)
		}
		must(founder.Exec(ctx, raise))
	}
}

func TestAReplacementOwnsColumnsThatACheckTies(t *testing.T) {
	ctx, dir, lost := t.Context(), t.TempDir(), must(tidewatch.DeviceKey(t.TempDir()))
	c := &County{T: t, Id: must(tidewatch.Init(dir, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE plain (id TEXT PRIMARY KEY, owner TEXT, editor TEXT, CHECK (id = 'open' OR owner = editor));
		CREATE TABLE keyed (editor TEXT, owner TEXT PRIMARY KEY, CHECK (owner = editor));
		CREATE POLICY own ON plain USING (TRUE) WITH CHECK (owner = author() OR editor = author());
		CREATE POLICY own ON keyed USING (owner = author()) WITH CHECK (editor = author())`))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	c.Grant(lost, "member", "north")
	must(c.Hub.Exec(ctx, `INSERT INTO plain VALUES ('tied', ?1, ?1), ('open', ?1, 'other')`, lost))
	must(c.Hub.Exec(ctx, `INSERT INTO keyed VALUES (?1, ?1)`, lost))
	_, ticket, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
	phone := c.Open(t.TempDir(), tidewatch.Options{})
	must(phone.Join(ctx, must(ticket, err)))

	wantOwn(c, phone, `SELECT owner = author(), editor = author() FROM plain UNION ALL SELECT owner = author(), editor = author() FROM keyed ORDER BY 2 => [[1 0] [1 1] [1 1]]
		UPDATE keyed SET editor = author()`)
}

// A lost device owns notes, with lines under them and marks on those. Another member has pinned one note.
func TestAReplacementOwnsColumnsThatAPolicyComparesThroughAFunction(t *testing.T) {
	t.Parallel()
	const text = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE tasks (id INTEGER PRIMARY KEY, assignee TEXT, creator TEXT);
		CREATE TABLE people (key TEXT PRIMARY KEY);
		CREATE POLICY own ON tasks WITH CHECK (coalesce(assignee, creator) = author());
		CREATE POLICY own ON people USING (lower(key) = author());`
	ctx, dir, lost := t.Context(), t.TempDir(), must(tidewatch.DeviceKey(t.TempDir()))
	c := &County{T: t, Id: must(tidewatch.Init(dir, text))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	c.Grant(lost, "member", "*")
	must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES (1, ?1, NULL), (2, NULL, ?1)`, lost))
	must(c.Hub.Exec(ctx, `INSERT INTO people VALUES (?)`, lost))
	_, ticket, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
	phone := c.Open(t.TempDir(), tidewatch.Options{})
	must(phone.Join(ctx, must(ticket, err)))
	wantOwn(c, phone, `SELECT count(*) FROM tasks, people WHERE coalesce(assignee, creator) = author() AND key = author() => [[2]]
		DELETE FROM people`)
}

func TestAReplacementOwnsRowsThatPointAtOneAnother(t *testing.T) {
	const text = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE notes (org TEXT, owner TEXT, id TEXT, editor TEXT, PRIMARY KEY (org, owner, id)) %[1]s;
		CREATE TABLE lines (org TEXT, owner TEXT, note TEXT, id TEXT, PRIMARY KEY (org, owner, note, id),
			FOREIGN KEY (org, owner, note) REFERENCES notes ON DELETE CASCADE) %[1]s;
		CREATE TABLE marks (org TEXT, owner TEXT, note TEXT, line TEXT, PRIMARY KEY (org, owner, note, line),
			FOREIGN KEY (org, owner, note, line) REFERENCES lines) %[1]s;
		CREATE TABLE pins (org TEXT, id TEXT, whose TEXT, note TEXT, PRIMARY KEY (org, id),
			FOREIGN KEY (org, whose, note) REFERENCES notes) %[1]s;
		CREATE POLICY own ON notes USING (owner = author()) WITH CHECK (editor = author());
		CREATE POLICY own ON lines USING (owner = author());
		CREATE POLICY own ON marks USING (owner = author());
		CREATE POLICY members ON pins USING (has_role('member', org));`
	for name, partitioning := range map[string]string{"without groups": "", "with groups": "PARTITION BY (org)"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, dir, lost := t.Context(), t.TempDir(), must(tidewatch.DeviceKey(t.TempDir()))
			c := &County{T: t, Id: must(tidewatch.Init(dir, fmt.Sprintf(text, partitioning)))}
			c.Hub = c.Open(dir, tidewatch.Options{})
			for _, org := range []string{"north", "south"} {
				c.Grant(lost, "member", org)
				must(c.Hub.Exec(ctx, `INSERT INTO notes VALUES (?1, ?2, 'full', ?2), (?1, ?2, 'empty', NULL)`, org, lost))
				must(c.Hub.Exec(ctx, `INSERT INTO lines VALUES (?1, ?2, 'full', '1'), (?1, ?2, 'full', '2')`, org, lost))
				must(c.Hub.Exec(ctx, `INSERT INTO marks VALUES (?, ?, 'full', '1')`, org, lost))
				must(c.Hub.Exec(ctx, `INSERT INTO pins VALUES (?, 'pin', ?, 'full')`, org, lost))
			}
			_, ticket, err := c.Hub.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepAll: true}})
			phone := c.Open(t.TempDir(), tidewatch.Options{})
			must(phone.Join(ctx, must(ticket, err)))

			const owned = `SELECT (SELECT count(*) FROM notes WHERE owner = ?1), (SELECT count(*) FROM notes WHERE editor = ?1),
				(SELECT count(*) FROM lines WHERE owner = ?1), (SELECT count(*) FROM marks WHERE owner = ?1), (SELECT count(*) FROM pins WHERE whose = ?1)`
			wantOwn(c, phone, `UPDATE notes SET editor = author() WHERE org = 'south' AND id = 'full'`)
			WantRows(t, `[[4 2 4 2 2]]`, must(phone.Query(ctx, owned, must(phone.Status()).ActsAs)))
			WantRows(t, `[[0 0 0 0 0]]`, must(phone.Query(ctx, owned, phone.Key())))
		})
	}
}
