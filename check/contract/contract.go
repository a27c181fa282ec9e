// Package contract tests the promises that need no random faults: what a few devices do
// when they are asked. Each case founds a small database of its own.
package contract

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// A Case puts one promise to the test.
type Case struct {
	Promise record.Promise
	Name    string
	run     func(*fixture) error
}

// Cases lists them all.
var Cases = []Case{
	{record.SQLRules, "random transactions do what they do in SQLite", keysMirror.through((*device).execute)},
	{record.SQLRules, "so do those with UNIQUE, triggers, views and savepoints", featuresMirror.through((*device).execute)},
	{record.SQLRules, "a counter is added to, recounted, or refused", (*fixture).counters},
	{record.SQLRules, "of two rows that take one UNIQUE value, one is hidden", (*fixture).uniqueClash},
	{record.SQLRules, "an offline device's writes outlast renames, drops and a copy of the table", (*fixture).migrations},
	{record.SQLRules, "a generated key fits in a JavaScript number", (*fixture).generatedKeys},
	{record.SQLRules, "only a sole founder's SQL changes the schema", (*fixture).schemaChanges},
	{record.LibSQL, "random transactions do what they do in SQLite", keysMirror.through((*device).executeByHrana)},
	{record.LibSQL, "so do those with UNIQUE, triggers, views and savepoints", featuresMirror.through((*device).executeByHrana)},
	{record.LibSQL, "an open transaction shows nothing, and a committed one survives a kill", (*fixture).openTransaction},
	{record.Private, "the read-only token cannot write", (*fixture).readOnlyToken},
	{record.WriteFate, "a write is unacknowledged until a peer has saved it", (*fixture).acknowledgements},
	{record.WriteFate, "the loser of two concurrent writes is told", (*fixture).overwritten},
	{record.WriteFate, "so is a writer whose UNIQUE value is taken", (*fixture).valueTaken},
	{record.Refused, "an unknown field or too large a body saves nothing", (*fixture).badBodies},
	{record.LiveQueries, "a client that stops reading holds up nobody", (*fixture).unreadStream},
	{record.Once, "the oldest request that must be remembered is, after a kill", (*fixture).oldRequest},
	{record.Tickets, "a ticket for two devices lets in two", (*fixture).sharedTicket},
	{record.CatchesUp, "a stale write waits for every branch of its key", (*fixture).staleWriteAfterRestore},
	{record.Allowances, "a device stops at its allowance, and goes on after a top-up", (*fixture).topUp},
	{record.Upgrades, "a build that lacks the rules says so, and still saves its writes", (*fixture).raise},
	{record.Upgrades, "a raise passes through such a build, while it writes and is killed", (*fixture).raiseUnderLoad},
	{record.Groups, "a device follows the groups of its grants, or those that it is told to", (*fixture).following},
	{record.Groups, "a device gains and loses groups with its grants", (*fixture).changingGroups},
	{record.Groups, "dropping a group loses no write, and forks no key", (*fixture).dropping},
	{record.Groups, "a tighter policy spares the work in a group that it had seen", (*fixture).policyMarks},
}

// A Config says how to run the cases.
type Config struct {
	Binary string
	Seed   uint64
	// Transactions is how many random ones a comparison with SQLite makes.
	Transactions int
	// Requests is how many a replica has to remember.
	Requests int
	// Tamper, if set, comes between the case and each replica.
	Tamper func(http.RoundTripper) http.RoundTripper
}

// Run runs a case, and says how the promise was broken if it was.
func (c Case) Run(ctx context.Context, config Config) error {
	dir, err := os.MkdirTemp("", "tidewatch-check")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	f := &fixture{Config: config, ctx: ctx, dir: dir, rng: rand.New(rand.NewChaCha8(wire.DeriveKey(config.Seed, c.Promise, c.Name).ID()))}
	err = c.run(f)
	for _, d := range f.devices {
		d.kill()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.Name, err)
	}
	return nil
}

// A fixture is one case's database and devices.
type fixture struct {
	Config
	ctx     context.Context
	dir     string
	rng     *rand.Rand
	db      string
	devices []*device
}

// A device is a replica that runs unless the case has killed it.
type device struct {
	*fixture
	*replica.Process
	folder replica.Folder
	key    wire.Key
}

func (f *fixture) newDevice() (*device, error) {
	return f.newDeviceWithKey(wire.DeriveKey(f.Seed, "device", len(f.devices)))
}

func (f *fixture) newDeviceWithKey(key wire.Key) (*device, error) {
	folder := replica.Folder{Binary: f.Binary, Dir: filepath.Join(f.dir, fmt.Sprint(len(f.devices)))}
	d := &device{fixture: f, key: key, folder: folder}
	f.devices = append(f.devices, d)
	return d, d.folder.WriteNewKey(d.key.PrivateKey)
}

