package claims_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/ports"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func second[T any](_ T, err error) error { return err }

type args = tidewatch.Args

// A device is a folder, and the replica that runs in it.
type device struct {
	*tidewatch.DB
	dir string
}

// A town is a database whose devices are all linked, until a test splits them.
type town struct {
	t       *testing.T
	id      tidewatch.ID
	group   string
	devices []*device
	sides   map[*device]int // Devices are linked if these are equal.

	founder, lead, desk, office, carla, vera, sam *device
}

// newTown has the example's schema. The lead has appointed the desk as north's decider, and the office as its witness.
func newTown(t *testing.T) *town { return newTownWith(t, examples.Decisions, "north") }

func newTownWith(t *testing.T, schema, group string) *town {
	w := foundTown(t, schema, group)
	w.appoint(w.lead, w.desk, w.office)
	return w
}

// foundTown has appointed nobody.
func foundTown(t *testing.T, schema, group string, otherFounders ...tidewatch.Key) *town {
	fakeclock.Parallel(t)
	dir := t.TempDir()
	w := &town{t: t, id: must(tidewatch.InitShared(dir, schema, otherFounders, 1)), group: group, sides: map[*device]int{}}
	w.founder = w.add(dir, tidewatch.Options{})
	w.lead = w.enrol(w.founder, "lead")
	w.desk, w.office, w.carla = w.enrol(w.lead, "volunteer"), w.enrol(w.lead, "volunteer"), w.enrol(w.lead, "coordinator")
	w.vera, w.sam = w.enrol(w.carla, "volunteer"), w.enrol(w.carla, "volunteer")
	return w
}

func (w *town) open(d *device, o tidewatch.Options) {
	o.DB, o.Listen, o.AnyPort, o.NoDiscovery = w.id, ports.Listen(), true, true
	db := must(tidewatch.Open(d.dir, o))
	w.t.Cleanup(func() { db.Close() })
	d.DB = db
}

// add starts a device, linked to the others.
func (w *town) add(dir string, o tidewatch.Options) *device {
	d := &device{dir: dir}
	w.open(d, o)
	w.devices = append(w.devices, d)
	w.link(d)
	return d
}

func (w *town) link(d *device) {
	for _, other := range w.devices {
		if status, err := other.Status(); err == nil && other.Key() != d.Key() && w.sides[other] == w.sides[d] && !status.Paused {
			must(0, d.AddPeer(status.Addrs[0]))
		}
	}
}

func (w *town) enrol(by *device, role string) *device {
	return w.enrolAs(by, tidewatch.Grant{Role: role, Scope: w.group})
}

func (w *town) enrolAs(by *device, g tidewatch.Grant) *device {
	dir := w.t.TempDir()
	g.Key = must(tidewatch.DeviceKey(dir))
	granted := must(by.Grant(w.t.Context(), g))
	d := w.add(dir, tidewatch.Options{})
	w.eventually("the device has joined", func() bool {
		rows, err := d.Query(w.t.Context(), `SELECT 1`)
		return err == nil && rows.Synced && acceptance.IsShown(d.Op(w.t.Context(), *granted.Op))
	})
	return d
}

// restart stops a device, and starts it again in a folder.
func (w *town) restart(d *device, dir string, o tidewatch.Options) {
	must(0, d.Close())
	d.dir = dir
	w.open(d, o)
	w.link(d)
}

