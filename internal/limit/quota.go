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
