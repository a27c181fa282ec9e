package sync

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// This shows that some test needs each mechanism, and its first run found three empty tests. It is off because it
// takes minutes. Set it after adding or changing a mechanism. See journal/lists-without-routes.md.
var switchOff = flag.Bool("switch-off", false, "switch off each mechanism in turn, which takes some minutes")

// A mechanism is one thing that the protocol does. It stays only while a test fails without it.
type mechanism struct {
	name string
	// The test that needs it is in that package.
	pkg, test string
	// It is switched off by replacing one text in a file with another.
	file, on, off string
}

var mechanisms = []mechanism{
	// Spreading.
	{"an author pushes its writes", "push", "TestNothingIsPushedThatIsOldOrListed",
		"push/push.go", "case o.hops == 0:", "case o.hops == 0:\n\t\treturn 0"},
	{"a relay pushes what came few hops", "push", "TestARelayPushesOnlyWhatItsReaderWants",
		"push/push.go", ", wish.Young &&", ", false &&"},
	{"and what is in a reader's stripe", "engine", "TestAWriteCrossesEachLinkInOneTrip",
		"push/push.go", "case wish.InStripe, ", "case "},
	{"a reader waits for its stripes before it pulls", "engine", "TestStripesCoverEveryOperationThoughSomeLinksNeverPush",
		"fetch/stripes.go", "if !l.awaitsPushes() {", "if true {"},
	{"and counts only those of links that push", "engine", "TestStripesCoverEveryOperationThoughSomeLinksNeverPush",
		"fetch/stripes.go", "return !l.idle &&", "return"},
	{"a hub pushes to all hubs what has entered the mesh there", "engine", "TestAWriteCrossesAMeshOfHubsInOneHopAndThreeCopies",
		"push/push.go", "wish.Entering && o.hops == 1", "false"},
	{"and those then ask for no stripes", "engine", "TestAWriteCrossesAMeshOfHubsInOneHopAndThreeCopies",
		"fetch/mesh.go", "!hasRoom || !r.hearsEntrances", "true"},
	{"unless they get too few copies that way", "engine", "TestHubsThatAreNotAllLinkedKeepTheirStripes",
		"fetch/mesh.go", "!hasRoom || !r.hearsEntrances", "!hasRoom"},
	{"a busy reader keeps routes", "engine", "TestABusyReaderTakesTwoCopiesFromTheLinksNearestToTheAuthor",
		"fetch/routing.go", "hasYoung && r.hadYoung ||", "false && hasYoung ||"},
	{"and so does one that lacks a link to a few authors", "engine", "TestASmallNetworkPushesAroundAMissingLink",
		"fetch/routing.go", "r.HearsAuthors && hasRoom", "false && hasRoom"},
	{"a leaf asks for no stripes", "engine", "TestALeafGetsOneCopy",
		"fetch/stripes.go", "|| r.line.Narrow ||", "||"},
	{"nor does a replica that is linked to every author", "engine", "TestASmallNetworkSendsOneCopy",
		"fetch/stripes.go", " || r.HearsAuthors {", " {"},
	{"a full line does without second copies", "engine", "TestALineWithRoomForOneCopyKeepsUp",
		"uplink/uplink.go", "\t\tu.beThrifty(now, limit.ThriftyTime)\n", ""},
	{"a hub pushes the root", "engine", "TestAHubPushesTheRootToAFollowerWhileItIsQuiet",
		"engine/engine.go", "\t\te.young.HandOn(now)\n", ""},
	{"but only while that is quiet", "engine", "TestAHubPushesTheRootToAFollowerWhileItIsQuiet",
		"push/push.go", "t.handedOn.Spend(now, limit.RootPushes, 1)", ""},
	{"a leaf hands on the writes of a peer that has no relay", "engine", "TestLeavesCarryAPhoneThatHasNoRelay",
		"engine/engine.go", "\t\te.handOn(now, i, listed)\n", ""},
	{"and never chokes its list", "engine", "TestLeavesCarryAPhoneThatHasNoRelay",
		"fetch/choke.go", " && !l.WithoutRelay", ""},
	{"one hop is believed only from the author", "engine", "TestARelayCannotPassForTheAuthor",
		"engine/reading.go", "if hops == 1 && !l.isPeers(d.Name) {", "if false {"},
	{"entries are gathered", "engine", "TestEntriesAreGatheredAtALowRate",
		"engine/serve.go", "return l.out.sentAt.Add(l.listDelay(now))", "return now"},

	// Between hubs and phones.
	{"one hub pushes, and the others stand by", "engine", "TestAPhoneGetsOneCopyInOneTripAndItsHubsShareTheWork",
		"fetch/pusher.go", "r.pusher = r.choosePusher(last, hubs)", "_ = last"},
	{"but all push while writes are few", "engine", "TestEveryHubPushesWhileWritesAreFew",
		"fetch/pusher.go", "if now.Sub(r.busyAt) < limit.HubCopiesRest {", "if true {"},
	{"a phone waits for its pusher before it pulls", "engine", "TestAPhoneGetsOneCopyInOneTripAndItsHubsShareTheWork",
		"fetch/stripes.go", " || l.awaitsPusher())", ")"},
	{"and leaves one that is late", "engine", "TestAPhoneLeavesAPusherThatWithholds",
		"fetch/pusher.go", "last.lapses += share * share", "_ = share"},
	{"a standby lists seldom", "engine", "TestAPhoneAndItsStandbysTradeFewFrames",
		"engine/hubs.go", "gap = limit.StandbyListDelay", "gap = 0"},
	{"and a reserve more seldom still", "engine", "TestAPhoneAndItsStandbysTradeFewFrames",
		"fetch/pusher.go", "hasStandby = true", "hasStandby = false"},
	{"a busy hub gathers what it pushes to a phone", "engine", "TestABusyHubTradesFewFramesWithAPhoneOfALargeGroup",
		"engine/hubs.go", "gap = limit.SolePushGap", "gap = limit.HubPushGap"},
	{"and seldom asks it for a receipt", "engine", "TestABusyHubTradesFewFramesWithAPhoneOfALargeGroup",
		"uplink/uplink.go", "enough = limit.HubPingBytes", "enough = pingBytes"},
	{"and goes on pushing though its line is full", "engine", "TestAHubWhoseLineIsFullGoesOnPushing",
		"feed/feed.go", "manner.Thrifty && !f.IsSole()", "manner.Thrifty"},
	{"and so does a phone to its hubs", "engine", "TestAPhoneAndItsStandbysTradeFewFrames",
		"engine/leaf.go", "if l.isLazy() {", "if false {"},
	{"unless no hub has listed an operation", "engine", "TestAPhoneHandsItsHubsTheWritesOfANeighbourThatHasNone",
		"engine/hubs.go", "\t\te.unknownToHubs = i\n", ""},
	{"a hub that lists late is of no use", "engine", "TestAHubThatListsLateOrNeverIsOfNoUse",
		"engine/flush.go", " || l.punctuality.isLate", ""},
	{"a busy hub rests its links to phones", "engine", "TestABusyHubLooksAtAPhoneOnlyInItsTurn",
		"engine/turns.go", "return len(e.links) > limit.StepLinks &&", "return false &&"},
	{"but not one whose list has news", "engine", "TestABusyHubLooksAtAPhoneOnlyInItsTurn",
		"engine/turns.go", " && t.news.IsPassed() {", " && false {"},
	{"and such a turn is mostly for the news alone", "engine", "TestMostOfABusyHubsTurnsAreOnlyForNews",
		"engine/turns.go", "!isDue && t.awaitsOnlyNews", "false"},
	{"unless something concerns every link", "engine", "TestABusyHubWarnsAPhoneBeforeItTellsOfMoreNews",
		"engine/turns.go", "e.turns[number].recall()", "_ = number"},
	{"other hubs do not wait for the followers' frames", "engine", "TestAHubRelaysToOtherHubsWhileItsFollowersFramesAreBeingSent",
		"engine/turns.go", "e.holdsFollowers = holds", "_ = holds"},
	{"nor once it is idle", "engine", "TestABusyHubLooksAtAPhoneOnlyInItsTurn",
		"engine/turns.go", " && e.traffic.rate >= restingRate", ""},
	{"a hub's step has only so many turns", "engine", "TestAHubThatEveryPhoneIsAheadOfTakesShortStepsAndCatchesUp",
		"engine/turns.go", "e.nextTurns[line], limit.HubTurns", "e.nextTurns[line], limit.Links"},
	{"late: the phones that it pushes to have their own line", "engine", "TestThePhonesOfOverloadedHubsPullFewSecondCopies",
		"engine/turns.go", "t.line = pushedLine", "t.line = standbyLine"},
	{"late: it stands by later while the others wait", "engine", "TestThePhonesOfOverloadedHubsPullFewSecondCopies",
		"engine/serve.go", "manner.UpTo = e.standbyHorizon", "manner.UpTo = 0"},
	{"late: it pushes however late a turn comes", "engine", "TestAHubPushesToThePhonesThatHaveWaitedASecondForTheirTurns",
		"push/push.go", "!wish.IsFollower && ", ""},
	{"late: its lists share what they read", "feed", "TestListsThatAreLateAndOfAnyAgeShareTheirWork",
		"feed/memo.go", "back >= hubMemoReach", "true"},
	{"late: and old and new lists their records", "feed", "TestListsThatAreLateAndOfAnyAgeShareTheirWork",
		"feed/lane.go", "r.lastNamed < first", "r.lastFar < first"},
	{"and its statements are rationed", "engine", "TestAHubRationsLargeStatementsAndTellsEveryPhoneInTheEnd",
		"engine/statements.go", "case isRationed && (", "case isRationed && false && ("},
	{"second copies end with the calm", "engine", "TestPhonesSoonStopTakingThreeCopiesWhenACalmEnds",
		"fetch/pusher.go", "r.doAllHubsPush = r.pusher == nil", "r.doAllHubsPush = false"},
	{"a hub that is behind asks its phones in order", "engine", "TestAHubThatIsBehindManyPhonesFetchesInOrder",
		"fetch/pull.go", "case len(w.skipped) >= r.mostSkipped &&", "case false &&"},
	{"and asks other hubs whatever phones owe", "engine", "TestAHubThatIsBehindAnotherWaitsForNoPhone",
		"fetch/debts.go", "if class == 3 &&", "if false &&"},
	{"a hub that comes back defers its phones", "engine", "TestAHubThatComesBackCatchesUpFromAHubAndThenServesItsPhones",
		"engine/deferral.go", "l.isDeferred = isDeferring && l.partial", "l.isDeferred = false"},
	{"and lists nothing back to them", "engine", "TestAHubThatComesBackCatchesUpFromAHubAndThenServesItsPhones",
		"engine/choke.go", "(isUnused || l.isDeferred)", "isUnused"},
	{"but only for a while", "engine", "TestAHubThatCannotCatchUpDefersItsPhonesOnlyOnce",
		"engine/deferral.go", " && (isJustBack || isOccupied)", " && (true || isOccupied)"},
	{"and so does one that was starved", "engine", "TestAHubThatFallsBehindCatchesUpFromAHubAndThenServesItsPhones",
		"engine/deferral.go", "l.isFarAhead || isJustBack", "isJustBack"},
	{"and not for the sake of a few hubs", "engine", "TestAHubThatHasCaughtUpWithHalfOfTheHubsDefersNoPhone",
		"engine/deferral.go", "return 2*ahead > hubs", "return hubs > 0 && ahead > 0"},
	{"a hub serves another hub's backlog beside its phones'", "engine", "TestAHubThatIsBehindWaitsInLineWithNoPhone",
		"uplink/backlog.go", " || l.IsFellowHub &&", " || false &&"},
	{"the heaviest links are closed", "engine", "TestAHubClosesTheLinksThatTakeMostOfItsMemory",
		"engine/flush.go", "\te.shedWeight()\n", ""},
	{"the lists of one group share a lane", "feed", "TestTheListsOfOneGroupShareTheirRecords",
		"feed/feed.go", "terms.IsSparse && !scope.All", "false && !scope.All"},

	// Many cancelled operations.
	{"a chain that cannot be kept aside is left off the list", "engine", "TestALongCancelledChainIsFetchedInTime",
		"pending/aside.go", "\t\t\ts.noteOverflow(a)\n", ""},
	{"what was aside and is admitted was no waste", "engine", "TestManyCancelledWritesAmongLiveOnesAreFetchedInTime",
		"pending/ancestors.go", "\t\ta.source.Waste -= wasteOf(a.bytes)\n", ""},

	// Pulling.
	{"no list is choked while the whole network is behind", "engine", "TestListsAreNotChokedWhileTheirSendersAreBehindToo",
		"fetch/choke.go", " || l.Interleaved", ""},
	{"and every reader then has a window", "uplink", "TestEveryReaderHasAWindowWhileTheNetworkIsBehind",
		"uplink/backlog.go", "case u.Interleaved &&", "case false &&"},
	{"a link may owe more as it delivers", "engine", "TestARejoinFillsALossyLinkBothWays",
		"fetch/pipeline.go", "limit.OwedFactor*d.delivered", "0"},
	{"a link may owe only so much", "fetch", "TestALinkMayOweMoreOnlyAsItDelivers",
		"fetch/pipeline.go", "return d.bytes == 0 ||", "return true ||"},
	{"a late link is hedged against", "engine", "TestALinkThatListsAndNeverAnswersIsHedged",
		"fetch/debts.go", "o.links.Add(longestFirst[o.count].link)", "_ = o"},
	{"but less soon in a backlog", "fetch", "TestInABacklogAnotherLinkIsAskedLater",
		"fetch/pull.go", "patience + limit.BacklogPatience", "patience"},
	{"and from the end of what it owes", "fetch", "TestASlowLinksBacklogIsStolenFromItsEnd",
		"fetch/pull.go", "\t\tr.stealFromLate()\n", ""},
	{"and hardly at all on a narrow line", "fetch", "TestInABacklogAnotherLinkIsAskedLater",
		"fetch/pull.go", "case l.reader.line.Narrow:", "case false:"},
	{"a copy whose parent never comes is not counted on", "engine", "TestACopyWhoseParentNeverComesDoesNotBlockTheTrueOne",
		"fetch/pull.go", "\tr.watchForStalledHolders()\n", ""},
	{"nor is one that is asked again and again", "../testing/sim", "TestALinkThatAnswersPromptlyInVainIsHedged",
		"fetch/pull.go", "\tr.watchForRepeatedPulls()\n", ""},
	{"nor is a link whose record has failed", "engine", "TestSpoiltRecordsInABacklogDoNotStopTheHonestLink",
		"fetch/pull.go", "l.doubtedUntil = now.Add(limit.DoubtTime)", "_ = now"},
	{"the first missing entries need no memory", "fetch", "TestTheFirstMissingEntriesArePulledThoughMemoryIsFull",
		"fetch/credit.go", "<= limit.HeadBytes", "<= 0"},
	{"memory and credit are earned", "engine", "TestARejoinFillsALossyLinkBothWays",
		"fetch/pull.go", "const earnedSeconds = 6", "const earnedSeconds = 0"},
	{"a record is dropped if its link has no memory", "engine", "TestThirtyLiarsTakeBoundedMemory",
		"fetch/credit.go", "l.held <= l.quota+limit.LinkBytes/4", "true"},
	{"a list runs only as far as its credit", "feed", "TestAListRunsOnlyAsFarAsItsCredit",
		"feed/feed.go", "return f.told.end < f.limit &&", "return"},
	{"pulls that were filled elsewhere are skipped", "engine", "TestPullsThatWereFilledElsewhereAreNotAnswered",
		"feed/serve.go", "for f.owed > 0 && f.pulls.Front().First < f.done {", "for false {"},
	{"a large operation ends its batch, so that it can be skipped", "engine", "TestLargeOperationsAreSkippedOneByOne",
		"feed/feed.go", "> largeBytes", "> largeBytes<<20"},

	// Choking, and leaves.
	{"only a few long lists are read", "fetch", "TestOnlyTheLongListsThatBringMostGetCredit",
		"fetch/choke.go", "contends := l.long ||", "contends :="},
	{"the choked are tried in turn", "fetch", "TestOnlyTheLongListsThatBringMostGetCredit",
		"fetch/choke.go", "max(keep, ration.least) + ration.trials", "limit.LeastSenders"},
	{"they are tried at once if the best slow down", "fetch", "TestLiarsThatAreQuickOnlyDuringTrialsLoseTheirPlaces",
		"fetch/choke.go", "return 2*brought <= r.bestBrought", "return false"},
	{"a narrow uplink makes a leaf", "engine", "TestAPhoneWithThirtyPeersKeepsUpAsALeaf",
		"engine/leaf.go", "e.leaf || e.uplink.Narrow(now)", "e.leaf"},
	{"an outage does not", "engine", "TestOnlyANarrowLineMakesALeaf",
		"uplink/uplink.go", "if !trickling {", "if !trickling && false {"},
	{"nor do lossy links on a broad line", "uplink", "TestALineThatReceivesMuchIsNotNarrow",
		"uplink/uplink.go", "u.received.add(now, int64(bytes))", "_ = bytes"},
	{"a busy leaf reads only a few lists", "engine", "TestAPhoneWithThirtyPeersKeepsUpAsALeaf",
		"engine/choke.go", "Narrow: e.isLeaf(now)", "Narrow: false"},
	{"and fewer still in a backlog", "engine", "TestAPhoneTakesABacklogFromTwelvePeersIn30Seconds",
		"fetch/choke.go", "case line.Narrow:", "case false:"},
	{"so does a replica whose processor is short", "engine", "TestAStrainedReplicaReadsFewListsButThoseOfItsDependents",
		"engine/choke.go", "Strained: e.strain == Behind", "Strained: false"},
	{"a replica that is behind relays nothing unasked", "engine", "TestAReplicaThatIsBehindLeavesRelayingToOthersThoughItIsNearest",
		"engine/serve.go", " || l.isNeglected(),", ","},
	{"one that is short takes few copies", "engine", "TestAShortReplicaTakesOneCopyFromOnePeerUntilItHasTimeAgain",
		"engine/choke.go", "Short: e.isShort()", "Short: false"},
	{"or one, if a peer can feed it", "engine", "TestAShortReplicaTakesOneCopyFromOnePeerUntilItHasTimeAgain",
		"fetch/feeder.go", "r.line.Short && hasCopies", "false && hasCopies"},
	{"and it leaves a feeder that lapses", "engine", "TestAShortReplicaLeavesAFeederThatWithholds",
		"fetch/feeder.go", "feeder.feederLapses += lapses", "_ = feeder"},
	{"but it reads those that depend on it", "engine", "TestAStrainedReplicaReadsFewListsButThoseOfItsDependents",
		"fetch/choke.go", "line.Strained && !l.Dependent", "line.Strained"},
	{"a choked link is sent no list", "engine", "TestAPhoneWithThirtyPeersKeepsUpAsALeaf",
		"engine/choke.go", "return l.list.Choked() && l.feed.Levelled()", "return false && l.feed.Levelled()"},
	{"unless its peer pulls", "engine", "TestALeafGoesOnFeedingAPeerThatHasNoOther",
		"feed/feed.go", "return f.demand > 0", "return false"},
	{"or wakes it", "engine", "TestAReaderWakesTheLeavesThatHaveLetItsListsStandStill",
		"engine/choke.go", "\te.wakeDormantList(now)\n", ""},
	{"a leaf lists late", "engine", "TestALeafIsAskedLastAndIsStillAPath",
		"engine/leaf.go", "max(own, e.leafHorizon(now))", "e.observed"},
	{"a leaf pushes on a few links", "engine", "TestALeafSendsItsWriteOnlyAFewTimes",
		"engine/leaf.go", "left := limit.LeafPushes", "left := 128"},
	{"a leaf leaves out what its reader has listed", "feed", "TestALeafLeavesOutWhatItsReaderHasListed",
		"feed/feed.go", "return f.cursor < f.end() && f.source", "return false && f.source"},

	// Sharing the uplink.
	{"readers without the upload slot get only what is spare", "engine", "TestABacklogLeavesAPhoneAboutOnce",
		"uplink/backlog.go", "case l == u.holder:\n\t\treturn int(room)", "case true:\n\t\treturn int(room)"},
	{"and nothing while the holder feeds them", "uplink", "TestOnlyTheHolderIsServedWhileItFeedsTheOthers",
		"uplink/backlog.go", "case u.isSpreading(now) && u.isScarce(now):", "case false:"},
	{"the spare doubles while there is no queue", "engine", "TestAnUplinkThatBecomesFastIsSoonUsed",
		"uplink/backlog.go", "u.headroom += 2 * bytes", "_ = bytes"},
	{"a window has room for a second large operation", "uplink", "TestLargeOperationsFillANarrowUplink",
		"uplink/backlog.go", "max(2*pingBytes, u.lastMessage)", "2 * pingBytes"},
	{"a reader that passes backlog on keeps its slot", "uplink", "TestAReaderKeepsItsSlotWhileOthersAnnounceWhatItWasSent",
		"uplink/turns.go", "u.giveSlot(now, source)", "_ = source"},
	{"for as long as it feeds all who wait", "engine", "TestAReaderThatFeedsAllTheOthersKeepsItsTurn",
		"uplink/turns.go", "(isRecent || u.feedsAll(l))", "isRecent"},
	{"connecting again does not get a reader to the front", "uplink", "TestReadersThatReconnectDoNotKeepAnotherWaiting",
		"uplink/turns.go", "if l.rank.IsZero() {", "if false {"},
	{"suspects share one place in the line", "uplink", "TestSuspectsTogetherGetTheTurnsOfOneReader",
		"uplink/turns.go", "if l.Suspect && l.rank.Before(u.suspectsRank) {", "if false {"},
	{"live traffic keeps to a window", "engine", "TestABacklogLeavesAPhoneAboutOnce",
		"uplink/uplink.go", "return int(u.liveWindow(now) - (u.live - u.liveLeft))", "return 1 << 30"},

	// Opening a list.
	{"a reader with many chains guesses", "engine", "TestARejoinCostsWhatDiffers",
		"reconcile/opener.go", "(exactly || s.hasFewChains())", "true"},
	{"a wrong guess is followed by tips", "engine", "TestWhatAGuessMissesIsFound",
		"engine/reading.go", "if l.source.WrongStart {", "if false {"},
	{"a backlog ends with the heads", "engine", "TestWhatAGuessMissesIsFound",
		"feed/feed.go", "f.heads = append(f.heads, head)", "_ = head"},
	{"a joiner skips the rest of its list of what it has fetched", "engine", "TestAJoinersFirstWriteDoesNotWaitForItsListOfTheBacklog",
		"engine/flush.go", "\tl.skipEcho()\n", ""},
	{"quiet replicas compare their heads", "engine", "TestQuietReplicasThatDifferOpenTheirListsAgain",
		"engine/reading.go", "if sums[0] != sums[1] &&", "if false &&"},
	{"a list that passed an entry over is opened again", "engine", "TestWhatWasPassedOverIsFetchedOnceItIsWanted",
		"engine/reading.go", "stranded && !l.source.Backfilling()", "stranded && false"},

	// Names and forks.
	{"checksums are compared", "engine", "TestARestoredDeviceIsNotToldThatItsNewWritesAreSaved",
		"fetch/list.go", "if !b.identified && l.sumOf(b) != b.sum {", "if false {"},
	{"an impostor does not settle another link's entry", "engine", "TestAnImpostorDoesNotSettleAnotherLinksEntry",
		"pending/assemble.go", "impostor := !a.Op.KnownByID() &&", "impostor := false &&"},
	{"a child is checked against the parents that it assumed", "pending", "TestAChildIsNotAdmittedOnAnotherBranchOfItsParent",
		"pending/admit.go", "failed || a.assumedWrongly()", "failed"},
	{"records that fail in turn are fetched in full form together", "../testing/sim", "TestManyWritesWhoseGrantWasLeftOutCostNoRoundTripEach",
		"pending/assemble.go", "\t\ts.noteSpoilt(a)\n", ""},
	{"records are searched thoroughly once one has lost a parent", "../testing/sim", "TestWritesUnderManyLeftOutGrantsCostNoRoundTripEach",
		"pending/assemble.go", " || f.source.latelyLostParent()", ""},
	{"stray proofs count in the reader's sum of heads", "../testing/sim", "TestStrayProofsAreNotFetchedAgainAfterEachWrite",
		"engine/reading.go", ".HeadsSum() + strays}", ".HeadsSum() + 0*strays}"},
	{"a list that had a stray proof is opened again for a new group", "../testing/sim", "TestAProofThatWasStrayIsTakenOnceItsGroupHasWork",
		"engine/reading.go", "if l.source.MayLackProof() &&", "if false &&"},

	// Cancelled ancestors.
	{"unwanted operations are kept for a while", "engine", "TestCancelledAncestorsComeWithTheirDescendant",
		"pending/aside.go", "for p.aside.bytes > limit.AsideBytes {", "for p.aside.bytes > 0 {"},
	{"and longer while a list lags", "engine", "TestCancelledAncestorsOutlastAWaitForTheirSender",
		"pending/aside.go", "if anyLags {", "if anyLags && false {"},
	{"unless they are wanted by then", "engine", "TestAListThatLagsDoesNotKeepAWantedOperationAside",
		"pending/pool.go", "\tp.reviewAside(now)\n", ""},
	{"the others are fetched backwards", "engine", "TestALongCancelledChainCrossesTwoHops",
		"pending/backfill.go", "if walk == nil ||", "if true || walk == nil ||"},
	{"later gaps are asked for at the same time", "engine", "TestLeftoversThatAreCarriedOneByOneAreFetchedTogether",
		"pending/backfill.go", "s.laterGaps())", "nil)"},
	{"those of records too", "engine", "TestPassedOverParentsDoNotCostARoundTripEach",
		"pending/admit.go", "\t\ts.noteGaps(a)\n", ""},
	{"records that wait are searched again once one has lost a parent", "engine", "TestPassedOverParentsDoNotCostARoundTripEach",
		"pending/source.go", "\ts.reviewParked(now)\n", ""},
	{"and served while they fit whole", "feed", "TestAnAnswerHasTheLaterGoalsAndStopsAtWhatIsHeld",
		"feed/ancestors.go", "for len(later) > 0 &&", "for false &&"},
	{"answers grow while they are of use", "engine", "TestFiftyThousandCancelledAncestorsCrossThreeHops",
		"backfill/cache.go", "const growth = 4", "const growth = 0"},
	{"a member earns memory by what is passed over", "engine", "TestFiftyThousandCancelledAncestorsCrossThreeHops",
		"pending/admit.go", "a.source.list.Passed(a.bytes)", ""},
	{"a link waits only so long for another's ancestors", "engine", "TestThirtySilentLiarsDelayAnAncestorFetchOnlyBySeconds",
		"pending/backfill.go", "fetchers >= 2<<(beyond/doubling)", "fetchers >= 2"},
	{"a fifth branch that waits for a child is a lie", "backfill", "TestAFifthBranchBelowOneChildIsALie",
		"backfill/loans.go", "walk) > limit.KeyBranches {", "walk) < 0 {"},
	{"loans outlast their walks", "../testing/liar", "TestWalksThatAreAbandonedLeaveFewBranches",
		"backfill/loans.go", "if !known ||", "if true || !known ||"},
	{"stray proofs are loans too", "../testing/sim", "TestProofsInInventedGroupsAreCarriedInOnlyToAQuota",
		"pending/ancestors.go", "next.IsStray = p.History.IsStray(next.Op)", ""},
	{"an invalid descendant discredits its author", "engine", "TestAnInvalidDescendantBringsInCancelledOperationsOnlyOnce",
		"pending/admit.go", "p.discredited[author] = true", "_ = author"},

	// Bounding what a peer costs.
	{"wasted checks are charged", "engine", "TestAFloodOfUnwantedOperationsIsSlowed",
		"engine/link.go", "float64(l.source.Waste))", "0)"},
	{"reads of the log are charged", "engine", "TestPullingTheSameEntriesForEverIsPaced",
		"engine/link.go", "l.readRate(), float64(reads))", "l.readRate(), 0)"},
	{"a link that stalls cannot keep the memory that it earned", "engine", "TestASenderThatStallsLosesWhatItEarned",
		"engine/flush.go", "\tl.reviewMemory(now)\n", ""},
	{"a head waits only so long for a parent", "pending", "TestAHeadDoesNotWaitForEverForAParentThatOnlyALiarLists",
		"pending/source.go", "now.Sub(s.headAt) >= limit.HeadPatience", "now.Sub(s.headAt) >= 1e6*limit.HeadPatience"},
	{"and not at all for a copy under a later entry", "pending", "TestAHeadIsPulledThoughALaterEntryHasACopyOfIt",
		"pending/source.go", "\t\ts.dropLaterCopy()\n", ""},
	{"many old parents are looked up only for a member", "pending", "TestManyOldParentsAreLookedUpOnlyForAMember",
		"pending/assemble.go", "f.oldParents == freeOldParents {", "false {"},
	{"a slow processor takes smaller batches", "pending", "TestASlowProcessorTakesSmallerBatches",
		"pending/pool.go", "\tp.pace(now)\n", ""},
	{"and gives hasty sponsors short turns", "engine", "TestOneHonestPeerIsEnoughAmongLiarsWhoWriteQuickly",
		"pending/haste.go", "if s.isHasty {", "if false {"},
	{"a save on a slow disk gathers a flood of forks", "../testing/sim", "TestNestedForksConvergeOnSlowDisks",
		"engine/gathering.go", "return hasTime &&", "return false && hasTime &&"},

	// Pacing.
	{"what is paced holds up no other link", "engine", "TestAPacedKeyHoldsUpNobodyElse",
		"pending/admit.go", "case waiting && a.hasPacedParent():", "case false:"},
	{"what another link lists is not paced", "engine", "TestAPacedKeyHoldsUpNobodyElse",
		"pending/paced.go", "a.Op != nil && a.Op.Listed.Has(s.list.Link())", "false"},

	// Acknowledging, and who may read.
	{"only what is saved is acknowledged", "engine", "TestOnlyWhatIsSavedIsAcknowledged",
		"fetch/credit.go", "l.marks.Front().length <= history.Saved()", "true"},
	{"nothing is listed beyond an unsaved revocation", "engine", "TestNothingIsListedBeyondARevocationThatIsNotSaved",
		"engine/engine.go", "e.feeds.Observe(e.history.Horizon())", "e.feeds.Observe(e.observed)"},
	{"a refused newcomer shows its grants", "engine", "TestNewcomersWhoHaveNotHeardOfEachOtherShowCredentials",
		"engine/reading.go", "\tl.showCredentials(now, queued)\n", ""},
}