// found starts the sole founder of a new database.
func (f *fixture) found(schema string) (*device, error) {
	d, err := f.newDevice()
	if err != nil {
		return nil, err
	}
	file := filepath.Join(f.dir, "schema.sql")
	if err := os.WriteFile(file, []byte(schema), 0o600); err != nil {
		return nil, err
	}
	if err := d.folder.Run("init", "--schema", file); err != nil {
		return nil, err
	}
	if err := d.start(); err != nil {
		return nil, err
	}
	status, err := d.API.Status(f.ctx)
	f.db = status.DB
	return d, err
}

// notesSchema is for the cases that need only somewhere to write.
const notesSchema = `
CREATE ROLE member GRANTED BY founder ALLOWANCE 20 KB;
CREATE ROLE guest GRANTED BY member ALLOWANCE 1 KB;
CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT NOT NULL);
CREATE POLICY anyone ON notes USING (has_role('member'));`

// foundWithMember starts a founder, and a member that is linked to it and has caught up.
func (f *fixture) foundWithMember() (founder, member *device, err error) {
	if founder, err = f.found(notesSchema); err != nil {
		return nil, nil, err
	}
	if member, err = f.newDevice(); err != nil {
		return nil, nil, err
	}
	grant, err := founder.grant(member)
	if err != nil {
		return nil, nil, err
	}
	if err := member.start("--db", f.db, "--peer", founder.Listen); err != nil {
		return nil, nil, err
	}
	return founder, member, member.await(grant)
}

func (d *device) start(args ...string) error {
	return d.startWithDiscovery(append(args, "--no-discovery")...)
}

// startWithDiscovery listens only on loopback, so the device announces itself to nobody.
func (d *device) startWithDiscovery(args ...string) (err error) {
	args = append(args, "--listen", "127.0.0.1:0")
	d.Process, err = d.folder.Serve(d.ctx, replica.Options{Args: args})
	if err == nil && d.Tamper != nil {
		d.API.Transport = d.Tamper(d.API.Transport)
	}
	return err
}

// restart kills the device, starts it again, and waits until it answers queries.
func (d *device) restart(args ...string) error {
	d.kill()
	if err := d.start(args...); err != nil {
		return err
	}
	return d.awaitRows("SELECT 1", "[[1]]")
}

// stop ends the device cleanly, or else kills it.
func (d *device) stop() { d.Stop(patience) }

func (d *device) kill() {
	if d.Process != nil {
		d.Kill()
	}
}

func (d *device) grant(to *device) (op string, err error) { return d.grantIn(to, "all") }

func (d *device) grantIn(to *device, scope string) (op string, err error) {
	request := map[string]any{"key": to.key.ID().String(), "role": "member", "scope": scope}
	answer, err := replica.Call[replica.Op](d.ctx, d.API, "POST /v1/grants", request)
	return answer.Op, err
}

// write runs statements as one transaction.
func (d *device) write(statements ...string) (op string, err error) {
	var list []map[string]string
	for _, sql := range statements {
		list = append(list, map[string]string{"sql": sql})
	}
	answer, err := replica.Call[replica.Op](d.ctx, d.API, "POST /v1/execute", map[string]any{"statements": list})
	return answer.Op, err
}

// execute is write, for a caller that needs only to know whether the transaction was taken.
func (d *device) execute(statements []string) error {
	_, err := d.write(statements...)
	return err
}

func (d *device) query(sql string) (replica.Result, error) {
	return replica.Call[replica.Result](d.ctx, d.API, "POST /v1/query", map[string]any{"sql": sql, "stale": true})
}

// expectRows fails unless a query's rows print as want.
func (d *device) expectRows(sql, want string) error {
	result, err := d.query(sql)
	if got := fmt.Sprint(result.Rows); err == nil && got != want {
		return fmt.Errorf("%s gives %.300s, not %.300s", sql, got, want)
	}
	return err
}

// patience is the promised time to converge.
const patience = 30 * time.Second

// eventually calls check until it succeeds or the patience is used up.
func (f *fixture) eventually(check func() error) error {
	deadline := time.Now().Add(patience)
	for {
		err := check()
		if err == nil || time.Now().After(deadline) || f.ctx.Err() != nil {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// await waits until the device answers reads that include an operation.
func (d *device) await(op string) error {
	return d.eventually(func() error {
		_, err := d.API.Fetch(d.ctx, "POST /v1/query", map[string]any{"sql": "SELECT 1", "after": op})
		return err
	})
}

// expectRefusal fails unless err is an answer with this status and code.
func expectRefusal(err error, status int, code string) error {
	answer, ok := errors.AsType[*replica.Error](err)
	if !ok || answer.Status != status || !strings.Contains(answer.Body, `"`+code+`"`) {
		return fmt.Errorf("the answer is not %d %s: %v", status, code, err)
	}
	return nil
}
