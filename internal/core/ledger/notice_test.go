package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

func (o *outsider) save(ops ...op.Verified) {
	o.r.Add(ops...)
	o.Update()
}

// say is a notice about the volunteer's grant, whether true or not.
func (o *outsider) say(issuer *ledgertest.Author, revocation op.ID, round uint32, stands bool) op.Notice {
	grants := []op.Alias{op.AliasOf(o.volunteer.Uses[0].ID())}
	n := op.Notice{Uses: issuer.Uses[0], Group: "north", Revocation: op.AliasOf(revocation), Round: round, Stands: stands, Grants: grants}
	issuer.Signer.SignNotice(issuer.DB, &n)
	return n
}

func (o *outsider) hears(n op.Notice) bool {
	isTaken, _ := o.Take(n)
	return isTaken
}

// follower is the list of a device that holds the root and the volunteer's grant, and issues notices.
func (o *outsider) follower(t *testing.T, a *ledgertest.Author, more ...op.Verified) *outsider {
	f := &outsider{group: o.group, r: o.replica(t)}
	f.r.SetFollower(a.Key(), nil)
	f.Notices = ledger.NewNotices(f.r.Ledger)
	f.IssueAs(a.Signer)
	f.save(append([]op.Verified{o.grant}, more...)...)
	return f
}

func (o *outsider) notices() (all []op.Notice) {
	for _, chain := range o.Chains() {
		for _, n := range chain.Notices {
			all = append(all, n.Notice)
		}
	}
	return all
}

func (o *outsider) hearFrom(peer *outsider) {
	for _, n := range peer.notices() {
		o.hears(n)
	}
}

func (o *outsider) letsIn(more ...op.Verified) bool {
	return o.isMember(o.volunteer, append([]op.Verified{o.grant}, more...))
}

func (o *outsider) isMember(a *ledgertest.Author, credentials []op.Verified) bool {
	access, _ := o.AccessBy(a.Key(), credentials)
	return access.Member
}

func TestANoticeCountsOnlyIfItsIssuerMayRevoke(t *testing.T) {
	for role, counts := range map[[2]string]bool{
		{"coordinator", "north"}: true, {"coordinator", "*"}: true, {"coordinator", "south"}: false, {"volunteer", "north"}: false,
	} {
		o := newOutsider(t)
		issuer := o.enrol(o.founder, "issuer", role[0], role[1])
		o.save(o.last())
		isTaken := o.hears(o.say(issuer, op.ID{1}, 0, true))
		if o.letsIn() == counts || isTaken != counts {
			t.Errorf("after a notice by a %s of %s, the volunteer may read: %v (taken: %v)", role[0], role[1], o.letsIn(), isTaken)
		}
	}
	o := newOutsider(t)
	for _, victim := range []*ledgertest.Author{o.coordinator, o.founder} {
		impostor := in("north", victim)
		impostor.Signer = signer("impostor")
		if o.hears(o.say(impostor, op.ID{1}, 0, true)) || !o.letsIn() {
			t.Error("a notice counts whose issuer uses another key's grant")
		}
	}
	altered := o.say(o.lead, op.ID{1}, 0, false)
	altered.Stands = true
	if _, err := o.Take(altered); !errors.Is(err, op.ErrSignature) || !o.letsIn() {
		t.Errorf("a notice that a relay has altered gives %v", err)
	}

	o.hears(o.say(o.lead, op.ID{1}, 0, true))
	junior := o.enrol(o.founder, "junior", "coordinator", "south")
	o.save(o.last())
	o.hears(o.say(junior, op.ID{1}, 1, false))
	if o.letsIn() {
		t.Error("a key that may not reinstate the volunteer has overridden a notice")
	}
}

func TestANoticeHasNothingOfItsGroupsOperations(t *testing.T) {
	o := newOutsider(t)
	revocation := in("north", o.coordinator).Revoke(o.volunteer)
	hub := o.follower(t, o.lead, revocation)
	o.hearFrom(hub)
	if o.letsIn() {
		t.Fatal("the volunteer may read")
	}
	key, grant := o.volunteer.Key(), o.volunteer.Uses[0].ID()
	for _, n := range hub.notices() {
		for _, secret := range [][]byte{revocation.Op().ID[:], revocation.Op().Sig[:], o.grant.Op().ID[:], grant[:], key[:]} {
			if bytes.Contains(n.Append(nil), secret[:8]) {
				t.Errorf("a notice has %x", secret)
			}
		}
	}
}

