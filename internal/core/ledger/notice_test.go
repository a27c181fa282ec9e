package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// An outsider is a device of the south. It holds only the root, and hears of the north by notices.
type outsider struct {
	*group
	*ledger.Notices
	r *ledgertest.Replica

	coordinator, volunteer *ledgertest.Author // of the north; the coordinator's grant is in the root
	grant                  op.Verified        // the volunteer's
}

func newOutsider(t *testing.T) *outsider {
	o := &outsider{group: newPartitioned()}
	o.coordinator = o.enrol(o.lead, "coordinator", "coordinator", "north")
	own := o.enrol(o.founder, "outsider", "coordinator", "south")
	o.r = o.replica(t)
	o.r.SetFollower(own.Key(), nil)
	o.Notices = ledger.NewNotices(o.r.Ledger)
	o.Update()
	o.volunteer, o.grant = in("north", o.coordinator).Enrol(signer("volunteer"), "volunteer", "north")
	o.volunteer.Partition = "north"
	return o
}

// save adds operations to the log, and returns the notices that they make void.
func (o *outsider) save(ops ...op.Verified) []op.ID {
	o.r.Add(ops...)
	return o.Update()
}

func (o *outsider) hear(ops ...op.Verified) error { return o.Take(ops, false) }

func (o *outsider) letsIn(more ...op.Verified) bool {
	return o.isMember(o.volunteer, append([]op.Verified{o.grant}, more...))
}

func (o *outsider) isMember(a *ledgertest.Author, credentials []op.Verified) bool {
	access, _ := o.AccessBy(a.Key(), credentials)
	return access.Member
}

func TestANoticeCountsOnlyIfItsAuthorMayRevoke(t *testing.T) {
	for role, counts := range map[[2]string]bool{
		{"coordinator", "north"}: true, {"coordinator", "*"}: true, {"coordinator", "south"}: false, {"volunteer", "north"}: false,
	} {
		o := newOutsider(t)
		author := o.enrol(o.founder, "author", role[0], role[1])
		o.save(o.last())
		err := o.hear(in("north", author).Revoke(o.volunteer))
		if o.letsIn() == counts || (err == nil) != counts {
			t.Errorf("after a notice by a %s of %s, the volunteer may read: %v (%v)", role[0], role[1], o.letsIn(), err)
		}
	}
	o := newOutsider(t)
	impostor := in("north", o.coordinator)
	impostor.Signer = signer("impostor")
	if o.hear(impostor.Revoke(o.volunteer)) == nil || !o.letsIn() {
		t.Error("a notice counts whose author uses another key's grant")
	}
	if o.hear(o.grant, in("north", o.lead).Revoke(o.volunteer)) == nil {
		t.Error("a notice was taken with an operation that its author does not use")
	}
}

func TestOnlyALiveSuperiorsWithdrawalAnswersANotice(t *testing.T) {
	o := newOutsider(t)
	revocation := in("north", o.lead).Revoke(o.volunteer)
	if err := o.hear(revocation); err != nil {
		t.Fatal(err)
	}
	withdrawal := op.Withdrawal{Revocation: revocation.Op().ID}
	if o.letsIn(o.volunteer.Next(withdrawal)) {
		t.Error("the volunteer has withdrawn its own revocation")
	}
	other := o.enrol(o.lead, "other", "coordinator", "north")
	o.save(o.last())
	lifter := in("north", other).Next(withdrawal)
	if !o.letsIn(lifter) {
		t.Error("a volunteer that shows a withdrawal is kept out")
	}
	o.save(o.lead.Revoke(other))
	if o.letsIn(lifter) {
		t.Error("a revoked coordinator's withdrawal lets the volunteer in")
	}
}

func TestANoticeEndsTheGrantsThatWereMadeUnderItsOwn(t *testing.T) {
	o := newOutsider(t)
	lead := in("north", o.lead)
	thief, made := lead.Enrol(signer("thief"), "coordinator", "north")
	thief.Partition = "north"
	puppet, planted := thief.Enrol(signer("puppet"), "volunteer", "north")
	credentials := []op.Verified{made, planted}
	if !o.isMember(puppet, credentials) {
		t.Fatal("the puppet is kept out from the start")
	}
	if err := o.hear(lead.Revoke(thief)); err != nil {
		t.Fatal(err)
	}
	if o.isMember(puppet, credentials) {
		t.Error("a revoked key's puppet may read")
	}
	if o.hear(made, thief.Revoke(o.volunteer)) == nil || !o.letsIn() {
		t.Error("the revoked key has locked out a volunteer")
	}
}

