package members_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// A career is one volunteer's devices and tickets, as honest superiors mean them to be.
type career struct {
	*acceptance.County
	rng          *rand.Rand
	leads        []*tidewatch.DB
	coordinators map[string]*tidewatch.DB

	identity     tidewatch.Key
	scope        string
	devices, out []tidewatch.Key
	tickets      []*heldTicket
}

// A heldTicket has been sent to the volunteer, and not yet tried.
type heldTicket struct {
	tidewatch.Ticket
	inviter       *tidewatch.DB
	isReplacement bool
	isVoid        bool
}

func TestRandomActsOnAPersonLeaveOneIdentityAndNoWayBackIn(t *testing.T) {
	for seed := range long.Count[uint64](12, 2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newCareer(t, seed)
			acts := []func(){c.invite, c.invite, c.replace, c.join, c.join, c.join, c.move, c.move, c.topUp, c.lose, c.loseAndFind, c.recut}
			for range 20 {
				acts[c.rng.IntN(len(acts))]()
				c.check()
			}
			c.shutOut()
			for len(c.tickets) > 0 {
				c.join()
			}
			c.check()
		})
	}
}

func newCareer(t *testing.T, seed uint64) *career {
	c := &career{County: acceptance.NewCounty(t), rng: rand.New(rand.NewPCG(seed, 9)), coordinators: map[string]*tidewatch.DB{}, scope: "north"}
	for _, scope := range []string{"north", "south"} {
		lead, _ := c.Enrol("lead", "*")
		c.leads = append(c.leads, lead)
		c.coordinators[scope], _ = c.Enrol("coordinator", scope)
	}
	c.identity = must(tidewatch.DeviceKey(t.TempDir()))
	c.devices = []tidewatch.Key{c.identity}
	c.spread(c.superior().Grant(t.Context(), tidewatch.Grant{Key: c.identity, Role: "volunteer", Scope: c.scope}))
	return c
}

func anyOf[T any](c *career, all []T) T { return all[c.rng.IntN(len(all))] }

func (c *career) superiors() []*tidewatch.DB {
	return append([]*tidewatch.DB{c.Hub, c.coordinators[c.scope]}, c.leads...)
}

func (c *career) superior() *tidewatch.DB { return anyOf(c, c.superiors()) }

func (c *career) spread(r tidewatch.Result, err error) tidewatch.Result {
	c.T.Helper()
	if err != nil {
		c.T.Fatal(err)
	}
	everyone := slices.AppendSeq(append([]*tidewatch.DB{c.Hub}, c.leads...), maps.Values(c.coordinators))
	acceptance.Spread(c.County, r, everyone...)
	awaitShown(c.T, c.Hub, r)
	return r
}

func (c *career) voidTickets(spares func(*heldTicket) bool) {
	for _, t := range c.tickets {
		t.isVoid = t.isVoid || spares == nil || !spares(t)
	}
}

func (c *career) takeOut(device tidewatch.Key) {
	c.devices, c.out = slices.DeleteFunc(c.devices, func(k tidewatch.Key) bool { return k == device }), append(c.out, device)
}

func (c *career) invite() {
	if len(c.devices) > 0 {
		c.T.Log("a ticket for a further device")
		by := c.superior()
		c.tickets = append(c.tickets, &heldTicket{Ticket: must(by.Invite(c.T.Context(), tidewatch.Invitation{As: anyOf(c, c.devices)})), inviter: by})
	}
}

func (c *career) replace() {
	if len(c.devices) == 0 {
		return
	}
	c.T.Log("a replacement")
	by, lost := c.superior(), anyOf(c, c.devices)
	result, ticket, err := by.Replace(c.T.Context(), tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: lost, KeepNone: true}})
	c.spread(result, err)
	c.takeOut(lost)
	c.voidTickets(func(t *heldTicket) bool { return t.isReplacement && t.inviter == by })
	c.tickets = append(c.tickets, &heldTicket{Ticket: ticket, inviter: by, isReplacement: true})
}

