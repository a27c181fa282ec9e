package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/testing/released"
)

const anyPort = "127.0.0.1:0"

// An object is a JSON object. Its numbers are json.Numbers.
type object = map[string]any

// A device is a folder, which the released program may be serving.
type device struct {
	world          *world
	name, dir, key string
	addr           string // where peers reach the device
	follow         []string
	isIncomplete   bool
	requestIDs     []string        // of the device's writes
	actions        []released.Call // its requests for grants, with their first answers

	serve      *exec.Cmd
	api, token string
}

func (w *world) device(name string) *device {
	d := &device{world: w, name: name, dir: filepath.Join(w.dir, name), addr: anyPort}
	if w.record.Passphrase != "" {
		d.run("encrypt")
	}
	d.key = d.run("id")
	return d
}

func (d *device) environment() []string {
	if d.world.record.Passphrase == "" {
		return os.Environ()
	}
	return append(os.Environ(), "TIDEWATCH_PASSPHRASE_FILE="+filepath.Join(d.world.dir, passphraseFile))
}

// found makes the database, and starts the device.
func (d *device) found(schema string, flags ...string) {
	path := filepath.Join(d.world.dir, "schema.sql")
	check(os.WriteFile(path, []byte(schema), 0o600))
	d.world.db = strings.Fields(d.run(append([]string{"init", "--schema", path}, flags...)...))[1]
	d.start()
	d.awaitReady()
}

func (d *device) run(args ...string) string {
	command := exec.Command(d.world.program, append([]string{"--dir", d.dir}, args...)...)
	command.Env = append(d.environment(), "TIDEWATCH_LISTEN="+anyPort)
	var complaints bytes.Buffer
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		panicf("%s: %q: %v\n%s", d.name, args, err, &complaints)
	}
	return strings.TrimSpace(string(output))
}

func (d *device) start(flags ...string) {
	args := []string{"serve", "--dir", d.dir, "--db", d.world.db, "--listen", d.addr, "--no-discovery", "--until-stdin-closes"}
	for _, group := range d.follow {
		args = append(args, "--follow", group)
	}
	d.serve = exec.Command(d.world.program, append(args, flags...)...)
	d.serve.Env = d.environment()
	must(d.serve.StdinPipe())
	check(d.serve.Start())
	d.until("serves", func() bool {
		run, _ := os.ReadFile(filepath.Join(d.dir, "api-run"))
		words := strings.Fields(string(run))
		if len(words) != 3 {
			return false
		}
		d.api, d.token = words[0], words[1]
		addrs, _ := d.status()["addrs"].([]any)
		if len(addrs) > 0 {
			d.addr = addrs[0].(string)
		}
		return len(addrs) > 0
	})
}

func (d *device) stop() {
	check(d.serve.Process.Signal(os.Interrupt))
	check(d.serve.Wait())
}

func stop(devices ...*device) {
	for _, d := range devices {
		d.stop()
	}
}

func (d *device) kill() {
	check(d.serve.Process.Kill())
	must(d.serve.Process.Wait())
}

