package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// ErrLostWrite tells a client, once, that the replica goes on without a write which the client's token names.
var ErrLostWrite = errors.New("a write of this session is missing, and the session now goes on without it")

// receipts honours the session token of a call's context, and adds to it: see package receipt. It is safe on any goroutine.
type receipts struct {
	node   *Node
	issuer *receipt.Issuer
	// ofLog is the last receipt of the log's length that was made, or nil. Every call until the next save gets the same.
	ofLog atomic.Pointer[receipt.Receipt]
	// givenUp has the partitions in which the replica has not been synced since its owner gave up lost work in this run.
	// The word covers other devices' writes there. schema.EveryScope stands for the groups that a hub has not heard of. The step's lock guards it.
	givenUp map[string]bool

	ancestryMu sync.Mutex
	ancestry   oplog.Ancestry
}

const fullTokenWarning = "the session has written in more groups than its token can name, so another replica may answer it without its earliest writes"

func claimOfLog(log *oplog.Reader, generation uint64, upTo replica.Pos) receipt.Claim {
	c, digest := receipt.Claim{Generation: generation, Position: uint64(upTo)}, log.Digest(upTo)
	copy(c.ID[:], digest[:])
	return c
}

// give adds to the token the receipts for a call that has succeeded. The result is nil unless the call was a write.
// Only a durable generation is named, or a crash would pass for a rollback.
func (rs *receipts) give(token *receipt.Token, result *replica.Result) {
	n := rs.node
	generation, latest := n.floor.savedGeneration.Load(), n.shown.Current()
	defer latest.Release()
	log, shown := latest.Log(), latest.Position()
	if result != nil && result.Op != nil {
		hasAll := true
		for _, id := range slices.Compact(append(slices.Clip(result.Ops), *result.Op)) {
			hasAll = rs.giveWrite(token, log, generation, id) && hasAll
		}
		if !hasAll {
			addWarning(&result.Warning, fullTokenWarning)
		}
	}
	r := rs.ofLog.Load()
	if r == nil || r.Generation != generation || r.Position != uint64(shown) {
		r = new(rs.issuer.Seal(log.DB(), claimOfLog(log, generation, shown)))
		if shown == 0 || log.Err() != nil {
			return
		}
		rs.ofLog.Store(r)
	}
	rs.issuer.GiveLog(token, *r, func(earlier receipt.Receipt) bool {
		_, isHeld := rs.locate(log, earlier)
		return isHeld
	})
}

// giveWrite is Issuer.GiveWrite. It gives nothing if the answer was a retry's, and the operation has since been dropped.
func (rs *receipts) giveWrite(token *receipt.Token, log *oplog.Reader, generation uint64, id op.ID) (hasAll bool) {
	p := log.Find(id)
	if p == 0 { // A write that is saved while the node stops does not show.
		log = rs.savedLog()
		p = log.Find(id)
	}
	if p == 0 {
		return true
	}
	chain := log.Entry(p).Author
	c := receipt.Claim{Generation: generation, IsWrite: true, ID: id, Partition: log.PartitionOf(chain)}
	if log.KeyOf(chain) == rs.node.key {
		c.Position = uint64(p)
	}
	if log.Err() != nil {
		return true
	}
	return rs.issuer.GiveWrite(token, rs.issuer.Seal(log.DB(), c), func(later, earlier receipt.Receipt) bool {
		return rs.node.replica.WasExpelled(earlier.ID) || rs.descends(log, later, earlier)
	})
}

// descends reports whether a log has two writes, and the first descends from the second.
func (rs *receipts) descends(log *oplog.Reader, later, earlier receipt.Receipt) bool {
	p, hasLater := rs.locate(log, later)
	ancestor, hasEarlier := rs.locate(log, earlier)
	if !hasLater || !hasEarlier || p < ancestor {
		return false
	}
	if log.Ancestor(p, log.Entry(ancestor).Seq) == ancestor { // So it is for a client of one replica, whose writes take no lock here.
		return log.Err() == nil
	}
	rs.ancestryMu.Lock()
	defer rs.ancestryMu.Unlock()
	return rs.ancestry.HasSeen(log, p, ancestor) && log.Err() == nil
}

func (rs *receipts) savedLog() *oplog.Reader {
	rs.node.mu.Lock()
	defer rs.node.mu.Unlock()
	return rs.node.replica.Log.Snapshot()
}

