package replica

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/access"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

const (
	// credentialsBytes is how far further grants may fill the credentials. It is what the most tips leave of a request.
	credentialsBytes = 256 << 10
	// maxCredentials is more operations than fit in that.
	maxCredentials = 4096
)

// verifyCredentials checks the form and the signatures of the credentials in some holdings.
func verifyCredentials(h apitype.Holdings) (credentials []op.Verified, err error) {
	if len(h.Credentials) > maxCredentials {
		return nil, fmt.Errorf("%w: the holdings have over %d credentials", ErrBadRequest, maxCredentials)
	}
	for _, encoded := range h.Credentials {
		var v op.Verified
		o, err := op.Parse(encoded)
		if err == nil {
			v, err = op.Verify(o)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: the holdings' credentials: %v", ErrBadRequest, err)
		}
		credentials = append(credentials, v)
	}
	return credentials, nil
}

// Holdings sums up the log by its tips and checkpoints. Nothing may be staged.
func (r *Replica) Holdings() (apitype.Holdings, error) {
	h := apitype.Holdings{Heads: []op.ID{}, Tips: []apitype.Tip{}, Checkpoints: r.Log.AppendIDs(nil, checkpoints(r.Log.Len()))}
	h.Key, h.ClaimedKey = new(r.Signer.Key()), new(r.Signer.Key())
	if r.Log.Len() > 0 && r.Ledger.Partitioned() {
		for _, p := range r.credentials(*h.Key) {
			o, err := r.Log.Op(p)
			if err != nil {
				return h, err
			}
			h.Credentials = append(h.Credentials, o.Encode())
		}
	}
	tips := r.tips()
	for _, p := range tips[max(0, len(tips)-limit.HoldingsTips):] {
		e := r.Log.Entry(p)
		h.Tips = append(h.Tips, apitype.Tip{Author: r.Log.KeyOf(e.Author), Seq: e.Seq, Op: e.ID})
	}
	return h, r.Log.Err()
}

// credentials is the operations that made a key's earliest grant, and its grant in each group as far as they fit, ascending.
func (r *Replica) credentials(key op.Key) []Pos {
	readers := access.New(r.Ledger.Roster())
	shown := readers.Credentials(key)
	chains := slices.Clone(shown[:min(len(shown), 1)])
	for _, group := range r.Ledger.Membership(key).Groups {
		chain, _ := readers.CredentialsIn(key, group)
		chains = append(chains, chain)
	}
	chains = append(chains, shown...)
	taken, size := map[Pos]bool{}, 0
	for i, chain := range chains {
		with := size
		for _, p := range chain {
			if !taken[p] {
				with += r.encodedSize(p)
			}
		}
		if i > 0 && with > credentialsBytes {
			continue
		}
		size = with
		for _, p := range chain {
			taken[p] = true
		}
	}
	return slices.Sorted(maps.Keys(taken))
}

func (r *Replica) encodedSize(p Pos) int {
	o, err := r.Log.Op(p)
	if err != nil {
		return 0 // The log remembers the failure.
	}
	return o.Size()
}

// tips are those of every author, ascending.
func (r *Replica) tips() (tips []Pos) {
	for a := range oplog.Author(r.Log.Authors()) {
		tips = append(tips, r.Log.Tips(a)...)
	}
	slices.Sort(tips)
	return tips
}

// checkpoints go back from the end of a log, ever further apart. Wherever another
// log parts from it, one lies shortly before, and descends from nearly all that came earlier.
func checkpoints(end Pos) (marks []Pos) {
	for p := end; p > 0; p -= min(p, max(1, (end-p)/limit.HoldingsDensity)) {
		marks = append(marks, p)
	}
	return marks
}

// An Export is a file that is yet to be written.
type Export struct {
	hasEnd bool // the reader is a former member
	// Statement goes at the head of the file.
	Statement coverage.Statement
	// HasValues says that the caller will add a section of erasable values.
	HasValues bool

	signer *op.Signer
	log    *oplog.Reader
	tips   []Pos // this log's
	shared []Pos // what the holdings name, with 0 for what is not here
	// readable is the partitions that the file may have.
	readable ledger.Following
	// lost has each other group that it may have up to a revocation, and that revocation's position.
	lost map[string]Pos
	// last is the last position that it may have. For a former member that is its revocation.
	last Pos
	// introduced is this device's own grants that the file has besides, with their ancestors, so that its reader will serve this device.
	introduced []Pos
	// written is the operations that Write has put in the file.
	written denseSet
}

// PlanExport begins an export of all the saved operations that a replica with
// these holdings lacks, and of any that they do not prove it to have.
func (r *Replica) PlanExport(except apitype.Holdings) (*Export, error) {
	e := &Export{signer: r.Signer, log: r.Log.Snapshot(), tips: r.tips()}
	e.last = e.log.Len()
	for _, id := range slices.Concat(except.Heads, except.Checkpoints) {
		e.shared = append(e.shared, r.Log.Find(id))
	}
	partitioned := r.Log.Len() > 0 && r.Ledger.Catalog().Partitioned()
	for _, tip := range except.Tips {
		// Find is slow to fail, and a tip that is beyond its chain here would. A tip does not say which group it is in.
		chain, known := r.Log.AuthorOf(tip.Author)
		if partitioned || known && tip.Seq <= r.Log.Top(chain) {
			e.shared = append(e.shared, r.Log.Find(tip.Op))
		}
	}
	if r.Log.Len() > 0 && except.Key != nil {
		if err := e.limitTo(r.Ledger, except); err != nil {
			return nil, err
		}
	}
	return e, r.Log.Err()
}

