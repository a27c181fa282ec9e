// Package demo runs a small network of real replica processes on this machine
// ([Network]), tells a story with it ([Story]), and draws it in a browser
// ([ServePicture]).
package demo

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
)

// patience bounds every wait. It is long, for a machine that is busy.
const patience = time.Minute

// A Network is replicas that talk over loopback, and only along the links that it
// makes. Its methods are safe for concurrent use.
type Network struct {
	binary, dir string
	db          tidewatch.ID
	grouped     bool // the schema is the one with groups

	mu      sync.Mutex
	devices []*Device
	links   []Link
	thefts  map[*Device]time.Time
}

// A Link is a connection that From dials. As To never does, From alone can cut it.
type Link struct {
	From, To *Device
	Cut      bool
}

// Start founds a database in a temporary folder, and serves it with the tidewatch
// program at binary as the network's first device.
func Start(ctx context.Context, binary, schema, founder string) (*Network, error) {
	dir, err := os.MkdirTemp("", "tidewatch-demo-")
	if err != nil {
		return nil, err
	}
	n := &Network{binary: binary, dir: dir, thefts: map[*Device]time.Time{}}
	if n.db, err = tidewatch.Init(filepath.Join(dir, founder), schema); err == nil {
		err = n.launch(ctx, &Device{Name: founder, Role: "founder", Scope: "*"})
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Network) launch(ctx context.Context, d *Device) error {
	d.Dir = filepath.Join(n.dir, d.Name)
	if err := d.start(ctx, n.binary, n.db); err != nil {
		return fmt.Errorf("starting %s: %w", d.Name, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.devices = append(n.devices, d)
	return nil
}

// Close stops the processes, and removes their folders.
func (n *Network) Close() error {
	var stopping sync.WaitGroup
	for _, d := range n.Devices() {
		stopping.Go(d.stop)
	}
	stopping.Wait()
	return os.RemoveAll(n.dir)
}

// Devices lists the devices, the founder first.
func (n *Network) Devices() []*Device {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.devices)
}

// Device finds a device by its name, or returns nil.
func (n *Network) Device(name string) *Device {
	for _, d := range n.Devices() {
		if d.Name == name {
			return d
		}
	}
	return nil
}

// Links lists the links, those that are cut included.
func (n *Network) Links() []Link {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.links)
}

// Enrol starts a device that sponsor grants a role, links the two, and waits until
// it has the database.
func (n *Network) Enrol(ctx context.Context, sponsor *Device, name, role, scope string) (*Device, error) {
	d := &Device{Name: name, Role: role, Scope: scope, Sponsor: sponsor}
	if err := n.launch(ctx, d); err != nil {
		return nil, err
	}
	grant, err := client.Post[tidewatch.Result](ctx, sponsor.API, "/v1/grants", tidewatch.Grant{Key: d.Key, Role: role, Scope: scope})
	if err != nil {
		return nil, fmt.Errorf("enrolling %s: %w", name, err)
	}
	if err := n.Connect(ctx, d, sponsor); err != nil {
		return nil, err
	}
	return d, d.Await(ctx, *grant.Op)
}

// Connect makes a link, or mends one that was cut.
func (n *Network) Connect(ctx context.Context, a, b *Device) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	link := n.link(a, b)
	if link == nil {
		n.links = append(n.links, Link{From: a, To: b, Cut: true})
		link = &n.links[len(n.links)-1]
	}
	_, err := client.Post[struct{}](ctx, link.From.API, "/v1/peers", client.Object{"addr": link.To.Key.String() + "@" + link.To.Addr})
	link.Cut = link.Cut && err != nil
	return err
}

// Cut breaks the link between two devices, if there is one.
func (n *Network) Cut(ctx context.Context, a, b *Device) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	link := n.link(a, b)
	if link == nil || link.Cut {
		return nil
	}
	_, err := client.Call[struct{}](ctx, link.From.API, http.MethodDelete, "/v1/peers/"+link.To.Key.String(), nil)
	link.Cut = err == nil
	return err
}

func (n *Network) link(a, b *Device) *Link {
	for i, l := range n.links {
		forward, backward := l.From == a && l.To == b, l.From == b && l.To == a
		if forward || backward {
			return &n.links[i]
		}
	}
	return nil
}

// Steal notes that a device is in a thief's hands from now on. The thief then
// writes through it as its owner would. Let the network Agree first: Revoke goes
// by when the sponsor received each write, as a real revocation by time does.
func (n *Network) Steal(d *Device) {
	time.Sleep(2 * time.Millisecond) // times of receipt are whole milliseconds,
	n.mu.Lock()
	if _, stolen := n.thefts[d]; !stolen {
		n.thefts[d] = time.Now()
	}
	n.mu.Unlock()
	time.Sleep(2 * time.Millisecond) // so leave one on each side
}

// Stolen says whether a device was stolen, and when.
func (n *Network) Stolen(d *Device) (since time.Time, stolen bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	since, stolen = n.thefts[d]
	return since, stolen
}

// superior is the nearest device above d that is not stolen, or nil.
func (n *Network) superior(d *Device) *Device {
	for d = d.Sponsor; d != nil; d = d.Sponsor {
		if _, stolen := n.Stolen(d); !stolen {
			break
		}
	}
	return d
}

// Recover puts a stolen device back in its owner's hands, with a new grant. What
// a revocation cancelled stays cancelled.
func (n *Network) Recover(ctx context.Context, d *Device) error {
	superior := n.superior(d)
	if superior == nil {
		return fmt.Errorf("nobody is left to grant %s a role", d.Name)
	}
	if _, err := client.Post[tidewatch.Result](ctx, superior.API, "/v1/grants", tidewatch.Grant{Key: d.Key, Role: d.Role, Scope: d.Scope}); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.thefts, d)
	return nil
}

// Revoke has a stolen device's superior cancel all that it did since the theft.
func (n *Network) Revoke(ctx context.Context, d *Device) (tidewatch.Effect, error) {
	since, stolen := n.Stolen(d)
	superior := n.superior(d)
	if !stolen || superior == nil {
		return tidewatch.Effect{}, fmt.Errorf("%s was not stolen, or is the founder, whom nobody can revoke", d.Name)
	}
	body := client.Object{"key": d.Key, "since": since, "dry_run": true}
	effect, err := client.Post[tidewatch.Effect](ctx, superior.API, "/v1/revocations", body)
	if err == nil {
		body["dry_run"] = false
		_, err = client.Post[tidewatch.Result](ctx, superior.API, "/v1/revocations", body)
	}
	return effect, err
}
