package engine_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// watchFor fails the test if a replica is sent the name, the id or the signature of a secret operation.
func watchFor(t *testing.T, r *replica, secrets ...op.Verified) {
	r.Spy = func(_ *replica, m wire.Message) {
		for _, v := range secrets {
			o := v.Op()
			tag := wire.TagOf(o.Author, o.Partition)
			name := []byte{byte(tag >> 56), byte(tag >> 48), byte(tag >> 40), byte(o.Seq)}
			if frame := wire.Frame(m); bytes.Contains(frame, name) || bytes.Contains(frame, o.ID[:]) || bytes.Contains(frame, o.Sig[:]) {
				t.Fatalf("a secret was sent in a %T", m)
			}
		}
	}
}

// pry has a replica ask for some operations by every means.
func pry(net *syncnet.Net, r, victim *replica, secrets ...op.Verified) {
	r.Tamper = unchanged
	want := &wire.WantAncestors{}
	for _, v := range secrets {
		want.IDs = append(want.IDs, v.Op().ID)
	}
	for _, request := range []wire.Message{want, &wire.Locate{}, &wire.Open{}, &wire.Tips{Last: true}} {
		net.Until(10*time.Second, "they link", func() bool { return r.Peer(victim).Rules != 0 })
		r.Inject(victim, &wire.Follow{Scope: wire.Everything}, request)
		net.Run(time.Second)
	}
}

func TestAStrangerReadsNothing(t *testing.T) {
	secrets := weave("member", 3, 9)
	net := syncnet.New(t, syncnet.Lossless)
	member, stranger := net.Add(secrets...), net.Start(syncnet.NewAuthor("stranger"), syncnet.NewHistory(syncnet.DB))
	member.Shown = [][]byte{secrets[0].Op().Encode()}
	member.Allow(stranger.Author.Key(), history.Access{Reason: "who are you?"})
	watchFor(t, stranger, append(secrets, syncnet.Genesis)...)
	line(net, member, stranger) // the stranger refuses too, which must not earn it the member's credentials
	if got := stranger.Peer(member).Refusal; got != "who are you?" || member.Peer(stranger).Refusal == "" {
		t.Errorf("the stranger was told %q", got)
	}
	pry(net, stranger, member, secrets...)
}

func TestNewcomersWhoHaveNotHeardOfEachOtherShowCredentials(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	a, b := net.Add(), net.Add()
	for i, r := range []*replica{a, b} {
		r.Shown = [][]byte{r.Write().Op().Encode()}
		r.Allow([]*replica{b, a}[i].Author.Key(), history.Access{Reason: "unknown"})
	}
	net.Link(a, b)
	level(net, 2*time.Second, 3, a, b)
}

func TestARevokedDeviceReadsOnlyUpToItsRevocation(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	member, revoked := net.Add(), net.Add()
	line(net, member, revoked)
	revocation := member.Write()
	member.Allow(revoked.Author.Key(), history.Access{All: true, Until: member.Len(), Reason: "revoked"})
	member.Shown = [][]byte{syncnet.NewAuthor("lead").Next().Op().Encode()}
	secret := member.Write()
	watchFor(t, revoked, secret)
	net.Spread(2*time.Second, revocation, revoked)
	if got := revoked.Peer(member); got.Refusal != "revoked" || member.Peer(revoked).Member {
		t.Errorf("its status is %+v", got)
	}
	pry(net, revoked, member, secret)
}

// Until a revocation is saved, the history does not say whom it shuts out.
func TestNothingIsListedBeyondARevocationThatIsNotSaved(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	lead, relay, thief := net.Add(), net.Add(), net.Add()
	line(net, lead, relay, thief)
	founders := []op.GrantRef{{Op: syncnet.DB}}
	revocation, err := lead.Author.Sign(op.Draft{DB: syncnet.DB, Seq: 1, Depth: 2, Catalog: [32]byte{1}, Uses: founders, Body: op.Revocation{Grants: founders}})
	if err != nil {
		t.Fatal(err)
	}
	secret := syncnet.NewAuthor("member").Next(revocation)
	relay.Unsaved = 2
	lead.Import(revocation, secret)
	net.Run(time.Second)
	if !relay.Has(secret) || !thief.Has(revocation) || thief.Has(secret) {
		t.Fatalf("the relay holds %d operations, and the thief %d", relay.Len(), thief.Len())
	}
	relay.Unsaved = 0
	net.Spread(time.Second, secret, thief)
}

