package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// partialExports brings a stopped replica and a running one level by partial exports alone. They hold
// different branches of several keys, so that a seq does not tell what the other has.
func (t *scenario) partialExports() error {
	return t.repeat(t.Size.Rounds, func(round int) error {
		away := t.anyone()
		home := t.other(away)
		if err := t.renewKeyIfForked(t.ctx, away); err != nil {
			return err
		}
		trunks, here, there := t.branches()
		if err := cmp.Or(home.Import(t.ctx, trunks...), t.reaches(trunks[len(trunks)-1].ID(), away), t.backUpOne(t.ctx, away), t.synced(away)); err != nil {
			return err
		}
		pause(t.ctx, t.Hold)
		away.Record.Add(record.Event{Kind: record.Valid, Kept: record.Shorts(there)})
		if err := cmp.Or(t.restore(away, true), t.importOffline(away, there), home.Import(t.ctx, here...)); err != nil {
			return err
		}
		id := t.unique()
		written, err := away.WriteOffline(id, fmt.Sprintf("INSERT INTO diary VALUES ('%s', '%s', 'away')", app.Org(away.Index), id))
		if err != nil {
			return err
		}
		wanted := []wire.ID{written}
		for _, op := range there {
			wanted = append(wanted, op.ID())
		}
		// The second way is the easier, as the exporter then has both branches.
		ways := []func() error{
			func() error { return t.carryTo(away, home, round%4 >= 2) },
			func() error { return t.carryFrom(away, home, wanted) },
		}
		for i := range ways {
			away.Record.Judge(record.Exports, ways[(round+i)%2]())
		}
		return errors.Join(away.Start(t.ctx), t.synced(away))
	})
}

// branches forks some new keys, with the first branch shorter than the second, as long, and longer.
func (t *scenario) branches() (trunks, first, second []*wire.Op) {
	authors, enrolment := t.volunteers(9)
	trunks = []*wire.Op{enrolment}
	for i, author := range authors {
		grow := func(ops []*wire.Op, a *app.Author, n int) []*wire.Op {
			for range n {
				ops = append(ops, a.Rows(app.Entry(app.Org(i), t.unique(), "carried")))
			}
			return ops
		}
		trunks = grow(trunks, &author, i/3)
		twin := author
		first = grow(first, &author, 2)
		second = grow(second, &twin, 1+i%3)
	}
	// Whoever shows this shows all the trunks.
	last := &wire.Op{Kind: wire.Merge}
	for _, op := range trunks {
		last.Parents = append(last.Parents, op.ID())
	}
	return append(trunks, t.world.ByFounders(last, t.newKey())), first, second
}

// volunteers has the founders enrol some keys, by an operation that needs only the genesis. The i-th is of app.Org(i).
func (t *scenario) volunteers(n int) (authors []app.Author, enrolment *wire.Op) {
	enrolment = &wire.Op{Kind: wire.Grants}
	for i := range n {
		authors = append(authors, app.Author{World: t.world, Key: t.newKey()})
		enrolment.Grants = append(enrolment.Grants, wire.Grant{Key: authors[i].Key.ID(), Role: "volunteer", Scope: app.Org(i)})
	}
	id := t.world.ByFounders(enrolment, t.newKey()).ID()
	for i := range authors {
		authors[i].Grant = wire.Ref{Op: id, Place: uint64(i)}
	}
	return authors, enrolment
}

func (t *scenario) tempFile() string { return filepath.Join(t.data, t.unique()) }

func (t *scenario) importOffline(a *agent.Agent, ops []*wire.Op) error {
	var encoded [][]byte
	for _, op := range ops {
		encoded = append(encoded, op.Bytes())
	}
	file := t.tempFile()
	return cmp.Or(os.WriteFile(file, wire.Export(t.world.DB, encoded...), 0o600), a.Folder.Run("import", file))
}

// carryTo gives a stopped replica what a running one exports, going by its tips or by its heads.
func (t *scenario) carryTo(away, home *agent.Agent, byHeads bool) error {
	heads := home.Heads(t.ctx)
	holdings, err := away.Folder.Output("holdings")
	if byHeads {
		var status replica.Status
		holdings, err = away.Folder.Output("status", "--json")
		err = cmp.Or(err, json.Unmarshal(holdings, &status))
		holdings, _ = json.Marshal(map[string]any{"heads": status.Heads})
	}
	if err != nil {
		return err
	}
	ops, err := home.Export(t.ctx, away, holdings)
	if err != nil {
		return err
	}
	if err := t.importOffline(away, ops); err != nil {
		return err
	}
	held, err := away.Holdings()
	return cmp.Or(err, includes(held, heads))
}

// carryFrom gives a running replica what a stopped one exports, which has to include some operations.
func (t *scenario) carryFrom(away, home *agent.Agent, wanted []wire.ID) error {
	except := t.tempFile()
	file := t.tempFile()
	holdings, err := home.Process().API.Fetch(t.ctx, "GET /v1/holdings", nil)
	if err := cmp.Or(err, os.WriteFile(except, holdings, 0o600), away.Folder.Run("export", file, "--except", except, "--for", home.Key().ID().String())); err != nil {
		return err
	}
	data, err := os.ReadFile(file)
	if err == nil {
		_, err = home.Process().API.Fetch(t.ctx, "POST /v1/import", data)
	}
	if err != nil {
		return err
	}
	held, err := home.Export(t.ctx, nil, nil)
	return cmp.Or(err, includes(held, wanted))
}

func includes(held []*wire.Op, wanted []wire.ID) error {
	lacking := slices.Clone(wanted)
	for _, op := range held {
		id := op.ID()
		lacking = slices.DeleteFunc(lacking, func(w wire.ID) bool { return w == id })
	}
	if len(lacking) > 0 {
		return fmt.Errorf("after a partial export was imported, %d of the exporter's operations are lacking, such as %.12s", len(lacking), lacking[0])
	}
	return nil
}