// CheckToken is what every call does first, for a caller whose own call is made of several. See receipt.Begin.
func CheckToken(ctx context.Context, n *Node) error {
	if receipt.ToCheck(ctx) == nil {
		return nil
	}
	return n.do(ctx, func(context.Context) error { return nil })
}

// honour returns once the tables show all that a token names, in the partitions that the replica follows.
// It otherwise says why the call must not go on. The token may be nil.
func (rs *receipts) honour(ctx context.Context, token *receipt.Token) error {
	if token == nil || token.IsEmpty() {
		return nil
	}
	unshown, err := rs.unshown(token)
	if err != nil || len(unshown) == 0 {
		return err
	}
	found, err := rs.weigh(unshown)
	if err != nil {
		return err
	}
	for _, r := range found.settled {
		rs.issuer.NoteHeld(token, r)
	}
	switch refusal := rs.node.mayRunSQL(); {
	case refusal != nil && (found.isNews || len(found.lost)+len(found.owed)+len(found.awaited) > 0):
		return refusal
	case len(found.lost) > 0:
		return errLost(found.lost, "this device has lost it with its disk, and goes on without it by its owner's word")
	case len(found.owed) > 0:
		return fmt.Errorf("%w; if it is gone for good, give --accept-old-disk once", errAwaited(found.owed[0]))
	}
	return rs.await(ctx, found)
}

// unshown lists the receipts that the latest snapshot does not bear out. It takes no lock of the step's.
func (rs *receipts) unshown(token *receipt.Token) ([]receipt.Receipt, error) {
	latest, following := rs.node.shown.Current(), rs.node.following.Load()
	defer latest.Release()
	if latest.Position() == 0 {
		return nil, rs.node.CatchingUp()
	}
	log := latest.Log()
	unchecked, err := rs.issuer.Unchecked(token, log.DB())
	unshown := slices.DeleteFunc(unchecked, func(r receipt.Receipt) bool {
		if r.IsWrite && !following.All && !following.has(r.Partition) {
			return true // It is checked again at each call, since the device may come to follow that group.
		}
		p, isShown := rs.locate(log, r)
		if isShown = isShown && p <= latest.Position(); isShown {
			rs.issuer.NoteHeld(token, r)
		}
		return isShown
	})
	return unshown, cmp.Or(log.Err(), err)
}

// locate reports whether a log bears out a receipt, and from which position. Another replica's log asks nothing of this one.
func (rs *receipts) locate(log *oplog.Reader, r receipt.Receipt) (p replica.Pos, isHeld bool) {
	p = replica.Pos(r.Position)
	isOwn, isWithin := rs.issuer.IsOwn(r), p > 0 && p <= log.Len()
	switch {
	case !r.IsWrite && !isOwn:
		return 0, true
	case !r.IsWrite:
		return p, isWithin && claimOfLog(log, r.Generation, p) == r.Claim
	case isOwn && isWithin && log.ID(p) == r.ID:
		return p, true
	}
	p = log.Find(r.ID)
	return p, p != 0
}

// findings sorts the receipts that a snapshot did not bear out.
type findings struct {
	// The log bears out the settled ones from a position on, or the floor has taken them in and needs them no more.
	settled []receipt.Receipt
	from    replica.Pos
	// The others are of writes that the log lacks. The floor waits for the owed ones, and no longer for the lost ones.
	// The awaited ones are of other devices' writes.
	owed, lost, awaited []receipt.Receipt
	// isNews is set if the floor has learnt something from the receipts.
	isNews bool
}

