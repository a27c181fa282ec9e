package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// WritesNames reports whether an action writes rows of the table of names. Before it
// is staged, the tables must then show the whole log.
func (a *Action) WritesNames() bool {
	return a.Rename != nil || a.Move != nil || slices.ContainsFunc(a.Grants, func(g apitype.Grant) bool { return g.Name != "" })
}

// CheckName refuses what an honest device should not write as a name.
func CheckName(name string) error {
	if name == "" || len(name) > limit.NameBytes || !utf8.ValidString(name) || name != strings.TrimSpace(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%w: a name is one line of 1 to %d bytes, with no space at either end, and %.140q is not", ErrBadRequest, limit.NameBytes, name)
	}
	return nil
}

// namings collects changes to the table of names, one for each row.
type namings struct {
	rows op.Rows
	seen map[namedGrant]bool
}

type namedGrant struct {
	key op.Key
	schema.Held
	partition string
}

// add takes isAsked to say that someone other than this device chose the name.
func (n *namings) add(key op.Key, grant schema.Held, partition, name string, isAsked bool) {
	if n.seen == nil {
		n.seen = map[namedGrant]bool{}
	}
	if row := (namedGrant{key, grant, partition}); !n.seen[row] {
		n.seen[row] = true
		n.rows = append(n.rows, schema.Naming(key, grant, partition, name, isAsked))
	}
}

func (r *Replica) planRename(to apitype.Rename) (plan, error) {
	if err := CheckName(to.Name); err != nil {
		return plan{}, err
	}
	catalog, self := r.Ledger.Catalog(), r.Signer.Key()
	var own []schema.Held
	var theirs []namedGrant
	founders, _ := r.Ledger.Founders()
	founder := schema.Held{Role: schema.Founder, Scope: schema.EveryScope}
	if slices.Contains(founders, self) {
		own = append(own, founder)
	}
	if slices.Contains(founders, to.Key) {
		theirs = append(theirs, namedGrant{to.Key, founder, schema.Root})
	}
	for g := range r.Ledger.View().Grants() {
		if g.Key != self && g.Key != to.Key {
			continue
		}
		role, _ := catalog.Role(g.Role)
		if g.Key == self && g.Status == authority.Live {
			own = append(own, schema.Held{Role: role, Scope: g.Scope})
		}
		if g.Key == to.Key {
			theirs = append(theirs, namedGrant{to.Key, schema.Held{Role: role, Scope: g.Scope}, r.Ledger.View().PartitionOfName(g)})
		}
	}
	if len(theirs) == 0 {
		return plan{}, fmt.Errorf("%w: the device %s has no grant, and a name belongs to one", ErrNotFound, to.Key.Short())
	}
	var names namings
	for _, grant := range theirs {
		naming := schema.Naming(to.Key, grant.Held, grant.partition, to.Name, false)
		if len(names.rows) < limit.Grants && catalog.Allows(&naming, self, own) == nil {
			names.add(to.Key, grant.Held, grant.partition, to.Name, false)
		}
	}
	if len(names.rows) == 0 {
		return plan{}, fmt.Errorf("%w: only a device that outranks %s may name it", schema.ErrForbidden, to.Key.Short())
	}
	return plan{names: names.rows}, nil
}

// stampNames makes each naming follow the earlier ones of its row.
func (r *Replica) stampNames(now time.Time, names op.Rows) (op.Rows, error) {
	if len(names) == 0 {
		return nil, nil
	}
	r.tables.Forget()
	// Nothing refers to a name, so its row need not start afresh.
	edits := mapped(names, func(c op.Change) merge.Edit { return merge.Edit{Change: c, Prior: merge.Displaced} })
	stamped, err := r.tables.Stamp(tables.Transaction{
		Catalog: r.Ledger.Catalog(), Edits: edits, Basis: r.Log.Len(), TimeMs: millis(now),
	})
	return stamped.Rows, err
}

// namesSQL picks for each key the name of a founder, or else that of one of its grants, live ones
// first. It keeps to the scope of the first grant to have arrived, and prefers the highest role. So
// nobody can change what a device is called by granting it a role elsewhere, or a lesser one.
const namesSQL = `SELECT value, coalesce(
	(SELECT name FROM tidewatch_names WHERE key = value AND role = ?2),
	(SELECT name FROM (
		SELECT g.*, (SELECT name FROM tidewatch_names n WHERE (n.key, n.role, n.scope) = (g.key, g.role_id, g.scope) ORDER BY partition) AS name,
			first_value(scope) OVER (ORDER BY status <> 'live', local) AS home
		FROM tidewatch_issued g WHERE key = value)
		WHERE name IS NOT NULL AND scope IN (home, '*') ORDER BY status <> 'live', instr(?3, json_quote(role)), local))
	FROM (SELECT value FROM json_each(?1))`

// Names says what each of some devices is called, if it has a name.
func (s *Snapshot) Names(ctx context.Context, keys []op.Key) (map[op.Key]string, error) {
	names := map[op.Key]string{}
	if len(keys) == 0 || s.view.Catalog == nil {
		return names, nil
	}
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), op.Key.Compare))
	list, _ := json.Marshal(keys)
	ranks, _ := json.Marshal(mapped(s.view.Catalog.Roles, func(r *schema.Role) string { return r.Name }))
	params := []op.Value{op.Text(string(list)), op.Blob(schema.Founder[:]), op.Text(string(ranks))}
	result, _, err := s.Query(ctx, sandbox.Statement{SQL: namesSQL, Params: params})
	for _, row := range result.Rows {
		if key, err := op.ParseKey(row[0].Text()); err == nil && row[1].Text() != "" {
			names[key] = row[1].Text()
		}
	}
	return names, err
}

// namesakes is the most that Named lists.
const namesakes = 50

const namedSQL = `SELECT n.key, n.role, n.scope, n.partition, n.name, g.role, iif(max(g.status = 'live'), 'live', max(g.status)) AS best, n.asked
	FROM tidewatch_names n JOIN tidewatch_issued g ON (g.key, g.role_id, g.scope) = (n.key, n.role, n.scope)
	WHERE n.name = ?1 COLLATE NOCASE OR substr(n.name, 1, length(?1) + 1) = ?1 || ' ' COLLATE NOCASE
	GROUP BY 1, 2, 3, 4 ORDER BY best <> 'live', n.name, n.key LIMIT ?2`

// Named lists the grants whose holders have a name, or have it as their first name.
// ASCII case does not count. S must come from Flush.
func (s *Snapshot) Named(ctx context.Context, name string) ([]apitype.Namesake, error) {
	result, _, err := s.Query(ctx, sandbox.Statement{SQL: namedSQL, Params: []op.Value{op.Text(name), op.Int(namesakes)}})
	if err != nil {
		return nil, err
	}
	found := []apitype.Namesake{}
	for _, row := range result.Rows {
		writes, err := s.History(ctx, s.view.Catalog.Names.Name, row[:4])
		if err != nil {
			return nil, err
		}
		n := apitype.Namesake{Name: row[4].Text(), Role: row[5].Text(), Scope: row[2].Text(), Status: row[6].Text(), Asked: row[7].Int() != 0}
		n.Key, _ = op.ParseKey(row[0].Text())
		if i := slices.IndexFunc(writes, func(w apitype.RowWrite) bool { return len(w.Sets) > 0 && w.Sets[0].Won }); i >= 0 {
			n.NamedBy = writes[i].Author
		}
		found = append(found, n)
	}
	return found, nil
}
