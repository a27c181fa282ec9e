package acceptance

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// No build writes under earlier rules, and yet users hold what was written under those. So a test tells its story on devices of this
// build, and a Backdating signs that story again by hand. Package released has what the released builds really signed.

// A Backdating copies a database into one that began under earlier rules. Each key and operation has a twin there. The twin of an
// operation lacks what those rules lack, as if an earlier build had signed it.
type Backdating struct {
	t       *testing.T
	rules   uint32
	dirs    map[op.Key]string // of the twins, by the original keys
	signers map[op.Key]*op.Signer
	ops     map[op.ID]op.Verified
	tags    map[uint64]uint64 // of authors and of operations, as in an op.Dot
	lives   map[op.Life]op.Life
}

// Backdate begins a Backdating.
func Backdate(t *testing.T, rules uint32) *Backdating {
	return &Backdating{t, rules, map[op.Key]string{}, map[op.Key]*op.Signer{}, map[op.ID]op.Verified{}, map[uint64]uint64{}, map[op.Life]op.Life{}}
}

// Device gives a device's twin, which holds the twins of its operations. The twin has just been upgraded, and is offline.
func (b *Backdating) Device(db *tidewatch.DB) *tidewatch.DB {
	b.t.Helper()
	return OpenWith(b.t, b.Dir(db.Key()), mapped(OpsOf(b.t, db), b.signAgain)...)
}

// Dir is the folder of a key's twin.
func (b *Backdating) Dir(k op.Key) string {
	if b.dirs[k] == "" {
		b.dirs[k] = b.t.TempDir()
	}
	return b.dirs[k]
}

// Forger gives the twin of a forger who has yet to write, and whose grant a Device holds. What the twin signs is under the earlier rules.
func (b *Backdating) Forger(a *ledgertest.Author) *ledgertest.Author {
	return &ledgertest.Author{Signer: b.signer(a.Key()), DB: b.ID(a.DB), Uses: mapped(a.Uses, b.grant), Time: a.Time}
}

// ID is the id of an operation's twin, or zero unless a Device holds that.
func (b *Backdating) ID(id op.ID) op.ID {
	if twin, isKnown := b.ops[id]; isKnown {
		return twin.Op().ID
	}
	return op.ID{}
}

// SignerOf is the key of a folder, which is made if there is none.
func SignerOf(dir string) *op.Signer {
	must(tidewatch.DeviceKey(dir))
	return must(replica.ReadKey(must(disk.Dir(dir))))
}

// OpsOf lists the operations that a device exports, parents first.
func OpsOf(t *testing.T, db *tidewatch.DB) (ops []*op.Op) {
	var file bytes.Buffer
	must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))
	for r := opfile.NewReader(&file); ; {
		o, err := r.Next()
		if errors.Is(err, io.EOF) {
			return ops
		}
		ops = append(ops, must(o, err))
	}
}

// OpenWith puts operations into a folder's empty log, and opens the folder offline.
func OpenWith(t *testing.T, dir string, ops ...op.Verified) *tidewatch.DB {
	t.Helper()
	r, snapshot, err := replica.Open(must(disk.Dir(dir)), SignerOf(dir), replica.Options{})
	must(0, err)
	snapshot.Release()
	for _, v := range ops {
		must(r.Ledger.Submit(v))
	}
	must(r.Commit(time.Now()))
	must(0, r.Close())
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, AcceptOldDisk: true}))
	t.Cleanup(func() { db.Close() })
	return db
}

func (b *Backdating) signer(k op.Key) *op.Signer {
	if b.signers[k] == nil {
		b.signers[k] = SignerOf(b.Dir(k))
	}
	return b.signers[k]
}

func (b *Backdating) key(k op.Key) op.Key { return b.signer(k).Key() }

func (b *Backdating) grant(g op.GrantRef) op.GrantRef {
	return op.GrantRef{Op: b.ID(g.Op), Index: g.Index}
}

func (b *Backdating) signAgain(o *op.Op) op.Verified {
	if twin, isKnown := b.ops[o.ID]; isKnown {
		return twin
	}
	author := b.signer(o.Author)
	b.tags[op.OriginOf(o.Author, o.ID, 0).Author] = op.OriginOf(author.Key(), o.ID, 0).Author
	twin := must(ledgertest.Sign(author, op.Draft{
		DB: b.ID(o.DB), Partition: o.Partition, Seq: o.Seq, Prev: b.ID(o.Prev), Time: o.Time,
		Parents: mapped(o.Parents, b.ID), Uses: mapped(o.Uses, b.grant), Body: b.body(o.Body),
	}))
	for _, c := range o.Cosigs {
		twin = must(b.signer(c.Key).Cosign(twin))
	}
	b.ops[o.ID], b.tags[o.ID.Word()] = twin, twin.Op().ID.Word()
	for place := range o.ChangeCount() {
		b.lives[op.LifeOf(o.ID, place)] = op.LifeOf(twin.Op().ID, place)
	}
	return twin
}

func (b *Backdating) body(body op.Body) op.Body {
	switch body := body.(type) {
	case op.Genesis:
		body.Rules, body.Founders, body.Schema = b.rules, mapped(body.Founders, b.key), ledgertest.SchemaUnder(b.rules, body.Schema)
		return body
	case op.Grants:
		return op.Grants(mapped(body, func(g op.Grant) op.Grant { return op.Grant{Key: b.key(g.Key), Role: g.Role, Scope: g.Scope} }))
	case op.Revocation:
		return op.Revocation{Grants: mapped(body.Grants, b.grant), Cut: mapped(body.Cut, b.ID)}
	case op.Withdrawal:
		return op.Withdrawal{Revocation: b.ID(body.Revocation)}
	case op.Schema:
		return op.Schema{Text: body.Text, Spares: mapped(body.Spares, b.ID), Rows: mapped(body.Rows, b.change)}
	case op.Rows:
		return op.Rows(mapped(body, b.change))
	}
	return body
}

// change leaves in a tie or a settlement, so that a story which earlier rules could not record fails as invalid.
func (b *Backdating) change(c op.Change) op.Change {
	c.Partings = ""
	c.Ends, c.References = b.seen(c.Ends), mapped(c.References, b.seen)
	c.Lives = op.MakeLives(mapped(slices.Collect(c.Lives.All()), func(life op.Life) op.Life { return b.lives[life] })...)
	c.Settles = b.lives[c.Settles]
	c.Anchors = mapped(c.Anchors, func(a op.Anchor) op.Anchor {
		a.Op, a.Author = b.ID(a.Op), b.tags[a.Author]
		return a
	})
	if b.rules == 1 {
		c.Lives, c.OwnLife, c.Saved = "", 0, nil
	}
	return c
}

func (b *Backdating) seen(seen op.Seen) op.Seen {
	return op.MakeSeen(mapped(seen.AppendDots(nil), func(d op.Dot) op.Dot {
		if twin, isKnown := b.tags[d.Tag]; isKnown {
			d.Tag = twin
		}
		return d
	})...)
}

func mapped[T, U any](list []T, f func(T) U) (result []U) {
	for _, each := range list {
		result = append(result, f(each))
	}
	return result
}
