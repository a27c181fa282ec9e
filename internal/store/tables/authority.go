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

// These tables show nothing local, such as a position, and nothing that is cancelled, so
// that replicas with the same history show the same. Times are Unix milliseconds by the author's
// clock. The founders' own grant is in the genesis, and is not listed. Apps read
// tidewatch_grants, which joins each grant to its holder's name and to its spending. That
// changes with every write, so it is not stored: a function asks the ledger.
const createAuthority = `
	CREATE TABLE tidewatch_issued (
		id TEXT PRIMARY KEY, op TEXT, key TEXT, role TEXT, scope TEXT, granted_by TEXT, time INTEGER, status TEXT,
		role_id BLOB, partition TEXT, allowance INTEGER, local INTEGER
	) WITHOUT ROWID;
	CREATE INDEX _tw_issued_by_key ON tidewatch_issued (key);
	CREATE VIEW tidewatch_grants AS SELECT id, op, key, role, scope, granted_by, time, status,
		(SELECT name FROM tidewatch_names n WHERE (n.key, n.role, n.scope) = (g.key, g.role_id, g.scope) ORDER BY n.partition) AS name,
		allowance, tidewatch_spent(local) AS spent
		FROM tidewatch_issued g;
	CREATE TABLE tidewatch_revocations (
		op TEXT, grant_id TEXT, key TEXT, role TEXT, scope TEXT, revoked_by TEXT, time INTEGER, keep_through TEXT, status TEXT,
		PRIMARY KEY (op, grant_id)
	) WITHOUT ROWID;
	CREATE TABLE tidewatch_forks (
		key TEXT, branches INTEGER, suspended INTEGER, partition TEXT, PRIMARY KEY (key, partition)
	) WITHOUT ROWID;`

// A row that is already right is left alone, so that a restart dirties no pages.
const (
	ifChanged = ` ON CONFLICT DO UPDATE SET role = excluded.role, status = excluded.status
		WHERE (role, status) <> (excluded.role, excluded.status)`
	ifGrantChanged = ` ON CONFLICT DO UPDATE
		SET role = excluded.role, status = excluded.status, allowance = excluded.allowance, local = excluded.local
		WHERE (role, status, allowance, local) IS NOT (excluded.role, excluded.status, excluded.allowance, excluded.local)`

	putGrant         literal = `INSERT INTO tidewatch_issued VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)` + ifGrantChanged
	putRevocation    literal = `INSERT INTO tidewatch_revocations VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)` + ifChanged
	putFork          literal = `INSERT OR REPLACE INTO tidewatch_forks VALUES (?, ?, ?, ?)`
	deleteGrant      literal = `DELETE FROM tidewatch_issued WHERE id = ?`
	deleteRevocation literal = `DELETE FROM tidewatch_revocations WHERE op = ?`
	deleteFork       literal = `DELETE FROM tidewatch_forks WHERE key = ? AND partition = ?`
	countAuthority   literal = `SELECT (SELECT count(*) FROM tidewatch_issued) + (SELECT count(*) FROM tidewatch_revocations)`
)

// showAuthority brings the tidewatch_ tables from one view to another. If since
// is the zero View, they may hold anything.
func showAuthority(d *db, since, v ledger.View) {
	if since.Catalog == nil {
		d.script(`DELETE FROM tidewatch_forks`)
	}
	for fork := range v.ChangedForks(since) {
		showFork(d, fork)
	}
	if since.Catalog != nil && v.Catalog != nil && sameRoles(since.Catalog, v.Catalog) {
		for g := range v.ChangedGrants(since) {
			showGrant(d, v.Catalog, g)
		}
		for r := range v.ChangedRevocations(since) {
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

// sameRoles reports whether each of before's roles has the same name and allowance in after.
// A concurrent schema change may take a role's name.
func sameRoles(before, after *schema.Catalog) bool {
	return before == after || !slices.ContainsFunc(before.Roles, func(r *schema.Role) bool {
		return after.RoleName(r.ID) != r.Name || after.Allowance(r.ID, schema.AnyGroup) != before.Allowance(r.ID, schema.AnyGroup)
	})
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
	if g.Local == authority.Founders || !g.Status.IsListed() {
		d.exec(deleteGrant, hexOf(g.Ref.ID()))
		return 0
	}
	role, _ := c.Role(g.Role)
	var allowance op.Value
	if g.Allowance != schema.Unlimited {
		allowance = op.Int(int64(g.Allowance))
	}
	d.exec(putGrant, hexOf(g.Ref.ID()), hexOf(g.Ref.Op), hexOf(g.Key), op.Text(g.Role), op.Text(g.Scope),
		hexOf(g.Granter), op.Int(g.Time), op.Text(string(g.Status)), op.Blob(role[:]),
		op.Text(g.Partition), allowance, op.Int(int64(g.Local)))
	return 1
}

// repeatedCut is the longest cut that is stored with each of a revocation's grants. A
// longer one goes with the first alone, or one operation could make 270 MB of rows.
const repeatedCut = 4

func showRevocation(d *db, r ledger.Revocation) (rows int) {
	if !r.Status.IsListed() {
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

func showFork(d *db, f ledger.Fork) {
	if f.Branches == 0 {
		d.exec(deleteFork, hexOf(f.Key), op.Text(f.Partition))
		return
	}
	var suspended int64
	if f.Suspended {
		suspended = 1
	}
	d.exec(putFork, hexOf(f.Key), op.Int(int64(f.Branches)), op.Int(suspended), op.Text(f.Partition))
}