func TestAListCoversOnlyTheGroupsThatItsReaderMayFollow(t *testing.T) {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	north, south := chainOf(lead.In("north"), 20, root...), chainOf(lead.In("south"), 20, root...)
	net := syncnet.New(t, syncnet.Lossless)
	hub, phone := net.Add(slices.Concat(root, south[:10], north, south[10:])...), net.Add()
	hub.Allow(phone.Author.Key(), history.Access{Member: true, Groups: []string{"north"}})
	watchFor(t, phone, south...)
	line(net, hub, phone)
	net.Run(10 * time.Second)
	if !phone.Has(north...) || len(hub.Engine.AckedBy(hub.Find(south[0].Op().ID))) > 0 || len(hub.Engine.AckedBy(hub.Find(north[0].Op().ID))) != 1 {
		t.Fatalf("the phone holds %d operations, and the hub says %+v", phone.Len(), hub.Peer(phone))
	}
	atMost(t, "lists opened", hub.Metric("reconciliations")+phone.Metric("reconciliations"), 2)
	pry(net, phone, hub, south...)

	// It gains a grant, but has narrowed what it follows. Then it follows that group too.
	phone.Follow("north")
	phone.Wake()
	net.Run(5 * time.Second)
	hub.Allow(phone.Author.Key(), history.Access{Member: true, Groups: []string{"north", "south"}})
	hub.Wake()
	net.Run(5 * time.Second)
	phone.Spy = nil
	phone.Follow("north", "south")
	phone.Wake()
	net.Spread(2*time.Second, last(south), phone)
}

func TestADeviceNarrowedToAGroupThatItHasLostIsQuiet(t *testing.T) {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	north := chainOf(lead.In("north"), 20, root...)
	net := syncnet.New(t, syncnet.Lossless)
	hub, phone := net.Add(slices.Concat(root, north)...), net.Add(slices.Concat(root, north)...)
	access := history.Access{Member: true, Groups: []string{"south"}, Lost: map[string]dag.Index{"north": hub.Len()}}
	hub.Allow(phone.Author.Key(), access)
	phone.Allow(phone.Author.Key(), access)
	phone.Follow("north")
	line(net, hub, phone)
	net.Run(time.Minute)
	atMost(t, "lists opened", phone.Metric("reconciliations"), 4)
}

func TestAHubServesAllTheCallersThatDiscoveryLetsIn(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	hub, callers := net.Add(), add(net, 180)
	net.Link(hub, callers...)
	net.Run(time.Second)
	net.Spread(time.Second, callers[len(callers)-1].Write(), callers...)
	atMost(t, "links closed", hub.Metric("dropped_peers"), 0)
}

func TestAHubPushesTheRootToAFollowerWhileItIsQuiet(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	author, relay, hub, otherHub, phone := net.Add(), net.Add(), net.Add(), net.Add(), net.Add()
	access := history.Access{Member: true, Groups: []string{"north"}}
	hub.Allow(phone.Author.Key(), access)
	phone.Allow(phone.Author.Key(), access)
	phone.Tamper, otherHub.Tamper = askNoPushes, askNoPushes
	line(net, author, relay, hub, phone)
	line(net, hub, otherHub)
	pushes := func(ops ...op.Verified) int {
		before := hub.Metric("pushed")
		author.Import(ops...)
		net.Spread(5*time.Second, last(ops), phone, otherHub)
		return hub.Metric("pushed") - before
	}

	lead := syncnet.NewAuthor("lead")
	if got := pushes(lead.Next()); got != 1 {
		t.Errorf("the hub pushed an operation of the root %d times, want once, to the phone", got)
	}
	if got := pushes(lead.In("north").Next()); got != 0 {
		t.Errorf("the hub pushed an operation of a group %d times", got)
	}
	atMost(t, "pushes of a burst", pushes(chainOf(lead, 200)...), 2*int(limit.RootPushes.Burst))
}

