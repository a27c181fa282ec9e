package acceptance

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/ports"
)

// A County is a database with the groups north and south, each with a task, and its founder's replica.
type County struct {
	Dir string // the hub's
	T   *testing.T
	Id  tidewatch.ID
	Hub *tidewatch.DB

	// openers has, for each group of an old county, the first grant for that group. It is nil in any other county.
	openers map[string]op.ID
}

func NewCounty(t *testing.T) *County {
	fakeclock.Parallel(t)
	dir := t.TempDir()
	return (&County{T: t, Dir: dir, Id: must(tidewatch.Init(dir, examples.FloodGroups))}).fill()
}

// NewOldCounty is a county that began under rules 1. What Grant and Enrol give is signed under those, so a volunteer's grant is made in its group.
func NewOldCounty(t *testing.T) *County {
	fakeclock.Parallel(t)
	dir := t.TempDir()
	return (&County{T: t, Dir: dir, Id: InitUnderRules(dir, examples.FloodGroups, 1), openers: map[string]op.ID{}}).fill()
}

func (c *County) fill() *County {
	t := c.T
	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	ledgertest.Know(OpsOf(t, c.Hub)...)
	must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	for _, group := range []string{"north", "south"} {
		c.Grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", group)
		must(AddTask(t, c.Hub, group, "first"))
	}
	return c
}

func (c *County) Open(dir string, o tidewatch.Options) *tidewatch.DB {
	o.DB, o.Listen, o.AnyPort, o.NoDiscovery = c.Id, ports.Listen(), true, true
	db := must(tidewatch.Open(dir, o))
	c.T.Cleanup(func() { db.Close() })
	return db
}

func (c *County) Grant(key tidewatch.Key, role, scope string) tidewatch.Result {
	return c.GrantAt(c.Hub, role, scope, key)
}

// GrantAt has a device save one operation that grants a role to some keys. In an old county the founder has signed that before the upgrade.
func (c *County) GrantAt(db *tidewatch.DB, role, scope string, keys ...tidewatch.Key) tidewatch.Result {
	if c.openers == nil {
		return must(db.Grant(c.T.Context(), mapped(keys, func(k op.Key) tidewatch.Grant { return tidewatch.Grant{Key: k, Role: role, Scope: scope} })...))
	}
	d := op.Draft{DB: c.Id, Seq: 1, Time: time.Now().UnixMilli(), Uses: []op.GrantRef{{Op: c.Id}}}
	d.Body = op.Grants(mapped(keys, func(k op.Key) op.Grant { return op.Grant{Key: k, Role: role, Scope: scope} }))
	opener, isOpen := c.openers[scope]
	if isOpen && role == "volunteer" && scope != "*" {
		d.Partition, d.Parents = scope, []op.ID{opener}
	}
	grant := must(SignerOf(c.Dir).Cosign(must(ledgertest.Sign(op.GenerateSigner(), d)))).Op()
	if !isOpen {
		c.openers[scope] = grant.ID
	}
	return must(db.ForceSubmit(c.T.Context(), grant.Encode()))
}

// SpendBeforeUpgrade gives the hub of an old county the grant by which a closed inviter's one ticket has enrolled a volunteer under rules 1.
func (c *County) SpendBeforeUpgrade(inviterDir, group string) {
	ctx, inviter := c.T.Context(), SignerOf(inviterDir)
	date := regexp.MustCompile(`"first_date": *(\d+)`).FindSubmatch(must(os.ReadFile(filepath.Join(inviterDir, "invites.json"))))[1]
	var own op.GrantRef
	must(0, own.Op.UnmarshalText([]byte(must(c.Hub.Query(ctx, `SELECT op FROM tidewatch_grants WHERE key = ?`, inviter.Key())).Rows[0][0].Text())))
	grant := must(ledgertest.Sign(inviter, op.Draft{
		DB: c.Id, Partition: group, Seq: 1, Time: must(strconv.ParseInt(string(date), 10, 64)), Parents: []op.ID{c.openers[group]}, Uses: []op.GrantRef{own},
		Body: op.Grants{{Key: op.GenerateSigner().Key(), Role: "volunteer", Scope: group}},
	}))
	var file bytes.Buffer
	out := opfile.NewWriter(&file, c.Id)
	must(0, errors.Join(out.Write(grant.Op()), out.Close()))
	if report := must(c.Hub.Import(ctx, &file, 0, nil)); report.Imported != 1 {
		c.T.Fatalf("the hub has not taken the grant: %+v", report)
	}
}

// Enrol starts a device that is linked to the hub, and returns it and its folder once it is synced.
func (c *County) Enrol(role, scope string, follow ...string) (*tidewatch.DB, string) {
	dir := c.T.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), role, scope)
	db := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: follow})
	Eventually(c.T, "the device is synced", func() bool { return must(db.Status()).Synced })
	return db, dir
}

func AddTask(t *testing.T, db *tidewatch.DB, group, id string) (tidewatch.Result, error) {
	return db.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES (?, ?, 'Sandbags', 'north', 'gym')`, group, id)
}

func TasksOf(t *testing.T, db *tidewatch.DB) tidewatch.Rows {
	return must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT org, count(*) FROM tasks GROUP BY org`, Stale: true}))
}

func Eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func Follows(t *testing.T, db *tidewatch.DB, groups ...string) func() bool {
	return func() bool {
		rows := TasksOf(t, db)
		return slices.Equal(rows.Groups, groups) && rows.Synced
	}
}

// OnlyNorth starts a device again so that it no longer follows south, linked to some peers.
func OnlyNorth(c *County, db *tidewatch.DB, dir string, peers ...*tidewatch.DB) *tidewatch.DB {
	must(0, db.Close())
	db = c.Open(dir, tidewatch.Options{Follow: []string{"north"}, Offline: true})
	for _, peer := range peers {
		Link(db, peer)
	}
	return db
}

// NewTown is a county without groups.
func NewTown(t *testing.T) *County {
	fakeclock.Parallel(t)
	dir := t.TempDir()
	c := &County{T: t, Id: must(tidewatch.Init(dir, examples.Flood))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	return c
}

// Spread waits until some devices show an operation.
func Spread(c *County, r tidewatch.Result, to ...*tidewatch.DB) {
	for _, db := range to {
		Eventually(c.T, "the operation has spread", func() bool { return IsShown(db.Op(c.T.Context(), *r.Op)) })
	}
}

// IsShown takes a device's answer about an operation. The operation is in the device's log before its tables show it.
func IsShown(o tidewatch.Op, err error) bool { return err == nil && o.Status != apitype.Waiting }