func (c *career) join() {
	if len(c.tickets) == 0 {
		return
	}
	ticket := c.tickets[0]
	c.tickets = c.tickets[1:]
	device := c.Open(c.T.TempDir(), tidewatch.Options{})
	defer device.Close()
	enrolment, err := device.Join(c.T.Context(), ticket.Ticket)
	if c.T.Log("a join:", err); ticket.isVoid != (err != nil) {
		c.T.Fatalf("a ticket that should be void (%t) gives %v", ticket.isVoid, err)
	}
	if err == nil {
		c.spread(tidewatch.Result{Op: &enrolment.Op}, nil)
		c.devices = append(c.devices, device.Key())
	}
}

func (c *career) move() {
	if len(c.devices) == 0 {
		return
	}
	to := map[string]string{"north": "south", "south": "north"}[c.scope]
	c.T.Log("a move to the", to)
	c.spread(anyOf(c, c.leads).Move(c.T.Context(), tidewatch.Move{Key: anyOf(c, c.devices), From: c.scope, To: to, CancelUnsent: true}))
	c.scope = to
	c.voidTickets(nil)
}

func (c *career) topUp() {
	if len(c.devices) > 0 {
		c.T.Log("a top-up")
		c.spread(c.superior().Do(c.T.Context(), tidewatch.Action{TopUp: new(anyOf(c, c.devices))}))
	}
}

func (c *career) revoke(by *tidewatch.DB, device tidewatch.Key) tidewatch.Result {
	c.voidTickets(nil)
	return c.spread(by.Revoke(c.T.Context(), tidewatch.Revocation{Key: device, KeepNone: true}))
}

func (c *career) lose() {
	if len(c.devices) > 1 {
		c.T.Log("a theft")
		device := anyOf(c, c.devices)
		c.revoke(c.superior(), device)
		c.takeOut(device)
	}
}

func (c *career) loseAndFind() {
	if len(c.devices) > 0 {
		c.T.Log("a revocation, and its withdrawal")
		for _, revocation := range c.revoke(c.Hub, anyOf(c, c.devices)).Ops {
			c.spread(c.Hub.Do(c.T.Context(), tidewatch.Action{Withdraw: &revocation}))
		}
	}
}

// recut moves the cut of a device that is out, in one scope or in all. The device may never have had a grant in that scope.
func (c *career) recut() {
	if len(c.out) == 0 {
		return
	}
	scope := anyOf(c, []string{"north", "south", ""})
	c.T.Logf("a recut in %q", scope)
	result, err := c.Hub.Revoke(c.T.Context(), tidewatch.Revocation{Key: anyOf(c, c.out), Scope: scope, KeepAll: true, Move: true})
	if err != nil && scope != "" {
		acceptance.WantCode(c.T, tidewatch.ErrNotFound, err)
		return
	}
	c.spread(result, err)
}

// shutOut does what revoke --person does.
func (c *career) shutOut() {
	c.T.Log("the person is shut out")
	devices := must(c.Hub.Person(c.T.Context(), c.identity)).Devices
	if len(devices) == 0 {
		c.revoke(c.Hub, anyOf(c, c.out))
	}
	for _, device := range devices {
		c.revoke(c.Hub, device)
		c.takeOut(device)
	}
}

func (c *career) check() {
	c.T.Helper()
	sorted := func(keys []tidewatch.Key) []tidewatch.Key {
		return slices.SortedFunc(slices.Values(keys), tidewatch.Key.Compare)
	}
	for _, db := range c.superiors() {
		p := must(db.Person(c.T.Context(), anyOf(c, slices.Concat(c.devices, c.out))))
		if p.ActsAs != c.identity || !slices.Equal(sorted(p.Devices), sorted(c.devices)) || len(p.Doubtful) > 0 {
			c.T.Fatalf("the person %s with the devices %v is taken for %+v", c.identity, c.devices, p)
		}
	}
	for _, device := range c.devices {
		const sql = `SELECT DISTINCT role, scope, acts_as = ? FROM tidewatch_grants WHERE key = ? AND status = 'live'`
		acceptance.WantRows(c.T, `[["volunteer" "`+c.scope+`" 1]]`, must(c.Hub.Query(c.T.Context(), sql, c.identity, device)))
	}
}
