package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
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
}

func claimOfLog(log *oplog.Reader, generation uint64, upTo replica.Pos) receipt.Claim {
	c, digest := receipt.Claim{Generation: generation, Position: uint64(upTo)}, log.Digest(upTo)
	copy(c.ID[:], digest[:])
	return c
}

// give adds to the token the receipts for a call that has succeeded with some answer.
// Only a durable generation is named, or a crash would pass for a rollback.
func (rs *receipts) give(token *receipt.Token, answer any) {
	n := rs.node
	generation, latest := n.floor.savedGeneration.Load(), n.shown.Current()
	defer latest.Release()
	log, shown := latest.Log(), latest.Position()
	if result, isWrite := answer.(replica.Result); isWrite && result.Op != nil {
		for _, id := range slices.Compact(append(slices.Clip(result.Ops), *result.Op)) {
			if claim, isFound := rs.claimOfWrite(log, generation, id); isFound {
				rs.issuer.Give(token, rs.issuer.Seal(log.DB(), claim))
			}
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
	rs.issuer.Give(token, *r)
}

// claimOfWrite finds nothing if the answer was a retry's, and the operation has since been dropped.
func (rs *receipts) claimOfWrite(log *oplog.Reader, generation uint64, id op.ID) (c receipt.Claim, isFound bool) {
	p := log.Find(id)
	if p == 0 { // A write that is saved while the node stops does not show.
		log = rs.savedLog()
		p = log.Find(id)
	}
	if p == 0 {
		return c, false
	}
	c = receipt.Claim{Generation: generation, Position: uint64(p), IsWrite: true, ID: id, Partition: log.PartitionOf(log.Entry(p).Author)}
	return c, log.Err() == nil
}

func (rs *receipts) savedLog() *oplog.Reader {
	rs.node.mu.Lock()
	defer rs.node.mu.Unlock()
	return rs.node.replica.Log.Snapshot()
}

// honour returns once the tables show all that the context's token names, in the partitions that the replica follows.
// It otherwise says why the call must not go on. May says why the replica does not answer at all.
func (rs *receipts) honour(ctx context.Context, may func() error) error {
	token := receipt.FromContext(ctx)
	if token == nil {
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
	if err := may(); err != nil {
		return err
	}
	switch {
	case len(found.lost) > 0:
		return rs.forget(token, found.lost, "this device has lost it with its disk, and goes on without it by its owner's word")
	case len(found.owed) > 0:
		return fmt.Errorf("%w; if it is gone for good, give --accept-old-disk once", errAwaited(found.owed[0]))
	}
	return rs.await(ctx, token, found)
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
	return unshown, errors.Join(err, log.Err())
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
}

// weigh gives the floor the receipts of this device's that the saved log does not bear out.
func (rs *receipts) weigh(unshown []receipt.Receipt) (found findings, err error) {
	n, k := rs.node, rs.node.floor
	isNews, err := locked(n, func() (bool, error) {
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
	if isNews {
		_ = k.save() // If this fails, keepSaved tries again.
	}
	return found, err
}

// await waits for the tables, and for other devices' writes. Such a write may never come: its device may be lost, or the write
// cancelled. So a replica that is synced without it says so, and the client goes on.
func (rs *receipts) await(ctx context.Context, token *receipt.Token, found findings) error {
	n := rs.node
	brief, cancel := context.WithTimeout(ctx, limit.AfterWait)
	defer cancel()
	if n.shown.Reach(brief, found.from) != nil {
		return fmt.Errorf("%w: the tables do not show yet what this session has seen; try again", ErrCatchingUp)
	}
	var lost []receipt.Receipt
	for _, r := range found.awaited {
		if n.waitVisible(brief, []op.ID{r.ID}) == nil {
			continue
		}
		log := rs.savedLog()
		if _, isHeld := rs.locate(log, r); isHeld || log.Err() != nil || ctx.Err() != nil || !n.syncing().in(r.Partition) {
			return errAwaited(r)
		}
		lost = append(lost, r)
	}
	if len(lost) > 0 {
		return rs.forget(token, lost, "another device saved it, and it has not reached this one, which is synced without it; it may be delayed, cancelled or lost")
	}
	return nil
}

func errAwaited(r receipt.Receipt) error {
	return fmt.Errorf("%w: this session's write %s in %s is not here; try again, or go on without the session's token", ErrCatchingUp, r.ID, ledger.DescribePartition(r.Partition))
}

// forget takes some lost writes out of a token, and returns the error that tells the client.
func (rs *receipts) forget(token *receipt.Token, lost []receipt.Receipt, why string) error {
	ids := make([]op.ID, len(lost))
	for i, r := range lost {
		ids[i] = r.ID
		rs.issuer.Forget(token, r)
	}
	return fmt.Errorf("%w: %s %s. Earlier writes may be missing with it", ErrLostWrite, why, ids)
}