// split cuts some devices off from the others. Those stay linked to each other.
func (w *town) split(away ...*device) {
	side := 1
	for _, s := range w.sides {
		side = max(side, s+1)
	}
	for _, d := range away {
		w.sides[d] = side
	}
	for range 2 { // A device may redial before it has been told to forget the other.
		for _, a := range w.devices {
			for _, b := range w.devices {
				if w.sides[a] != w.sides[b] {
					_ = a.DropPeer(b.Key()) // There may be no link.
				}
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (w *town) heal() {
	clear(w.sides)
	for _, d := range w.devices {
		if second(d.Status()) == nil {
			w.link(d)
		}
	}
}

func (w *town) eventually(what string, holds func() bool) {
	w.t.Helper()
	acceptance.Eventually(w.t, what, holds)
}

// settle waits until the running members all have the same state.
func (w *town) settle(but ...*device) {
	w.t.Helper()
	w.eventually("the devices agree", func() bool {
		hashes := map[string]bool{}
		for _, d := range w.devices {
			if status, err := d.Status(); err == nil && !slices.Contains(but, d) {
				hashes[w.hashIn(status)] = true
			}
		}
		return len(hashes) == 1
	})
}

func (w *town) hashIn(s tidewatch.Status) string {
	for _, p := range s.Partitions {
		if p.Group != nil && *p.Group == w.group {
			return p.StateHash.String() + s.Partitions[0].StateHash.String()
		}
	}
	return s.StateHash.String()
}

func (w *town) tryAppoint(by, decider, witness *device, force bool) (tidewatch.Appointed, error) {
	return by.Appoint(w.t.Context(), tidewatch.Appointment{Group: w.group, Decider: decider.Key(), Witness: witness.Key(), Force: force})
}

func (w *town) appoint(by, decider, witness *device) tidewatch.Appointed {
	w.t.Helper()
	done, err := w.tryAppoint(by, decider, witness, false)
	if err != nil {
		w.t.Fatal(err)
	}
	return done
}

func spell(a tidewatch.Answer) string { return strings.TrimSuffix(string(a.State)+": "+a.Reason, ": ") }

// want makes a call, and checks its answer. It waits long for any answer but pending.
func (w *town) want(want string, caller *device, procedure string, a args) tidewatch.Answer {
	w.t.Helper()
	c := tidewatch.Call{Procedure: procedure, Group: w.group, Args: a, Wait: time.Minute}
	if want == "pending" {
		c.Wait = 3 * time.Second
	}
	answer, err := caller.CallWith(w.t.Context(), c)
	if err != nil || spell(answer) != want {
		w.t.Fatalf("%s %v: got %q, %v; want %q. Halts: %s", procedure, a, spell(answer), err, want, w.halts())
	}
	return answer
}

func (w *town) claim(want string, caller *device, task string) tidewatch.Answer {
	w.t.Helper()
	return w.want(want, caller, "claim", args{"task": task})
}

func (w *town) rows(d *device, sql string, params ...any) string {
	rows, err := d.Query(w.t.Context(), sql, params...)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(rows.Rows)
}

// await waits until a query has some rows.
func (w *town) await(d *device, want, sql string, params ...any) {
	w.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); w.rows(d, sql, params...) != want; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatalf("%s gives %s, want %s. Halts: %s", sql, w.rows(d, sql, params...), want, w.halts())
		}
	}
}

// awaitAnswer waits until an earlier call has an answer.
func (w *town) awaitAnswer(want string, caller *device, call tidewatch.Answer) {
	w.t.Helper()
	w.await(caller, fmt.Sprintf("[[%q]]", want), `SELECT state || coalesce(': ' || reason, '') FROM answers WHERE caller = author() AND id = ?`, call.ID)
}

// haltOn is the message of a device's alerts about halted groups.
func haltOn(d *device) string { return alertsOn(d, "halted_group") }

func alertsOn(d *device, kind string) (text string) {
	status, _ := d.Status()
	for _, a := range status.Alerts {
		if string(a.Kind) == kind {
			text += a.Message
		}
	}
	return text
}

func (w *town) halts() (all []string) {
	for _, d := range w.devices {
		all = append(all, haltOn(d))
	}
	return all
}

func (w *town) awaitHalt(d *device, reason string) {
	w.t.Helper()
	w.eventually("the device alerts that "+reason, func() bool { return strings.Contains(haltOn(d), reason) })
}

// verify fails unless the group's decisions replay exactly.
func (w *town) verify() tidewatch.DecisionsReport {
	w.t.Helper()
	report := must(w.founder.VerifyDecisions(w.t.Context(), w.group, nil))
	if !report.OK {
		w.t.Fatalf("the replay finds %q", report.Problems)
	}
	return report
}

func wantError(t *testing.T, code tidewatch.Code, part string, err error) {
	t.Helper()
	acceptance.WantCode(t, code, err)
	if !strings.Contains(err.Error(), part) {
		t.Fatalf("the error is %q, and lacks %q", err, part)
	}
}

// tryForge signs some statements as a thief's own program would, with the permit that only the service has in an honest one.
func (w *town) tryForge(thief *device, sql string) error {
	must(0, thief.Close())
	defer func() {
		w.open(thief, tidewatch.Options{})
		w.link(thief)
		w.eventually("the device is ready", func() bool { return thief.CatchingUp() == nil })
	}()
	return forgeIn(w.t, thief.dir, w.group, sql)
}

func forgeIn(t *testing.T, dir, group, sql string) error {
	r, latest, err := replica.Open(must(disk.Dir(dir)), acceptance.SignerOf(dir), replica.Options{})
	if err != nil {
		return err
	}
	defer r.Close()
	defer latest.Release()
	series := must(r.NewGroup(latest))
	defer series.Close()
	var statements []sandbox.Statement
	for text := range strings.SplitSeq(sql, "; ") {
		statements = append(statements, sandbox.Statement{SQL: text})
	}
	_, err = series.StageWith(time.Now(), decided.Permit{Group: group}, func(d *replica.Draft) error { return d.RunAll(t.Context(), statements) })
	if err != nil {
		return err
	}
	return second(r.Commit(time.Now()))
}

// dropGuards takes the triggers off the stock, which a thief's program would skip. The gate is then all that stops an honest device.
func (w *town) dropGuards(thief *device) {
	acceptance.Await(w.t, thief.DB, must(w.founder.Write(w.t.Context(), acceptance.TransactionOf(`DROP TRIGGER guard_insert_stock; DROP TRIGGER guard_update_stock`))))
}

func (w *town) forge(thief *device, sql string) {
	w.t.Helper()
	if err := w.tryForge(thief, sql); err != nil {
		w.t.Fatal(err)
	}
}
