package members_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A council is a database in which two of three founders must sign. Its devices are offline.
type council struct {
	t      *testing.T
	id     tidewatch.ID
	hq     *tidewatch.DB // the first founder's
	second string        // a folder with only the second founder's key
	third  *op.Signer
}

func newCouncil(t *testing.T, schema string) *council {
	fakeclock.Parallel(t)
	c, dir := &council{t: t, second: t.TempDir(), third: op.GenerateSigner()}, t.TempDir()
	c.id = must(tidewatch.InitShared(dir, schema, []tidewatch.Key{must(tidewatch.DeviceKey(c.second)), c.third.Key()}, 2))
	c.hq = c.open(dir)
	return c
}

func (c *council) open(dir string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{DB: c.id, Offline: true}))
	c.t.Cleanup(func() { db.Close() })
	return db
}

// signed is a proposal's file with the signatures of the second and third founders.
func (c *council) signed(file []byte) []byte {
	file = must(tidewatch.ForceCosign(c.second, file)).File
	return must(c.third.Cosign(must(op.Verify(must(op.Parse(file)))))).Op().Encode()
}

// wantNoSignature checks that the second founder refuses a proposal, with a replica at hand or without.
func (c *council) wantNoSignature(file []byte) {
	c.t.Helper()
	if _, err := tidewatch.Cosign(c.second, file); !errors.Is(err, tidewatch.ErrConstraint) {
		c.t.Errorf("signing it with only a key gives the error %v", err)
	}
	if _, err := c.hq.Cosign(c.t.Context(), c.second, file); !errors.Is(err, tidewatch.ErrConstraint) {
		c.t.Errorf("signing it at a replica gives the error %v", err)
	}
}

func (c *council) do(a tidewatch.Action) *op.Op {
	file := c.signed(must(c.hq.Propose(c.t.Context(), a)).File)
	must(c.hq.Submit(c.t.Context(), file))
	o := must(op.Parse(file))
	ledgertest.Know(o)
	return o
}

func (c *council) grant(key tidewatch.Key, role, scope string) *op.Op {
	return c.do(tidewatch.Action{Grants: []tidewatch.Grant{{Key: key, Role: role, Scope: scope}}})
}

func (c *council) enrol(role, scope string) *tidewatch.DB {
	db := c.open(c.t.TempDir())
	c.grant(db.Key(), role, scope)
	Carry(c.t, c.hq, db)
	return db
}

// forger enrols a key whose holder signs whatever it likes.
func (c *council) forger(role, scope string) *ledgertest.Author {
	signer := op.GenerateSigner()
	return &ledgertest.Author{Signer: signer, DB: c.id, Uses: []op.GrantRef{{Op: c.grant(signer.Key(), role, scope).ID}}}
}

// doctored is an honest proposal for an action, changed by a thief and signed by nobody.
func (c *council) doctored(a tidewatch.Action, change func(*op.Draft), author *op.Signer) []byte {
	draft := must(op.Parse(must(c.hq.Propose(c.t.Context(), a)).File)).Draft
	change(&draft)
	return must(author.Sign(draft)).Op().Encode()
}

func (c *council) receive(ops ...op.Verified) {
	var file bytes.Buffer
	w := opfile.NewWriter(&file, c.id)
	for _, v := range ops {
		must(0, w.Write(v.Op()))
	}
	must(0, w.Close())
	if report := must(c.hq.Import(c.t.Context(), &file, 0, nil)); report.Imported != len(ops) {
		c.t.Fatalf("not all is valid: %+v", report)
	}
}

// reportCrowd has a volunteer report more arrivals at once than smallerReports allows.
func (c *council) reportCrowd() {
	coordinator, volunteer := c.forger("coordinator", "a"), c.forger("volunteer", "a")
	shelter := coordinator.Next(ledgertest.Shelter("a", "gym"))
	c.receive(shelter, volunteer.Next(ledgertest.Report("a", "gym", 400), shelter))
}

func (c *council) wantOccupancy(want string) {
	c.t.Helper()
	WantRows(c.t, want, must(c.hq.Query(c.t.Context(), `SELECT occupancy FROM shelters`)))
}

var smallerReports = tidewatch.Action{Schema: strings.Replace(examples.Flood, "BETWEEN -500 AND 500", "BETWEEN -100 AND 100", 1)}

