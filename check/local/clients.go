package local

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/contract"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// pastViews looks back at a volunteer's work from before its revocation, after it, and after that is withdrawn.
func (t *scenario) pastViews() error {
	return t.repeat(t.Size.Rounds, func(int) error {
		lead := t.anyone()
		volunteer, err := t.enrol(lead, "volunteer")
		if err != nil {
			return err
		}
		org := app.Org(lead.Index)
		reader := t.other(lead)
		var work []*wire.Op
		for i := range 6 {
			work = append(work, volunteer.Rows(app.Entry(org, t.unique(), "seen"), app.Entry(org, "past-views", fmt.Sprint(i)), app.Arrivals(org, app.Shelter(t.rng), 1)))
		}
		if err := lead.Import(t.ctx, work...); err != nil {
			return err
		}
		revocation, err := lead.Execute(t.ctx, t.revocation(volunteer, map[string]any{"keep_through": work[1].ID().String()}, work[:2], work[2:]))
		if err = cmp.Or(err, t.reaches(revocation, reader)); err != nil {
			return err
		}
		at := work[4].ID()
		now := wire.ID{}
		reader.ReadPastView(t.ctx, at, now)
		withdrawal, err := lead.Execute(t.ctx, t.withdrawal(revocation, work))
		if err = cmp.Or(err, t.reaches(withdrawal, reader)); err != nil {
			return err
		}
		for _, view := range [][2]wire.ID{{at, revocation}, {at, withdrawal}, {revocation, now}} {
			reader.ReadPastView(t.ctx, view[0], view[1])
		}
		return nil
	})
}

// apiAccess calls each replica's API as a web page or another user would, and looks at its files' modes.
func (t *scenario) apiAccess() error {
	calls := []string{
		"POST /v1/execute", "POST /v1/query", "POST /v1/subscribe", "GET /v1/changes", "GET /v1/status", "GET /v1/log", "GET /v1/schema",
		"POST /v1/grants", "POST /v1/revocations", "POST /v1/invites", "POST /v1/export", "POST /v1/import", "POST /v1/peers", "POST /v1/logins", "GET /debug/pprof/",
	}
	for _, a := range t.agents {
		api := a.Process().API
		disguises := map[string]func(*http.Request){
			"no token":       func(r *http.Request) { r.Header.Del("Authorization") },
			"an empty token": func(r *http.Request) { r.Header.Set("Authorization", "Bearer ") },
			"half the token": func(r *http.Request) { r.Header.Set("Authorization", "Bearer "+api.Token[:len(api.Token)/2]) },
			"another origin": func(r *http.Request) { r.Header.Set("Origin", "http://evil.example") },
			"another host":   func(r *http.Request) { r.Host = "evil.example" },
		}
		for name, disguise := range disguises {
			stranger := &replica.API{Addr: api.Addr, Token: api.Token, Transport: disguised{api.Transport, disguise}}
			for _, call := range calls {
				body, err := stranger.Open(t.ctx, call, map[string]any{})
				if err == nil {
					body.Close()
				}
				var broken error
				if status := replica.StatusOf(err); !slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden}, status) {
					broken = fmt.Errorf("%s with %s got %d", call, name, status)
				}
				a.Record.Judge(record.Private, broken)
			}
		}
		a.Record.Judge(record.Private, exposed(a))
	}
	return nil
}

// contract runs some cases that have databases of their own, all at once.
func (t *scenario) contract(list []contract.Case) error {
	recorder := t.agents[0]
	config := contract.Config{Binary: t.Binary, Seed: t.Seed, Transactions: t.Size.Transactions, Requests: t.Size.Requests, Tamper: recorder.Tamper}
	var cases sync.WaitGroup
	for _, c := range list {
		cases.Go(func() { recorder.Record.Judge(c.Promise, c.Run(t.ctx, config)) })
	}
	cases.Wait()
	return nil
}

type disguised struct {
	http.RoundTripper
	disguise func(*http.Request)
}

func (d disguised) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	d.disguise(r)
	return d.RoundTripper.RoundTrip(r)
}

// exposed names the files of a replica that others than the owner may use.
func exposed(a *agent.Agent) error {
	var files []error
	filepath.Walk(a.Folder.Dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && info.Mode().Perm()&0o077 != 0 {
			files = append(files, fmt.Errorf("%s has the mode %v", path, info.Mode()))
		}
		return nil
	})
	return errors.Join(files...)
}
