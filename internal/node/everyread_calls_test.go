package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/watch"
)

const eventfulSchema = `
CREATE ROLE lead GRANTED BY founder ALLOWANCE 64 MB, 8 MB IN ROOT;
CREATE ROLE clerk GRANTED BY lead ALLOWANCE 1 MB;
CREATE TABLE sites (id TEXT PRIMARY KEY, name TEXT UNIQUE);
CREATE TABLE notes (org TEXT NOT NULL, id TEXT NOT NULL, site TEXT REFERENCES sites ON DELETE CASCADE, body TEXT, n COUNTER,
  PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY manage ON sites USING (has_role('lead'));
CREATE POLICY write ON notes USING (has_role('clerk', org));`

// An eventfulPast is the closed folders of a database that began under rules 1, and has had forks, a suspension, conflicts,
// a change of a policy, revocations and a withdrawal.
type eventfulPast struct {
	t                             *testing.T
	founder, lead, clerk, revoked *host
	forker                        op.Key
	early, barred, cancelled      op.ID
	revocation, withdrawn         op.ID
	later                         []byte // an export of what the folders lack
	source                        *host  // has that too
}

func newEventfulPast(t *testing.T) *eventfulPast {
	fs, signer := foundedUnderRules1(eventfulSchema)
	a := startHost(t, fs, Config{Signer: signer, Offline: true})
	w := &eventfulPast{t: t, founder: a}
	act := func(h *host, action replica.Action) op.ID { return *must(h.Do(h.ctx(), action)).Op }
	write := func(h *host, sql string, args ...any) op.ID {
		return *must(h.noteOnce("", fmt.Sprintf(sql, args...))).Op
	}
	grant := func(by *host, key op.Key, role, scope string) {
		act(by, replica.Action{Grants: []apitype.Grant{{Key: key, Role: role, Scope: scope, Name: role + " of " + scope}}})
	}
	a.grantStranger("north") // A device is whole in a group that it opens itself.
	opener := a.signBeforeUpgrade(schema.Root, op.Grants{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "north"}})
	var all []*host
	enrol := func(by *host, role, scope string) *host {
		h := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
		grant(by, h.key, role, scope)
		must(0, carryAll(by, h))
		all = append(all, h)
		return h
	}
	level := func() {
		for _, h := range all {
			must(0, carryAll(h, a))
		}
		for _, h := range all {
			must(0, carryAll(a, h))
		}
	}
	a.grantStranger("south")
	write(a, `INSERT INTO sites VALUES ('a', 'A'), ('b', 'B')`)
	w.lead, w.source = enrol(a, "lead", "*"), enrol(a, "lead", "*")
	w.clerk, w.revoked = enrol(w.lead, "clerk", "north"), enrol(w.lead, "clerk", "north")
	a.signBeforeUpgrade("north", op.Grants{{Key: w.revoked.key, Role: "clerk", Scope: "north"}}, opener) // Rules 1 made such a grant in its group.
	forker := enrol(w.lead, "clerk", "north")
	w.forker = forker.key
	for i, h := range all {
		w.early = write(h, `INSERT INTO notes VALUES ('north', 'shared', 'a', '%d', 1), ('north', '%[1]d', 'b', '', 1)`, i)
		write(h, `DELETE FROM notes WHERE id = 'shared'`)
		write(h, `INSERT INTO notes VALUES ('north', 'shared', 'a', 'again', 2)`)
	}
	write(w.lead, `INSERT INTO sites VALUES ('c', 'C')`)
	write(a, `INSERT INTO sites VALUES ('d', 'C')`)
	write(a, `DELETE FROM sites WHERE id = 'b'`)
	for i := range 5 {
		twin := must(forker.startOffline(forker.fs.Kill()))
		write(twin, `UPDATE notes SET n = n + %d`, i+1)
		must(0, carryAll(twin, a))
		twin.Close()
	}
	all = all[:len(all)-1] // The forker takes no further part.
	level()
	w.barred = write(w.clerk, `UPDATE notes SET n = n + 500`)
	write(a, `CREATE OR REPLACE POLICY write ON notes USING (has_role('clerk', org)) WITH CHECK (n < 100)`)
	grant(a, w.revoked.key, "clerk", "*")
	level()
	act(w.lead, replica.Action{Revoke: &apitype.Revocation{Key: w.revoked.key, KeepAll: true}})
	grant(w.lead, w.revoked.key, "clerk", "north")
	level()
	w.cancelled = write(w.revoked, `UPDATE notes SET body = 'under a second grant'`)
	w.revocation = act(a, replica.Action{Revoke: &apitype.Revocation{Key: w.revoked.key, KeepAll: true}})
	w.withdrawn = act(a, replica.Action{Revoke: &apitype.Revocation{Key: w.lead.key, KeepNone: true, CancelBystanders: true}})
	act(a, replica.Action{Withdraw: &w.withdrawn})
	must(a.noteOnce("first", `UPDATE notes SET body = 'mine'`))
	write(w.lead, `UPDATE notes SET body = 'overwritten'`)
	level()
	for i := range 48 { // The last entries of a log stay in memory.
		write(w.source, `UPDATE sites SET name = '%d' WHERE id = 'a'`, i)
	}
	level()

	write(w.source, `UPDATE notes SET body = 'later'`)
	act(w.source, replica.Action{Revoke: &apitype.Revocation{Key: w.clerk.key, KeepNone: true}})
	write(w.source, `DELETE FROM sites WHERE id = 'a'`)
	var later bytes.Buffer
	must(0, w.source.Export(a.ctx(), &later, must(a.Holdings())))
	w.later = later.Bytes()
	for _, h := range append(all, a) {
		h.Close()
		options := ledgertest.Uncached
		options.Own, options.Inline = h.key, true
		must(0, must(oplog.Open(h.fs, options)).Close()) // which indexes it all
	}
	return w
}