func TestAProposedPolicyDescendsFromEveryHead(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	member, thief := c.enrol("observer", "a"), c.forger("coordinator", "b")
	c.reportCrowd()
	var grants op.Grants
	for i := range 1100 {
		grants = append(grants, op.Grant{Key: ledgertest.Signer("puppet", i).Key(), Role: "observer", Scope: "b"})
	}
	flood := []op.Verified{thief.Next(grants)}
	for i := range grants {
		puppet := ledgertest.Author{Signer: ledgertest.Signer("puppet", i), DB: c.id, Uses: []op.GrantRef{ledgertest.Ref(flood[0], i)}}
		flood = append(flood, puppet.Next(op.Merge{}))
	}
	c.receive(flood...)

	if _, err := c.hq.Propose(ctx, smallerReports); !errors.Is(err, tidewatch.ErrTooLarge) {
		t.Errorf("a founder who cannot write merges drafts the change, with the error %v", err)
	}
	must(c.hq.Propose(ctx, tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief.Key(), KeepNone: true}}))

	Carry(t, c.hq, member)
	proposal := must(member.Propose(ctx, smallerReports))
	Carry(t, member, c.hq)
	must(c.hq.Submit(ctx, c.signed(proposal.File)))
	c.wantOccupancy(`[[400]]`)
}

func TestABackdatedPolicyIsFoundOutBeforeItCancelsAnything(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	behind := c.enrol("observer", "a")
	c.reportCrowd()
	honest, backdated := must(c.hq.Propose(ctx, smallerReports)), must(behind.Propose(ctx, smallerReports))

	if e := must(c.hq.ReviewProposal(ctx, honest.File)); e.Cancelled != 0 || e.Warning != "" {
		t.Errorf("the review of an honest proposal is %+v", e)
	}
	if e := must(c.hq.ReviewProposal(ctx, backdated.File)); e.Cancelled != 1 || e.Warning == "" {
		t.Errorf("the review of a backdated proposal is %+v", e)
	}
	if shown := must(tidewatch.ReadProposal(backdated.File)); shown.Depth >= honest.Depth || len(shown.Parents) == 0 || shown.Warning == "" {
		t.Errorf("a signer with no replica is shown the depth %d, the parents %v and the warning %q", shown.Depth, shown.Parents, shown.Warning)
	}
	c.wantNoSignature(backdated.File)
	must(c.hq.Cosign(ctx, c.second, honest.File))
	file := c.signed(backdated.File)
	if _, err := c.hq.Submit(ctx, file); !errors.Is(err, tidewatch.ErrConstraint) {
		t.Errorf("submitting it gives the error %v", err)
	}
	c.wantOccupancy(`[[400]]`)
	must(c.hq.ForceSubmit(ctx, file))
	c.wantOccupancy(`[[0]]`)
}

func TestAPolicyIsNotDraftedWithoutEveryGroup(t *testing.T) {
	c, ctx := newCouncil(t, examples.FloodGroups), t.Context()
	c.enrol("lead", "south")
	north := c.enrol("lead", "north")
	if _, err := north.Propose(ctx, onlyLeadsManageTasks); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Errorf("a device that could mark nothing in the south drafts a policy, with the error %v", err)
	}
}

func TestAMarkThatNeverComesIsShownAndRefused(t *testing.T) {
	c, ctx := newCouncil(t, examples.FloodGroups), t.Context()
	c.enrol("lead", "north")
	steward := c.enrol("steward", "*").Key()
	file := c.doctored(tidewatch.Action{Revoke: &tidewatch.Revocation{Key: steward, KeepNone: true}}, func(d *op.Draft) {
		body := d.Body.(op.Revocation)
		body.Marks = []op.Mark{{Partition: "north", Author: steward, Seq: math.MaxUint32, ID: op.ID{1}}}
		d.Body = body
	}, op.GenerateSigner())

	want := tidewatch.Mark{Group: "north", Author: steward, Seq: math.MaxUint32, Op: op.ID{1}}
	if marks := must(tidewatch.ReadProposal(file)).Marks; len(marks) != 1 || marks[0] != want {
		t.Errorf("a signer is shown the marks %v", marks)
	}
	if warning := must(c.hq.ReviewProposal(ctx, file)).Warning; !strings.Contains(warning, "can go on writing") {
		t.Errorf("the review warns %q", warning)
	}
	c.wantNoSignature(file)
	if _, err := c.hq.Submit(ctx, c.signed(file)); !errors.Is(err, tidewatch.ErrConstraint) {
		t.Errorf("submitting it gives the error %v", err)
	}
}

// The accomplice could have its grant suspended later, and the revocation would fall with it.
func TestAProposalRestsOnNoGrantButTheFounders(t *testing.T) {
	c := newCouncil(t, examples.Flood)
	accomplice, thief := c.forger("steward", "*"), c.forger("lead", "a")
	file := c.doctored(tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief.Key(), KeepAll: true}}, func(d *op.Draft) {
		d.Uses = append(d.Uses, accomplice.Uses...)
	}, accomplice.Signer)
	if _, err := tidewatch.Cosign(c.second, file); !errors.Is(err, tidewatch.ErrBadRequest) {
		t.Errorf("signing it gives the error %v", err)
	}
}

