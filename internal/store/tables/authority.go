package tables

import (
	"encoding/json"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// These tables hold nothing local, such as a position, so that replicas with the
// same operations show the same. Times are Unix milliseconds by the author's
// clock. The founders' own grant is in the genesis, and is not listed. Apps read
// tidewatch_grants, which joins each grant to its holder's name.
const createAuthority = `
	CREATE TABLE tidewatch_issued (
		id TEXT PRIMARY KEY, op TEXT, key TEXT, role TEXT, scope TEXT, granted_by TEXT, time INTEGER, status TEXT,
		role_id BLOB
	) WITHOUT ROWID;
	CREATE INDEX _tw_issued_by_key ON tidewatch_issued (key);
	CREATE VIEW tidewatch_grants AS SELECT id, op, key, role, scope, granted_by, time, status,
		(SELECT name FROM tidewatch_names n WHERE (n.key, n.role, n.scope) = (g.key, g.role_id, g.scope) ORDER BY partition) AS name
		FROM tidewatch_issued g;
	CREATE TABLE tidewatch_revocations (
		op TEXT, grant_id TEXT, key TEXT, role TEXT, scope TEXT, revoked_by TEXT, time INTEGER, keep_through TEXT, status TEXT,
		PRIMARY KEY (op, grant_id)
	) WITHOUT ROWID;
	CREATE TABLE tidewatch_forks (key TEXT PRIMARY KEY, branches INTEGER) WITHOUT ROWID;`

// A row that is already right is left alone, so that a restart dirties no pages.
const (
	ifChanged = ` ON CONFLICT DO UPDATE SET role = excluded.role, status = excluded.status
		WHERE (role, status) <> (excluded.role, excluded.status)`

	putGrant         literal = `INSERT INTO tidewatch_issued VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)` + ifChanged
	putRevocation    literal = `INSERT INTO tidewatch_revocations VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)` + ifChanged
	putFork          literal = `INSERT OR REPLACE INTO tidewatch_forks VALUES (?, ?)`
	deleteGrant      literal = `DELETE FROM tidewatch_issued WHERE id = ?`
	deleteRevocation literal = `DELETE FROM tidewatch_revocations WHERE op = ?`
	deleteFork       literal = `DELETE FROM tidewatch_forks WHERE key = ?`
	countAuthority   literal = `SELECT (SELECT count(*) FROM tidewatch_issued) + (SELECT count(*) FROM tidewatch_revocations)`
)

// showAuthority brings the tidewatch_ tables from one view to another. If since
// is the zero View, they may hold anything.
func showAuthority(d *db, since, v ledger.View) {
	if since.Catalog == nil {
		d.script(`DELETE FROM tidewatch_forks`)
	}
	showForks(d, since.Forks(), v.Forks())
	if since.Catalog != nil && v.Catalog != nil && sameRoleNames(since.Catalog, v.Catalog) {
		grants, revocations := v.Changes(since)
		for _, g := range grants {
			showGrant(d, v.Catalog, g)
		}
		for _, r := range revocations {
			showRevocation(d, r)
		}
		return
	}
	wanted, stored := showEveryGrant(d, v), 0
	d.each(countAuthority, func(s *sqlite3.Stmt) { stored = s.ColumnInt(0) })
	if stored != wanted { // the log has lost its end since the checkpoint
		d.script(`DELETE FROM tidewatch_issued; DELETE FROM tidewatch_revocations`)
		showEveryGrant(d, v)
	}
}

// sameRoleNames reports whether after calls each of before's roles what before does. A
// concurrent schema change may take a role's name.
func sameRoleNames(before, after *schema.Catalog) bool {
	return before == after || !slices.ContainsFunc(before.Roles, func(r *schema.Role) bool { return after.RoleName(r.ID) != r.Name })
}

func showEveryGrant(d *db, v ledger.View) (rows int) {
	for g := range v.Grants() {
		rows += showGrant(d, v.Catalog, g)
	}
	for r := range v.Revocations() {
		rows += showRevocation(d, r)
	}
	return rows
}

func hexOf[T op.ID | op.Key](x T) op.Value { return op.Text(op.ID(x).String()) }

func showGrant(d *db, c *schema.Catalog, g ledger.Grant) (rows int) {
	if g.Number == 0 || g.Status == authority.Absent {
		d.exec(deleteGrant, hexOf(g.Ref.ID()))
		return 0
	}
	role, _ := c.Role(g.Role)
	d.exec(putGrant, hexOf(g.Ref.ID()), hexOf(g.Ref.Op), hexOf(g.Key), op.Text(g.Role), op.Text(g.Scope),
		hexOf(g.Granter), op.Int(g.Time), op.Text(string(g.Status)), op.Blob(role[:]))
	return 1
}

// repeatedCut is the longest cut that is stored with each of a revocation's grants. A
// longer one goes with the first alone, or one operation could make 270 MB of rows.
const repeatedCut = 4

func showRevocation(d *db, r ledger.Revocation) (rows int) {
	if r.Status == authority.Absent {
		d.exec(deleteRevocation, hexOf(r.Op))
		return 0
	}
	cut, err := json.Marshal(append([]op.ID{}, r.Cut...))
	d.ok(err)
	kept := op.Text(string(cut))
	for _, g := range r.Grants {
		d.exec(putRevocation, hexOf(r.Op), hexOf(g.Ref.ID()), hexOf(g.Key), op.Text(g.Role), op.Text(g.Scope),
			hexOf(r.Author), op.Int(r.Time), kept, op.Text(string(r.Status)))
		if len(r.Cut) > repeatedCut {
			kept = op.Value{}
		}
	}
	return len(r.Grants)
}

func showForks(d *db, before, after []ledger.Fork) {
	if slices.Equal(before, after) {
		return
	}
	was := make(map[op.Key]int, len(before))
	for _, f := range before {
		was[f.Key] = f.Branches
	}
	for _, f := range after {
		if was[f.Key] != f.Branches {
			d.exec(putFork, hexOf(f.Key), op.Int(int64(f.Branches)))
		}
		delete(was, f.Key)
	}
	for _, f := range before {
		if _, gone := was[f.Key]; gone {
			d.exec(deleteFork, hexOf(f.Key))
		}
	}
}