func TestARevokedThiefsNoticesFall(t *testing.T) {
	o := newOutsider(t)
	thief := o.enrol(o.lead, "thief", "coordinator", "north")
	o.save(o.last())
	notice := in("north", thief).Revoke(o.volunteer)
	if o.hear(notice) != nil || o.letsIn() {
		t.Fatal("the notice does not count")
	}
	o.save(o.lead.Revoke(thief))
	if !o.letsIn() || o.Take([]op.Verified{notice}, true) == nil {
		t.Error("a notice outlasts its author's revocation, which keeps nothing")
	}
}

// The thief's revocation keeps its work in the north up to a mark, and only a follower can tell what that is.
func TestADoubtfulNoticeCountsUntilAFollowerDeniesIt(t *testing.T) {
	o := newOutsider(t)
	thief := o.enrol(o.lead, "thief", "coordinator", "north")
	o.save(o.last())
	honest := in("north", thief)
	kept := []op.Verified{honest.Next(op.Merge{}), honest.Next(op.Merge{})}
	forged := in("north", thief).Revoke(o.volunteer)
	if err := o.hear(forged); err != nil {
		t.Fatal(err)
	}
	revocation := o.lead.Next(op.Revocation{Grants: thief.Uses, Marks: []op.Mark{kept[1].Op().Mark()}})
	o.save(revocation)
	if o.letsIn() {
		t.Error("a notice that the cut may keep was forgotten")
	}

	hub := o.replica(t)
	hub.Add(append(kept, revocation)...)
	atHub := ledger.NewNotices(hub.Ledger)
	atHub.Update()
	if err := atHub.Take([]op.Verified{forged}, true); !errors.Is(err, ledger.ErrNoticeVoid) {
		t.Errorf("a follower says of the forged notice: %v", err)
	}
	o.Deny(forged.Op().ID)
	if o.hear(forged) == nil || !o.letsIn() {
		t.Error("a notice that was denied still counts, or is taken again from anyone")
	}
}

func TestANoticeCountsInAGroupThatIsHeldAndNoLongerFollowed(t *testing.T) {
	o := newOutsider(t)
	o.save(o.grant)
	if err := o.hear(in("north", o.lead).Revoke(o.volunteer)); err != nil {
		t.Fatal(err)
	}
	if o.letsIn() {
		t.Error("the volunteer may read by the stale copy of its group")
	}
	_, again := in("north", o.lead).Enrol(o.volunteer.Signer, "volunteer", "north")
	if !o.letsIn(again) {
		t.Error("a volunteer with a new grant is kept out")
	}
}

func TestAThiefAndItsPuppetsCrowdOutOnlyTheirOwnNotices(t *testing.T) {
	o := newOutsider(t)
	thief := o.enrol(o.founder, "thief", "lead", "*")
	o.save(o.last())
	var many op.Revocation
	for i := range uint32(limit.Grants - 1) {
		many.Grants = append(many.Grants, op.GrantRef{Op: o.grant.Op().ID, Index: i + 1})
	}
	for i, refused := 0, 0; refused < 3; i++ {
		puppet := o.enrol(thief, fmt.Sprint("puppet", i), "coordinator", "north")
		o.save(o.last())
		author, taken := in("north", puppet), 0
		for o.hear(author.Next(many)) == nil {
			taken++
		}
		if bytes := taken * author.Next(many).Op().Size(); bytes > limit.NoticeChainBytes {
			t.Fatalf("one key has had %d bytes kept", bytes)
		} else if bytes < limit.NoticeChainBytes*9/10 {
			refused++
		}
	}
	if err := o.hear(in("north", o.coordinator).Revoke(o.volunteer)); err != nil || o.letsIn() {
		t.Errorf("an honest notice has no room: %v", err)
	}
	bytes := 0
	for _, chain := range o.Chains() {
		for _, n := range chain.Notices {
			bytes += len(n.Ops[0])
		}
	}
	if bytes > limit.NoticeBytes {
		t.Errorf("%d bytes are kept", bytes)
	}
}
