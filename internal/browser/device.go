//go:build js

package browser

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"syscall/js"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/browser/opfs"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/enrol"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/volume"
)

const (
	dir = "/replica"
	// token guards nothing: only pages of the Worker's own origin can call, and they could read the key.
	token = "page"
	// valueCacheBytes bounds the large values of others that are kept. They are fetched only when they are asked for.
	valueCacheBytes = 64 << 20
)

var (
	errNotJoined = &tidewatch.Error{Code: tidewatch.ErrUnauthorized, Message: "this browser has not joined a database, or has erased it; open the replica with a ticket"}
	errClosed    = &tidewatch.Error{Code: tidewatch.ErrClosed}
	errFounder   = &tidewatch.Error{Code: tidewatch.ErrForbidden, Message: "a browser cannot act for the founders, since it may erase its key; use a laptop"}
)

// A device is the API of the browser's replica, which it opens at the first call. It gets a database only by a ticket.
type device struct {
	store   volume.Store
	options tidewatch.Options
	network js.Value // the script's Network, as the tabs told it to an earlier Worker

	mu       sync.Mutex    // held while the replica opens or closes, and during its first join
	db       *tidewatch.DB // nil unless it is open
	api      http.Handler  // of db
	isClosed bool          // for good
}

func newDevice(host js.Value) *device {
	d := &device{store: opfs.Folder{Handle: host.Get("folder")}, network: host.Get("network")}
	d.options.Logger = slog.New(slog.NewTextHandler(console{}, nil))
	d.options.Values.CacheBytes = valueCacheBytes
	for i := range host.Get("follow").Length() {
		d.options.Follow = append(d.options.Follow, host.Get("follow").Index(i).String())
	}
	return d
}

type console struct{}

func (console) Write(line []byte) (int, error) {
	js.Global().Get("console").Call("debug", string(bytes.TrimSpace(line)))
	return len(line), nil
}

func (d *device) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Header.Set("Authorization", "Bearer "+token)
	if err := d.route(w, r); err != nil {
		api.WriteError(w, err)
	}
}

func (d *device) route(w http.ResponseWriter, r *http.Request) error {
	switch path := r.URL.Path; {
	case path == "/erase":
		return d.erase()
	case path == "/restored":
		return d.reopenAsCopy()
	case path == "/v1/founders", strings.HasPrefix(path, "/v1/proposals"):
		return errFounder
	}
	d.mu.Lock()
	err := d.openJoined()
	if err == errNotJoined && r.URL.Path == "/v1/join" {
		defer d.mu.Unlock()
		return d.joinFirst(w, r)
	}
	handler := d.api
	d.mu.Unlock()
	if err == nil {
		handler.ServeHTTP(w, r)
	}
	return err
}

func (d *device) mount() error {
	if disk.Mounted != nil {
		return nil
	}
	mounted, err := volume.Mount(d.store)
	switch {
	case errors.Is(err, disk.ErrLocked): // A Worker's files outlast its lock for a moment.
		return &tidewatch.Error{Code: tidewatch.ErrCatchingUp, Message: "another tab still has the replica's files"}
	case disk.IsFull(err):
		return &tidewatch.Error{Code: tidewatch.ErrDiskFull, Message: err.Error()}
	case err == nil:
		disk.Mounted = mounted
	}
	return err
}

func hasJoined() bool {
	folder := disk.Mounted.Dir(dir)
	return enrol.ReadJoined(folder).DB != tidewatch.ID{}
}

// openJoined opens the replica, unless it is open. It needs d.mu.
func (d *device) openJoined() error {
	if d.isClosed {
		return errClosed
	}
	if d.db != nil {
		select {
		case <-d.db.Wiped():
			_ = d.closeDB() // The wipe's caller has had any error.
		default:
		}
	}
	if err := d.mount(); err != nil || d.db != nil {
		return err
	}
	if !hasJoined() {
		return errNotJoined
	}
	return d.open(tidewatch.ID{})
}

func (d *device) open(database tidewatch.ID) (err error) {
	options := d.options
	options.DB = database
	options.Offline = d.network.Get("paused").Truthy() && hasJoined()
	if d.db, err = tidewatch.Open(dir, options); err != nil {
		return err
	}
	d.api = api.New(d.db, api.Config{Token: token, Logger: options.Logger})
	return errors.Join(d.db.SetMetered(d.network.Get("metered").Truthy()), d.db.SetBatteryLow(d.network.Get("battery_low").Truthy()))
}

// joinFirst opens the database that a call's ticket names, and then lets the API spend the ticket. It needs d.mu.
func (d *device) joinFirst(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, limit.RequestBytes))
	if err != nil {
		return err
	}
	var in struct{ Ticket string }
	_ = json.Unmarshal(body, &in) // What is no ticket is refused next.
	ticket, err := tidewatch.ParseTicket(in.Ticket)
	if err == nil {
		err = d.open(ticket.DB)
	}
	if err != nil {
		return err
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	d.api.ServeHTTP(w, r)
	if !hasJoined() {
		// The key stays, since the inviter may have granted it a role although the answer was lost.
		_ = d.closeDB() // The caller has had its answer.
	}
	return nil
}

// reopenAsCopy takes the owner's word that the browser's profile has been restored. Nothing in a browser's storage shows that.
func (d *device) reopenAsCopy() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.openJoined(); err != nil {
		return err
	}
	_ = d.closeDB() // The next start repairs whatever this one has failed to save.
	d.options.Copied = true
	err := d.openJoined()
	d.options.Copied = err != nil // The word holds for the next try.
	return err
}

func (d *device) closeDB() (err error) {
	if d.db != nil {
		err = d.db.Close()
	}
	d.db, d.api = nil, nil
	return err
}

func (d *device) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.isClosed = true
	if err := d.closeDB(); err != nil {
		d.options.Logger.Warn("the replica did not close cleanly", "error", err)
	}
}

// erase deletes the key and the database. The browser can then join again, as a new device.
func (d *device) erase() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.mount(); err != nil {
		return err
	}
	_ = d.closeDB() // Whatever it failed to save goes anyway.
	return disk.RemoveDir(dir)
}
