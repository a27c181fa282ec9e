package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A floorKeeper holds the replica's floor, keeps it up with the log, and saves it. The step's lock guards it, but for writing.
type floorKeeper struct {
	*coverage.Floor
	node *Node

	// wasEmpty is set if the folder held nothing at the start.
	wasEmpty bool
	// following is what Refresh was last told, in that generation of the ledger.
	following  coverage.Following
	generation uint64
	// revoked remembers the answers of hasLostGrants in that generation, since one may read every cancelled grant.
	revoked map[op.Key]bool
	// granters has those of each keeper that was a member only by its credentials.
	granters *deposits[granters]
	// readers is the other members by scope in that generation, or nil until Readers needs them.
	readers map[string][]op.Key
	// unopened is the groups to which the device is narrowed, and that nobody had opened by the last save.
	unopened []string
	heads    savedHeads
	stated   statedParts
	// dropping is what the log has of a group that is to be dropped once the node has closed, if isDropping is set.
	dropping   []coverage.Had
	isDropping bool

	// savedRevision is the latest that is durable.
	savedRevision uint64
	// savedLeads is the engine's leads that are durable. They are saved together with the floor.
	savedLeads []engine.Lead
	isDue      chan struct{} // wakes keepSaved
	// savedGeneration is that of the floor which is durable. It may be read without the lock.
	savedGeneration atomic.Uint64

	// writing is held while the floor is saved, and comes before the step's lock. It guards the fields below.
	writing sync.Mutex
	written []byte
	// afterFirstSave removes the other records that the floor has taken over at the start.
	afterFirstSave []func() error
	// saysKeyIsNew is set while the folder says that its key has never been used.
	saysKeyIsNew bool
}

// newFloorKeeper reads the floor, and tells it what has happened to the folder since the last run. The repair is nil if the log needs none.
func newFloorKeeper(n *Node, r *repair) *floorKeeper {
	k := &floorKeeper{node: n, revoked: map[op.Key]bool{}, granters: openGranters(n), isDue: make(chan struct{}, 1), savedRevision: 1 << 63}
	n.floor, k.wasEmpty = k, n.replica.Log.Len() == 0 && r == nil
	k.saysKeyIsNew = replica.IsNewKey(n.folder, n.key)
	k.recall(r)
	k.recallLeads()
	k.recallOpenings()
	n.noteGroups(n.replica.Ledger, nil)
	k.refresh()
	k.listUnopened()
	k.noteLackedGroups()
	n.replica.Ledger.SetFloor(k)
	return k
}

// floorFact is the floor's name in the folder's journal. Its value is the device's key, and then the floor's encoding.
const floorFact = "floor"

// readFloor returns the floor in a journal and the key for which it was saved, or nil if there is none.
func readFloor(journal *local.Journal, log coverage.Log) (f *coverage.Floor, owner op.Key, err error) {
	if fact := journal.Get(floorFact); fact != nil {
		f, err = coverage.Decode(log, fact[copy(owner[:], fact):])
	}
	return f, owner, err
}

func writeFloor(journal *local.Journal, owner op.Key, encoded []byte) error {
	return journal.Put(floorFact, slices.Concat(owner[:], encoded))
}

// recall sets the floor to what the folder has saved, or else to what its other files amount to, and takes in what the journal has found missing.
func (k *floorKeeper) recall(r *repair) {
	n, journal := k.node, k.node.replica.Log.Journal()
	saved, owner, err := readFloor(journal, k)
	isLost := err != nil || journal.IsIncomplete()
	if saved != nil && !k.wasEmpty {
		k.savedGeneration.Store(saved.Progress(0).Generation) // On a full disk, no save comes to say so.
	}
	switch k.Floor = saved; {
	case k.wasEmpty && saved != nil && owner == n.key && !saved.IsOpen() && !saved.IsWhole(schema.Root):
	case k.wasEmpty:
		k.Floor = coverage.New(k)
		if !k.saysKeyIsNew {
			k.MarkEmptied()
		}
	case saved == nil && !isLost:
		k.derive(r)
	case saved == nil:
		k.Floor = coverage.New(k)
	case owner != n.key && !k.saysKeyIsNew: // The log was filled under another key, and says nothing of what this one has had.
		k.MarkEmptied()
	}
	if isLost {
		n.logger.Error("the folder has lost its record of what the log had; waiting for a complete member", "error", err)
		k.MarkLost()
	}
	var had []coverage.Had
	for _, h := range journal.Missing() {
		had = append(had, coverage.Had{Partition: h.Partition, ID: h.ID, IsOwn: h.IsOwn})
	}
	if len(had) > 0 {
		k.NoteCut(had)
	} else if n.replica.Log.Damage() != nil {
		k.Retire() // The log has lost only what it need not get back.
	}
	k.afterFirstSave = append(k.afterFirstSave, journal.ForgetMissing, journal.ForgetIncomplete)
}

