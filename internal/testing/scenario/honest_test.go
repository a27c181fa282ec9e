package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// The model says what operations mean, and not which ones an honest device should
// write. So once a random history is in, its replica makes a few writes of its
// own, and each must have the effect that its author asked for.

// writeRow has the device write one row by SQL, with its clock at 0. Whatever
// times and verdicts the row has seen, it must then show what was written.
func (d *delivery) writeRow() {
	me := d.g.actors[slices.IndexFunc(d.g.actors, func(a *actor) bool { return a.Signer == d.Signer })]
	before := d.given.Current()
	if len(before.Catalog.Tables) == 0 {
		return
	}
	c := (&turn{generator: d.g, actor: me, catalog: before.Catalog}).change()
	table := before.Catalog.Tables[c.Table]
	group := must(d.NewGroup(d.shown))
	result, err := group.Stage(d.t.Context(), time.UnixMilli(0), []sandbox.Statement{statementOf(table, c)}, "")
	group.Close()
	if errors.Is(err, schema.ErrForbidden) || errors.Is(err, schema.ErrConstraint) || err == nil && result.Op == nil {
		return
	}
	check(err)
	if c.Key[0].Type() == op.TypeNull { // Only an insert gets this far, and it has generated its key.
		c.Key[0] = op.Int(*result.Results[0].LastInsertID)
	}
	want := expectedRow(table, c, findRow(before.Tables[table.Number].Rows, table, c.Key))
	got := findRow(d.commitOwn().Tables[table.Number].Rows, table, c.Key)
	if !slices.Equal(got, want) {
		panic(fmt.Sprintf("after %+v the row is %v, not %v", statementOf(table, c), got, want))
	}
	d.reached.add("an honest " + c.Verb.String())
}

func (d *delivery) commitOwn() *model.View {
	saved := must(d.Commit(time.Time{}))
	for _, applied := range saved.Batch.Ops {
		check(d.given.Add(applied.Op))
	}
	d.show(saved)
	return d.referee.current(d.device, &d.given)
}

func statementOf(t *schema.Table, c op.Change) (st sandbox.Statement) {
	var names, marks, sets, where []string
	bind := func(column int, v op.Value) (name, mark string) {
		st.Params = append(st.Params, v)
		name, mark = sandbox.Quote(t.Columns[column].Name), fmt.Sprint("?", len(st.Params))
		names, marks = append(names, name), append(marks, mark)
		return name, mark
	}
	for i, column := range t.Key {
		name, mark := bind(column, c.Key[i])
		where = append(where, name+" = "+mark+" COLLATE BINARY")
	}
	for _, s := range c.Sets {
		name, mark := bind(s.Column, s.Value)
		if s.Add {
			mark = name + " + " + mark
		} else if c.Verb == op.Update && t.Columns[s.Column].Counter {
			mark = "recount(" + mark + ")"
		}
		sets = append(sets, name+" = "+mark)
	}
	st.SQL = fmt.Sprintf([]string{
		op.Insert: "INSERT INTO %[1]s (%[2]s) VALUES (%[3]s)",
		op.Update: "UPDATE %[1]s SET %[4]s WHERE %[5]s",
		op.Delete: "DELETE FROM %[1]s WHERE %[5]s",
	}[c.Verb], sandbox.Quote(t.Name), strings.Join(names, ", "), strings.Join(marks, ", "), strings.Join(sets, ", "), strings.Join(where, " AND "))
	return st
}

func findRow(rows [][]op.Value, t *schema.Table, key []op.Value) []op.Value {
	for _, row := range rows {
		if slices.EqualFunc(t.Key, key, func(column int, v op.Value) bool { return row[column] == v }) {
			return row
		}
	}
	return nil
}

// expectedRow is what any SQL database would make of the row.
func expectedRow(t *schema.Table, c op.Change, old []op.Value) []op.Value {
	if c.Verb == op.Delete {
		return nil
	}
	row := make([]op.Value, len(t.Columns))
	copy(row, old)
	for i, column := range t.Key {
		row[column] = c.Key[i]
	}
	for _, s := range c.Sets {
		if s.Add {
			s.Value = op.Int(row[s.Column].Int() + s.Value.Int())
		}
		row[s.Column] = s.Value
	}
	return row
}

// revokeSomeone revokes a key. If a keep-all cut is refused, it leaves the key's cancelled work out, and then names it.
func (d *delivery) revokeSomeone() {
	key := pick(d.rng, d.g.actors...).Key()
	isThief := d.rng.IntN(2) == 0
	if isRefused := d.revoke(apitype.Revocation{Key: key, KeepNone: isThief, KeepAll: !isThief}); isRefused {
		if d.revoke(apitype.Revocation{Key: key, KeepLive: true}) || d.revoke(apitype.Revocation{Key: key, KeepCancelled: true}) {
			panic("a cut that says what to do with cancelled work was refused")
		}
	}
}

// revoke holds a dry run to what the revocation then does. It reports whether that was refused for its key's cancelled work.
func (d *delivery) revoke(revocation apitype.Revocation) (isRefused bool) {
	action := replica.Action{Revoke: &revocation}
	before, wasBarred := d.given.Current(), d.Ledger.View().Barred()
	effect, err := d.DryRun(time.Time{}, action)
	if errors.Is(err, schema.ErrConstraint) && strings.Contains(err.Error(), "keep_live") {
		return true
	}
	if errors.Is(err, schema.ErrForbidden) && strings.Contains(err.Error(), "that has not reached this device") {
		revocation.Partial = true // Some of the history's marks never come.
		return d.revoke(revocation)
	}
	if err == nil {
		revocation.CancelBystanders = len(effect.Cut.Bystanders) > 0
		_, err = d.StageAction(time.Time{}, action)
	}
	if errors.Is(err, schema.ErrForbidden) || errors.Is(err, replica.ErrNotFound) {
		return false
	}
	check(err)
	after := d.commitOwn()
	for id := range after.Cancelled {
		p := d.Log.Find(id)
		isAbandoned := wasBarred.Has(p) && !d.Ledger.View().Barred().Has(p)
		if (before.Live[id] || isAbandoned) != slices.Contains(effect.CancelledOps, id) {
			panic(fmt.Sprintf("the dry run was wrong about cancelling %s", id.Short()))
		}
	}
	for id := range after.Live {
		if before.Cancelled[id] != slices.Contains(effect.RevivedOps, id) || slices.Contains(effect.CancelledOps, id) {
			panic(fmt.Sprintf("the dry run was wrong about %s, which is live", id.Short()))
		}
	}
	if !action.Revoke.KeepNone && effect.Cancelled > 0 {
		panic("a revocation that keeps what is visible cancelled some of it")
	}
	d.reached.when(effect.Cancelled > 0, "a dry run")
	return false
}
