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