// The phone has read its lost group to the end, and asks for the root alone. It is granted that group again at just that moment.
func TestANarrowedDeviceHearsOfAGrantThatCrossesItsRequestForTheRoot(t *testing.T) {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 5)
	north := chainOf(lead.In("north"), 20, root...)
	net := syncnet.New(t, syncnet.Lossless)
	hub, phone := net.Add(slices.Concat(root, north)...), net.Add(slices.Concat(root, north[:10])...)
	access := history.Access{Member: true, Groups: []string{"south"}, Lost: map[string]dag.Index{"north": phone.Len()}}
	hub.Allow(phone.Author.Key(), access)
	phone.Allow(phone.Author.Key(), access)
	phone.Follow("north")
	phone.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		if follow, ok := m.(*wire.Follow); ok && follow.Scope.Equal(wire.Scope{}) {
			hub.Allow(phone.Author.Key(), history.Access{Member: true, Groups: []string{"north", "south"}})
		}
		return []wire.Message{m}
	}
	line(net, hub, phone)
	net.Until(30*time.Second, "the phone has its group again", func() bool { return phone.Has(north...) })
}

// A phone has lost the north, and while it was away it gained and lost the south. On its return it hears of that
// grant, and so opens its list again. Whenever that happens, it must go on to read the north up to its revocation.
func TestAFormerMemberAsksForItsLostGroupThoughItsListIsOpenedAgain(t *testing.T) {
	lead := syncnet.NewAuthor("lead")
	root := chainOf(lead, 8)
	north := chainOf(lead.In("north"), 20, root[:5]...)
	for name, test := range map[string]struct {
		revokedIn []string
		held      int // how much of the root the phone has
	}{
		"last revoked in the root":  {held: 5},
		"last revoked in the south": {revokedIn: []string{"south"}, held: len(root)},
	} {
		for heardAfter := time.Duration(0); heardAfter < time.Second; heardAfter += 10 * time.Millisecond {
			net := syncnet.New(t, syncnet.Lossless)
			hub, phone := net.Add(slices.Concat(root[:5], north, root[5:])...), net.Add(slices.Concat(root[:test.held], north[:10])...)
			lost := map[string]dag.Index{"north": hub.Find(last(north).Op().ID)}
			hub.Allow(phone.Author.Key(), history.Access{Groups: test.revokedIn, Until: hub.Len(), Reason: "revoked", Lost: lost})
			phone.Allow(phone.Author.Key(), history.Access{Member: true, Groups: []string{"north"}})
			net.Link(hub, phone)
			net.Run(heardAfter)
			phone.Allow(phone.Author.Key(), history.Access{Member: true, Groups: []string{"north", "south"}})
			phone.Wake()
			net.Run(30 * time.Second)
			if !phone.Has(north...) {
				t.Errorf("%s, and granted after %s: the phone never hears that it has lost the north", name, heardAfter)
			}
		}
	}
}

func TestAStrangerMayShowOnlyAFewCredentials(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	member, stranger := net.Add(), net.Add()
	member.Allow(stranger.Author.Key(), history.Access{Reason: "who are you?"})
	stranger.Tamper = unchanged
	line(net, member, stranger)
	shown := &wire.Credentials{Ops: [][]byte{stranger.Author.Next().Op().Encode()}}
	stranger.Inject(member, slices.Repeat([]wire.Message{shown}, wire.MaxGranted+1)...)
	net.Run(time.Second)
	if !blamed(member) {
		t.Error("it went unpunished")
	}
}

func TestCredentialsAreNotCheckedBeyondWhatAKeyMayWaste(t *testing.T) {
	net := syncnet.New(t, syncnet.Lossless)
	member, flooder := net.Add(), net.Add()
	flooder.Tamper = unchanged
	line(net, member, flooder)
	encoded := flooder.Author.Next().Op().Encode()
	full := &wire.Credentials{Ops: slices.Repeat([][]byte{encoded}, wire.MaxCredentials)}
	for range int(limit.WastedOps.Burst) / wire.MaxCredentials * 5 / 4 {
		flooder.Inject(member, full)
		net.Run(5 * time.Millisecond) // or the flooder's own engine would close a link with so much unsent
	}
	// This one would be blamed if it were looked at.
	flooder.Inject(member, full, full, full, &wire.Credentials{Ops: [][]byte{{0}}})
	net.Run(30 * time.Second)
	if len(member.Dropped)+len(flooder.Dropped) > 0 {
		t.Fatal("the last credential was checked, or the link was closed before the key had paid")
	}
	net.Until(2*time.Minute, "the link is renewed", func() bool { return len(member.Dropped) > 0 })
	if blamed(member) {
		t.Error("the renewal blamed the peer")
	}
}
