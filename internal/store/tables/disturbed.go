package tables

import "slices"

// A Disturbances lists the keys, in any table, whose conflicts the fold may have changed by hiding, removing,
// joining or settling their lives. It is immutable, and keeps only the latest keys.
type Disturbances struct {
	origin *int // tells lists apart: a speculation that is adopted has its own
	before int  // how many keys are no longer listed
	keys   []string
}

const keptDisturbances = 4096

// disturb notes a row. A State that has the list so far is not affected, since the list is only appended to.
func (f *fold) disturb(key string) {
	d := &f.disturbances
	if len(d.keys) == 2*keptDisturbances {
		d.before, d.keys = d.before+keptDisturbances, slices.Clone(d.keys[keptDisturbances:])
	}
	d.keys = append(d.keys, key[keyPrefix:])
}

// isDisturbing reports whether an outcome that bears on links can have changed its row's conflicts.
// A first insert cannot, nor can a REPLACE or an update that leaves a single life showing.
func (o *outcome) isDisturbing(shows, isDivided bool) bool {
	return !shows || isDivided || len(o.stored) > 0 && (!o.showed || o.isEntered)
}

// Since gives the encoded primary keys that have been disturbed since an earlier list. It reports false if that is not known.
func (d Disturbances) Since(earlier Disturbances) (keys []string, isKnown bool) {
	from := earlier.before + len(earlier.keys) - d.before
	if d.origin != earlier.origin || from < 0 {
		return nil, false
	}
	return d.keys[from:], true
}
