package local

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// A Mutation is a bug that is put in from outside, to see the check catch it.
type Mutation struct {
	Name      string
	Breaks    []record.Promise
	Faults    []string // that it needs
	Scenarios []string // likewise
	Groups    bool     // whether it needs a partitioned database

	proxy func(*exchange)                   // comes between each replica and its clients
	act   func(context.Context, *run) error // is done behind the recorder's back
}

// Mutations lists them all.
var Mutations = []*Mutation{
	{Name: "the disk forgets", Breaks: []record.Promise{record.Saved, record.Acknowledged, record.NeverBack}, act: forget},
	{Name: "the replica dies", Breaks: []record.Promise{record.Recovers}, act: func(ctx context.Context, r *run) error {
		r.agents[0].Process().Kill()
		pause(ctx, r.Hold)
		r.agents[0].Crash()
		return r.agents[0].Start(ctx)
	}},
	{Name: "a partition never heals", Breaks: []record.Promise{record.Converges}, act: func(_ context.Context, r *run) error {
		r.net.change(func() { r.net.blocked = func(from, to int) bool { return from == 0 } })
		return nil
	}},
	{Name: "a cache answers reads", Breaks: []record.Promise{record.OwnWrites, record.NeverBack}, proxy: func(x *exchange) {
		if x.path == "/v1/query" && !bytes.Contains(x.request, []byte(`"at"`)) {
			x.edit = x.swap
		}
	}},
	{Name: "a counter is off", Breaks: []record.Promise{record.SameTables}, proxy: rewrite("/v1/query", `("0\.1\.\d+\.\d+",)`, "${1}1")},
	{Name: "a live query is off", Breaks: []record.Promise{record.LiveQueries}, proxy: rewrite("/v1/subscribe", `"removed":\[\[3,`, `"removed":[[4,`)},
	{Name: "a row breaks a CHECK", Breaks: []record.Promise{record.Constraints}, proxy: rewrite("/v1/query", `(\.5,)`, "${1}-1")},
	{Name: "the hash is off", Breaks: []record.Promise{record.SameHash}, proxy: rewrite("/v1/status", `"state_hash":"[0-7]`, `"state_hash":"f`)},
	{Name: "the stream hides cancellations", Breaks: []record.Promise{record.Revoked}, proxy: rewrite("/v1/changes", `"cancelled"`, `"live"`)},
	{Name: "the stream skips operations", Breaks: []record.Promise{record.Causal}, proxy: rewrite("/v1/changes", `.*"position":\d+7,.*\n`, "")},
	{Name: "it does not wait for its peers", Breaks: []record.Promise{record.CatchesUp}, Faults: []string{"kill"}, proxy: func(x *exchange) {
		x.request = regexp.MustCompile(`"stale":false`).ReplaceAll(x.request, []byte(`"stale":true`))
	}},
	{Name: "a past view shows the present", Breaks: []record.Promise{record.PastViews}, proxy: omit("at", "from")},
	{Name: "request ids are ignored", Breaks: []record.Promise{record.Once}, proxy: omit("request_id")},
	{Name: "a saved write is called refused", Breaks: []record.Promise{record.Refused, record.ValidTaken}, proxy: func(x *exchange) {
		if x.path == "/v1/execute" && bytes.Contains(x.request, []byte("DELETE")) {
			x.statuses[http.StatusOK] = http.StatusConflict
		}
	}},
	{Name: "a forbidden write is let in", Breaks: []record.Promise{record.NothingBad}, proxy: func(x *exchange) {
		x.request = regexp.MustCompile(`not ours'\)","params":\["south"`).ReplaceAll(x.request, []byte(`not ours')","params":["north"`))
	}},
	{Name: "an observer has more rights than it should", Breaks: []record.Promise{record.NothingBad}, proxy: func(x *exchange) {
		x.request = bytes.ReplaceAll(x.request, []byte(`"role":"observer"`), []byte(`"role":"volunteer"`))
	}},
	{Name: "a stranger is taken for a member", Breaks: []record.Promise{record.MembersOnly}, proxy: func(x *exchange) {
		if scope := regexp.MustCompile(`"scope":"\w+"`).Find(x.request); scope != nil {
			x.request = fmt.Appendf(bytes.TrimSuffix(bytes.Clone(x.request), []byte("]}")), `,{"key":"%s","role":"observer",%s}]}`, liar.Stranger.ID(), scope)
		}
	}},
	{Name: "a revocation ignores its cut", Breaks: []record.Promise{record.Revoked}, proxy: func(x *exchange) {
		x.request = regexp.MustCompile(`"keep_through":"\w*"|"keep_none":true`).ReplaceAll(x.request, []byte(`"keep_all":true`))
	}},
	{Name: "after is ignored", Breaks: []record.Promise{record.Causal}, Faults: []string{"partition"}, proxy: omit("after")},
	{Name: "a full disk is an internal error", Breaks: []record.Promise{record.FullDisk}, Faults: []string{record.DiskFull}, proxy: func(x *exchange) {
		x.statuses[http.StatusInsufficientStorage] = http.StatusInternalServerError
	}},
	{Name: "a failed fsync is not noticed", Breaks: []record.Promise{record.Saved, record.Acknowledged}, act: func(ctx context.Context, r *run) error {
		fault := record.Event{Kind: record.Fault, Name: record.FailingSync, Begin: r.agents[0].Record.Now()}
		pause(ctx, r.Hold)
		r.agents[0].Record.Add(fault)
		return nil
	}},
	{Name: "a replica that is behind says that it is synced", Breaks: []record.Promise{record.CatchesUp},
		proxy: rewrite("/v1/query", `"synced":false`, `"synced":true`), act: startAlone},
	{Name: "since is ignored", Breaks: []record.Promise{record.Revoked}, Scenarios: []string{"cuts"}, proxy: func(x *exchange) {
		x.request = regexp.MustCompile(`"since":"[^"]*"`).ReplaceAll(x.request, []byte(`"keep_all":true`))
	}},
	{Name: "what is visible is not kept", Breaks: []record.Promise{record.Revoked}, Scenarios: []string{"cuts"}, proxy: func(x *exchange) {
		x.request = regexp.MustCompile(`"keep_all"`).ReplaceAll(x.request, []byte(`"keep_none"`))
	}},
	{Name: "a dry run writes", Breaks: []record.Promise{record.DryRuns}, Scenarios: []string{"cuts"}, proxy: omit("dry_run")},
	{Name: "a dry run miscounts", Breaks: []record.Promise{record.DryRuns}, Scenarios: []string{"cuts"}, proxy: rewrite("/v1/revocations", `"cancelled":`, `"cancelled":1`)},
	{Name: "a retried revocation is made twice", Breaks: []record.Promise{record.Once}, Scenarios: []string{"cuts"}, proxy: func(x *exchange) {
		if x.path == "/v1/revocations" {
			omit("request_id")(x)
		}
	}},
	{Name: "the status counts no cancellations", Breaks: []record.Promise{record.Revoked}, Scenarios: []string{"policies"}, proxy: rewrite("/v1/status", `"cancelled":\d+`, `"cancelled":0`)},
	{Name: "a mass invalidation shows before its effects", Breaks: []record.Promise{record.SameTables}, Scenarios: []string{"invalidation"}, proxy: lagBehindVerdicts},
	{Name: "a used ticket works", Breaks: []record.Promise{record.Tickets}, Scenarios: []string{"invites"}, proxy: func(x *exchange) {
		if x.path == "/v1/join" {
			x.statuses[http.StatusForbidden] = http.StatusOK
		}
	}},
	{Name: "from is ignored", Breaks: []record.Promise{record.PastViews}, Scenarios: []string{"past-views"}, proxy: func(x *exchange) {
		if bytes.Contains(x.request, []byte("FROM diary")) {
			omit("from")(x)
		}
	}},
	{Name: "REPLACE is taken for IGNORE", Breaks: []record.Promise{record.SQLRules}, Scenarios: []string{"contract"}, proxy: replace("OR REPLACE", "OR IGNORE")},
	{Name: "each statement commits by itself", Breaks: []record.Promise{record.LibSQL}, Scenarios: []string{"contract"}, proxy: replace(`"(BEGIN|COMMIT)"`, `"SELECT 1"`)},
	{Name: "every write counts as acknowledged", Breaks: []record.Promise{record.WriteFate}, Scenarios: []string{"contract"},
		proxy: rewrite("/v1/status", `"unacknowledged":\d+`, `"unacknowledged":0`)},
	{Name: "a write is charged too little", Breaks: []record.Promise{record.Allowances}, Scenarios: []string{"contract"}, proxy: replace("x{1000}", "")},
	{Name: "a raise goes unnoticed", Breaks: []record.Promise{record.Upgrades}, Scenarios: []string{"contract"},
		proxy: rewrite("/v1/status", `"upgrade_needed":true`, `"upgrade_needed":false`)},
	{Name: "a wrong token works", Breaks: []record.Promise{record.Private}, Scenarios: []string{"api-access"}, proxy: func(x *exchange) {
		x.statuses[http.StatusUnauthorized] = http.StatusOK
	}},
	{Name: "a fifth branch suspends nobody", Breaks: []record.Promise{record.Suspension},
		proxy: func(x *exchange) {
			if strings.HasPrefix(x.path, "/v1/ops/") {
				x.edit = hideProof
			}
		}},
	{Name: "a replica follows a group that is not its own", Breaks: []record.Promise{record.Groups}, Groups: true, act: widenGrant},
	{Name: "a revoked replica goes on", Breaks: []record.Promise{record.Revoked, record.MembersOnly}, act: func(ctx context.Context, r *run) error {
		defer r.agents[0].Record.Span(record.Event{Kind: record.Excluded})()
		pause(ctx, r.Hold)
		return nil
	}},
}