func (k *floorKeeper) recallLeads() {
	var err error
	if k.savedLeads, err = readLeads(k.node.replica.Log.Journal()); err != nil {
		k.node.logger.Warn("cannot read in which groups the root is ahead", "error", err)
	}
	k.node.engine.SetLeads(k.savedLeads)
}

// Has, Holds, IsOpened, IsRevoked, IsMember, MayRead and IsSuperior make the keeper the floor's log.

func (k *floorKeeper) Has(id op.ID) bool {
	if id == coverage.Unnamed {
		return false
	}
	if k.node.replica.WasExpelled(id) {
		return true // A peer's floor, or an export of an earlier build, may still name it.
	}
	if k.node.history.IsSaved(k.node.engine.Find(id)) {
		return true
	}
	// Nobody lists what is cancelled, and a short id cannot be sought and judged.
	author, partition, isKnown := k.node.engine.ChainOf(id)
	hasLostGrant := isKnown && !k.MayRead(author, partition) && (k.IsMember(author) || k.IsRevoked(author))
	return hasLostGrant && !k.node.replica.Ledger.LacksMarked(author, partition)
}

func (k *floorKeeper) Holds(partition string) bool { return k.node.replica.Log.Holds(partition) }

// IsRevoked also counts a keeper whose grant never came, and can no longer count.
func (k *floorKeeper) IsRevoked(key op.Key) bool {
	return !k.IsMember(key) && (k.hasLostGrants(key) || k.hasLostGranters(key))
}

// hasLostGrants is for a key that is no member. It also counts one that has never written, and whose grants have fallen with their granter's.
func (k *floorKeeper) hasLostGrants(key op.Key) bool {
	isRevoked, isKnown := k.revoked[key]
	if isKnown {
		return isRevoked
	}
	if isRevoked = k.node.isRevoked(key); !isRevoked {
		for range k.node.replica.Ledger.Roster().CancelledGrants(key) {
			isRevoked = true
		}
	}
	k.revoked[key] = isRevoked
	return isRevoked
}

func (k *floorKeeper) IsOpened(partition string) bool {
	return partition == schema.Root || k.node.replica.Ledger.HasGroup(partition)
}

func (k *floorKeeper) IsMember(key op.Key) bool {
	return k.node.history.Logged() == 0 || k.node.replica.Ledger.Membership(key).Member // An empty log cannot tell yet.
}

func (k *floorKeeper) MayRead(key op.Key, partition string) bool {
	if k.node.history.Logged() == 0 {
		return true
	}
	membership := k.node.replica.Ledger.Membership(key)
	return membership.Member && (partition == schema.Root || membership.Has(partition))
}

func (k *floorKeeper) IsSuperior(key op.Key, partition string) bool {
	return k.node.replica.Ledger.IsSuperior(key, partition)
}

// CheckWrite and Unsettled make the keeper the ledger's floor.

func (k *floorKeeper) CheckWrite(partition string) error {
	if o := k.ToWriting(partition); o.Cause != coverage.None {
		return fmt.Errorf("%w: a write might fork this device's key, since %s; sync with a member first, or start with --accept-old-disk", ErrCatchingUp, describe(o))
	}
	return nil
}

func (k *floorKeeper) Unsettled() []string {
	unsettled := slices.DeleteFunc(k.following.Partitions(), k.MayCut)
	if k.mayHaveLostGroup() {
		unsettled = append(unsettled, schema.EveryScope)
		slices.Sort(unsettled)
	}
	return unsettled
}

