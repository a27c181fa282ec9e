package node

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/node/contacts"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/transport"
)

const (
	contactsFile = "last-contacts"
	// contactSaveGap is how far a kill can set back a member's last contact.
	contactSaveGap = 2 * time.Minute
	// gatherGap is the least time between two rounds of questions to the hubs.
	gatherGap = time.Second
	// hubsAtOnce is how many hubs are asked side by side.
	hubsAtOnce = 32
	// Once manyLinks have been noted, that stands for notingRest times as long as it took, up to a second. So no asker can keep the step waiting.
	manyLinks, notingRest = 64, 100
)

// ownBuild names this module's version, also where an app has linked it in, and the platform.
var ownBuild = sync.OnceValue(func() string {
	version := "(devel)"
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, m := range append([]*debug.Module{&info.Main}, info.Deps...) {
			if m.Path == "tidewatch.example/tidewatch" && m.Version != "" {
				version = m.Version
			}
		}
	}
	build := version + " " + runtime.GOOS + "/" + runtime.GOARCH
	return build[:min(len(build), wire.MaxBuild)]
})

// A contactKeeper keeps the node's book of contacts. A link is noted when it ends, and the open links
// only when the book is read or saved, so a step pays nothing for them.
type contactKeeper struct {
	node *Node
	book contacts.Book
	// notedUntil is when the open links are next worth noting. The step's lock guards it.
	notedUntil time.Time

	gathering sync.Mutex // guards gathered, and is held while the hubs are asked
	gathered  time.Time
}

