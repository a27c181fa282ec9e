package demo

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/console"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Picture is a web page that shows a network from StartFlood or StartGroups, and acts on it.
type Picture struct {
	// URL carries the page's token, which is good for this one network alone.
	URL string

	net    *Network
	token  string
	server *http.Server
	lies   atomic.Int64
}

// ServePicture serves the page on loopback until Close.
func ServePicture(n *Network) (*Picture, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Picture{net: n, token: rand.Text()}
	p.URL = fmt.Sprintf("http://%s%snetwork.html#token=%s", listener.Addr(), console.Path, p.token)
	mux := http.NewServeMux()
	mux.Handle("GET "+console.Path, console.Handler())
	mux.Handle("GET /network", p.answering(p.describe))
	mux.Handle("POST /devices/{device}/{action}", p.answering(p.act))
	mux.Handle("POST /links/{device}/{other}/{action}", p.answering(p.act))
	p.server = &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go p.server.Serve(listener)
	return p, nil
}

// Close stops serving the page. The network goes on.
func (p *Picture) Close() error { return p.server.Close() }

// answering demands the token, which no other page has, whatever its origin.
func (p *Picture) answering(f func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+p.token)) != 1 {
			api.WriteError(w, &tidewatch.Error{Code: tidewatch.ErrUnauthorized, Message: "Open the link that the demo printed."})
		} else if answer, err := f(r); err != nil {
			api.WriteError(w, err)
		} else {
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(answer) // fails only if the page has gone
		}
	}
}

type deviceView struct {
	Name     string           `json:"name"`
	Role     string           `json:"role"`
	Scope    string           `json:"scope"`
	Stolen   bool             `json:"stolen"`
	Revoked  bool             `json:"revoked"`
	Superior string           `json:"superior"` // who would revoke it
	Status   tidewatch.Status `json:"status"`
	Shelters tidewatch.Rows   `json:"shelters"`
}

type linkView struct {
	From string `json:"from"`
	To   string `json:"to"`
	Cut  bool   `json:"cut"`
}

func (p *Picture) describe(r *http.Request) (any, error) {
	var view struct {
		Devices []deviceView `json:"devices"`
		Links   []linkView   `json:"links"`
	}
	for _, d := range p.net.Devices() {
		v, err := p.describeDevice(r.Context(), d)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", d.Name, err)
		}
		view.Devices = append(view.Devices, v)
	}
	for _, l := range p.net.Links() {
		view.Links = append(view.Links, linkView{l.From.Name, l.To.Name, l.Cut})
	}
	return view, nil
}

func (p *Picture) describeDevice(ctx context.Context, d *Device) (v deviceView, err error) {
	v = deviceView{Name: d.Name, Role: d.Role, Scope: d.Scope}
	_, v.Stolen = p.net.Stolen(d)
	if v.Status, err = d.API.Status(ctx); err != nil {
		return v, err
	}
	shelters := "SELECT name AS shelter, capacity, occupancy FROM shelters ORDER BY org, id"
	if p.net.grouped {
		shelters = `SELECT name AS shelter, capacity, occupancy FROM shelters s
			LEFT JOIN reports r ON (r.org, r.shelter) = (s.org, s.id) ORDER BY s.org, s.id`
	}
	if v.Shelters, err = d.Query(ctx, shelters); err != nil {
		return v, err
	}
	superior := p.net.superior(d)
	if superior == nil {
		return v, nil
	}
	// The superior is asked, as the device itself may never hear.
	grants, err := superior.Query(ctx, fmt.Sprintf("SELECT status FROM tidewatch_grants WHERE key = '%s'", d.Key))
	live := func(row []op.Value) bool { return row[0] == op.Text("live") }
	v.Superior, v.Revoked = superior.Name, !slices.ContainsFunc(grants.Rows, live)
	return v, err
}

// An outcome is what an action did, in words, or a page to go to.
type outcome struct {
	Said string `json:"said,omitempty"`
	URL  string `json:"url,omitempty"`
}

func saidf(format string, args ...any) outcome { return outcome{Said: fmt.Sprintf(format, args...)} }

func (p *Picture) act(r *http.Request) (any, error) {
	ctx, action := r.Context(), r.PathValue("action")
	d, other := p.net.Device(r.PathValue("device")), p.net.Device(r.PathValue("other"))
	switch {
	case d == nil:
	case action == "cut" && other != nil:
		return saidf("The link between %s and %s is cut.", d.Name, other.Name), p.net.Cut(ctx, d, other)
	case action == "heal" && other != nil:
		return saidf("The link between %s and %s is back.", d.Name, other.Name), p.net.Connect(ctx, d, other)
	case action == "write":
		return p.write(ctx, d)
	case action == "steal" && d.Sponsor != nil:
		p.net.Steal(d)
		return p.write(ctx, d)
	case action == "revoke":
		effect, err := p.net.Revoke(ctx, d)
		return saidf("Revoking %s cancels %s.", d.Name, terminal.Count(effect.Cancelled, "operation")), err
	case action == "recover":
		return saidf("%s has the device back, and a new grant.", d.Name), p.net.Recover(ctx, d)
	case action == "console":
		url, err := d.API.ConsoleURL(ctx)
		return outcome{URL: url}, err
	}
	return nil, &tidewatch.Error{Code: tidewatch.ErrNotFound, Message: "There is no such device or action."}
}

// write does what the device's owner would, or the worst that its role allows.
func (p *Picture) write(ctx context.Context, d *Device) (outcome, error) {
	org, shelter := "north", "gym"
	if d.Scope == "south" {
		org, shelter = "south", "depot"
	}
	arrive := "UPDATE shelters SET occupancy = occupancy + ? WHERE org = ? AND id = ?"
	if p.net.grouped {
		arrive = "UPDATE reports SET occupancy = occupancy + ? WHERE org = ? AND shelter = ?"
	}
	said := saidf("%s counts 5 people into the %s.", d.Name, shelter)
	write := client.Statement{SQL: arrive, Params: []any{5, org, shelter}}
	if _, stolen := p.net.Stolen(d); stolen && d.Role == "volunteer" {
		said = saidf("The thief of %s's device reports 400 more people at the %s.", d.Name, shelter)
		write.Params = []any{400, org, shelter}
	} else if stolen {
		said = saidf("The thief of %s's device adds a shelter that does not exist.", d.Name)
		write = client.Statement{
			SQL:    "INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES (?1, 'lie-' || ?2, 'Flooded cellar ' || ?2, 53.6, -0.1, 900)",
			Params: []any{org, p.lies.Add(1)},
		}
	}
	_, err := d.API.Execute(ctx, nil, write)
	return said, err
}