// limitTo leaves out what a key could not read over a link. In a database
// without groups, a key that has never had a grant is given everything, since that is how a file brings a first copy.
func (e *Export) limitTo(l *ledger.Ledger, except apitype.Holdings) error {
	credentials, err := verifyCredentials(except)
	if err != nil {
		return err
	}
	may := access.New(l.Roster()).Access(*except.Key, credentials)
	if l.Partitioned() && may.IsStranger() && may.Introduction == 0 {
		return fmt.Errorf("%w: %s, so the device may read nothing; grant it a role, or import a file that has its grant",
			schema.ErrForbidden, may.Reason)
	}
	e.readable = ledger.Following{Limited: l.Partitioned() && !may.All, Groups: may.Groups}
	e.lost, e.hasEnd = map[string]Pos{}, may.Until != 0
	maps.Copy(e.lost, may.Lost)
	if may.Until != 0 {
		e.last = min(e.last, may.Until)
		e.lost[e.log.PartitionOf(e.log.Entry(may.Until).Author)] = may.Until
	}
	if l.Partitioned() && may.IsStranger() {
		e.last = 0
	}
	e.introduced = slices.Collect(maps.Values(may.Unheld))
	return nil
}

// Gives reports whether the file may have all that the log has of a partition.
func (e *Export) Gives(partition string) bool { return e.mayHave(e.log.Len(), partition) }

// HasAnyBeyond reports whether the file may have an operation of a partition that is not followed.
func (e *Export) HasAnyBeyond(followed ledger.Following) bool {
	return followed.Limited && slices.ContainsFunc(e.tips, func(p Pos) bool {
		partition := e.log.PartitionOf(e.log.Entry(p).Author)
		return !followed.Has(partition) && e.mayHave(1, partition)
	})
}

// GivesValues reports whether the file's reader may go on reading a partition, as it must to get the erasable values there.
func (e *Export) GivesValues(partition string) bool { return !e.hasEnd && e.readable.Has(partition) }

// mayHave reports whether the file may have the operation at p.
func (e *Export) mayHave(p Pos, partition string) bool {
	return p <= e.last && (e.readable.Has(partition) || p <= e.lost[partition])
}

// Write writes the file, on any goroutine.
func (e *Export) Write(ctx context.Context, w io.Writer) error {
	held, upto, err := e.held(ctx)
	if err != nil {
		return err
	}
	introduction := e.withAncestors(ctx, e.introduced, upto)
	e.written = make(denseSet, e.log.Len()/8+1)
	newWriter := opfile.NewStatedWriter
	if e.HasValues {
		newWriter = opfile.NewValuedWriter
	}
	out := newWriter(w, e.log.DB(), e.signer, e.Statement)
	for p, record := range e.log.Scan(upto+1, e.log.Len()) {
		if held.has(p) || !introduction.has(p) && !e.mayHave(p, e.log.PartitionOf(record.Author)) {
			continue
		}
		o, err := e.log.Assemble(p, record)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := out.Write(o); err != nil {
			return err
		}
		e.written.add(p)
	}
	if err := cmp.Or(e.log.Err(), ctx.Err()); err != nil {
		return err
	}
	return out.Close()
}

// HasWritten reports whether Write has put the operation at p in the file.
func (e *Export) HasWritten(p Pos) bool { return p <= e.log.Len() && e.written.has(p) }

// withAncestors is some operations, and those of their ancestors that come after a position.
func (e *Export) withAncestors(ctx context.Context, positions []Pos, after Pos) denseSet {
	past, last := make(denseSet, e.log.Len()/8+1), Pos(0)
	for _, p := range positions {
		past.add(p)
		last = max(last, p)
	}
	for p := last; p > after && ctx.Err() == nil; p-- {
		if past.has(p) {
			record, _ := e.log.Read(p) // a failure stays in Err
			for _, parent := range record.Parents {
				past.add(parent)
			}
		}
	}
	return past
}

// held finds the shared operations and their ancestors, which the other replica
// has: all up to some position, and beyond it those in the denseSet.
//
// It goes back through the log, and keeps in doubt the last operation of each
// branch that is neither passed nor known to be held. Whatever is not yet passed
// is on the chain of a held or a doubtful one, so it can stop when no doubt is left.
func (e *Export) held(ctx context.Context) (held denseSet, upto Pos, err error) {
	held = make(denseSet, e.log.Len()/8+1)
	if len(e.shared) == 0 {
		return held, 0, nil
	}
	doubts := map[Pos]bool{}
	for _, p := range e.tips {
		doubts[p] = true
	}
	prove := func(positions []Pos) {
		for _, p := range positions {
			if !held.has(p) {
				held.add(p)
				delete(doubts, p)
			}
		}
	}
	prove(e.shared)
	for upto = e.log.Len(); upto > 0 && len(doubts) > 0 && ctx.Err() == nil; upto-- {
		if held.has(upto) {
			record, _ := e.log.Read(upto) // a failure stays in Err
			prove(record.Parents)
			continue
		}
		delete(doubts, upto)
		if prev := e.log.Entry(upto).Prev; prev != 0 && !held.has(prev) {
			doubts[prev] = true
		}
	}
	return held, upto, cmp.Or(ctx.Err(), e.log.Err())
}

type denseSet []byte

func (b denseSet) has(p Pos) bool { return b[p/8]&(1<<(p%8)) != 0 }
func (b denseSet) add(p Pos)      { b[p/8] |= 1 << (p % 8) }