// describe says an obstacle in words.
func describe(o coverage.Obstacle) string {
	where := ledger.DescribePartition(o.Partition)
	switch {
	case o.Cause == coverage.Proved && o.Source == op.Key{}:
		return fmt.Sprintf("a client's session token has shown a write of this device in %s that this folder lacks", where)
	case o.Cause == coverage.Proved:
		return fmt.Sprintf("%s has shown a write of this device in %s that this folder lacks", o.Source.Short(), where)
	case o.Cause == coverage.Cut:
		return fmt.Sprintf("what was cut from the damaged log in %s is not back", where)
	case o.Cause == coverage.Dropped:
		return fmt.Sprintf("what was dropped of %s is not back", where)
	case o.Cause == coverage.Lost:
		return fmt.Sprintf("something that it once had in %s has not come back, so new devices wait for that too", where)
	case o.Cause == coverage.Doubted:
		return fmt.Sprintf("%s has told of operations in %s that have not come", o.Source.Short(), where)
	case o.Cause == coverage.Relayed:
		return fmt.Sprintf("%s has heard from another member of operations in %s that have not come", o.Source.Short(), where)
	case o.Cause == coverage.Old:
		return fmt.Sprintf("it has yet to catch up in %s with a member who follows that, since the folder was copied or restored", where)
	case o.Source != op.Key{}:
		return fmt.Sprintf("it has only a part of %s, and %s has had more", where, o.Source.Short())
	}
	return fmt.Sprintf("it has only a part of %s", where)
}

// afterSave takes in a batch that has been saved, or the empty one of a save that has failed.
func (k *floorKeeper) afterSave(batch ledger.Batch) {
	n := k.node
	was := n.following.Load()
	n.noteGroups(n.replica.Ledger, batch.Ops)
	n.groups.silence.noteSaved(batch.Ops, n.key)
	for group := range k.openingsIn(batch, was) {
		if n.following.Load().has(group) {
			k.NoteOpened(group)
		}
	}
	if leads := n.engine.Leads(); len(leads) > 0 { // The batch may show before the next review.
		n.following.Store(n.following.Load().withLeads(leads))
	}
	if len(batch.Ops) > 0 {
		k.refresh()
		k.listUnopened()
	}
}

func (k *floorKeeper) refresh() {
	n := k.node
	l, f := n.replica.Ledger, n.following.Load()
	if l.Generation() != k.generation || !k.following.IsGranted {
		k.generation, k.following.IsGranted = l.Generation(), n.history.Logged() > 0 && l.Membership(n.key).Member
		k.following.AreGrantsInRoot = k.following.IsGranted && (k.following.AreGrantsInRoot || foundingRules(n.replica.Log) > 1)
		clear(k.revoked)
		k.readers = nil
		k.NoteVerdictsChanged()
	}
	k.following.Groups, k.following.IsHub = f.groups, f.All
	k.following.Narrowing = l.Narrowed()
	before := k.Revision()
	if k.Refresh(k.following); k.Revision() != before {
		k.noteLackedGroups()
	}
}

// foundingRules is the rules number under which a log's database began, or zero if that cannot be read.
func foundingRules(log *oplog.Log) uint32 {
	first, err := log.Op(1)
	if err != nil {
		return 0
	}
	return first.Body.(op.Genesis).Rules
}

// noteLackedGroups tells the replica whether a change of rows may depend on a group that it lacks.
func (k *floorKeeper) noteLackedGroups() {
	k.node.replica.SetLacksGroup(slices.ContainsFunc(k.Unsettled(), func(partition string) bool { return partition != schema.Root }))
}

// mayHaveLostGroup reports whether the device may once have had a group of which this folder has not heard.
func (k *floorKeeper) mayHaveLostGroup() bool {
	return k.IsOldElsewhere() && k.node.following.Load().mayLackGroups
}

func (k *floorKeeper) isSaved() bool {
	return k.savedRevision == k.Revision() && slices.Equal(k.savedLeads, k.node.engine.Leads())
}

// saveSoon has a change saved though no operation is.
func (k *floorKeeper) saveSoon() {
	if !k.isSaved() {
		nudge(k.isDue)
	}
}