func (w *eventfulPast) calls() map[string]sabotagedCall {
	type run = func(context.Context, *Node) (any, error)
	const allRows = `SELECT * FROM sites LEFT JOIN notes ON site = sites.id`
	query := func(sql string, at ...op.ID) run {
		return func(ctx context.Context, n *Node) (any, error) {
			rows, err := n.Query(ctx, Query{Statement: sandbox.Statement{SQL: sql}, At: at})
			return rows.Rows, err
		}
	}
	// A change answers with the rows that it leaves.
	change := func(do func(context.Context, *Node) error) run {
		return func(ctx context.Context, n *Node) (any, error) {
			if err := do(ctx, n); err != nil {
				return nil, err
			}
			return query(allRows)(ctx, n)
		}
	}
	act := func(a replica.Action) run {
		return change(func(ctx context.Context, n *Node) error {
			if _, err := n.DryRun(ctx, a); err != nil {
				return err
			}
			return second(n.Do(ctx, a))
		})
	}
	write := func(requestID, sql string) run {
		return change(func(ctx context.Context, n *Node) error {
			return second(n.Execute(ctx, []sandbox.Statement{{SQL: sql}}, nil, requestID))
		})
	}
	explain := func(id op.ID) run {
		return func(ctx context.Context, n *Node) (any, error) { return n.Explain(ctx, id) }
	}
	status := func(_ context.Context, n *Node) (any, error) {
		n.alerts.expire()
		n.Metrics()
		return nil, second(n.Status())
	}
	revoke := func(r apitype.Revocation) replica.Action { return replica.Action{Revoke: &r} }
	importLater := change(func(ctx context.Context, n *Node) error {
		return second(n.Import(ctx, bytes.NewReader(w.later), 0, nil))
	})

	calls := map[string]sabotagedCall{
		"start":             {w.founder, true, query(allRows)},
		"start revoked":     {w.revoked, true, status},
		"status revoked":    {w.revoked, false, status},
		"import in a group": {w.clerk, false, importLater},
		"write in a group":  {w.clerk, false, write("", `UPDATE notes SET n = n + 1`)},
		"renew": {w.lead, false, w.syncWith(w.founder, func(ctx context.Context, n *Node) (any, error) {
			// A peer that has never been synced vouches for nobody while it reads a new link's list, and may say so a moment late.
			for {
				answer, err := act(replica.Action{RenewGroup: "north"})(ctx, n)
				if !errors.Is(err, ErrCatchingUp) || ctx.Err() != nil || !sleep(n.life, 5*time.Millisecond) {
					return answer, err
				}
			}
		})},
		"top up":            {w.lead, false, act(replica.Action{TopUp: &w.clerk.key})},
		"retire":            {w.lead, false, act(revoke(apitype.Revocation{Key: w.clerk.key, KeepLive: true}))},
		"serve a peer":      {w.source, false, w.syncWith(w.lead, query(allRows))},
		"fetch from a peer": {w.lead, false, w.syncWith(w.source, query(allRows))},
	}
	for name, run := range map[string]run{
		"revoke":      act(revoke(apitype.Revocation{Key: w.lead.key, KeepNone: true, CancelBystanders: true})),
		"keep some":   act(revoke(apitype.Revocation{Key: w.forker, KeepThrough: []op.ID{w.early}})),
		"cut by time": act(revoke(apitype.Revocation{Key: w.forker, Since: time.Now()})),
		"move a cut":  act(revoke(apitype.Revocation{Key: w.revoked.key, KeepAll: true, Move: true})),
		"withdraw":    act(replica.Action{Withdraw: &w.revocation}),
		"grant":       act(replica.Action{Grants: []apitype.Grant{{Key: w.revoked.key, Role: "clerk", Scope: "south", Name: "back"}}}),
		"type again":  write("", `INSERT INTO sites VALUES ('b', 'B')`),
		"delete":      write("", `DELETE FROM sites`),
		"retry":       write("first", `UPDATE notes SET body = 'mine'`),
		"migrate":     write("", `ALTER TABLE notes ADD COLUMN more TEXT`),
		"policy":      write("", `CREATE OR REPLACE POLICY write ON notes USING (has_role('lead', org))`),
		"allowance":   write("", `ALTER ROLE clerk ALLOWANCE 2 MB`),
		"past":        query(allRows, w.early),
		"conflicts":   query(`SELECT * FROM tidewatch_conflicts`),
		"hidden":      query(`SELECT * FROM tidewatch_hidden`),
		"grants":      query(`SELECT * FROM tidewatch_grants, tidewatch_revocations`),
		"barred":      explain(w.barred),
		"cancelled":   explain(w.cancelled),
		"suspended":   explain(w.early),
		"withdrawn":   explain(w.withdrawn),
		"status":      status,
		"import":      importLater,
		"submit": change(func(ctx context.Context, n *Node) error {
			proposal, err := n.Propose(ctx, revoke(apitype.Revocation{Key: w.lead.key, KeepLive: true}))
			if err != nil {
				return err
			}
			v := must(replica.OpenProposal(proposal.File))
			if _, err := n.ReviewProposal(ctx, v); err != nil {
				return err
			}
			return second(n.Submit(ctx, v, false))
		}),
		"log":   func(ctx context.Context, n *Node) (any, error) { return n.Log(ctx, apitype.LogFilter{Limit: 1000}) },
		"names": func(ctx context.Context, n *Node) (any, error) { return n.Named(ctx, "clerk of north") },
		"row history": func(ctx context.Context, n *Node) (any, error) {
			return n.History(ctx, "notes", []op.Value{op.Text("north"), op.Text("shared")})
		},
		"holdings": func(_ context.Context, n *Node) (any, error) { return n.Holdings() },
		"find":     func(_ context.Context, n *Node) (any, error) { return n.FindOp(w.early.Short()) },
		"export": func(ctx context.Context, n *Node) (any, error) {
			var file bytes.Buffer
			err := n.Export(ctx, &file, apitype.Holdings{Heads: []op.ID{w.early}})
			return file.Len(), err
		},
		"export tables": func(ctx context.Context, n *Node) (any, error) { return nil, n.WriteSQLite(ctx, disktest.New()) },
		"verify":        func(ctx context.Context, n *Node) (any, error) { return nil, second(n.Verify(ctx, nil)) },
		"subscribe": func(ctx context.Context, n *Node) (any, error) {
			live := n.Subscribe(Query{Statement: sandbox.Statement{SQL: allRows}})
			defer live.Close()
			update, err := live.Next(ctx)
			return update, err
		},
		"changes": func(ctx context.Context, n *Node) (any, error) {
			cursor := watch.NewCursor(n.Watched(), watch.Bookmark{})
			first, err := cursor.Next(ctx)
			if err != nil {
				return nil, err
			}
			count := len(first)
			if _, err := importLater(ctx, n); err != nil {
				return nil, err
			}
			return count, second(cursor.Next(ctx))
		},
	} {
		calls[name] = sabotagedCall{w.founder, false, run}
	}
	return calls
}

// syncWith links a node to a copy of another host until the two are level or the node stops, and then runs a call.
func (w *eventfulPast) syncWith(other *host, then func(context.Context, *Node) (any, error)) func(context.Context, *Node) (any, error) {
	return func(ctx context.Context, n *Node) (any, error) {
		c := n.config
		c.Folder, c.Signer, c.Scratch = other.fs.Kill(), other.config.Signer, w.t.TempDir()
		peer := must(Start(c))
		defer peer.Close()
		must(0, peer.Resume())
		if err := n.Resume(); err != nil {
			return nil, err
		}
		if err := n.AddPeer(must(peer.Status()).Addrs[0]); err != nil {
			return nil, err
		}
		for n.shown.Position() != peer.shown.Position() && ctx.Err() == nil && sleep(n.life, 5*time.Millisecond) {
		}
		return then(ctx, n)
	}
}
