package limit

// Verification.
const (
	// CachedKeys is how many decompressed public keys a verifier keeps, at 1.5 KB each.
	CachedKeys = 2048
)
