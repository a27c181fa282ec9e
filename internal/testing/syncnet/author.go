package syncnet

import (
	"cmp"
	"runtime"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Genesis is the first operation of every history here, and DB its id.
var (
	Genesis = ledgertest.Genesis("CREATE ROLE any GRANTED BY founder;", 1, ledgertest.Signer("founder"))
	DB      = Genesis.Op().ID
)

// An Author extends one branch of a chain. Copy it to fork. Its operations are well signed and
// well formed, and only a light history would take them as valid.
type Author struct {
	*op.Signer
	Partition string
	// Padding is how many more bytes each operation has. Without any, its rest takes about 125.
	Padding int
	// Grant is the operation whose grant it uses, which must have depth 2. Zero means the genesis.
	Grant op.ID
	// Body, if set, is that of each operation, in place of a row change.
	Body op.Body

	last  link
	count int64 // makes the operations of a copy differ, once Fork has changed it
}

// A link is what a child must know of a parent.
type link struct {
	id         op.ID
	seq, depth uint32
}

func linkTo(v op.Verified) link { return link{v.Op().ID, v.Op().Seq, v.Op().Depth} }

// NewAuthor returns the same key for the same name, every time.
func NewAuthor(name ...any) *Author { return &Author{Signer: ledgertest.Signer(name...)} }

// In returns the author of the key's chain in another partition.
func (a *Author) In(partition string) *Author { return &Author{Signer: a.Signer, Partition: partition} }

// Fork returns a copy whose next operations differ from any of a's, and of its other forks'.
func (a *Author) Fork() *Author {
	fork := *a
	a.count += 1 << 20
	return &fork
}

// Next signs the next operation. Its prev and the genesis are parents without being listed.
func (a *Author) Next(parents ...op.Verified) op.Verified {
	links := make([]link, len(parents))
	for i, parent := range parents {
		links[i] = linkTo(parent)
	}
	return a.prepare(links).Sign()
}

func (a *Author) prepare(parents []link) op.Unsigned {
	a.count++
	d := op.Draft{
		DB: DB, Partition: a.Partition, Seq: a.last.seq + 1, Prev: a.last.id, Depth: max(a.last.depth, 1) + 1,
		Catalog: [32]byte{1}, Time: 1<<40 + a.count, Uses: []op.GrantRef{{Op: cmp.Or(a.Grant, DB)}},
		Body: op.Rows{{Verb: op.Delete, Key: []op.Value{op.Text(strings.Repeat("x", 44+a.Padding/2)), op.Text(strings.Repeat("y", a.Padding/2))}}},
	}
	if a.Body != nil {
		d.Body = a.Body
	}
	if a.Grant != (op.ID{}) {
		d.Depth = max(d.Depth, 3)
	}
	for _, parent := range parents {
		d.Parents = append(d.Parents, parent.id)
		d.Depth = max(d.Depth, parent.depth+1)
	}
	unsigned, err := a.Prepare(d)
	if err != nil {
		panic(err)
	}
	a.last = link{unsigned.ID(), d.Seq, d.Depth}
	return unsigned
}

// Authors returns that many authors, whose names start alike.
func Authors(name string, count int) []*Author {
	authors := make([]*Author, count)
	inParallel(count, func(i int) { authors[i] = NewAuthor(name, i) })
	return authors
}

// Weave has authors write that many operations in turn, after some others. Each names two of the
// few before it, so nearly every one is an ancestor of the last.
func Weave(authors []*Author, count int, after ...op.Verified) []op.Verified {
	var links []link
	for _, v := range after[max(len(after)-4, 0):] {
		links = append(links, linkTo(v))
	}
	unsigned := make([]op.Unsigned, count)
	for i := range unsigned {
		author := authors[i%len(authors)]
		recent := links[max(len(links)-4, 0):]
		unsigned[i] = author.prepare(recent[:min(len(recent), 2)])
		links = append(links, author.last)
	}
	ops := make([]op.Verified, count)
	inParallel(count, func(i int) { ops[i] = unsigned[i].Sign() })
	for _, v := range ops {
		signed.Store(v.Op().ID, v)
	}
	return ops
}

func inParallel(count int, do func(i int)) {
	var wg sync.WaitGroup
	workers := min(runtime.GOMAXPROCS(0), 8)
	for first := range workers {
		wg.Go(func() {
			for i := first; i < count; i += workers {
				do(i)
			}
		})
	}
	wg.Wait()
}

// signed has operations that are known to be well signed, by id.
var signed sync.Map

// Vouch spares Verify the check of an operation.
func Vouch(v op.Verified) { signed.Store(v.Op().ID, v) }

// Verify is op.VerifyAll, but checks each operation only once for all replicas.
func Verify(ops []*op.Op) []op.Verified {
	results := make([]op.Verified, len(ops))
	for i, o := range ops {
		if known, found := signed.Load(o.ID); found && string(known.(op.Verified).Op().Rest()) == string(o.Rest()) {
			results[i] = known.(op.Verified)
			continue
		}
		results[i], _ = op.Verify(o)
		if len(o.Parents) > 0 && results[i].Op() != nil {
			signed.Store(o.ID, results[i])
		}
	}
	return results
}