// Run it with: go test ./internal/sync -switch-off -parallel 4
func TestEachMechanismIsNeeded(t *testing.T) {
	if !*switchOff {
		t.Skip("it builds and runs a test for each mechanism, so it needs -switch-off")
	}
	for _, m := range mechanisms {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			run := exec.Command("go", "test", "-vet=off", "-overlay", m.overlay(t), "-run", "^"+m.test+"$", "./"+m.pkg)
			run.Env = append(os.Environ(), "LONG_TESTS=1")
			output, _ := run.CombinedOutput()
			if !bytes.Contains(output, []byte("--- FAIL: "+m.test)) {
				t.Errorf("%s does not fail without it:\n%s", m.test, output)
			}
		})
	}
}

// overlay writes the files that have the go command build the protocol without the mechanism.
func (m mechanism) overlay(t *testing.T) (path string) {
	source, err := os.ReadFile(m.file)
	if err != nil || strings.Count(string(source), m.on) != 1 {
		t.Fatalf("the code has moved: %s must have %q just once (%v)", m.file, m.on, err)
	}
	write := func(name string, content []byte) string {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	changed := write("changed.go", bytes.Replace(source, []byte(m.on), []byte(m.off), 1))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{m.file: changed}})
	if err != nil {
		t.Fatal(err)
	}
	return write("overlay.json", overlay)
}
