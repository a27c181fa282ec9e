package op

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewatch.example/tidewatch/internal/core/sigbatch"
	"tidewatch.example/tidewatch/internal/core/turn"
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

// A Hint makes a signature quicker to check in a batch. A wrong one changes no verdict.
type Hint = sigbatch.Hint

// LastSignature is the author's signature at the end of a Rest, if that has no co-signatures. Otherwise it is some other bytes.
func LastSignature(rest []byte) *[64]byte {
	const sealBytes = len(Signature{}) + 1
	if len(rest) < sealBytes {
		return new([64]byte)
	}
	return (*[64]byte)(rest[len(rest)-sealBytes:])
}

const (
	// largestBatch is where the cost of a signature all but stops falling.
	largestBatch = max(2048/turn.Slowness, smallBatch)
	// sharedBatch is the fewest operations that repay another core.
	sharedBatch = 512
	// smallBatch is the most operations that one bad signature has checked one by one.
	smallBatch = 128
)

// VerifyAll checks ops in batches, on every core if there are many, with the same answers as Verify.
// The result has the zero Verified in the place of each that fails.
func VerifyAll(ops []*Op) []Verified {
	out := make([]Verified, len(ops))
	batches := max((len(ops)+largestBatch-1)/largestBatch, min(len(ops)/sharedBatch, runtime.GOMAXPROCS(0)))
	var next atomic.Int64
	work := func() {
		for batch := int(next.Add(1)); batch <= batches; batch = int(next.Add(1)) {
			from, to := len(ops)*(batch-1)/batches, len(ops)*batch/batches
			verifyBatch(ops[from:to], out[from:to])
		}
	}
	var wg sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), batches) - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
	return out
}

// verifyBatch checks ops together. If any is bad it checks small batches of them, and those that fail
// one by one. So only Verify ever refuses an operation.
func verifyBatch(ops []*Op, out []Verified) {
	turn.Yield()
	allGood := len(ops) > 1 && areAllGood(ops)
	if !allGood && len(ops) > smallBatch {
		for from := 0; from < len(ops); from += smallBatch {
			to := min(from+smallBatch, len(ops))
			verifyBatch(ops[from:to], out[from:to])
		}
		return
	}
	for i, o := range ops {
		if allGood {
			out[i] = Verified{o}
		} else {
			out[i], _ = Verify(o)
		}
	}
}

// These have the batches that are not in use. A Pool alone would lose the one batch that live traffic
// needs, whenever its user moved to another processor.
var (
	spareBatch   atomic.Pointer[sigbatch.Batch]
	otherBatches = sync.Pool{New: func() any { return new(sigbatch.Batch) }}
)

func areAllGood(ops []*Op) bool {
	b := spareBatch.Swap(nil)
	if b == nil {
		b = otherBatches.Get().(*sigbatch.Batch)
	}
	for _, o := range ops {
		hint := o.Hint
		for s := range o.Signatures {
			b.Add((*[32]byte)(s.Key), (*[64]byte)(s.Sig), message(*s.ID), hint)
			hint = nil
		}
	}
	allGood := b.Verify()
	if !spareBatch.CompareAndSwap(nil, b) {
		otherBatches.Put(b)
	}
	return allGood
}
