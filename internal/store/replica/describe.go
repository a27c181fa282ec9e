package replica

import (
	"cmp"
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// contentOf needs a catalog only for row changes.
func contentOf(body op.Body, catalog *schema.Catalog) (c apitype.Content) {
	for _, m := range op.MarksOf(body) {
		c.Marks = append(c.Marks, apitype.Mark{Group: m.Partition, Author: m.Author, Seq: m.Seq, Op: m.ID})
	}
	if rows := op.RowsOf(body); len(rows) > 0 {
		c.Changes = mapped(rows, func(change op.Change) apitype.RowChange {
			t := catalog.TableByNumber(change.Table)
			sets := mapped(change.Sets, func(s op.Set) apitype.Set {
				return apitype.Set{Column: t.Columns[s.Column].Name, Value: s.Value, Add: s.Add}
			})
			return apitype.RowChange{Table: t.Name, Verb: change.Verb.String(), Row: change.Key, Sets: sets, Marker: change.Settles != 0}
		})
	}
	switch body := body.(type) {
	case op.Grants:
		c.Grants = mapped(body, func(g op.Grant) apitype.Grant {
			return apitype.Grant{Key: g.Key, Role: g.Role, Scope: g.Scope, Replaces: g.As}
		})
	case op.Revocation:
		c.Revokes, c.Cut = mapped(body.Grants, op.GrantRef.ID), body.Cut
	case op.Withdrawal:
		c.Withdraws = &body.Revocation
	case op.Schema:
		c.Schema, c.Spares = body.Text, body.Spares
	case op.Genesis:
		c.Schema, c.Founders, c.Threshold = body.Schema, body.Founders, body.Threshold
	}
	return c
}

// summary is one short line, with control characters escaped. Of an operation that makes
// or ends grants, it names the first, which the caller gives.
func summary(c apitype.Content, grant apitype.Grant) string {
	rules, isRaise := schema.ParseRaise(c.Schema)
	switch {
	case c.Schema != "" && len(c.Changes) > 0:
		return "change the schema, and " + summary(apitype.Content{Changes: c.Changes}, grant)
	case len(c.Changes) > 0 && c.Changes[0].Table == "tidewatch_names" && len(c.Changes[0].Sets) > 0:
		first := c.Changes[0]
		return fmt.Sprintf("name %.12s %s%s", first.Row[0].Text(), first.Sets[0].Value, andMore(len(c.Changes)))
	case len(c.Changes) > 0:
		first := c.Changes[0]
		key := strings.Join(mapped(first.Row, op.Value.String), ", ")
		if first.Marker {
			return fmt.Sprintf("settle a conflict in %s (%.160s)", first.Table, key)
		}
		return fmt.Sprintf("%s %s (%.160s)%s", first.Verb, first.Table, key, andMore(len(c.Changes)))
	case len(c.Grants) > 0:
		holder := grant.Key.Short()
		if grant.Replaces != (op.Key{}) {
			holder += " in place of " + grant.Replaces.Short()
		}
		return fmt.Sprintf("grant %q in %q to %s%s", grant.Role, grant.Scope, holder, andMore(len(c.Grants)))
	case len(c.Revokes) > 0:
		return fmt.Sprintf("revoke grant of %q in %q to %s%s", grant.Role, grant.Scope, grant.Key.Short(), andMore(len(c.Revokes)))
	case c.Withdraws != nil:
		return "withdraw revocation " + c.Withdraws.Short()
	case len(c.Founders) > 0:
		return "found the database"
	case strings.HasPrefix(c.Schema, "FOUNDERS\n"):
		return "change the founders"
	case isRaise:
		return fmt.Sprint("raise the rules to ", rules)
	case c.Schema != "":
		return "change the schema"
	}
	return "merge"
}

func andMore(n int) string {
	if n == 1 {
		return ""
	}
	return fmt.Sprintf(" and %d more", n-1)
}

// describe reads the operation at p, which s holds.
func (s *Snapshot) describe(p Pos) (e apitype.Explanation, err error) {
	record, err := s.log.Read(p)
	if err != nil {
		return e, err
	}
	o, err := s.log.Assemble(p, record)
	if err != nil {
		return e, err
	}
	var catalog *schema.Catalog
	if o.Body.Kind().MayHaveRows() {
		if catalog, err = s.view.CatalogOf(s.log, p); err != nil {
			return e, err
		}
	}
	e.Content, e.Parents = contentOf(o.Body, catalog), append([]op.ID{}, o.Parents...)
	grant := s.firstGrant(p, e.Content)
	e.Entry = apitype.Entry{
		Op: o.ID, Author: o.Author, Seq: o.Seq, Kind: o.Body.Kind().String(), Status: s.Status(p), Position: int64(p),
		TimeMs: o.Time, ReceivedMs: record.Received, Summary: summary(e.Content, grant), Subject: grant.Key,
	}
	return e, nil
}

// firstGrant is the first grant that the operation at p makes or ends, or zero.
func (s *Snapshot) firstGrant(p Pos, c apitype.Content) apitype.Grant {
	switch {
	case len(c.Grants) > 0:
		return c.Grants[0]
	case len(c.Revokes) > 0:
		g, _ := s.view.FirstRevoked(p)
		return apitype.Grant{Key: g.Key, Role: g.Role, Scope: g.Scope}
	}
	return apitype.Grant{}
}

// Explain describes the saved operation at p, as of the last Commit. It leaves
// AckedBy to the caller.
func (r *Replica) Explain(p Pos) (apitype.Explanation, error) {
	saved := &Snapshot{view: r.Ledger.View(), log: r.Log.Snapshot()}
	e, err := saved.describe(p)
	why := r.Ledger.Roster().Explain(p)
	e.Reason = why.Reason
	e.Chains = mapped(why.Chains, func(chain []ledger.Grant) []apitype.GrantState { return mapped(chain, grantState) })
	if why.By != (op.ID{}) {
		e.By = &why.By
	}
	return e, cmp.Or(err, r.Log.Err())
}
