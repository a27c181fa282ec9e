package story

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/netns"
	"tidewatch.example/tidewatch/check/replica"
)

// A device is a folder, and its replica if that is running. It dials only the peers that the story gives it.
type device struct {
	*stage
	*replica.Process
	name, key string
	folder    replica.Folder
	// host, if set, is the device's own network namespace. The device then runs with discovery.
	host *netns.Host
}

// run runs a command other than serve, and returns what it printed.
func (d *device) run(args ...string) string {
	out, err := d.folder.Output(args...)
	require(err == nil, "%s: %v", d.name, err)
	return string(out)
}

// launch starts the replica, which may then be catching up.
func (d *device) launch(flags ...string) {
	args := append([]string{"--no-discovery", "--listen", "127.0.0.1:0"}, flags...)
	var wrapper []string
	if d.host != nil {
		args = append([]string{"--listen", d.host.IP + peerPort, "--api", d.host.IP + ":0"}, flags...)
		wrapper = d.host.Enter()
	}
	if d.db != "" {
		args = append(args, "--db", d.db)
	}
	log, err := os.OpenFile(d.folder.Dir+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	must(err)
	defer log.Close()
	d.Process, err = d.folder.Serve(d.ctx, replica.Options{Args: args, Wrapper: wrapper, Log: log})
	if err != nil {
		logged, _ := os.ReadFile(log.Name())
		must(fmt.Errorf("%s does not start: %w: %s", d.name, err, logged[max(0, len(logged)-300):]))
	}
}

// start starts the replica, and waits until it answers.
func (d *device) start(flags ...string) {
	d.launch(flags...)
	d.await("SELECT 1", "[[1]]")
}

// startWith imports a file, and starts the replica.
func (d *device) startWith(export []byte, flags ...string) {
	d.run("import", d.file("import.ops", export))
	d.start(flags...)
}

func (d *device) kill() {
	if d.Process != nil {
		d.Kill()
	}
}

func (d *device) stop() { must(d.Stop(patience)) }

func (d *device) restart(flags ...string) {
	d.kill()
	d.start(flags...)
}

// backUp copies the folder of a stopped replica, and returns what puts the copy in its place.
func (d *device) backUp() (restore func()) {
	backup := replica.Folder{Dir: d.folder.Dir + ".backup"}
	must(d.folder.CopyTo(backup.Dir))
	return func() {
		d.kill()
		must(errors.Join(os.RemoveAll(d.folder.Dir), backup.CopyTo(d.folder.Dir)))
	}
}

// wipe kills the replica, and leaves only the key in its folder.
func (d *device) wipe() {
	d.kill()
	path := filepath.Join(d.folder.Dir, "key")
	key, err := os.ReadFile(path)
	must(err)
	must(errors.Join(os.RemoveAll(d.folder.Dir), os.Mkdir(d.folder.Dir, 0o700), os.WriteFile(path, key, 0o600)))
}

// damage stops the replica, and flips a bit in its log, where that first has some text. It spoils the journal's copies too, which would make that good.
func (d *device) damage(text string) {
	d.stop()
	copies, err := os.ReadFile(d.path("journal"))
	must(err)
	must(os.WriteFile(d.path("journal"), bytes.ReplaceAll(copies, []byte(text), make([]byte, len(text))), 0o600))
	d.flipBit(text)
}

func (d *device) flipBit(text string) {
	path := filepath.Join(d.folder.Dir, "ops.log")
	log, err := os.ReadFile(path)
	must(err)
	at := bytes.Index(log, []byte(text))
	require(at >= 0, "the log of %s lacks %q", d.name, text)
	log[at] ^= 1
	must(os.WriteFile(path, log, 0o600))
	// Without its tables, the replica has to read the whole log, and so finds the damage at once.
	must(os.RemoveAll(filepath.Join(d.folder.Dir, "tables.db")))
}

// An object is a JSON request or answer. The numbers of an answer are kept as they were spelt.
type object map[string]any

// text prints the value that a path of fields leads to.
func (o object) text(path ...string) string {
	var value any = map[string]any(o)
	for _, field := range path {
		fields, _ := value.(map[string]any)
		value = fields[field]
	}
	return fmt.Sprint(value)
}

// list is a field that holds a list of objects.
func (o object) list(field string) (list []object) {
	items, _ := o[field].([]any)
	for _, item := range items {
		fields, _ := item.(map[string]any)
		list = append(list, fields)
	}
	return list
}

// column is one field of each object of a list.
func column(list []object, field string) (texts []string) {
	for _, o := range list {
		texts = append(texts, o.text(field))
	}
	return texts
}

func decode(line []byte) (o object) {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.UseNumber()
	must(decoder.Decode(&o))
	return o
}

// try makes a call, and returns the last line of its answer.
func (d *device) try(call string, request any) (object, error) {
	data, err := d.API.Fetch(d.ctx, call, request)
	data = bytes.TrimSpace(data)
	if err != nil || len(data) == 0 {
		return nil, err
	}
	return decode(data[bytes.LastIndexByte(data, '\n')+1:]), nil
}

// call makes a call that must succeed.
func (d *device) call(call string, request any) object {
	answer, err := d.try(call, request)
	require(err == nil, "%s: %s %.200s: %v", d.name, call, fmt.Sprint(request), err)
	return answer
}

// refuses makes a call that must fail with a status and a code, such as "403 forbidden".
func (d *device) refuses(want, call string, request any) {
	answer, err := d.try(call, request)
	status, code, _ := strings.Cut(want, " ")
	refusal, ok := errors.AsType[*replica.Error](err)
	ok = ok && fmt.Sprint(refusal.Status) == status && strings.Contains(refusal.Body, `"`+code+`"`)
	require(ok, "%s: %s %.200s gives %.200s %v, and not %s", d.name, call, fmt.Sprint(request), fmt.Sprint(answer), err, want)
}

const (
	execute = "POST /v1/execute"
	query   = "POST /v1/query"
)

func transaction(statements ...string) object {
	var list []object
	for _, sql := range statements {
		list = append(list, object{"sql": sql})
	}
	return object{"statements": list}
}

// write runs statements as one transaction, and returns its operation. The story's next write is later by the clock.
func (d *device) write(statements ...string) string {
	defer time.Sleep(2 * time.Millisecond)
	return d.call(execute, transaction(statements...)).text("op")
}

// rejects sends a transaction that must get a 4xx, and save nothing. The device must have no link.
func (d *device) rejects(statements ...string) {
	before := d.status().text("position")
	_, err := d.try(execute, transaction(statements...))
	require(replica.StatusOf(err)/100 == 4, "%s does not refuse %.200q: %v", d.name, statements, err)
	require(d.status().text("position") == before, "%s saved part of %.200q, which it refused", d.name, statements)
}

func (d *device) rows(sql string) string { return d.call(query, object{"sql": sql}).text("rows") }

// expect requires a query's rows to print as want.
func (d *device) expect(sql, want string) {
	got := d.rows(sql)
	require(got == want, "%s: %s gives %.300s, and not %.300s", d.name, sql, got, want)
}

// await waits until a query's rows print as want.
func (d *device) await(sql, want string) { d.eventually(func() { d.expect(sql, want) }) }

func (d *device) status() object { return d.call("GET /v1/status", nil) }

// awaitStatus waits until a field of the status prints as want.
func (d *device) awaitStatus(field, want string) {
	d.eventually(func() {
		status := d.status()
		require(status.text(field) == want, "%s: %s is not %s in %.600s", d.name, field, want, fmt.Sprint(status))
	})
}

func (d *device) verify() {
	answer := d.call("POST /v1/verify", nil)
	require(answer.text("result", "ok") == "true", "%s fails verify: %v", d.name, answer)
}

// contents is the schema, the rows of each table with their types, and the state hash.
func (d *device) contents() []string {
	contents := []string{d.call("GET /v1/schema", nil).text("schema")}
	tables := column(d.call("GET /v1/catalog", nil).list("tables"), "name")
	for _, table := range append(tables, "tidewatch_hidden", "tidewatch_conflicts", "tidewatch_grants", "tidewatch_revocations") {
		answer := d.call(query, object{"sql": `SELECT * FROM "` + table + `"`})
		var rows []string
		list, _ := answer["rows"].([]any)
		for _, row := range list {
			text, err := json.Marshal(row)
			must(err)
			rows = append(rows, string(text))
		}
		slices.Sort(rows)
		contents = append(contents, fmt.Sprint(table, " ", rows))
	}
	return append(contents, "the state hash "+d.status().text("state_hash"))
}

func (d *device) export() []byte { return d.fetch("POST /v1/export", nil) }

func (d *device) fetch(call string, request any) []byte {
	data, err := d.API.Fetch(d.ctx, call, request)
	require(err == nil, "%s: %s: %v", d.name, call, err)
	return data
}

// take imports all that others would export for this device, and waits until it shows.
func (d *device) take(others ...*device) {
	for _, other := range others {
		answer := d.call("POST /v1/import", other.export())
		require(answer.text("result", "refused") == "0", "%s does not import all from %s: %v", d.name, other.name, answer)
	}
	d.awaitStatus("waiting", "0")
}

// link has the device dial a peer.
func (d *device) link(peer *device) { d.call("POST /v1/peers", object{"addr": peer.Listen}) }

func (d *device) grant(to *device, role, scope string) string {
	return d.call("POST /v1/grants", object{"key": to.key, "role": role, "scope": scope}).text("op")
}

// accept lets the device use a grant from a key that has given it none before.
func (d *device) accept(grant string) { d.call("POST /v1/acceptances", object{"op": grant}) }

func (d *device) awaitAlert(kind string) {
	d.eventually(func() {
		kinds := column(d.status().list("alerts"), "kind")
		require(slices.Contains(kinds, kind), "%s has the alerts %v, and not %s", d.name, kinds, kind)
	})
}

// enrol starts a device that has a grant and all that it may read, and no link.
func (d *device) enrol(name, role, scope string) *device {
	member := d.device(name)
	d.grant(member, role, scope)
	member.startWith(d.fetch("POST /v1/export?for="+member.key, nil))
	return member
}

// revoke revokes a key, and keeps its work through an operation, or none of it if that is empty.
func (d *device) revoke(whom *device, keepThrough string) string {
	request := object{"key": whom.key, "keep_through": keepThrough}
	if keepThrough == "" {
		request = object{"key": whom.key, "keep_none": true}
	}
	return d.call("POST /v1/revocations", request).text("op")
}

// invite issues a ticket for a role in the north.
func (d *device) invite(role string, options object) object {
	options["role"] = role
	options["scope"] = "north"
	options["addrs"] = []string{d.Listen}
	return d.call("POST /v1/invites", options)
}
