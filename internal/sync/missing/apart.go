package missing

import "tidewatch.example/tidewatch/internal/sync/wire"

// Apart makes an Op that is in no Table, so only a copy from the one link that lists it can settle it.
func Apart(name wire.Name) *Op {
	if name.ID != nil {
		return &Op{ID: *name.ID}
	}
	return &Op{key: keyOf(name)}
}