func (k *contactKeeper) open(n *Node) {
	k.node = n
	saved, err := disk.ReadFile(n.folder, contactsFile)
	if err == nil {
		err = k.book.Restore(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read when the members were last in touch; starting afresh", "error", err)
	}
}

// noteLink needs the step's lock.
func (k *contactKeeper) noteLink(now time.Time, id engine.LinkID) {
	if c, isKnown := k.node.engine.Contact(id); isKnown && k.node.links[id] != nil {
		k.note(now, k.node.links[id], c)
	}
}

func (k *contactKeeper) note(now time.Time, link *transport.Link, c engine.Contact) {
	if !c.IsMember && !k.isMember(link.Peer()) {
		return
	}
	k.book.Note(now, link.Peer(), contacts.Contact{
		AtMs: link.LastHeard(now).UnixMilli(), Build: strings.ToValidUTF8(c.Build, "?"), Behind: int32(c.Lacks), Unsent: int32(c.Offers),
	})
}

func (k *contactKeeper) noteOpenLinks() {
	n := k.node
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	if now.Before(k.notedUntil) && n.life.Err() == nil {
		return
	}
	for id := range n.links {
		k.noteLink(now, id)
	}
	if len(n.links) >= manyLinks {
		k.notedUntil = now.Add(min(notingRest*time.Since(now), time.Second))
	}
}

func (k *contactKeeper) isMember(key op.Key) bool {
	_, isMember := k.node.members.group(key)
	return isMember
}

func (k *contactKeeper) isHub(key op.Key) bool {
	scope, _ := k.node.members.group(key)
	return scope == schema.EveryScope
}

// keepSaved saves the book now and then, and when the node stops.
func (k *contactKeeper) keepSaved() {
	for isRunning := true; isRunning; {
		isRunning = sleep(k.node.life, contactSaveGap)
		k.noteOpenLinks()
		if saved := k.book.TakeUnsaved(time.Now()); saved != nil && disk.WriteFile(k.node.folder, contactsFile, saved) != nil {
			k.book.NoteUnsaved()
		}
	}
}

// answer is transport.Config.Inquiry.
func (k *contactKeeper) answer(question []byte) (report []byte, err error) {
	err = k.node.do(context.Background(), func(context.Context) error {
		k.noteOpenLinks()
		report, err = k.book.Answer(time.Now(), question)
		return err
	})
	return report, err
}

// GatherContacts asks the other hubs whom they have heard from. A device that is no hub, or is off the network, asks nobody.
func GatherContacts(ctx context.Context, n *Node) ([]apitype.AskedHub, error) {
	return call(ctx, n, n.contacts.gather)
}

func (k *contactKeeper) gather(ctx context.Context) ([]apitype.AskedHub, error) {
	n := k.node
	k.gathering.Lock()
	defer k.gathering.Unlock()
	if rest := gatherGap - time.Since(k.gathered); rest > 0 && !sleep(ctx, rest) {
		return nil, context.Cause(ctx)
	}
	k.gathered = time.Now()
	n.mu.Lock()
	mesh := n.mesh
	n.mu.Unlock()
	if mesh == nil || !k.isHub(n.key) {
		return []apitype.AskedHub{}, nil
	}
	k.forgetFormerHubs()
	k.book.Reconsider(k.isMember)
	hubs := mesh.CallableHubs()
	asked := make([]apitype.AskedHub, len(hubs))
	var asking errgroup.Group
	asking.SetLimit(hubsAtOnce)
	for i, hub := range hubs {
		asking.Go(func() error {
			now := time.Now()
			report, err := mesh.Inquire(ctx, hub, k.book.Question(now, hub.Key), contacts.MostReportBytes)
			if err == nil {
				err = k.book.Hear(now, hub.Key, report, k.isMember)
			}
			if asked[i].Key = hub.Key; err != nil {
				asked[i].Failure = strings.ReplaceAll(err.Error(), "\n", "; ") // Each address that was tried has a line.
			}
			return nil
		})
	}
	_ = asking.Wait() // Each failure is in its hub's entry.
	return asked, context.Cause(ctx)
}

func (k *contactKeeper) forgetFormerHubs() {
	k.book.ForgetWordsOf(func(hub op.Key) bool { return !k.isHub(hub) })
}

// read gives what one query sees of tidewatch_contacts.
func (k *contactKeeper) read() sandbox.Contacts {
	n := k.node
	k.noteOpenLinks()
	k.forgetFormerHubs()
	view := &contactView{sightings: k.book.Latest()}
	view.sightings[n.key] = contacts.Sighting{Contact: contacts.Contact{AtMs: time.Now().UnixMilli(), Build: ownBuild()}}
	byChain, _ := locked(n, func() ([]oplog.Pos, error) {
		log := n.replica.Log
		view.log = log.Snapshot()
		last := make([]oplog.Pos, log.Authors())
		for chain := range last {
			for _, tip := range log.Tips(oplog.Author(chain)) {
				last[chain] = max(last[chain], tip)
			}
		}
		return last, nil
	})
	view.lastWrites = make(map[op.Key]oplog.Pos, len(byChain))
	for chain, last := range byChain {
		if key := view.log.KeyOf(oplog.Author(chain)); last != 0 {
			view.lastWrites[key] = max(view.lastWrites[key], last)
		}
	}
	return view
}

// A contactView is the contacts and the authors' latest operations, at one moment.
type contactView struct {
	sightings  map[op.Key]contacts.Sighting
	lastWrites map[op.Key]oplog.Pos
	log        *oplog.Reader
}

func (v *contactView) Keys() []op.Key {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(v.sightings)), maps.Keys(v.lastWrites))
	slices.SortFunc(keys, op.Key.Compare)
	return slices.Compact(keys)
}

func (v *contactView) Find(key op.Key) (c sandbox.Contact, isListed bool) {
	s, wasSeen := v.sightings[key]
	c = sandbox.Contact{WasSeen: wasSeen, AtMs: s.AtMs, By: s.By, Build: s.Build, Behind: int(s.Behind), Unsent: int(s.Unsent)}
	if wasSeen && s.Behind == contacts.Unknown && s.Unsent == 0 { // A device that was not syncing has not said what it has.
		c.Unsent = contacts.Unknown
	}
	return c, wasSeen || v.lastWrites[key] != 0
}

func (v *contactView) LastWriteMs(key op.Key) (ms int64, hasWritten bool, err error) {
	p := v.lastWrites[key]
	if p == 0 {
		return 0, false, nil
	}
	r, err := v.log.SkimAt(p)
	if err == nil {
		ms, _, err = op.SplitRows(r.Seq, r.Rest)
	}
	return ms, true, err
}