// keepSaved saves the floor when saveSoon asks, and keeps trying if that fails.
func (k *floorKeeper) keepSaved() {
	for {
		select {
		case <-k.isDue:
		case <-k.node.life.Done():
			return
		}
		for k.save() != nil && sleep(k.node.life, time.Second) {
		}
	}
}

// save makes the floor durable as it is now. The caller does not hold the step's lock.
func (k *floorKeeper) save() error {
	n := k.node
	k.writing.Lock()
	defer k.writing.Unlock()
	n.mu.Lock()
	revision, generation, encoded := k.Revision(), k.Progress(0).Generation, k.written
	if !k.isSaved() {
		encoded = k.Encode()
	}
	isKeyInUse := k.saysKeyIsNew && n.history.Logged() > 0 && (k.following.IsGranted || n.isRevoked(n.key))
	leads, savedLeads := n.engine.Leads(), k.savedLeads
	n.mu.Unlock()
	if !slices.Equal(leads, savedLeads) {
		if err := writeLeads(n.replica.Log.Journal(), leads); err != nil {
			return fmt.Errorf("saving the floor: %w", err)
		}
	}
	if !bytes.Equal(encoded, k.written) {
		if err := writeFloor(n.replica.Log.Journal(), n.key, encoded); err != nil {
			return fmt.Errorf("saving the floor: %w", err)
		}
		k.written = encoded
	}
	k.savedGeneration.Store(generation)
	for ; len(k.afterFirstSave) > 0; k.afterFirstSave = k.afterFirstSave[1:] {
		if err := k.afterFirstSave[0](); err != nil {
			return err
		}
	}
	if isKeyInUse {
		if err := replica.ForgetNewKey(n.folder); err != nil {
			return err
		}
		k.saysKeyIsNew = false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	k.savedRevision, k.savedLeads = revision, leads
	return nil
}

// close saves the floor for the last time. Only a drop depends on that, since every other change that must not be lost has been saved before.
func (k *floorKeeper) close() error {
	if !k.isDropping {
		_ = k.save()
		return nil
	}
	k.NoteDropped(k.dropping)
	return k.save()
}

// SaveCopied saves what follows from Config.Copied, if the start has failed to.
func (n *Node) SaveCopied() error {
	if n.life.Err() != nil {
		return context.Cause(n.life)
	}
	if !n.isCopyUnsaved.Load() {
		return nil
	}
	return n.do(context.Background(), func(context.Context) error {
		n.networkMu.Lock()
		hasLatestTickets := n.config.HasLatestTickets
		n.networkMu.Unlock()
		var err error
		if !hasLatestTickets {
			err = n.Inviter.NoteRestore()
		}
		if err = cmp.Or(err, n.floor.save()); err == nil {
			n.isCopyUnsaved.Store(false)
		}
		return err
	})
}

// IsPartlyRestored reports whether the folder may lack writes of this device that its peers have, since it has
// yet to catch up with them in all its groups after it was copied or restored, or after it began empty.
func (n *Node) IsPartlyRestored() bool {
	if n.enter() != nil {
		return false
	}
	defer n.busy.Done()
	n.mu.Lock()
	defer n.mu.Unlock()
	k := n.floor
	isUnfinished := n.history.Logged() > 0 && !k.IsOpen() && k.ToOpening(coverage.Old, coverage.Cut).Cause != coverage.None
	return (k.IsOld() || isUnfinished) && !n.isRevoked(n.key)
}

// NoteFounding gives a folder in which a database has just been founded the floor of one that has had everything.
func NoteFounding(folder disk.FS, founder op.Key) error {
	journal, err := local.Open(folder, local.Options{})
	if err != nil {
		return err
	}
	f := coverage.Derive(nil, coverage.Former{Filled: []string{schema.Root}})
	return errors.Join(writeFloor(journal, founder, f.Encode()), journal.Close(), replica.ForgetNewKey(folder))
}

// narrowingOfPart is the groups from which a folder may answer, if it holds only a part of another. It is otherwise nil.
func narrowingOfPart(r *replica.Replica) []string {
	f, _, _ := readFloor(r.Log.Journal(), nil) // The start reports a failure.
	if f == nil {
		return nil
	}
	return f.NarrowingOfPart()
}
