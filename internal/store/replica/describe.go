package replica

import (
	"cmp"
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An Entry is one line of the history.
type Entry struct {
	Op       op.ID  `json:"op"`
	Author   op.Key `json:"author"`
	Seq      uint32 `json:"seq"`
	Kind     string `json:"kind"`
	Status   Status `json:"status"`
	Position int64  `json:"position"`
	// TimeMs is what the author claims, and may be anything. ReceivedMs is when
	// this replica saved it. Both are Unix milliseconds.
	TimeMs     int64  `json:"time_ms"`
	ReceivedMs int64  `json:"received_ms"`
	Summary    string `json:"summary"`
	// Subject is the device whose grant Summary speaks of, by its short key, or zero.
	Subject op.Key `json:"-"`
}

// An Info is an operation, and where it stands on this replica.
type Info struct {
	Entry
	Parents []op.ID  `json:"parents"`
	Reason  string   `json:"reason"`   // why it is cancelled, or why a revocation does not stand
	AckedBy []op.Key `json:"acked_by"` // the direct peers that say that they have saved it
}

// An Explanation is an operation, what it did, and by whose authority.
type Explanation struct {
	Info
	Content
	// Chains has, for each grant that it uses, that grant, the one that it was
	// made under, and so on up to the founders'.
	Chains [][]GrantState `json:"chains"`
	// By is the revocation, withdrawal or schema change that Reason speaks of.
	By *op.ID `json:"by,omitempty"`
}

// Content is an operation's body, with names in place of numbers.
type Content struct {
	Changes   []RowChange `json:"changes,omitempty"`
	Grants    []Grant     `json:"grants,omitempty"`
	Revokes   []op.ID     `json:"revokes,omitempty"` // the grants' ids
	Cut       []op.ID     `json:"cut,omitempty"`
	Marks     []Mark      `json:"marks,omitempty"`
	Spares    []op.ID     `json:"spares,omitempty"`
	Withdraws *op.ID      `json:"withdraws,omitempty"`
	Schema    string      `json:"schema,omitempty"`
	Founders  []op.Key    `json:"founders,omitempty"`
	Threshold int         `json:"threshold,omitempty"`
}

// A Mark names an operation in a group, which a revocation or a schema change spares with all
// before it. No such operation need exist. Until it comes, a revocation spares all of its
// author's there up to Seq, and a schema change does nothing in that group.
type Mark struct {
	Group  string `json:"group"`
	Author op.Key `json:"author"`
	Seq    uint32 `json:"seq"`
	Op     op.ID  `json:"op"`
}

// A RowChange is what an operation did to one row.
type RowChange struct {
	Table string     `json:"table"`
	Verb  string     `json:"verb"`
	Row   []op.Value `json:"row"` // the primary key
	Sets  []Set      `json:"sets"`
	// Marker says that the change writes nothing: it is a copy of the one that its operation settles.
	Marker bool `json:"marker,omitempty"`
}

// A Set is what a change did to one column.
type Set struct {
	Column string   `json:"column"`
	Value  op.Value `json:"value"`
	Add    bool     `json:"add,omitempty"` // Value was added to a counter
}

// contentOf needs a catalog only for row changes.
func contentOf(body op.Body, catalog *schema.Catalog) (c Content) {
	for _, m := range op.MarksOf(body) {
		c.Marks = append(c.Marks, Mark{m.Partition, m.Author, m.Seq, m.ID})
	}
	if rows := op.RowsOf(body); len(rows) > 0 {
		c.Changes = mapped(rows, func(change op.Change) RowChange {
			t := catalog.TableByNumber(change.Table)
			sets := mapped(change.Sets, func(s op.Set) Set { return Set{t.Columns[s.Column].Name, s.Value, s.Add} })
			return RowChange{t.Name, change.Verb.String(), change.Key, sets, change.Settles != 0}
		})
	}
	switch body := body.(type) {
	case op.Grants:
		c.Grants = mapped(body, func(g op.Grant) Grant { return Grant{Key: g.Key, Role: g.Role, Scope: g.Scope} })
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
func (c Content) summary(grant Grant) string {
	switch {
	case c.Schema != "" && len(c.Changes) > 0:
		return "change the schema, and " + Content{Changes: c.Changes}.summary(grant)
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
		return fmt.Sprintf("grant %q in %q to %s%s", grant.Role, grant.Scope, grant.Key.Short(), andMore(len(c.Grants)))
	case len(c.Revokes) > 0:
		return fmt.Sprintf("revoke grant of %q in %q to %s%s", grant.Role, grant.Scope, grant.Key.Short(), andMore(len(c.Revokes)))
	case c.Withdraws != nil:
		return "withdraw revocation " + c.Withdraws.Short()
	case len(c.Founders) > 0:
		return "found the database"
	case strings.HasPrefix(c.Schema, "FOUNDERS\n"):
		return "change the founders"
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
func (s *Snapshot) describe(p Pos) (e Explanation, err error) {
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
	e.Entry = Entry{
		Op: o.ID, Author: o.Author, Seq: o.Seq, Kind: o.Body.Kind().String(), Status: s.Status(p), Position: int64(p),
		TimeMs: o.Time, ReceivedMs: record.Received, Summary: e.summary(grant), Subject: grant.Key,
	}
	return e, nil
}

// firstGrant is the first grant that the operation at p makes or ends, or zero.
func (s *Snapshot) firstGrant(p Pos, c Content) Grant {
	switch {
	case len(c.Grants) > 0:
		return c.Grants[0]
	case len(c.Revokes) > 0:
		g, _ := s.view.FirstRevoked(p)
		return Grant{Key: g.Key, Role: g.Role, Scope: g.Scope}
	}
	return Grant{}
}

// Explain describes the saved operation at p, as of the last Commit. It leaves
// AckedBy to the caller.
func (r *Replica) Explain(p Pos) (Explanation, error) {
	saved := &Snapshot{view: r.Ledger.View(), log: r.Log.Snapshot()}
	e, err := saved.describe(p)
	why := r.Ledger.Roster().Explain(p)
	e.Reason = why.Reason
	e.Chains = mapped(why.Chains, func(chain []ledger.Grant) []GrantState { return mapped(chain, grantState) })
	if why.By != (op.ID{}) {
		e.By = &why.By
	}
	return e, cmp.Or(err, r.Log.Err())
}