func TestOnlyALiveSuperiorsWithdrawalAnswersANotice(t *testing.T) {
	o := newOutsider(t)
	revocation := in("north", o.lead).Revoke(o.volunteer)
	o.hearFrom(o.follower(t, o.lead, revocation))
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

// One follower lacks the withdrawal, and hears of the other only through outsiders.
func TestAWithdrawnRevocationCannotBeKeptAlive(t *testing.T) {
	o := newOutsider(t)
	revoker := in("north", o.coordinator)
	revocation := revoker.Revoke(o.volunteer)
	behind := o.follower(t, o.coordinator, revocation)
	hub := o.follower(t, o.lead, revocation, revoker.Next(op.Withdrawal{Revocation: revocation.Op().ID}))
	for range 5 {
		hub.hearFrom(behind)
		behind.hearFrom(hub)
	}
	o.hearFrom(hub)
	o.hearFrom(behind)
	if !o.letsIn() || len(o.notices()) > 3 {
		t.Errorf("after %d notices the volunteer may read: %v", len(o.notices()), o.letsIn())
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
	o.hearFrom(o.follower(t, o.lead, made, lead.Revoke(thief)))
	if o.isMember(puppet, credentials) {
		t.Error("a revoked key's puppet may read")
	}
	if o.hears(o.say(thief, op.ID{1}, 0, true)) || !o.letsIn() {
		t.Error("the revoked key has locked out a volunteer")
	}
}

// The thief's revocation keeps its work in the north up to a mark, which an outsider cannot follow.
func TestARevokedThiefsNoticesFall(t *testing.T) {
	o := newOutsider(t)
	thief := o.enrol(o.lead, "thief", "coordinator", "north")
	o.save(o.last())
	notice := o.say(thief, op.ID{1}, math.MaxUint32, true)
	if !o.hears(notice) || o.letsIn() {
		t.Fatal("the notice does not count")
	}
	kept := in("north", thief).Next(op.Merge{})
	o.save(o.lead.Next(op.Revocation{Grants: thief.Uses, Marks: []op.Mark{kept.Op().Mark()}}))
	if o.hears(notice) || !o.letsIn() {
		t.Error("a notice outlasts its issuer's revocation")
	}
}

func TestAFollowerCorrectsTheListWhenARevokerIsRevoked(t *testing.T) {
	for _, isKept := range []bool{true, false} {
		for _, issuer := range []string{"revoker", "hub"} {
			o := newOutsider(t)
			revoker := o.enrol(o.lead, "revoker", "coordinator", "north")
			o.save(o.last())
			revocation := in("north", revoker).Revoke(o.volunteer)
			hub := o.follower(t, o.lead)
			if issuer == "revoker" {
				hub.hearFrom(o.follower(t, revoker, revocation))
			}
			hub.save(revocation)
			o.hearFrom(hub)
			if o.letsIn() || len(o.notices()) != 1 {
				t.Fatalf("after %d notices the volunteer may read: %v", len(o.notices()), o.letsIn())
			}
			fall := op.Revocation{Grants: revoker.Uses}
			if isKept {
				fall.Marks = []op.Mark{revocation.Op().Mark()}
			}
			signed := o.lead.Next(fall)
			hub.save(signed)
			o.save(signed)
			o.hearFrom(hub)
			if o.letsIn() == isKept {
				t.Errorf("the %s gave notice, and the revocation is kept: %v; yet the volunteer may read: %v", issuer, isKept, o.letsIn())
			}
		}
	}
}

func TestANoticeCountsInAGroupThatIsHeldAndNoLongerFollowed(t *testing.T) {
	o := newOutsider(t)
	o.save(o.grant)
	o.hearFrom(o.follower(t, o.lead, in("north", o.lead).Revoke(o.volunteer)))
	if o.letsIn() {
		t.Error("the volunteer may read by the stale copy of its group")
	}
	_, again := in("north", o.lead).Enrol(o.volunteer.Signer, "volunteer", "north")
	if !o.letsIn(again) {
		t.Error("a volunteer with a new grant is kept out")
	}
}

func TestAThiefsRevocationsLeaveAWitnessRoomForItsOwn(t *testing.T) {
	o := newOutsider(t)
	thief := in("north", o.enrol(o.lead, "thief", "coordinator", "north"))
	o.save(o.last())
	puppet, planted := thief.Enrol(signer("puppet"), "volunteer", "north")
	flood := []op.Verified{planted}
	for range limit.NoticeChainBytes / (limit.NoticeBytes / limit.Notices) {
		flood = append(flood, thief.Revoke(puppet))
	}
	hub := o.follower(t, o.lead, flood...)
	hub.save(in("north", o.lead).Revoke(o.volunteer))
	o.hearFrom(hub)
	if o.letsIn() {
		t.Error("the hub had no room for word of its own revocation")
	}
}

func TestAThiefAndItsPuppetsCrowdOutOnlyTheirOwnNotices(t *testing.T) {
	o := newOutsider(t)
	thief := o.enrol(o.founder, "thief", "lead", "*")
	o.save(o.last())
	many := op.Notice{Group: "north", Stands: true}
	for i := range uint32(limit.Grants) {
		many.Grants = append(many.Grants, op.AliasOf(op.GrantRef{Index: i}.ID()))
	}
	for i, refused := 0, 0; refused < 3; i++ {
		puppet := o.enrol(thief, fmt.Sprint("puppet", i), "coordinator", "north")
		o.save(o.last())
		many.Uses, many.Round = puppet.Uses[0], 0
		for puppet.Signer.SignNotice(puppet.DB, &many); o.hears(many); puppet.Signer.SignNotice(puppet.DB, &many) {
			many.Round++
		}
		if kept := int(many.Round) * len(many.Append(nil)); kept > limit.NoticeChainBytes {
			t.Fatalf("one key has had %d bytes kept", kept)
		} else if kept < limit.NoticeChainBytes*9/10 {
			refused++
		}
	}
	if !o.hears(o.say(o.coordinator, op.ID{1}, 0, true)) || o.letsIn() {
		t.Error("an honest notice has no room")
	}
	kept := 0
	for _, n := range o.notices() {
		kept += len(n.Append(nil))
	}
	if kept > limit.NoticeBytes {
		t.Errorf("%d bytes are kept", kept)
	}
}

// Coordinators revoke a volunteer and withdraw that, and are themselves revoked and reinstated. Hubs
// hear of it late, and everybody passes notices on in any order. In the end the outsider must agree with the hubs' logs.
func TestNoticesComeToSayWhatTheLogDoes(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		o := newOutsider(t)
		revokers := []*ledgertest.Author{o.enrol(o.lead, "first", "coordinator", "north")}
		o.save(o.last())
		revokers = append(revokers, o.enrol(o.lead, "second", "coordinator", "north"))
		o.save(o.last())
		hubs := []*outsider{o.follower(t, o.lead), o.follower(t, o.coordinator), o.follower(t, revokers[0])}
		authors := []*ledgertest.Author{in("north", revokers[0]), in("north", revokers[1]), o.lead}
		var history []op.Verified
		standing, heard := map[int]op.ID{}, make([]int, len(hubs))
		catchUp := func(i, to int) {
			for ; heard[i] < to; heard[i]++ {
				hubs[i].save(history[heard[i]])
			}
		}
		for range 1 + random.IntN(10) {
			i := random.IntN(len(authors))
			var v op.Verified
			if id, isStanding := standing[i]; isStanding {
				v = authors[i].Next(op.Withdrawal{Revocation: id})
				delete(standing, i)
			} else if authors[i] == o.lead {
				v = o.lead.Revoke(revokers[random.IntN(2)])
				standing[i] = v.Op().ID
			} else {
				v = authors[i].Revoke(o.volunteer)
				standing[i] = v.Op().ID
			}
			history = append(history, v)
			if authors[i] == o.lead {
				o.save(v)
			}
			catchUp(random.IntN(len(hubs)), len(history)-random.IntN(2))
			hubs[random.IntN(len(hubs))].hearFrom(hubs[random.IntN(len(hubs))])
			o.hearFrom(hubs[random.IntN(len(hubs))])
		}
		for i := range hubs {
			catchUp(i, len(history))
		}
		for range 3 {
			for _, hub := range hubs {
				hub.hearFrom(o)
				o.hearFrom(hub)
			}
		}
		if want := hubs[0].r.Access(o.volunteer.Key()).Member; o.letsIn() != want {
			t.Errorf("seed %d: by the log the volunteer may read: %v, and by the notices: %v", seed, want, o.letsIn())
		}
	}
}

// A thief contradicts the log in a very late round, to draw an answer that cannot be taken back once the thief is revoked.
func TestAThiefCannotUseUpTheRoundsOfANotice(t *testing.T) {
	rounds := []uint32{1, math.MaxUint32 - 2, math.MaxUint32 - 1, math.MaxUint32}
	for i := range uint32(16) { // These lie on both sides of the last round that is answered.
		rounds = append(rounds, 1<<20+i)
	}
	for _, round := range rounds {
		for _, isRevoked := range []bool{true, false} {
			o := newOutsider(t)
			thief := o.enrol(o.lead, "thief", "coordinator", "north")
			o.save(o.last())
			history := []op.Verified{in("north", thief).Revoke(o.volunteer)}
			if isRevoked {
				history[0] = in("north", o.lead).Revoke(o.volunteer)
				history = append(history, in("north", thief).Next(op.Withdrawal{Revocation: history[0].Op().ID}))
			}
			lie := o.say(thief, history[0].Op().ID, round, isRevoked)
			gone, hub := o.follower(t, o.coordinator), o.follower(t, o.lead)
			gone.hears(lie)
			gone.save(history...)
			hub.hearFrom(gone)
			hub.save(history...)
			o.hearFrom(hub)

			fall := o.lead.Revoke(thief)
			hub.save(fall)
			o.save(fall)
			o.hearFrom(hub)
			if o.letsIn() == isRevoked {
				t.Errorf("after a lie in round %d the volunteer is revoked: %v, and may read: %v", round, isRevoked, o.letsIn())
			}
		}
	}
}

// witnessAfterAThief has a thief revoke some puppets, each with a made-up list of that length. The thief is then revoked,
// and so is the volunteer. Only the founder tells the outsider of that.
func witnessAfterAThief(t *testing.T, thiefRole, puppetRole string, revocations, listed int) {
	o := newOutsider(t)
	thief := in("north", o.enrol(o.founder, "thief", thiefRole, "north"))
	witness := o.follower(t, o.founder)
	var madeUp []op.Alias
	for i := range listed {
		madeUp = append(madeUp, op.AliasOf(op.ID{byte(i), byte(i >> 8)}))
	}
	for i := range revocations {
		puppet, planted := thief.Enrol(signer(fmt.Sprint("puppet", i)), puppetRole, "north")
		witness.save(planted, thief.Next(op.Revocation{Grants: puppet.Uses, Notices: madeUp}))
	}
	witness.save(o.founder.Next(op.Revocation{Grants: thief.Uses}))
	witness.save(in("north", o.coordinator).Revoke(o.volunteer))
	o.hearFrom(witness)
	if o.letsIn() {
		t.Error("the revoked volunteer may read")
	}
}

func TestMadeUpListsDoNotFillAWitnessesRoom(t *testing.T) {
	witnessAfterAThief(t, "coordinator", "observer", 8, 4096)
	witnessAfterAThief(t, "lead", "coordinator", 8, 4096)
}

// chainLength is how many small notices fill a chain.
const chainLength = limit.NoticeChainBytes / (limit.NoticeBytes / limit.Notices)

func TestAThiefsRevocationsDoNotSilenceAWitnessAboutOthers(t *testing.T) {
	witnessAfterAThief(t, "coordinator", "observer", 520, 0)

	// This thief revokes the volunteer too, and goes on until it would have filled the chain.
	o := newOutsider(t)
	thief := in("north", o.enrol(o.founder, "thief", "coordinator", "north"))
	witness := o.follower(t, o.founder)
	puppet, planted := thief.Enrol(signer("puppet"), "observer", "north")
	flood := []op.Verified{planted}
	for i := range chainLength {
		flood = append(flood, thief.Revoke(puppet))
		if i == 1000 {
			flood = append(flood, thief.Revoke(o.volunteer))
		}
	}
	witness.save(flood...)
	if crowded := slices.Collect(witness.CrowdedGroups()); !slices.Equal(crowded, []string{"north"}) {
		t.Errorf("the witness says that it had no room in %q", crowded)
	}

	// A new start does not give the thief its share again.
	issued := len(witness.notices())
	restarted := &outsider{r: witness.r, Notices: ledger.NewNotices(witness.r.Ledger)}
	restarted.Update()
	restarted.hearFrom(witness)
	restarted.IssueAs(o.founder.Signer)
	if len(restarted.notices()) != issued {
		t.Errorf("the witness had %d notices, and has %d after a new start", issued, len(restarted.notices()))
	}

	restarted.save(o.founder.Next(op.Revocation{Grants: thief.Uses}))
	o.hearFrom(restarted)
	if !o.letsIn() {
		t.Error("the witness had no room to take back its word of the thief's revocations")
	}
	restarted.save(in("north", o.coordinator).Revoke(o.volunteer))
	o.hearFrom(restarted)
	if o.letsIn() {
		t.Error("the revoked volunteer may read")
	}
}

func TestAWitnessTellsOfFifteenHundredRevocationsByOneCoordinator(t *testing.T) {
	o := newOutsider(t)
	coordinator := in("north", o.enrol(o.founder, "busy", "coordinator", "north"))
	var history []op.Verified
	for i := range 1500 {
		leaver, enrolment := coordinator.Enrol(signer(fmt.Sprint("leaver", i)), "observer", "north")
		history = append(history, enrolment, coordinator.Revoke(leaver))
	}
	o.hearFrom(o.follower(t, o.founder, append(history, coordinator.Revoke(o.volunteer))...))
	if o.letsIn() {
		t.Error("the revoked volunteer may read")
	}
}

func TestANoticeThatWasPaidForInAdvanceIsNotChargedAgain(t *testing.T) {
	o := newOutsider(t)
	coordinator := in("north", o.enrol(o.founder, "busy", "coordinator", "north"))
	var history []op.Verified
	for i := range 700 {
		leaver, enrolment := coordinator.Enrol(signer(fmt.Sprint("leaver", i)), "observer", "north")
		history = append(history, enrolment, coordinator.Revoke(leaver))
	}
	witness := o.follower(t, o.founder, append(history, coordinator.Revoke(o.volunteer))...)
	mistake := o.founder.Next(op.Revocation{Grants: coordinator.Uses})
	witness.save(mistake)
	witness.save(o.founder.Next(withdraw(mistake)))
	o.hearFrom(witness)
	if o.letsIn() {
		t.Error("the revoked volunteer may read")
	}
}

// A stolen lead revokes its puppet and reinstates it, again and again. Each time, the verdicts on the puppet's revocations turn.
func TestTurnedVerdictsDoNotFillAWitnessesRoom(t *testing.T) {
	const revocations = 128
	for _, isOwn := range []bool{true, false} {
		o := newOutsider(t)
		thief := in("north", o.enrol(o.founder, "thief", "lead", "north"))
		puppet, planted := thief.Enrol(signer("puppet"), "coordinator", "north")
		puppet.Partition = "north"
		victim, enrolment := puppet.Enrol(signer("victim"), "observer", "north")
		witness := o.follower(t, o.founder, planted, enrolment)
		for range revocations {
			witness.save(puppet.Revoke(victim))
		}
		for range chainLength / revocations / 2 {
			fall := thief.Next(op.Revocation{Grants: puppet.Uses})
			witness.save(fall)
			witness.save(thief.Next(withdraw(fall)))
		}
		witness.save(o.founder.Next(op.Revocation{Grants: thief.Uses}))
		revoker := o.coordinator
		if isOwn {
			revoker = o.founder
		}
		witness.save(in("north", revoker).Revoke(o.volunteer))
		o.hearFrom(witness)
		if o.letsIn() {
			t.Errorf("the revoked volunteer may read (the revocation is the witness's own: %v)", isOwn)
		}
	}
}