// weigh gives the floor the receipts of this device's that the saved log does not bear out.
func (rs *receipts) weigh(unshown []receipt.Receipt) (found findings, err error) {
	n, k := rs.node, rs.node.floor
	found.isNews, err = locked(n, func() (bool, error) {
		log, before, wasOld := n.replica.Log.Snapshot(), k.Revision(), k.IsOld()
		for _, r := range unshown {
			p, isHeld := rs.locate(log, r)
			if err := log.Err(); err != nil { // A read that has failed is no evidence.
				return false, err
			}
			switch {
			case isHeld:
				found.from = max(found.from, p)
			case !r.IsWrite:
				k.NoteOtherLog(r.Generation)
				found.settled = append(found.settled, r)
			case !rs.issuer.IsOwn(r):
				found.awaited = append(found.awaited, r)
			case n.replica.WasExpelled(r.ID):
				found.settled = append(found.settled, r)
			case n.isRevoked(n.key) || k.NoteLostWrite(r.Generation, r.Partition, r.ID): // No peer brings a revoked device anything.
				found.lost = append(found.lost, r)
			default:
				found.owed = append(found.owed, r)
			}
		}
		if k.Revision() == before {
			return false, nil
		}
		if !wasOld && k.IsOld() {
			n.logger.Warn("a client's session token is of a later state of this device, so the disk has been rolled back; catching up")
		}
		n.catchUp.noteRestored()
		n.peers.changed = true
		n.reviewPeers(time.Now())
		n.inbox.Wake()
		return true, nil
	})
	if found.isNews {
		_ = k.save() // If this fails, keepSaved tries again.
	}
	return found, err
}

// await waits for the tables, and for other devices' writes. Such a write may never come: its device may be lost, or the write
// cancelled. So a replica that is synced without it says so, and the client goes on.
func (rs *receipts) await(ctx context.Context, found findings) error {
	n := rs.node
	brief, cancel := context.WithTimeout(ctx, limit.AfterWait)
	defer cancel()
	if n.shown.Reach(brief, found.from) != nil {
		return fmt.Errorf("%w: the tables do not show yet what this session has seen; try again", ErrCatchingUp)
	}
	var lost []receipt.Receipt
	var stillAwaited error
	for _, r := range found.awaited {
		if n.waitVisible(brief, []op.ID{r.ID}) == nil {
			continue
		}
		log := rs.savedLog()
		if _, isHeld := rs.locate(log, r); isHeld || log.Err() != nil || ctx.Err() != nil || rs.mayYetBring(r.Partition) {
			stillAwaited = cmp.Or(stillAwaited, errAwaited(r))
		} else {
			lost = append(lost, r)
		}
	}
	if len(lost) > 0 {
		return errLost(lost, "another device saved it, and it has not reached this one, which has nothing more to wait for; it may be delayed, cancelled or lost")
	}
	return stillAwaited
}

// mayYetBring reports whether the replica has a reason to wait for a partition's writes: it is not synced there, and its owner has not given those up.
func (rs *receipts) mayYetBring(partition string) bool {
	s := rs.node.syncing()
	if s.All && !s.has(partition) {
		partition = schema.EveryScope
	}
	rs.node.mu.Lock()
	defer rs.node.mu.Unlock()
	return !s.inOrBeyond(partition) && !rs.givenUp[partition]
}

// inOrBeyond is in, and takes schema.EveryScope for the groups that a hub has not heard of. A hub hears of every group that a peer has.
func (s syncing) inOrBeyond(partition string) bool {
	if partition == schema.EveryScope {
		return s.in(schema.Root) && !s.mayLackGroups
	}
	return s.in(partition)
}

// noteGivenUp takes in the owner's word that what the replica lacks is gone for good. The caller holds the step's lock, as it does for reviewGivenUp.
func (rs *receipts) noteGivenUp() {
	rs.givenUp = map[string]bool{schema.Root: true, schema.EveryScope: true}
	for _, group := range rs.node.following.Load().groups {
		rs.givenUp[group] = true
	}
	rs.reviewGivenUp()
}

// reviewGivenUp ends the word wherever the replica is synced, so that it does not cover a later absence.
func (rs *receipts) reviewGivenUp() {
	if len(rs.givenUp) > 0 {
		s := rs.node.syncing()
		maps.DeleteFunc(rs.givenUp, func(partition string, _ bool) bool { return s.inOrBeyond(partition) })
	}
}

func errAwaited(r receipt.Receipt) error {
	return fmt.Errorf("%w: this session's write %s in %s is not here; try again, or go on without the session's token", ErrCatchingUp, r.ID, ledger.DescribePartition(r.Partition))
}

// errLost tells a client of some lost writes.
func errLost(lost []receipt.Receipt, why string) error {
	ids := make([]op.ID, len(lost))
	for i, r := range lost {
		ids[i] = r.ID
	}
	return receipt.Refuse(fmt.Errorf("%w: %s %s. Earlier writes may be missing with it", ErrLostWrite, why, ids), lost)
}
