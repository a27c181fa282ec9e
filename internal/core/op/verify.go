package op

import (
	"crypto/sha256"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ErrSignature marks an operation with a signature that does not verify.
var ErrSignature = errors.New("bad signature")

// A Verified is an operation all of whose signatures are good. Only signing
// and verifying make one.
type Verified struct{ op *Op }

// Op is the operation, or nil in the zero Verified.
func (v Verified) Op() *Op { return v.op }

// zip215 is the one rule set under which single and batch checks agree, for keys
// that are Usable. crypto/ed25519 answers differently on crafted signatures.
var zip215 = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true, AllowNonCanonicalR: true}}

// Usable reports whether k may sign or be granted anything: it must be the
// canonical encoding of a curve point, and not one of small order, for which
// anyone can sign.
func (k Key) Usable() bool { return k.decompress(new(curve.EdwardsPoint)) }

// decompress sets p to k's point, and reports whether k is usable.
func (k Key) decompress(p *curve.EdwardsPoint) bool {
	y := curve.CompressedEdwardsY(k)
	if _, err := p.SetCompressedY(&y); err != nil {
		return false
	}
	return y.IsCanonicalVartime() && !p.IsSmallOrder()
}

// IsGood reports whether the signature verifies.
func (s Signing) IsGood() bool {
	return ed25519.VerifyWithOptions(s.Key[:], message(*s.ID), s.Sig[:], zip215)
}

// Verify checks one operation's signatures.
func Verify(o *Op) (Verified, error) {
	for s := range o.Signatures {
		if !s.IsGood() {
			return Verified{}, ErrSignature
		}
	}
	return Verified{o}, nil
}

// batchSize is where the cost of a signature stops falling by much. Fewer than leastShare are
// not worth a core of their own.
const batchSize, leastShare = 1024, 256

// A Verifier checks signatures in batches, with the same answers as Verify.
// The zero Verifier is ready, and it is safe for concurrent use.
type Verifier struct {
	keys keyCache
}

// Verify checks ops, on every core if there are many. The result has the zero
// Verified in the place of each that fails.
func (v *Verifier) Verify(ops []*Op) []Verified { return v.verify(ops, runtime.GOMAXPROCS(0)) }

func (v *Verifier) verify(ops []*Op, cores int) []Verified {
	out := make([]Verified, len(ops))
	cores = max(min(cores, len(ops)/leastShare), 1)
	size := min((len(ops)+cores-1)/cores, batchSize)
	var next atomic.Int64
	work := func() {
		for {
			from := int(next.Add(int64(size))) - size
			if from >= len(ops) {
				return
			}
			to := min(from+size, len(ops))
			v.verifyBatch(ops[from:to], out[from:to])
		}
	}
	var wg sync.WaitGroup
	for range cores - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
	return out
}

// Start is Verify in the background, on half of the cores, so that what the caller
// does meanwhile never queues for one. Call the result at most once, to wait for it.
func (v *Verifier) Start(ops []*Op) (wait func() []Verified) {
	done := make(chan []Verified, 1)
	go func() { done <- v.verify(ops, (runtime.GOMAXPROCS(0)+1)/2) }()
	return func() []Verified { return <-done }
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// verifyBatch checks ops together. If any is bad it checks a large batch in parts, and a small batch
// one by one. So only Verify ever refuses an operation, and a bad signature spoils little of a large batch.
func (v *Verifier) verifyBatch(ops []*Op, out []Verified) {
	const parts, mostSingly = 16, 64
	if len(ops) == 1 {
		out[0], _ = Verify(ops[0])
		return
	}
	b := batches.Get().(*batch)
	allGood := b.verify(ops, &v.keys)
	batches.Put(b)
	if allGood {
		for i, o := range ops {
			out[i] = Verified{o}
		}
		return
	}
	size := 1
	if len(ops) > mostSingly {
		size = (len(ops) + parts - 1) / parts
	}
	for from := 0; from < len(ops); from += size {
		to := min(from+size, len(ops))
		v.verifyBatch(ops[from:to], out[from:to])
	}
}

// A Stub is what must stay in memory of a Verified whose bytes are kept elsewhere, so that its
// signatures need not be checked again.
type Stub struct{ sum [sha256.Size]byte }

// Stub covers all of the operation, its seal included.
func (v Verified) Stub() Stub { return Stub{sha256.Sum256(slices.Concat(v.op.ID[:], v.op.rest))} }

// Restore returns o as the Verified that the Stub was made of, or an error if it is another.
func (s Stub) Restore(o *Op) (Verified, error) {
	if v := (Verified{o}); v.Stub() == s {
		return v, nil
	}
	return Verified{}, errors.New("it is not the operation that was verified")
}
