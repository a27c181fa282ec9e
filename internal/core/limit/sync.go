package limit

import "time"

// The sync protocol's quotas. Like those in quota.go they are local: each may
// delay an operation or drop a peer, and none judges an operation.

// A Rate is a token bucket's size and refill.
type Rate struct{ Burst, PerSecond float64 }

// Work in one step, shared among the links.
const (
	StepOps        = 2048      // operations verified
	StepOpsAhead   = 1024      // so many are verified in the background, and admitted in the next step
	StepOpsPerLink = 64        // every link's least share of those, and a doubted link's whole share
	StepWalked     = 64 << 10  // operations walked for vouchers that cannot afford them, before short cuts are taken
	StepServed     = 4096      // pulled operations read from the log
	StepScanned    = 64 << 10  // log entries examined for one link's backlog
	StepCut        = 512 << 10 // log entries scanned for cuts, or the like in other work
	QueueBytes     = 512 << 10 // unsent bytes above which a link gets nothing more that can wait
	QueueDropBytes = 4 << 20   // unsent bytes at which a link is dropped
	PushQueueBytes = 32 << 10  // unsent bytes above which operations are announced but not pushed
)

// Operations received and not yet admitted, in bytes of memory.
const (
	PoolBytesPerLink = 512 << 10       // always available to a link
	PoolBytesShared  = 24 << 20        // over all links, or thrice that with answers to our pulls; a link earns its part by delivering
	PoolBytesAdvance = 8 << 20         // of that, what the only bulk source may be asked for before it has earned it
	OfferLife        = 5 * time.Second // how long an offer waits for its parents
)

// Fetching.
const (
	BulkBacklog   = 8192      // a feed with more than this to go is a bulk source
	BulkSources   = 4         // bulk sources read at once
	PullsLeast    = 1024      // operations asked of one link and not yet admitted
	TakeoverBytes = 16 << 10  // asked of one link while others owe it as part of a backlog; it earns more by delivering
	NearWindow    = 24_576    // the most entries that a feed may announce ahead, if its answers take no time
	SharedWindow  = 131_072   // what all feeds together may announce beyond their first windows
	OpeningWindow = 16_384    // a member's backlog gets this window with its first good operation
	Strangers     = 1024      // keys unknown here that a feed may mention, beyond its window
	Rescues       = 2         // links on which ancestors are being fetched backwards
	RescueBytes   = 512 << 10 // one answer to a request for ancestors
	// RescueHeldBytes is what a rescue may always hold for a voucher yet to come.
	RescueHeldBytes = 3 << 19
	RescueLevels    = 32      // places remembered on the way down
	OpeningOps      = 32      // of a backlog, pushed unasked to save a round trip
	OpeningBytes    = 8 << 10 // and about the most that they may add up to
	// Unanswered is how long a peer may leave every request unanswered.
	Unanswered = 45 * time.Second
)

// Forks.
const (
	Branches       = 4        // a key with more may continue only so many, the latest, and must pay to open another
	MergedBranches = 128      // a key with more gets only a trickle, whatever it merges
	ProofOpBytes   = 16 << 10 // larger operations are not kept as evidence
	ProofKeys      = 64       // keys for which evidence is being gathered
	Buckets        = 1 << 17  // token buckets of each kind; beyond it the full ones are forgotten
	Reputations    = 1024     // peers whose conduct is remembered after they disconnect
)

// Sizes at which something is counted differently.
const (
	GrantOpBytes = 512 // an operation counts against GrantOps once for each so many bytes
	ChatterBytes = 32  // a shorter message counts against Chatter
)

// Rates.
var (
	// GrantOps is operations under one grant that nobody else has built on.
	// The grants above it in its group share four times as much at each level.
	GrantOps = Rate{250_000, 2500}
	// VouchedBranches is new branches of one key that one other key brings in.
	VouchedBranches = Rate{32, 2}
	// BareBranches is new branches of one key that a rescue with no room left admits
	// ahead of what covers them. It is below VouchedBranches, which we then pay.
	BareBranches = Rate{16, 1}
	// RestoredBranches is branches that a key opens over its own link, with a merge
	// that names its others.
	RestoredBranches = Rate{4, 0.2}
	// TrickleBranches is those that it opens there without one.
	TrickleBranches = Rate{1, 1.0 / 60}
	// TrickleOps is what a key beyond MergedBranches may add over its own link. Each
	// further branch, however it comes, costs a whole burst.
	TrickleOps = Rate{64, 2}
	// PushedBranches is operations of forked keys pushed on one link unasked.
	PushedBranches = Rate{128, 1}
	// Unvouched is entries of one feed that turn out to have no standing.
	Unvouched = Rate{8192, 500}
	// SyncsSent and SyncsServed are reconciliations on one link.
	SyncsSent   = Rate{5, 1}
	SyncsServed = Rate{10, 2} // those answered
	// ListedParts is Tips messages after the first of a list. One of at most a
	// quarter of the largest size counts as a quarter.
	ListedParts = Rate{32, 4}
	// AncestorsServed is operations looked up for one link's rescues.
	AncestorsServed = Rate{32_768, 16_384}
	// DescentBytes is bytes of ancestors that rescues may read ahead of the links' shared
	// allowance.
	DescentBytes     = Rate{1 << 20, 2 << 20}
	PeerDescentBytes = Rate{16 << 20, 64 << 10} // one peer's part
	// RoutesSent and RoutesTaken are changes of route on one link.
	RoutesSent  = Rate{8192, 512}
	RoutesTaken = Rate{32_768, 1024} // those accepted
	// Waste is what a peer may cost for nothing before it is dropped, in points:
	// a forged or invalid operation is 40. It is slowed from 20 on.
	Waste = Rate{100, 2}
	// Chatter is short messages on one link, each of which costs more than its bytes.
	Chatter = Rate{32_768, 8192}
	// OutOfTurn is bytes for a reader that is waiting for its turn on a full uplink.
	OutOfTurn = Rate{4 << 10, 256}
	// Blanks is empty answers on one link, to pulls that need none any more. They count against its Chatter.
	Blanks = Rate{16_384, 2048}
	// Rereads is operations that one member announces and we have, and likewise
	// those that it pulls, a full form counting as eight. The burst grows by twice the log's length.
	Rereads = Rate{65_536, 4096}
	// OldTips is one member's tips that are behind ours, each of which is looked up.
	OldTips = Rate{131_072, 2048}
	// Cuts is work on one member's cuts, in the units of StepCut. The burst grows
	// by four times the log's length. Beyond it, tips are listed.
	Cuts = Rate{8 << 20, 64 << 10}
	// Lookups is ids that one link may have searched for in the log, unasked.
	Lookups = Rate{4096, 512}
)
