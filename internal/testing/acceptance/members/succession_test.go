package members_test

import (
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func replacing(old, fresh tidewatch.Key) tidewatch.Action {
	return tidewatch.Action{Founders: &tidewatch.Succession{Retire: []tidewatch.Key{old}, Add: []tidewatch.Key{fresh}}}
}

func enrolling() tidewatch.Action {
	return tidewatch.Action{Grants: []tidewatch.Grant{{Key: op.GenerateSigner().Key(), Role: "steward", Scope: "*"}}}
}

func signedBy(signer *op.Signer, file []byte) []byte {
	return must(signer.Cosign(must(op.Verify(must(op.Parse(file)))))).Op().Encode()
}

func TestARetiredFoundersSignatureNoLongerCounts(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	fresh, member := op.GenerateSigner(), c.enrol("observer", "a")
	stale := must(member.Propose(ctx, enrolling())).File
	staleWithHQ := signedBy(c.third, must(c.hq.Propose(ctx, enrolling())).File)
	c.do(replacing(c.third.Key(), fresh.Key()))

	c.wantNoSignature(stale)
	WantCode(t, tidewatch.ErrConstraint, second(tidewatch.ForceCosign(c.second, stale)))
	WantCode(t, tidewatch.ErrConstraint, second(c.hq.Submit(ctx, staleWithHQ)))

	file := must(c.hq.Propose(ctx, enrolling())).File
	WantCode(t, tidewatch.ErrForbidden, second(c.hq.ForceSubmit(ctx, signedBy(c.third, file))))
	must(tidewatch.Cosign(c.second, file))
	must(c.hq.Submit(ctx, signedBy(fresh, file)))

	Carry(t, c.hq, member)
	founders := must(member.Catalog(ctx)).Founders
	if !slices.Contains(founders.Keys, fresh.Key()) || len(founders.Keys) != 3 || !slices.Equal(founders.Retired, []tidewatch.Key{c.third.Key()}) {
		t.Errorf("the member's founders are %+v", founders)
	}
	if ours, theirs := must(c.hq.Status()).StateHash, must(member.Status()).StateHash; ours != theirs {
		t.Errorf("the hashes are %s and %s", ours, theirs)
	}
}

// The folder's log is not read when only its key signs.
func TestAFounderRemembersASuccessionThatOthersSigned(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	stale := must(c.hq.Propose(ctx, enrolling())).File
	change := must(c.hq.Propose(ctx, replacing(c.third.Key(), op.GenerateSigner().Key()))).File
	must(c.hq.Submit(ctx, signedBy(c.third, change)))
	bystander := c.open(c.second)
	Carry(t, c.hq, bystander)
	must(0, bystander.Close())
	WantCode(t, tidewatch.ErrConstraint, second(tidewatch.Cosign(c.second, stale)))
}

func TestASuccessionCanBeSignedAtAReplica(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	file := must(c.hq.Propose(ctx, replacing(c.third.Key(), op.GenerateSigner().Key()))).File
	must(c.hq.Submit(ctx, must(c.hq.Cosign(ctx, c.second, file)).File))
	if retired := must(c.hq.Catalog(ctx)).Founders.Retired; len(retired) != 1 {
		t.Errorf("the retired keys are %v", retired)
	}
}

func TestAnAbandonedSuccessionCanBeForgotten(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	abandoned := must(tidewatch.Cosign(c.second, must(c.hq.Propose(ctx, replacing(c.third.Key(), op.GenerateSigner().Key()))).File))
	file := must(c.hq.Propose(ctx, enrolling())).File
	WantCode(t, tidewatch.ErrConstraint, second(tidewatch.Cosign(c.second, file)))
	must(0, tidewatch.ForgetSuccession(c.second, abandoned.Op))
	must(c.hq.Submit(ctx, must(tidewatch.Cosign(c.second, file)).File))
}

func TestASoleFounderHandsOver(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), t.TempDir()
	id := InitUnderRules(dir, examples.Flood, 1)
	c := &council{t: t, id: id}
	old, heir := c.open(dir), c.open(t.TempDir())
	handOver := replacing(old.Key(), heir.Key())
	if warning := must(old.Do(ctx, handOver)).Warning; !strings.Contains(warning, "one signature suffices") {
		t.Errorf("the warning is %q", warning)
	}
	WantCode(t, tidewatch.ErrForbidden, second(old.Do(ctx, enrolling())))
	WantCode(t, tidewatch.ErrForbidden, second(old.Exec(ctx, `CREATE TABLE boats (id TEXT PRIMARY KEY)`)))

	Carry(t, old, heir)
	must(heir.Exec(ctx, `CREATE TABLE boats (id TEXT PRIMARY KEY)`))
	must(heir.Exec(ctx, `INSERT INTO boats VALUES ('ark')`))
	WantCode(t, tidewatch.ErrConstraint, second(heir.Do(ctx, replacing(heir.Key(), old.Key()))))
	newcomer := c.open(t.TempDir())
	must(heir.Grant(ctx, tidewatch.Grant{Key: newcomer.Key(), Role: "observer", Scope: "a"}))
	Carry(t, heir, newcomer)
	WantRows(t, `[["ark"]]`, must(newcomer.Query(ctx, `SELECT id FROM boats`)))
}

// The newcomer holds only the genesis at first, which names neither its inviter nor its granter.
func TestANewFounderEnrolsADeviceOverALink(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), t.TempDir()
	c := &council{t: t, id: must(tidewatch.Init(dir, examples.Flood))}
	old := c.open(dir)
	linked := func(peers ...string) *tidewatch.DB {
		db := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: c.id, Listen: []string{"127.0.0.1:0"}, Peers: peers, NoDiscovery: true}))
		t.Cleanup(func() { db.Close() })
		return db
	}
	heir := linked()
	must(old.Do(ctx, replacing(old.Key(), heir.Key())))
	Carry(t, old, heir)
	phone := linked(must(heir.Status()).Addrs...)
	must(heir.Grant(ctx, tidewatch.Grant{Key: phone.Key(), Role: "coordinator", Scope: "a"}))
	must(0, phone.Ready(ctx))
	Await(t, heir, must(phone.Exec(ctx, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('a', 'gym', 'Gym', 1, 2, 3)`)))
	WantRows(t, `[["gym"]]`, must(heir.Query(ctx, `SELECT id FROM shelters`)))
}
