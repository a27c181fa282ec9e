package main

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/mobile"
)

//go:embed town.sql
var townSQL string

const patienceMs = 60_000

// A phone is one device, and whose it is.
type phone struct {
	*mobile.Replica
	ID         string // its part of a link
	Name, Role string
}

// call makes a call of the API with values for its JSON.
func (p *phone) call(method, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	answer, err := p.Call(method, path, string(body))
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal([]byte(answer), out)
}

// A town is the devices of the example, each with a folder under root.
type town struct {
	root string
	hq   *phone // the founder, and the witness of who gets a task
	desk *phone // decides that, and belongs to nobody

	mu     sync.Mutex
	phones []*phone
}

// found starts the database, enrols everyone as a real coordinator would, and enters the day so far.
func (t *town) found() (err error) {
	dir, err := os.MkdirTemp(t.root, "hq")
	if err != nil {
		return err
	}
	if _, err := mobile.Found(dir, examples.Flood+examples.Photos+examples.Taking); err != nil {
		return err
	}
	if t.hq, err = start(dir, "", true); err != nil {
		return err
	}
	if err := t.hq.call("POST", "/v1/names", map[string]string{"key": t.hq.Key(), "name": "Headquarters"}, nil); err != nil {
		return err
	}
	if err := t.appointDesk(); err != nil {
		return err
	}
	carla, err := t.enrol(t.hq, "Carla Moreno", "coordinator")
	if err != nil {
		return err
	}
	keys := map[string]string{}
	for _, name := range []string{"Vera Lind", "Sam Okafor", "Priya Nair"} {
		p, err := t.enrol(carla, name, "volunteer")
		if err != nil {
			return err
		}
		keys[p.ID] = p.Key()
	}
	if err := t.seed(keys); err != nil {
		return err
	}
	return t.awaitAll()
}

func (t *town) appointDesk() error {
	var hq tidewatch.Status
	dir, err := os.MkdirTemp(t.root, "desk")
	if err := errors.Join(err, t.hq.call("GET", "/v1/status", nil, &hq)); err != nil {
		return err
	}
	if t.desk, err = start(dir, hq.DB.String(), false); err != nil {
		return err
	}
	if _, err := t.hq.Appoint("north", t.desk.Key(), t.hq.Key(), false); err != nil {
		return err
	}
	return t.desk.AddPeer(hq.Addrs[0])
}

// start opens a replica that stays on this machine.
func start(dir, database string, keepsAllPhotos bool) (*phone, error) {
	options := &mobile.Options{Database: database, Listen: "127.0.0.1:0", NoDiscovery: true, Stale: true}
	if keepsAllPhotos {
		options.ValueCacheMiB = -1
	}
	r, err := mobile.Open(dir, options)
	return &phone{Replica: r}, err
}

func (t *town) enrol(by *phone, name, role string) (*phone, error) {
	var invite struct{ Ticket string }
	if err := by.call("POST", "/v1/invites", map[string]string{"role": role, "scope": "north", "name": name}, &invite); err != nil {
		return nil, err
	}
	return t.join(invite.Ticket, "")
}

// join switches on a new phone, and gives it a ticket.
func (t *town) join(ticket, name string) (_ *phone, err error) {
	database, err := mobile.DatabaseOf(ticket)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(t.root, "phone")
	if err != nil {
		return nil, err
	}
	p, err := start(dir, database, false)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			p.Close()
		}
	}()
	var joined tidewatch.Enrolment
	if err := p.call("POST", "/v1/join", map[string]string{"ticket": ticket, "name": name}, &joined); err != nil {
		return nil, err
	}
	var hq tidewatch.Status
	if err := t.hq.call("GET", "/v1/status", nil, &hq); err != nil {
		return nil, err
	}
	// With a second link, the phone stays in touch when its inviter goes offline.
	if err := errors.Join(p.AwaitReady(patienceMs), p.AddPeer(hq.Addrs[0])); err != nil {
		return nil, err
	}
	t.add(p, joined)
	return p, nil
}

func (t *town) add(p *phone, joined tidewatch.Enrolment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p.Name, p.Role = joined.Name, joined.Role
	p.ID, _, _ = strings.Cut(strings.ToLower(p.Name), " ")
	if p.ID == "" || slices.ContainsFunc(t.phones, func(other *phone) bool { return other.ID == p.ID }) {
		p.ID = joined.Key.Short()
	}
	t.phones = append(t.phones, p)
}

// seed runs town.sql, in which 'vera' and the like stand for those people's keys.
func (t *town) seed(keys map[string]string) error {
	script := townSQL
	for id, key := range keys {
		script = strings.ReplaceAll(script, "'"+id+"'", "'"+key+"'")
	}
	for _, statement := range tidewatch.SplitSQL(script) {
		if _, err := t.hq.Execute(statement, ""); err != nil {
			return err
		}
	}
	return nil
}

// awaitAll waits until every phone has what headquarters has.
func (t *town) awaitAll() error {
	var hq tidewatch.Status
	err := t.hq.call("GET", "/v1/status", nil, &hq)
	for _, p := range t.list() {
		err = errors.Join(err, p.call("POST", "/v1/query", map[string]any{"sql": "SELECT 1", "after": hq.Heads}, nil))
	}
	return err
}

func (t *town) list() []*phone {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.phones)
}

func (t *town) find(id string) (*phone, error) {
	for _, p := range t.list() {
		if p.ID == id {
			return p, nil
		}
	}
	return nil, fmt.Errorf("there is no phone %q", id)
}

func (t *town) close() {
	for _, p := range append(t.list(), t.desk, t.hq) {
		if p != nil && p.Replica != nil {
			p.Close()
		}
	}
}
