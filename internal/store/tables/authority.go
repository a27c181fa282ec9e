package tables

import (
	"encoding/json"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Apps read tidewatch_grants, tidewatch_revocations and tidewatch_forks. Those show nothing
// local, such as a position, and nothing that is cancelled, so that replicas with the same
// history show the same. Times are Unix milliseconds by the author's clock. The founders' own
// grant is in the genesis, and is not listed.
//
// One operation can make or revoke thousands of grants, and one revocation can cancel any
// number of operations. So what an operation says is stored once, when it is first needed,
// and a verdict changes only its row in tidewatch_local_acts. Spending changes with every
// write, so it is not stored: a function asks the ledger. Another asks which raises reach a grant.
const createAuthority = `
	CREATE TABLE tidewatch_local_acts (
		pos INTEGER PRIMARY KEY, status TEXT, ends INTEGER, op TEXT, author TEXT, time INTEGER
	);
	CREATE TABLE tidewatch_local_cuts (pos INTEGER PRIMARY KEY, cut TEXT);
	CREATE TABLE tidewatch_local_grants (local INTEGER PRIMARY KEY, pos INTEGER, id TEXT, key TEXT, role_id BLOB, scope TEXT, base INTEGER, heir_of TEXT);
	CREATE UNIQUE INDEX _tw_grants_by_id ON tidewatch_local_grants (id);
	CREATE INDEX _tw_grants_by_key ON tidewatch_local_grants (key);
	CREATE INDEX _tw_grants_by_identity ON tidewatch_local_grants (coalesce(heir_of, key));
	CREATE TABLE tidewatch_local_endings (local INTEGER, pos INTEGER, PRIMARY KEY (local, pos)) WITHOUT ROWID;
	CREATE TABLE tidewatch_local_roles (role_id BLOB PRIMARY KEY, role TEXT, allowance INTEGER) WITHOUT ROWID;

	CREATE VIEW tidewatch_issued AS SELECT id, op, key, role, scope, author AS granted_by, time,
		iif(EXISTS (
			SELECT 1 FROM tidewatch_local_endings e CROSS JOIN tidewatch_local_acts USING (pos) WHERE e.local IN (g.local, g.base) AND ends
		), 'revoked', 'live') AS status,
		role_id, allowance, local, coalesce(heir_of, key) AS acts_as
		FROM tidewatch_local_grants g CROSS JOIN tidewatch_local_acts a USING (pos) CROSS JOIN tidewatch_local_roles USING (role_id)
		WHERE a.status IS NOT NULL;
	CREATE VIEW tidewatch_grants AS SELECT id, op, key, role, scope, granted_by, time, status,
		(SELECT name FROM tidewatch_names n WHERE (n.key, n.role, n.scope) = (g.key, g.role_id, g.scope) ORDER BY partition) AS name,
		iif(allowance IS NULL, NULL, tidewatch_allowance(local, role_id)) AS allowance, tidewatch_spent(local) AS spent, acts_as
		FROM tidewatch_issued g ORDER BY id;
	CREATE VIEW tidewatch_revocations AS SELECT op, id AS grant_id, key, role, scope, author AS revoked_by, time,
		(SELECT cut FROM tidewatch_local_cuts WHERE pos = e.pos) AS keep_through, status
		FROM tidewatch_local_endings e JOIN tidewatch_local_acts USING (pos)
		JOIN tidewatch_local_grants USING (local) CROSS JOIN tidewatch_local_roles USING (role_id)
		WHERE status IS NOT NULL ORDER BY op, id;
	CREATE TABLE tidewatch_forks (
		key TEXT, branches INTEGER, suspended INTEGER, partition TEXT, PRIMARY KEY (key, partition)
	) WITHOUT ROWID;`

const (
	findAct      literal = `SELECT 1 FROM tidewatch_local_acts WHERE pos = ?`
	listVerdicts literal = `SELECT pos, status, ends FROM tidewatch_local_acts`
	putVerdict   literal = `UPDATE tidewatch_local_acts SET status = nullif(?, ''), ends = ? WHERE pos = ?`
	putAct       literal = `INSERT INTO tidewatch_local_acts VALUES (?, NULL, 0, ?, ?, ?)`
	putCut       literal = `INSERT INTO tidewatch_local_cuts VALUES (?, ?)`
	putGrant     literal = `INSERT INTO tidewatch_local_grants VALUES (?, ?, ?, ?, ?, ?, ?, ?)`
	putEnding    literal = `INSERT INTO tidewatch_local_endings VALUES (?, ?)`
	putFork      literal = `INSERT OR REPLACE INTO tidewatch_forks VALUES (?, ?, ?, ?)`
	deleteFork   literal = `DELETE FROM tidewatch_forks WHERE key = ? AND partition = ?`

	// A row that is already right is left alone, so that a restart dirties no pages.
	putRole literal = `INSERT INTO tidewatch_local_roles VALUES (?, ?, ?) ON CONFLICT DO UPDATE
		SET role = excluded.role, allowance = excluded.allowance WHERE (role, allowance) IS NOT (excluded.role, excluded.allowance)`

	findLaterAct literal = `SELECT 1 FROM tidewatch_local_acts WHERE pos > ? LIMIT 1`
)

var grantsTable = &ownTable{"tidewatch_local_grants", putGrant}

// showAuthority brings the tidewatch_ tables from one view to another. If since is the zero
// View, they are as a checkpoint left them. A group that is not followed is left out, since what
// is known of it may be out of date, and so are its members' grants in the root.
func (f *fold) showAuthority(since, v ledger.View) {
	d := f.db
	if !since.Following.Equal(v.Following) {
		since = ledger.View{}
	}
	var stored map[Pos]ledger.Verdict
	if since.Catalog == nil {
		stored = f.resumeAuthority()
	}
	for fork := range v.ChangedForks(since) {
		if v.Following.Has(fork.Partition) {
			showFork(d, fork)
		}
	}
	if v.Catalog != nil && v.Catalog != since.Catalog {
		showRoles(d, v.Catalog)
	}
	for p, verdict := range v.ChangedVerdicts(since) {
		if !v.Follows(p) {
			continue
		}
		if _, isStored := stored[p]; stored != nil && !isStored && f.isUnlisted(p) {
			continue
		}
		if stored[p] != verdict || since.Catalog != nil {
			f.storeAct(v, p)
			showVerdict(d, p, verdict)
		}
		delete(stored, p)
	}
	for p, verdict := range stored {
		if verdict != (ledger.Verdict{}) {
			showVerdict(d, p, ledger.Verdict{})
		}
	}
	f.writeOutput()
	f.hasForgottenActs = false
}

// isUnlisted reports whether an operation that is not stored has been found to have no grant that is listed. It spares
// each start the reading of every other group's grants.
func (f *fold) isUnlisted(p Pos) bool {
	return f.following.Limited && !f.hasForgottenActs && p <= f.position && !f.cancelled.Has(p)
}

// resumeAuthority returns the stored verdicts. It first forgets the operations beyond the
// fold's position, since the log may have lost its end and have others there now.
func (f *fold) resumeAuthority() map[Pos]ledger.Verdict {
	d, position := f.db, op.Int(int64(f.position))
	d.script(`DELETE FROM tidewatch_forks`)
	if exists(d, findLaterAct, position) {
		forgetActsAfter(d, f.position)
	}
	stored := map[Pos]ledger.Verdict{}
	d.each(listVerdicts, func(s *sqlite3.Stmt) {
		stored[Pos(s.ColumnInt64(0))] = ledger.Verdict{Status: authority.Status(s.ColumnText(1)), Ends: s.ColumnBool(2)}
	})
	return stored
}

func forgetActsAfter(d *db, p Pos) {
	for _, table := range []string{"acts", "cuts", "grants", "endings"} {
		d.scan(`DELETE FROM tidewatch_local_`+table+` WHERE pos > ?`, func(*sqlite3.Stmt) {}, op.Int(int64(p)))
	}
}

func exists(d *db, q query, args ...op.Value) (found bool) {
	d.each(q, func(*sqlite3.Stmt) { found = true }, args...)
	return found
}

func hexOf[T op.ID | op.Key](x T) op.Value { return op.Text(op.ID(x).String()) }

func truth(b bool) op.Value {
	if b {
		return op.Int(1)
	}
	return op.Int(0)
}

func showRoles(d *db, c *schema.Catalog) {
	for _, role := range c.Roles {
		var allowance op.Value
		if bytes := c.Allowance(role.ID, schema.AnyGroup); bytes != schema.Unlimited {
			allowance = op.Int(int64(bytes))
		}
		d.exec(putRole, op.Blob(role.ID[:]), op.Text(role.Name), allowance)
	}
}

func showVerdict(d *db, p Pos, verdict ledger.Verdict) {
	d.exec(putVerdict, op.Text(string(verdict.Status)), truth(verdict.Ends), op.Int(int64(p)))
}

// storeAct stores what the operation at p says, unless that has been done. A revocation
// also needs the operations that made its grants, even if they are cancelled.
func (f *fold) storeAct(v ledger.View, p Pos) {
	d, pos := f.db, op.Int(int64(p))
	if exists(d, findAct, pos) {
		return
	}
	a := v.Act(p)
	if len(a.Makes)+len(a.Revokes) == 0 {
		return
	}
	f.unsaved += 1 + len(a.Makes) + len(a.Revokes)
	d.exec(putAct, pos, hexOf(a.ID), hexOf(a.Author), op.Int(a.Time))
	for _, g := range a.Makes {
		ref := op.GrantRef{Op: a.ID, Index: uint32(g.ID.Index())}
		var heirOf op.Value
		if g.As != (op.Key{}) {
			heirOf = hexOf(g.As)
		}
		f.emit(grantsTable, nil, []op.Value{op.Int(int64(g.ID)), pos, hexOf(ref.ID()), hexOf(g.Key), op.Blob(g.Role[:]), op.Text(g.Scope), op.Int(int64(g.Base)), heirOf})
	}
	if len(a.Revokes) == 0 {
		return
	}
	cut, err := json.Marshal(append([]op.ID{}, a.Cut...))
	d.ok(err)
	d.exec(putCut, pos, op.Text(string(cut)))
	var maker Pos
	for _, g := range a.Revokes {
		if g.Pos() != maker {
			maker = g.Pos()
			f.storeAct(v, maker)
		}
		d.exec(putEnding, op.Int(int64(g)), pos)
	}
}

func showFork(d *db, f ledger.Fork) {
	if f.Branches == 0 {
		d.exec(deleteFork, hexOf(f.Key), op.Text(f.Partition))
		return
	}
	d.exec(putFork, hexOf(f.Key), op.Int(int64(f.Branches)), truth(f.Suspended), op.Text(f.Partition))
}