func TestAProposedRevocationEndsWhatTheFoundersOutrank(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	thief, drafter := c.enrol("steward", "*"), c.enrol("steward", "*")
	revoke := tidewatch.Action{Revoke: &tidewatch.Revocation{Key: thief.Key(), KeepNone: true}}
	must(drafter.Propose(ctx, revoke))

	must(thief.Grant(ctx, tidewatch.Grant{Key: thief.Key(), Role: "volunteer", Scope: "north"}))
	Carry(t, thief, drafter)
	must(drafter.Submit(ctx, c.signed(must(drafter.Propose(ctx, revoke)).File)))
	WantRows(t, `[]`, must(drafter.Query(ctx, `SELECT role FROM tidewatch_grants WHERE key = ? AND status = 'live'`, thief.Key())))
}

func TestNoBuildCosignsARulesNumberThatItLacks(t *testing.T) {
	c := newCouncil(t, examples.Flood)
	file := c.doctored(smallerReports, func(d *op.Draft) { d.Body = op.Schema{Text: "RULES 4294967295"} }, op.GenerateSigner())
	if _, err := tidewatch.Cosign(c.second, file); !errors.Is(err, tidewatch.ErrBadRequest) {
		t.Errorf("signing it gives the error %v", err)
	}
}

func TestAStrangersSignatureSpoilsNoProposal(t *testing.T) {
	c, stranger := newCouncil(t, examples.Flood), t.TempDir()
	must(tidewatch.DeviceKey(stranger))
	file := must(tidewatch.ForceCosign(stranger, must(c.hq.Propose(t.Context(), smallerReports)).File)).File
	if _, err := c.hq.Submit(t.Context(), file); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Errorf("with one founder's signature and a stranger's, submitting gives the error %v", err)
	}
	must(c.hq.Submit(t.Context(), c.signed(file)))
}

func TestACutInTheFutureIsRefused(t *testing.T) {
	c := newCouncil(t, examples.Flood)
	revocation := tidewatch.Revocation{Key: c.forger("lead", "a").Key(), Since: time.Now().Add(time.Hour)}
	if _, err := c.hq.DryRun(t.Context(), tidewatch.Action{Revoke: &revocation}); !errors.Is(err, tidewatch.ErrBadRequest) {
		t.Errorf("the dry run gives the error %v", err)
	}
}

const coordinatorsManageTasks = "CREATE POLICY manage ON tasks FOR ALL USING (has_role('coordinator', org))"

var onlyLeadsManageTasks = tidewatch.Action{Schema: strings.Replace(examples.FloodGroups,
	coordinatorsManageTasks, strings.Replace(coordinatorsManageTasks, "coordinator", "lead", 1), 1)}

func TestAProposalSaysThatItOnlySparesCancelledWrites(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	shelter := c.forger("coordinator", "a").Next(ledgertest.Shelter("a", "gym"))
	work := []op.Verified{shelter}
	var revocation op.Revocation
	for _, volunteer := range []*ledgertest.Author{c.forger("volunteer", "a"), c.forger("volunteer", "a")} {
		for range limit.Spares/2 + 1 {
			work = append(work, volunteer.Next(ledgertest.Report("a", "gym", 400), shelter))
		}
		revocation.Grants = append(revocation.Grants, volunteer.Uses...)
	}
	tight := c.forger("lead", "a").Next(revocation)
	c.receive(append(work, tight)...)

	for _, isList := range []bool{true, false} {
		p := must(c.hq.Propose(ctx, smallerReports))
		if strings.Contains(p.Warning, "does not change the schema yet") != isList {
			t.Fatalf("the proposal warns %q", p.Warning)
		}
		must(c.hq.Submit(ctx, c.signed(p.File)))
	}
	c.wantOccupancy(`[[0]]`)
	c.do(tidewatch.Action{Withdraw: &tight.Op().ID})
	c.wantOccupancy(fmt.Sprintf(`[[%d]]`, 400*(len(work)-1)))
}

func TestATightCutLosesNothingToALaterPolicy(t *testing.T) {
	fakeclock.Test(t, testATightCutLosesNothingToALaterPolicy)
}

func testATightCutLosesNothingToALaterPolicy(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	coordinator, _ := c.Enrol("coordinator", "north")
	task := must(AddTask(t, coordinator, "north", "honest"))
	Eventually(t, "the hub has the task", func() bool { return IsShown(c.Hub.Op(ctx, *task.Op)) })
	must(0, coordinator.Close())

	revocation := must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: coordinator.Key(), KeepNone: true}))
	must(c.Hub.Do(ctx, onlyLeadsManageTasks))
	late, _ := c.Enrol("volunteer", "north")
	must(c.Hub.Do(ctx, tidewatch.Action{Withdraw: revocation.Op}))
	for _, db := range []*tidewatch.DB{c.Hub, late} {
		Eventually(t, "the task is back", func() bool {
			return fmt.Sprint(must(db.Query(ctx, `SELECT id FROM tasks WHERE org = 'north' ORDER BY id`)).Rows) == `[["first"] ["honest"]]`
		})
	}
}
