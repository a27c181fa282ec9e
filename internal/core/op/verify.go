package op

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// ErrSignature marks an operation with a signature that does not verify.
var ErrSignature = errors.New("bad signature")

// A Verified is an operation all of whose signatures are good. Only signing
// and verifying make one.
type Verified struct{ op *Op }

// Op is the operation, or nil in the zero Verified.
func (v Verified) Op() *Op { return v.op }

// zip215 is the one rule set under which single and batch checks agree.
// crypto/ed25519 answers differently on crafted signatures.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// zip215Usable is the same for a usable key, and refuses any other.
var zip215Usable = func() *ed25519.Options {
	rules := *ed25519.VerifyOptionsZIP_215
	rules.AllowSmallOrderA, rules.AllowNonCanonicalA = false, false
	return &ed25519.Options{Verify: &rules}
}()

// Usable reports whether k may sign or be granted anything: it must be the
// canonical encoding of a curve point, and not one of small order, for which
// anyone can sign.
func (k Key) Usable() bool {
	y := curve.CompressedEdwardsY(k)
	var p curve.EdwardsPoint
	if _, err := p.SetCompressedY(&y); err != nil {
		return false
	}
	return y.IsCanonicalVartime() && !p.IsSmallOrder()
}

// Verify checks one operation's signatures.
func Verify(o *Op) (Verified, error) {
	for s := range o.Signatures {
		if !s.Key.Usable() || !ed25519.VerifyWithOptions(s.Key[:], message(*s.ID), s.Sig[:], zip215) {
			return Verified{}, ErrSignature
		}
	}
	return Verified{o}, nil
}

// batchSize is where the cost of a signature stops falling by much, while one
// bad signature still spoils little.
const batchSize = 256

// A Verifier checks signatures in batches, with the same answers as Verify.
// The zero Verifier is ready, and it is safe for concurrent use.
type Verifier struct {
	mu   sync.Mutex
	keys map[Key]*ed25519.ExpandedPublicKey
}

// Verify checks ops, on every core if there are many. The result has the zero
// Verified in the place of each that fails.
func (v *Verifier) Verify(ops []*Op) []Verified { return v.verify(ops, runtime.GOMAXPROCS(0)) }

func (v *Verifier) verify(ops []*Op, cores int) []Verified {
	out := make([]Verified, len(ops))
	var next atomic.Int64
	work := func() {
		for {
			from := int(next.Add(batchSize)) - batchSize
			if from >= len(ops) {
				return
			}
			to := min(from+batchSize, len(ops))
			// A full batch is summed by a method that has no use for a key's precomputed
			// form, which costs three times as much as only decompressing it.
			v.verifyBatch(ops[from:to], out[from:to], to-from == batchSize)
		}
	}
	var wg sync.WaitGroup
	for range min(cores, len(ops)/batchSize) - 1 {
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

// VerifyBacklog is Verify for one of many batches, on one core. It remembers no key,
// as a backlog has more authors than are worth it.
func VerifyBacklog(ops []*Op) []Verified {
	out := make([]Verified, len(ops))
	new(Verifier).verifyBatch(ops, out, true)
	return out
}

var batches = sync.Pool{New: func() any { return ed25519.NewBatchVerifierWithCapacity(batchSize) }}

func (v *Verifier) verifyBatch(ops []*Op, out []Verified, full bool) {
	batch := batches.Get().(*ed25519.BatchVerifier).Reset()
	defer batches.Put(batch)
	owners := make([]int, 0, len(ops))
	if full {
		batch.ForceNoPublicKeyExpansion()
	}
	for i, o := range ops {
		out[i] = Verified{o}
		for s := range o.Signatures {
			expanded := v.cached(*s.Key)
			if expanded == nil && !full {
				expanded = v.expand(*s.Key)
			}
			if expanded != nil {
				batch.AddExpandedWithOptions(expanded, message(*s.ID), s.Sig[:], zip215Usable)
			} else {
				batch.AddWithOptions(s.Key[:], message(*s.ID), s.Sig[:], zip215Usable)
			}
			owners = append(owners, i)
		}
	}
	_, good := batch.Verify(nil)
	for entry, ok := range good {
		if !ok {
			out[owners[entry]] = Verified{}
		}
	}
}

func (v *Verifier) cached(k Key) *ed25519.ExpandedPublicKey {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.keys[k]
}

// expand caches and returns k's precomputed form, or nil if k is not on the curve.
func (v *Verifier) expand(k Key) *ed25519.ExpandedPublicKey {
	expanded, err := ed25519.NewExpandedPublicKey(k[:])
	if err != nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.keys == nil {
		v.keys = map[Key]*ed25519.ExpandedPublicKey{}
	}
	if len(v.keys) >= limit.CachedKeys {
		for victim := range v.keys {
			delete(v.keys, victim)
			break
		}
	}
	v.keys[k] = expanded
	return expanded
}
