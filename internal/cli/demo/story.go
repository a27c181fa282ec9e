package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/shell"
	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/core/op"
)

// The flood network's cast, after its founder "hq". Each comes after its sponsor.
var cast = []struct{ name, role, scope, sponsor string }{
	{"lena", "lead", "north", "hq"},
	{"carl", "coordinator", "north", "lena"},
	{"vera", "volunteer", "north", "carl"},
	{"sam", "coordinator", "south", "hq"},
}

// StartFlood starts five devices that hold the flood schema, linked in a ring.
func StartFlood(ctx context.Context, binary string) (*Network, error) {
	return startCast(ctx, binary, examples.Flood)
}

func startCast(ctx context.Context, binary, schema string) (*Network, error) {
	n, err := Start(ctx, binary, schema, "hq")
	if err != nil {
		return nil, err
	}
	for _, c := range cast {
		if _, err := n.Enrol(ctx, n.Device(c.sponsor), c.name, c.role, c.scope); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	if err := n.Connect(ctx, n.Device("sam"), n.Device("vera")); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// A Summary is how the story ended.
type Summary struct {
	DB        tidewatch.ID `json:"db"`
	Replicas  int          `json:"replicas"`
	Refusal   string       `json:"refusal"`   // of the forbidden write
	Cancelled int          `json:"cancelled"` // the thief's operations
	StateHash tidewatch.ID `json:"state_hash"`
}

// A story stops at its first error, and then does and prints nothing.
type story struct {
	ctx   context.Context
	net   *Network
	out   io.Writer
	pause time.Duration

	hq, lena, carl, vera, sam *Device

	summary Summary
	err     error
}

// Story plays out a day on a network from StartFlood or StartGroups, pausing between
// scenes. All that it prints is read from the replicas, and it fails if they do otherwise
// than it says.
func Story(ctx context.Context, n *Network, out io.Writer, pause time.Duration) (Summary, error) {
	s := &story{
		ctx: ctx, net: n, out: out, pause: pause, summary: Summary{DB: n.db, Replicas: len(n.Devices())},
		hq: n.Device("hq"), lena: n.Device("lena"), carl: n.Device("carl"), vera: n.Device("vera"), sam: n.Device("sam"),
	}
	scenes := []func(){s.introduce, s.share, s.partition, s.forbid, s.steal, s.undo}
	if n.grouped {
		scenes = []func(){s.introduce, s.shareByGroup, s.lookAtPhones, s.searchDisks, s.lendVolunteer}
	}
	for _, scene := range scenes {
		scene()
	}
	return s.summary, s.err
}

func (s *story) introduce() {
	s.say("Five devices are running, each a process with its own key and disk, linked in a ring.")
	t := terminal.NewTable("device", "role", "scope", "key", "process", "address")
	for _, d := range s.net.Devices() {
		t.Add(d.Name, d.Role, d.Scope, d.Key.Short(), fmt.Sprint(d.PID), d.Addr)
	}
	s.print(t)
	s.agree(s.net.Devices())
}

func (s *story) share() {
	s.scene("1. Each writes to its own copy, and all come to agree.")
	s.openShelters()
	s.agree(s.net.Devices())
	s.shelters(s.vera)
	s.hashes()
}

func (s *story) openShelters() {
	s.write(s.carl, "INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'School gym', 53.8, -1.5, 120)")
	s.write(s.carl, "INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'hall', 'Town hall', 53.9, -1.6, 80)")
	s.write(s.sam, "INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('south', 'depot', 'Bus depot', 53.7, -1.4, 200)")
}

func (s *story) partition() {
	s.scene("2. Vera loses her signal. She and Carl both count people into the gym.")
	s.must(s.net.Cut(s.ctx, s.vera, s.carl), s.net.Cut(s.ctx, s.vera, s.sam))
	s.write(s.vera, "UPDATE shelters SET occupancy = occupancy + 12 WHERE id = 'gym'")
	s.write(s.carl, "UPDATE shelters SET occupancy = occupancy + 30 WHERE id = 'gym'")
	s.agree([]*Device{s.hq, s.lena, s.carl, s.sam})
	s.hashes()
	s.say("Her signal returns, and both counts are kept.")
	s.must(s.net.Connect(s.ctx, s.vera, s.carl), s.net.Connect(s.ctx, s.vera, s.sam))
	s.agree(s.net.Devices())
	s.shelters(s.hq)
	s.hashes()
	s.expect("SELECT occupancy FROM shelters WHERE id = 'gym'", 42)
}

func (s *story) forbid() {
	s.scene("3. Vera tries to close a shelter, which a volunteer may not do.")
	s.refused(s.vera, "UPDATE shelters SET closed = 1 WHERE id = 'hall'")
	s.say("Every device makes the same check, so a doctored app would gain nothing.")
}

func (s *story) steal() {
	s.scene("4. Carl's phone is stolen. The thief has a coordinator's key, so these writes are valid.")
	s.net.Steal(s.carl)
	s.write(s.carl, "DELETE FROM shelters WHERE id = 'gym'")
	s.write(s.carl, "INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'pier', 'The old pier', 53.6, -0.1, 900)")
	puppet := tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "volunteer", Scope: "north"}
	s.say("  carl> tidewatch grant %s volunteer north", puppet.Key.Short())
	_, err := client.Post[tidewatch.Result](s.ctx, s.carl.API, "/v1/grants", puppet)
	s.must(err)
	s.say("Meanwhile, honest work goes on.")
	s.write(s.vera, "UPDATE shelters SET occupancy = occupancy + 7 WHERE id = 'hall'")
	s.agree(s.net.Devices())
	s.shelters(s.sam)
}

func (s *story) undo() {
	s.scene("5. Lena hears of the theft, and runs one command.")
	since, _ := s.net.Stolen(s.carl)
	s.say("  lena> tidewatch revoke %s --since %s", s.carl.Key.Short(), since.Format("15:04:05.000"))
	effect, err := s.net.Revoke(s.ctx, s.carl)
	s.must(err)
	s.summary.Cancelled = effect.Cancelled
	s.say("  %s cancelled", terminal.Count(effect.Cancelled, "operation"))
	s.agree(s.honest())
	s.shelters(s.sam)
	s.hashes()
	s.expect("SELECT sum(occupancy) FROM shelters", 49)
	s.expect("SELECT count(*) FROM shelters WHERE id = 'pier'", 0)
	s.expect("SELECT count(*) FROM tidewatch_grants WHERE role = 'volunteer' AND status = 'live'", 1)
	s.say("The gym is back, and the pier and the thief's accomplice are gone. What Carl did before\n" +
		"the theft stays, Vera's enrolment included, and so does all that Vera wrote.")
}

// honest is every device but one that has been revoked, which hears nothing more.
func (s *story) honest() []*Device {
	return slices.DeleteFunc(s.net.Devices(), func(d *Device) bool { return d == s.carl && s.summary.Cancelled > 0 })
}

func (s *story) must(errs ...error) {
	for _, err := range errs {
		if s.err == nil {
			s.err = err
		}
	}
}

func (s *story) say(format string, args ...any) {
	if s.err == nil {
		fmt.Fprintf(s.out, format+"\n", args...)
	}
}

func (s *story) scene(title string) {
	if s.err != nil {
		return
	}
	select {
	case <-time.After(s.pause):
		s.say("\n%s\n", title)
	case <-s.ctx.Done():
		s.must(s.ctx.Err())
	}
}

func (s *story) print(t *terminal.Table) {
	s.say("")
	if s.err == nil {
		t.Print(s.out, "    ")
	}
}

func (s *story) attempt(d *Device, sql string) error {
	s.say("  %s> %s", d.Name, sql)
	if s.err != nil {
		return s.err
	}
	_, err := d.Exec(s.ctx, sql)
	return err
}

func (s *story) write(d *Device, sql string) { s.must(s.attempt(d, sql)) }

// refused attempts a write that the device must not be allowed.
func (s *story) refused(d *Device, sql string) {
	err := s.attempt(d, sql)
	if !errors.Is(err, tidewatch.ErrForbidden) {
		s.must(err, errors.New("a forbidden write was not refused"))
		return
	}
	s.summary.Refusal = err.Error()
	s.say("  refused: %s", err)
}

func (s *story) agree(devices []*Device) {
	if s.err == nil {
		s.must(Agree(s.ctx, devices))
	}
}

func (s *story) shelters(d *Device) {
	s.show(d, "SELECT org, name, capacity, occupancy FROM shelters ORDER BY org, id")
}

func (s *story) show(d *Device, sql string) {
	rows, err := d.Query(s.ctx, sql)
	s.must(err)
	if s.err == nil {
		s.say("\n  On %s's device:", d.Name)
		shell.TableOf(rows).Print(s.out, "    ")
	}
}

func (s *story) hashes() {
	devices := s.honest()
	statuses, err := Statuses(s.ctx, devices)
	s.must(err)
	t := terminal.NewTable("device", "operations", "state hash")
	for i, status := range statuses {
		s.summary.StateHash = statuses[0].StateHash
		verdict := ""
		if status.StateHash != statuses[0].StateHash {
			verdict = " (differs)"
		}
		t.Add(devices[i].Name, fmt.Sprint(status.Position), status.StateHash.Short()+verdict)
	}
	s.print(t)
	s.say("")
}

// expect checks a query's one number on every honest device.
func (s *story) expect(sql string, want int64) {
	for _, d := range s.honest() {
		s.expectOn(d, sql, want)
	}
}

func (s *story) expectOn(d *Device, sql string, want int64) {
	rows, err := d.Query(s.ctx, sql)
	if err == nil && (len(rows.Rows) != 1 || rows.Rows[0][0] != op.Int(want)) {
		err = fmt.Errorf("on %s, %s gives %v and not %d", d.Name, sql, rows.Rows, want)
	}
	s.must(err)
}