// try gives the answer to a request, which has the field "error" if the request failed.
func (d *device) try(method, path string, body any) (answer object) {
	var sent io.Reader
	if body != nil {
		sent = bytes.NewReader(must(json.Marshal(body)))
	}
	request := must(http.NewRequest(method, "http://"+d.api+path, sent))
	request.Header.Set("Authorization", "Bearer "+d.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return object{"error": object{"code": err.Error()}}
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(response.Body)
	decoder.UseNumber()
	check(decoder.Decode(&answer))
	return answer
}

func (d *device) call(method, path string, body any) object {
	answer := d.try(method, path, body)
	if answer["error"] != nil {
		panicf("%s: %s %s %v: %v", d.name, method, path, body, answer)
	}
	return answer
}

func (d *device) post(path string, body object) (op string) {
	op, _ = d.call("POST", path, body)["op"].(string)
	return op
}

func (d *device) status() object { return d.try("GET", "/v1/status", nil) }

// write saves each statement as an operation with a request id, and returns the last operation.
func (d *device) write(statements ...string) (op string) {
	for _, sql := range statements {
		id := fmt.Sprint(d.name, "-", len(d.requestIDs))
		d.requestIDs = append(d.requestIDs, id)
		op = d.post("/v1/execute", object{"statements": []object{{"sql": sql}}, "request_id": id})
	}
	return op
}

func (d *device) migrate(change string) (op string) {
	return d.post("/v1/schema", object{"schema": change})
}

// invite enrols a new device by a ticket, and leaves it running.
func (d *device) invite(name, role, scope string) *device {
	ticket := d.call("POST", "/v1/invites", object{"role": role, "scope": scope, "name": name})["ticket"].(string)
	joiner := d.world.device(name)
	joiner.run("join", ticket)
	joiner.start()
	joiner.awaitReady()
	return joiner
}

// keepTicket issues the fixture's unspent ticket.
func (d *device) keepTicket(role, scope string) {
	ticket := d.call("POST", "/v1/invites", object{"role": role, "scope": scope, "name": "newcomer"})["ticket"].(string)
	d.world.record.Ticket, d.world.record.Inviter = ticket, d.name
}

func (d *device) until(what string, isSo func() bool) {
	for deadline := time.Now().Add(time.Minute); !isSo(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			panicf("%s never %s: %v", d.name, what, d.status())
		}
	}
}

func (d *device) awaitReady() {
	d.until("is ready", func() bool { return d.status()["ready"] == true })
}

// part takes devices off the network, so that their next writes are concurrent.
func part(devices ...*device) {
	for _, d := range devices {
		d.post("/v1/network", object{"paused": true})
	}
}

// sync links every device to the first, and waits until each has all that the others wrote.
func (w *world) sync(devices ...*device) {
	for i, d := range devices {
		d.post("/v1/network", object{"paused": false})
		if i > 0 {
			d.post("/v1/peers", object{"addr": devices[0].addr})
		}
	}
	for range 2 { // The first round brings all to the first device, and the second to the rest.
		for _, d := range devices[1:] {
			request := object{"peers": []string{devices[0].addr}}
			d.until("is in sync", func() bool {
				answer := d.call("POST", "/v1/sync", request)
				request["since"] = answer["since"]
				return answer["done"] == true
			})
		}
	}
}

// fetchPart has a new device fetch some of a database, over a link that then fails for good.
func (d *device) fetchPart(source *device, bytesOfLink int64) {
	line := must(net.Listen("tcp", anyPort))
	go func() {
		near := must(line.Accept())
		line.Close()
		far := must(net.Dial("tcp", source.addr))
		go io.Copy(far, near)
		for sent := int64(0); sent < bytesOfLink; sent += must(io.CopyN(near, far, 1000)) {
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(time.Second)
		near.Close()
		far.Close()
	}()
	d.start("--peer", line.Addr().String())
	d.until("has a part", func() bool { return d.status()["position"] != json.Number("0") })
	time.Sleep(3 * time.Second)
	if d.status()["ready"] == true {
		panicf("%s fetched the whole database", d.name)
	}
	d.stop()
	d.isIncomplete = true
}

// decay inverts a bit of the operation that holds a text, and runs the device until it has begun to repair its log.
func (d *device) decay(text string) {
	path := filepath.Join(d.dir, "ops.log")
	at := bytes.LastIndex(must(os.ReadFile(path)), []byte(text))
	log := must(os.OpenFile(path, os.O_RDWR, 0))
	must(log.WriteAt([]byte{text[0] ^ 1}, int64(at)))
	check(log.Close())

	d.start()
	d.try("POST", "/v1/verify", nil)
	d.until("sets its log aside", func() bool {
		_, err := os.Stat(filepath.Join(d.dir, "salvage"))
		return err == nil
	})
	time.Sleep(time.Second)
	d.stop()
	d.isIncomplete = true
}
