// Package ledgertest builds histories, and ledgers on an in-memory disk, for
// tests. It is never linked into the product.
//
// A Replica writes as an honest device does. An Author signs whatever it is
// told to, with any parents, and checks nothing.
package ledgertest

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/access"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// Signer returns the same key pair for the same name, every time.
func Signer(name ...any) *op.Signer { return op.NewSigner(sha256.Sum256(fmt.Appendln(nil, name...))) }

// Genesis founds a database in which threshold of the founders must sign. The
// first founder is its author.
func Genesis(schema string, threshold int, founders ...*op.Signer) op.Verified {
	return GenesisUnder(limit.Rules, schema, threshold, founders...)
}

// GenesisUnder is Genesis for a database that begins under the given rules number.
func GenesisUnder(rules uint32, schema string, threshold int, founders ...*op.Signer) op.Verified {
	g := op.Genesis{Rules: rules, Threshold: threshold, Schema: SchemaUnder(rules, schema)}
	for _, f := range founders {
		g.Founders = append(g.Founders, f.Key())
	}
	return must(Sign(founders[0], op.Draft{Seq: 1, Body: g}))
}

// SchemaUnder is an example schema as it was under a rules number. Before rules 4, no role was REPLACEABLE.
func SchemaUnder(rules uint32, schema string) string {
	if rules >= 4 {
		return schema
	}
	return strings.ReplaceAll(schema, " REPLACEABLE;", ";")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Ref names the grant at that place in v. The founders' is Ref(genesis, 0).
func Ref(v op.Verified, index int) op.GrantRef {
	return op.GrantRef{Op: v.Op().ID, Index: uint32(index)}
}

// IDs is the operations' ids.
func IDs(ops ...op.Verified) []op.ID {
	ids := make([]op.ID, len(ops))
	for i, v := range ops {
		ids[i] = v.Op().ID
	}
	return ids
}

// An Author extends one branch of a key's chain. Copy it to fork.
type Author struct {
	*op.Signer
	DB        op.ID
	Partition string
	Uses      []op.GrantRef
	Seq       uint32 // of Prev
	Prev      op.ID
	Time      int64
}

// Founder continues the chain of the genesis's author, with the founders' grant.
func Founder(s *op.Signer, genesis op.Verified) *Author {
	Know(genesis.Op())
	db := genesis.Op().ID
	return &Author{Signer: s, DB: db, Uses: []op.GrantRef{{Op: db}}, Seq: 1, Prev: db}
}

// Next signs the next operation. Its prev, and whatever its grants and body
// mention, are parents without being listed.
func (a *Author) Next(body op.Body, parents ...op.Verified) op.Verified {
	a.Time++
	for _, parent := range parents {
		Know(parent.Op())
	}
	v := must(Sign(a.Signer, op.Draft{DB: a.DB, Partition: a.Partition, Seq: a.Seq + 1, Prev: a.Prev, Parents: IDs(parents...), Time: a.Time, Uses: a.Uses, Body: body}))
	a.Seq, a.Prev = v.Op().Seq, v.Op().ID
	return v
}

// Enrol grants a role to a key that has written nothing, and returns its Author.
func (a *Author) Enrol(s *op.Signer, role, scope string, parents ...op.Verified) (*Author, op.Verified) {
	v := a.Next(op.Grants{{Key: s.Key(), Role: role, Scope: scope}}, parents...)
	return &Author{Signer: s, DB: a.DB, Uses: []op.GrantRef{Ref(v, 0)}}, v
}

// Revoke revokes the grants that victim uses, and keeps the chains up to cut.
func (a *Author) Revoke(victim *Author, cut ...op.Verified) op.Verified {
	return a.Next(op.Revocation{Grants: victim.Uses, Cut: IDs(cut...)})
}

// Shelter inserts a row in the flood schema's shelters, which takes a coordinator.
func Shelter(org, id string) op.Rows {
	return op.Rows{{Verb: op.Insert, Key: []op.Value{op.Text(org), op.Text(id)}, Sets: []op.Set{
		{Column: 2, Value: op.Text("Shelter " + id)}, {Column: 3, Value: op.Real(52)}, {Column: 4, Value: op.Real(4)},
		{Column: 5, Value: op.Int(100)}, {Column: 6, Value: op.Int(0)}, {Column: 7, Add: true, Value: op.Int(0)},
		{Column: 8, Value: op.Text("")},
	}}}
}

// Report adds to a shelter's occupancy. A volunteer may add up to 500.
func Report(org, id string, arrivals int64) op.Rows {
	return op.Rows{{Verb: op.Update, Key: []op.Value{op.Text(org), op.Text(id)}, Sets: []op.Set{{Column: 7, Add: true, Value: op.Int(arrivals)}}}}
}

// A Replica is a ledger and its log. Its methods fail the test on any error.
type Replica struct {
	*ledger.Ledger
	*author.Author
	Readers *access.Judge
	FS      *disktest.FS
	Now     int64 // in milliseconds; each Save advances it

	t testing.TB
}

// New returns a replica that has saved ops, which must be in causal order.
func New(t testing.TB, ops ...op.Verified) *Replica {
	t.Helper()
	r := &Replica{FS: disktest.New(), Now: 1, t: t}
	r.open()
	t.Cleanup(func() { r.Log().Close() })
	r.Add(ops...)
	return r
}

var logOptions = oplog.Options{Inline: true, Journal: local.Options{LapBytes: 64 << 10}}

// Replace puts a log with only some operations in place of the replica's, as a drop does.
func (r *Replica) Replace(ops ...op.Verified) {
	r.t.Helper()
	r.check(r.Log().Close())
	r.check(oplog.Replace(r.FS, logOptions, func(_, _ *oplog.Log) error { return nil }))
	r.open()
	r.Add(ops...)
}

func (r *Replica) open() {
	r.t.Helper()
	log, err := oplog.Open(r.FS, logOptions)
	r.check(err)
	r.Ledger, err = ledger.Open(log, op.ID{})
	r.check(err)
	r.Author = author.New(r.Desk())
	r.Readers = access.New(r.Roster())
}

// Access is what a key may read, if it shows some credentials.
func (r *Replica) Access(k op.Key, credentials ...op.Verified) access.Access {
	return r.Readers.Access(k, credentials)
}

func (r *Replica) check(err error) {
	if err != nil {
		r.t.Helper()
		r.t.Fatal(err)
	}
}

// Crash loses whatever was not synced, and starts the replica again.
func (r *Replica) Crash() {
	r.t.Helper()
	log := r.Log()
	r.FS = r.FS.Crash(nil)
	log.Close()
	r.open()
}

// Restart stops the replica cleanly, which leaves a checkpoint, and starts it again.
func (r *Replica) Restart() {
	r.t.Helper()
	r.check(r.Log().Close())
	r.open()
}

// Stage checks and appends ops, skipping any that the replica has.
func (r *Replica) Stage(ops ...op.Verified) {
	r.t.Helper()
	for _, v := range ops {
		Know(v.Op())
		_, err := r.Submit(v)
		r.check(err)
	}
}

// Save commits what is staged.
func (r *Replica) Save() ledger.Batch {
	r.t.Helper()
	batch, err := r.Commit(r.Now)
	r.check(err)
	for _, saved := range batch.Ops {
		Know(saved.Op)
	}
	r.Now++
	return batch
}

// Add is Stage and Save.
func (r *Replica) Add(ops ...op.Verified) ledger.Batch {
	r.t.Helper()
	r.Stage(ops...)
	return r.Save()
}

// Do writes and saves an operation by s.
func (r *Replica) Do(s *op.Signer, body op.Body) op.Verified {
	r.t.Helper()
	p, err := r.Write(s, r.Now, body)
	r.check(err)
	r.Save()
	return r.Get(p)
}

// Accept lets the holders of the grants that an operation makes use them, and forgets any earlier consent.
func (r *Replica) Accept(maker op.Verified) {
	r.SetConsent(author.Consent{Accepted: []op.ID{maker.Op().ID}})
}

// Get is the operation at p.
func (r *Replica) Get(p ledger.Pos) op.Verified {
	r.t.Helper()
	o, err := r.Log().Op(p)
	r.check(err)
	return must(op.Verify(o))
}

// Ops is every operation, in the log's order.
func (r *Replica) Ops() []op.Verified {
	r.t.Helper()
	ops := make([]op.Verified, r.Log().Len())
	for i := range ops {
		ops[i] = r.Get(ledger.Pos(i + 1))
	}
	return ops
}

// Pos is v's position, or zero.
func (r *Replica) Pos(v op.Verified) ledger.Pos { return r.Log().Find(v.Op().ID) }

// Uncached opens a log in which nearly every look-up is a read of the disk, as any may be in a long log.
var Uncached = oplog.Options{RecentOps: 16, RecentBytes: 1, CachedEntries: -1, CheckpointOps: 16, CheckBytes: 1}