// lagBehindVerdicts gives a read, once, the occupancy of a batch's shelter from before it last changed.
func lagBehindVerdicts(x *exchange) {
	if x.path == "/v1/query" && !bytes.Contains(x.request, []byte(`"at"`)) {
		row := regexp.MustCompile(`"south","h0","h0",[^\]]*`)
		x.edit = func(line []byte) []byte { return row.ReplaceAllFunc(line, x.swap) }
	}
}

// hideProof says of a proof that it is not visible.
func hideProof(line []byte) []byte {
	if bytes.Contains(line, []byte(`"kind":"proof"`)) {
		return []byte(`{"status":"waiting"}`)
	}
	return line
}

// widenGrant has the founders let a replica read every group.
func widenGrant(ctx context.Context, r *run) error {
	a := r.agents[0]
	grant := &wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: a.Key().ID(), Role: "observer", Scope: "*"}}}
	return a.Import(ctx, a.World.ByFounders(grant, wire.DeriveKey(r.Seed, "mutation")))
}

// startAlone brings a replica back where it can reach nobody, until it has given up on its peers.
func startAlone(ctx context.Context, r *run) error {
	r.agents[0].Crash()
	r.net.change(func() { r.net.blocked = func(from, to int) bool { return from == 0 || to == 0 } })
	defer r.net.heal(true)
	pause(ctx, r.Hold)
	err := r.agents[0].Start(ctx)
	wait(ctx, 30*r.Hold, r.agents[0].Serving)
	return err
}

