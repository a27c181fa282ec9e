package limit

// Verification.
const (
	// CachedKeys is how many decompressed public keys a verifier keeps, at 1.5 KB each.
	CachedKeys = 2048
)

// Schemas.
const (
	// JoinedCatalogs is how many catalogs a policy change keeps for judging concurrent writes.
	JoinedCatalogs = 32
)

// The log.
const (
	// LogRecentOps is how many of the newest index entries stay in memory, at 72 bytes each.
	LogRecentOps = 8192
	// LogRecentBytes is how much of the end of the log stays in memory.
	LogRecentBytes = 512 << 10
	// LogCachedEntries is how many older entries may be cached, at 80 bytes each.
	// It leaves room for one grant's operation for each of 40,000 authors.
	LogCachedEntries = 1 << 16
	// LogCheckpointOps is the operations between checkpoints, and so about the
	// most that a restart replays.
	LogCheckpointOps = 1 << 15
	// LogCheckBytes is the largest log whose every checksum is tested at startup.
	LogCheckBytes = 32 << 20
)

// Links.
const (
	FrameBytes      = OpBytes + 64<<10 // one frame on a link; a larger one ends the link
	NoteBytes       = 8 << 10          // one message of peer exchange
	EnrolBytes      = 64 << 10         // an enrolment request, or its reply
	LinkQueueBytes  = 32 << 20         // unsent on one link before it is closed: a backstop, as callers watch the queue
	LinkQueueFrames = 1 << 16          // likewise
	Handshakes      = 64               // incoming connections that are not yet links, enrolments among them
	InboundLinks    = 128              // with discovery off; with it on, see package peering
	StrangerLinks   = 32               // of those, with keys that are not known to be members'
	MuxedConns      = 128              // incoming multiplexed connections
	MuxedFreeBytes  = 768 << 10        // receive windows that any multiplexed connection may have
	MuxedConnBytes  = 8 << 20          // those that a member's may have
	MuxedPoolBytes  = 16 << 20         // all that members have beyond the free share
)

// The ledger's caches. A miss costs time, and changes no answer.
const (
	CachedCatalogs = 32  // merged from sets of schema changes other than the latest
	CachedPasts    = 256 // sets of barriers that have gaps, at one bit a barrier

	// NotedBars is how many of the operations that a policy change cancels are
	// listed with it in the log. If there are more, each start searches again.
	NotedBars = 4 << 20
)

// Tables.
const (
	// TableCacheBytes is how much of the rows' merge state stays in memory. A
	// large step may hold four times as much until the next checkpoint.
	TableCacheBytes = 8 << 20
	// A step, which is what is sorted by row in memory, ends at either bound.
	TableStepChanges = 1 << 16
	TableStepBytes   = 12 << 20
	// TableTailBytes is how much history stays with a row before it is archived.
	TableTailBytes = 200
	// TableCrewRows is the fewest rows of one table in one step that repay
	// opening more connections to merge them on several cores.
	TableCrewRows = 256
	// TableStatements is how many prepared statements are kept.
	TableStatements = 512
)
