package gossip

// A ring holds the entries of a feed numbered from first up to end.
type ring[T any] struct {
	slots      []T // the length is a power of two
	first, end uint64
}

// ringKept is the size below which a ring does not shrink, as it would soon grow again.
const ringKept = 1024

func (r *ring[T]) holds(n uint64) bool { return r.first <= n && n < r.end }

func (r *ring[T]) at(n uint64) *T { return &r.slots[n&uint64(len(r.slots)-1)] }

func (r *ring[T]) push(v T) {
	if r.end-r.first == uint64(len(r.slots)) {
		r.resize(max(64, 2*len(r.slots)))
	}
	*r.at(r.end) = v
	r.end++
}

// forget drops the entries below n.
func (r *ring[T]) forget(n uint64) {
	for ; r.first < min(n, r.end); r.first++ {
		var zero T
		*r.at(r.first) = zero
	}
	if len(r.slots) > ringKept && r.end-r.first < uint64(len(r.slots)/3) {
		r.resize(len(r.slots) / 2)
	}
}

func (r *ring[T]) resize(size int) {
	old := *r
	r.slots = make([]T, size)
	for n := r.first; n < r.end; n++ {
		*r.at(n) = *old.at(n)
	}
}

// minus is a-b, or 0 if that would be negative.
func minus(a, b uint64) uint64 { return max(a, b) - b }