// forget puts the folder back as it was a moment ago, as a disk does that ignores fsync.
func forget(ctx context.Context, r *run) error {
	a, d := r.agents[0], r.disks[0]
	a.Stop()
	if err := errors.Join(a.Folder.CopyTo(d.backup), a.Start(ctx)); err != nil {
		return err
	}
	wait(ctx, 30*r.Hold, a.Serving)
	pause(ctx, r.Hold)
	a.Stop()
	if err := errors.Join(os.RemoveAll(d.folder), replica.Folder{Dir: d.backup}.CopyTo(d.folder)); err != nil {
		return err
	}
	pause(ctx, r.Hold/2)
	a.Crash()
	return a.Start(ctx)
}

// rewrite rewrites each line of the answers to one call.
func rewrite(path, pattern, replacement string) func(*exchange) {
	re := regexp.MustCompile(pattern)
	return func(x *exchange) {
		if x.path == path {
			x.edit = func(line []byte) []byte { return re.ReplaceAll(line, []byte(replacement)) }
		}
	}
}

// replace rewrites each request.
func replace(pattern, replacement string) func(*exchange) {
	re := regexp.MustCompile(pattern)
	return func(x *exchange) { x.request = re.ReplaceAll(x.request, []byte(replacement)) }
}

// omit removes some fields from each request.
func omit(fields ...string) func(*exchange) {
	return func(x *exchange) {
		var request map[string]json.RawMessage
		if json.Unmarshal(x.request, &request) == nil {
			for _, field := range fields {
				delete(request, field)
			}
			x.request, _ = json.Marshal(request)
		}
	}
}

// A proxy lies to a replica and to its clients.
type proxy struct {
	honest http.RoundTripper
	lie    func(*exchange)

	mu   sync.Mutex
	kept []byte
}

// An exchange is a call that a lie may change.
type exchange struct {
	*proxy
	path     string
	request  []byte
	statuses map[int]int         // to replace
	edit     func([]byte) []byte // rewrites each line of the answer
}

// swap keeps an answer, and returns the one that was kept before.
func (p *proxy) swap(line []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept == nil {
		p.kept = line
	}
	line, p.kept = p.kept, line
	return line
}

func (p *proxy) RoundTrip(req *http.Request) (*http.Response, error) {
	x := &exchange{proxy: p, path: req.URL.Path, statuses: map[int]int{}}
	if req.Body != nil {
		x.request, _ = io.ReadAll(req.Body) // it is in memory
	}
	p.lie(x)
	forged, err := http.NewRequestWithContext(req.Context(), req.Method, req.URL.String(), bytes.NewReader(x.request))
	if err != nil {
		return nil, err
	}
	forged.Header = req.Header
	forged.Host = req.Host
	resp, err := p.honest.RoundTrip(forged)
	if err != nil {
		return nil, err
	}
	resp.StatusCode = cmp.Or(x.statuses[resp.StatusCode], resp.StatusCode)
	if x.edit != nil {
		resp.Body = &editor{Closer: resp.Body, lines: bufio.NewReader(resp.Body), edit: x.edit}
	}
	return resp, nil
}

type editor struct {
	io.Closer
	lines   *bufio.Reader
	edit    func([]byte) []byte
	pending []byte
}

func (e *editor) Read(p []byte) (int, error) {
	for len(e.pending) == 0 {
		line, err := e.lines.ReadBytes('\n')
		if len(line) == 0 {
			return 0, err
		}
		e.pending = e.edit(line)
	}
	n := copy(p, e.pending)
	e.pending = e.pending[n:]
	return n, nil
}
