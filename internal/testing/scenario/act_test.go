package scenario

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// An act is one device doing one thing, through the calls that the product makes.
type act struct {
	*world
	by    *person
	label string
}

func (w *world) act(args []string) []string {
	return dispatch(actions, &act{w, w.person(args[1]), args[0]}, args[2])
}

func refusal(err error) []string { return []string{"refused: " + err.Error()} }

// finish saves and publishes what has been staged, unless that failed.
func (a *act) finish(err error) []string {
	if err != nil {
		return refusal(err)
	}
	d := a.by.device
	d.unshown = new(must(d.Commit(a.now)))
	for _, applied := range d.unshown.Batch.Ops {
		a.publish(a.by, must(op.Verify(applied.Op)), a.label)
	}
	return nil
}

func (a *act) sign(body op.Body) []string {
	d := a.saved(a.by)
	_, err := d.Author.Write(d.Signer, a.clock(a.by).UnixMilli(), body)
	return a.finish(err)
}

func (a *act) do(action replica.Action) []string {
	_, err := a.saved(a.by).StageAction(a.clock(a.by), action)
	return a.finish(err)
}

func (a *act) accept(args []string) []string {
	if err := a.saved(a.by).Accept(a.ids(args[0])[0]); err != nil {
		return refusal(err)
	}
	return nil
}

func (a *act) read(args []string) []string {
	d := a.shown(a.by)
	return tabulate(d.query(d.shown, a.sql(args[0])))
}

func (a *act) write(args []string) []string {
	d := a.shown(a.by)
	group := must(d.NewGroup(d.shown))
	defer group.Close()
	var statements []sandbox.Statement
	texts, _ := sandbox.Split(a.sql(args[0]) + "\n;")
	for _, sql := range texts {
		statements = append(statements, sandbox.Statement{SQL: sql})
	}
	result, err := group.Stage(a.t.Context(), a.clock(a.by), statements, "")
	if err == nil && result.Op == nil {
		return []string{"no row was written"}
	}
	return a.finish(err)
}

func (a *act) grant(args []string) []string {
	return a.do(replica.Action{Grants: []apitype.Grant{{Key: a.person(args[0]).signer.Key(), Role: args[1], Scope: args[2]}}})
}

func (a *act) revoke(args []string) []string {
	r := &apitype.Revocation{Key: a.person(args[1]).signer.Key(), KeepNone: args[2] != "", KeepThrough: a.ids(args[3])}
	if args[4] != "" {
		r.Since = a.labelled(args[4]).at
	}
	r.KeepAll = args[2]+args[3]+args[4] == ""
	r.CancelBystanders = args[5] != ""
	if args[0] == "" {
		return a.do(replica.Action{Revoke: r})
	}
	effect, err := a.saved(a.by).DryRun(a.clock(a.by), replica.Action{Revoke: r})
	if err != nil {
		return refusal(err)
	}
	var lines []string
	for _, r := range effect.Revocations {
		lines = append(lines, fmt.Sprintf("the revocation %s would be %s", r.Op, r.Status))
	}
	return append(lines,
		"it would cancel "+a.list(func(id op.ID) bool { return slices.Contains(effect.CancelledOps, id) }),
		"it would revive "+a.list(func(id op.ID) bool { return slices.Contains(effect.RevivedOps, id) }))
}

func (a *act) withdraw(args []string) []string {
	return a.do(replica.Action{Withdraw: &a.ids(args[0])[0]})
}

func (a *act) migrate(args []string) []string { return a.sign(op.Schema{Text: args[0]}) }

// bodyOf is what an action would write if nothing forbade it. A revocation keeps nothing.
func (a *act) bodyOf(action string) op.Body {
	switch words := strings.Fields(action); words[0] {
	case "grant":
		return op.Grants{{Key: a.person(words[1]).signer.Key(), Role: words[2], Scope: words[3]}}
	case "revoke":
		return op.Revocation{Grants: a.grantsOf(a.person(words[1]))}
	case "withdraw":
		return op.Withdrawal{Revocation: a.ids(words[1])[0]}
	case "migrate":
		return op.Schema{Text: strings.TrimPrefix(action, "migrate ")}
	}
	return a.rowsOf(action)
}

// grantsOf is every grant to p that the acting device has heard of.
func (a *act) grantsOf(p *person) (refs []op.GrantRef) {
	for place, o := range a.ops {
		grants, _ := o.Op().Body.(op.Grants)
		for i, g := range grants {
			if a.by.heard[place] && g.Key == p.signer.Key() {
				refs = append(refs, op.GrantRef{Op: o.Op().ID, Index: uint32(i)})
			}
		}
	}
	return refs
}

// rowsOf has the sole founder's key run SQL on a copy of the acting device's disk.
func (a *act) rowsOf(sql string) op.Body {
	d := &device{t: a.t}
	d.open(a.saved(a.by).disk.Kill(), a.ops[0].by.signer)
	defer d.close()
	group := must(d.NewGroup(d.shown))
	defer group.Close()
	must(group.Stage(a.t.Context(), a.clock(a.by), []sandbox.Statement{{SQL: a.sql(sql)}}, ""))
	return must(d.Commit(a.now)).Batch.Ops[0].Op.Body
}

func (a *act) draft(action string) op.Draft {
	db := a.ops[0].Op().ID
	var heads []op.ID
	log := a.saved(a.by).Log
	for _, p := range log.Heads() {
		heads = append(heads, log.ID(p))
	}
	return op.Draft{DB: db, Seq: 1, Parents: heads, Time: a.clock(a.by).UnixMilli(), Body: a.bodyOf(action)}
}

func (a *act) forge(args []string) []string {
	d := a.draft(args[0])
	d.Uses = a.grantsOf(a.by)
	if len(d.Uses) == 0 {
		d.Uses = []op.GrantRef{{Op: d.DB}}
	}
	for place, o := range a.ops {
		if o := o.Op(); a.by.heard[place] && o.Author == a.by.signer.Key() {
			d.Seq, d.Prev = o.Seq+1, o.ID
		}
	}
	return a.submit(must(ledgertest.Sign(a.by.signer, d)))
}

func (a *act) propose(args []string) []string {
	oneTime := signerOf(fmt.Sprint("proposal at ", a.now))
	v := must(a.saved(a.by).Author.Propose(oneTime, a.now.UnixMilli(), a.bodyOf(args[0])))
	for _, name := range strings.Fields(args[1]) {
		v = must(a.person(name).signer.Cosign(v))
	}
	return a.submit(v)
}

// submit offers an operation as a peer would. The model must refuse what the ledger does.
func (a *act) submit(v op.Verified) []string {
	err := a.saved(a.by).offer(v)
	if err != nil && a.history.Add(v.Op()) == nil {
		panic(fmt.Errorf("the model accepts it, and the ledger says: %w", err))
	}
	return a.finish(err)
}
