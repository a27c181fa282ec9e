package stories

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A world is one play of a story. Only the story's goroutine uses it.
type world struct {
	hasExcusedWait bool // see checkWaits
	history
	judge
	beginning  *beginning
	dice       *rand.Rand // of the event that is being played
	network    *network
	devices    [devices]device
	cast       []*device
	files      []*file
	writes     int
	isNarrated bool
	hasClients bool
	clients    [devices]client
}

type file struct {
	bytes     []byte
	writer    int
	testimony testimony
}

// startTime is within how long an ordinary restart answers.
const startTime = 5 * time.Second

// begin starts a story's devices. The caller is in a bubble of testing/synctest.
func begin(b *beginning, s story, isNarrated bool) *world {
	time.Sleep(time.Hour) // The beginning was made on a clock that started at the same time.
	w := &world{beginning: b, isNarrated: isNarrated, hasClients: s.hasClients, dice: rand.New(rand.NewPCG(s.seed, 1)), judge: newJudge()}
	w.network = &network{changed: make(chan struct{}), liar: &forger{dice: rand.New(rand.NewPCG(s.seed, 2))}}
	for i := range s.cast.all() {
		d := &w.devices[i]
		d.id, d.folder = i, folder{b.joined[i].Kill(), everything, truth{}}
		if s.newcomers.has(i) {
			d.folder = folder{b.unused[i].Kill(), everything, emptyTruth()}
		}
		w.cast = append(w.cast, d)
		w.start(d, node.Config{})
	}
	return w
}

func (w *world) end() {
	for _, d := range w.cast {
		w.stop(d)
	}
	time.Sleep(time.Minute) // so that the last timers end
}

// play tells a story and heals its faults. The caller is in a bubble of testing/synctest.
func play(b *beginning, s story, isNarrated bool) *world {
	w := begin(b, s, isNarrated)
	for _, e := range s.events {
		w.narrate("== %v", e)
		w.dice = rand.New(rand.NewPCG(e.seed, 0))
		w.act(e)
		w.pass(e.pause)
		w.checkExports()
		w.reviveCrashed()
		w.checkClients()
	}
	w.heal(s.isEveryoneBack)
	w.checkClientsGoOn()
	w.end()
	return w
}

func (w *world) narrate(format string, args ...any) {
	if w.isNarrated {
		fmt.Println(time.Now().Format("04:05.000"), fmt.Sprintf(format, args...))
	}
}

// pass lets time go by. The judge looks most often at first, when most happens.
func (w *world) pass(d time.Duration) {
	w.observe()
	for gap := 40 * time.Millisecond; d > 0; gap += gap / 2 {
		time.Sleep(min(gap, d))
		d -= gap
		w.observe()
	}
}

func (w *world) act(e event) {
	d, other, p := &w.devices[e.a], &w.devices[e.b], e.partition
	switch e.verb {
	case "meets":
		w.link(d, other, e.cutAfter)
		w.pass(pick(w.dice, 600*time.Millisecond, 2*time.Second, 2*time.Second, 7*time.Second))
		w.network.setLine(e.a, e.b, line{})
	case "links to":
		w.link(d, other, e.cutAfter)
	case "is cut off":
		w.cutOff(d)
	case "restarts":
		w.restart(d)
	case "restarts with all others":
		w.restart(w.cast...)
	case "crashes":
		if d.isUp() {
			w.network.setPort(d.id, nil)
			d.wreck.Store(wreckOf(d.disk, w.dice))
		}
	case "is about to crash":
		if d.isUp() {
			d.fuse.Store(1 + w.dice.Int32N(25))
			d.facts.isDoomed = true
		}
	case "fills its disk":
		d.setRoom(noRoom)
	case "has no room for its log":
		d.setRoom(roomForFloor)
	case "makes room":
		d.setRoom(roomForAll)
	case "backs up":
		d.backup = &folder{d.disk.Kill(), d.narrowing, d.truth}
	case "is restored", "is rolled back unawares":
		if d.backup != nil {
			w.putBack(d, folder{d.backup.disk.Kill(), d.backup.narrowing, d.backup.truth}, e.verb)
		}
	case "is wiped":
		w.putBack(d, folder{disktest.New(), d.narrowing, emptyTruth()}, e.verb)
	case "is damaged", "is damaged with its index", "is damaged with its journal":
		w.damage(d, e.verb)
	case "follows only":
		if p != root && p != east && granted[d.id].has(p) {
			w.narrow(d, 1<<root|1<<p)
		}
	case "follows all":
		w.narrow(d, everything)
	case "accepts", "gives up":
		w.accept(d, e.verb == "gives up")
	default:
		if d.isUp() && other.isUp() {
			w.call(e)
		}
	}
}

// call plays an event that is a user's call to a running node.
func (w *world) call(e event) {
	d, other, p := &w.devices[e.a], &w.devices[e.b], e.partition
	switch e.verb {
	case "exports":
		w.export(d, apitype.Holdings{})
	case "imports an earlier file":
		if len(w.files) > 0 {
			w.load(d, pick(w.dice, w.files...), e.cutAfter)
		}
	case "imports all of":
		w.load(d, w.export(other, pick(w.dice, nothing, apitype.Holdings{})), e.cutAfter)
	case "imports the rest from":
		if holdings, err := d.node.Holdings(); err == nil {
			w.load(d, w.export(other, holdings), e.cutAfter)
		}
	case "drops":
		w.drop(d, p)
	default:
		if len(w.ids) < mostOps {
			w.sign(e)
		}
	}
}

// sign plays an event that makes an operation, if the device takes it.
func (w *world) sign(e event) {
	d, target := &w.devices[e.a], &w.devices[e.b]
	do := func(a replica.Action) (replica.Result, bool) {
		r, err := d.node.Do(context.Background(), a)
		w.narrate("the answer is %v", err)
		return r, w.tally(e.verb, err == nil && r.Op != nil)
	}
	// The judge must know of every operation that can cancel others, so none may turn up after a save that seemed to fail.
	if e.verb != "writes" && (!d.hasRoom() || d.facts.isDoomed) {
		return
	}
	switch before := d.view.held; e.verb {
	case "writes":
		w.write(d, e.partition, pick(w.dice, 1, 1, 1, heavy))
	case "opens the east":
		do(replica.Action{Grants: []apitype.Grant{{Key: op.NewSigner([32]byte{devices}).Key(), Role: "helper", Scope: "east"}}})
		if ranks[d.id] < len(roles)-1 && granted[d.id] == everything {
			w.noteOpened(d)
		}
	case "revokes", "revokes all work of":
		keepsAll := e.verb == "revokes"
		if ranks[e.a] >= ranks[e.b] {
			return
		}
		if r, isTaken := do(replica.Action{Revoke: &apitype.Revocation{Key: signers[e.b].Key(), KeepAll: keepsAll, KeepNone: !keepsAll}}); isTaken {
			made := revocation{id: *r.Op, target: e.b}
			if keepsAll {
				made.keeps = before
				w.checkCut(d, granted[target.id])
			}
			w.revocations = append(w.revocations, made)
		}
	case "withdraws":
		if len(w.revocations) > 0 {
			last := &w.revocations[len(w.revocations)-1]
			if r, isTaken := do(replica.Action{Withdraw: &last.id}); isTaken {
				last.withdrawals = append(last.withdrawals, *r.Op)
			}
		}
	case "tightens a policy":
		if _, isTaken := do(replica.Action{Schema: schemaWith(heavy - 1)}); isTaken {
			w.checkCut(d, everything)
			w.isTightened = true
		}
	}
}

func (w *world) write(d *device, p, weight int) (isTaken bool) {
	if !d.wants().has(p) {
		return false
	}
	if !d.hasRoom() || d.facts.isDoomed {
		weight = 1
	}
	w.writes++
	var r replica.Result
	c := &w.clients[d.id]
	err := w.callAs(c, d, func(ctx context.Context) (err error) {
		r, err = d.node.Execute(context.WithoutCancel(ctx), insertion(d.id, p, w.writes, weight), nil, "")
		return err
	})
	if w.judgeCall(c, d, err); err == nil && d.isUp() {
		c.writes = append(c.writes, *r.Op)
	}
	w.narrate("the answer to %s is %v", deviceNames[d.id], err)
	if isTaken = err == nil && d.isUp(); isTaken {
		w.checkWrite(d, p)
		w.rows = append(w.rows, row{*r.Op, w.writes, weight})
	}
	return w.tally("writes", isTaken)
}

// link opens the line between two devices, and has the first dial.
func (w *world) link(d, other *device, cutAfter int) {
	if d == other {
		return
	}
	l := line{isOpen: true, delay: pick(w.dice, time.Millisecond, 10*time.Millisecond, 35*time.Millisecond), stallsAfter: cutAfter}
	if cutAfter != 0 && w.dice.IntN(3) == 0 {
		l.stallsAfter, l.starved = 0, 1<<d.id
	}
	w.network.setLine(d.id, other.id, l)
	if w.dice.IntN(4) == 0 {
		d.given |= 1 << other.id
	}
	if d.isUp() {
		_ = d.node.AddPeer(addressOf(other.id).String()) // The node may have stopped to be repaired.
	}
}

func (w *world) cutOff(d *device) {
	for _, other := range w.cast {
		w.network.setLine(d.id, other.id, line{})
	}
}

// restart stops some devices, and then starts them as they were.
func (w *world) restart(some ...*device) {
	var working set
	for _, d := range some {
		if d.run != nil && d.facts.isWorking {
			working |= 1 << d.id
		}
		w.stop(d)
	}
	for _, d := range some {
		if w.start(d, node.Config{}); d.run != nil {
			d.facts.wasWorking = working.has(d.id)
		}
	}
}

func (w *world) reviveCrashed() {
	for _, d := range w.cast {
		if !d.isUp() {
			w.tally("crashes", d.run != nil)
			w.restart(d)
		}
	}
}

// putBack gives a device another disk.
func (w *world) putBack(d *device, f folder, verb string) {
	w.stop(d)
	d.folder = f
	d.truth.hasLostPeers = d.truth.hasLostPeers || verb == "is wiped"
	d.setRoom(roomForAll)
	holders := w.notePutBack(d, verb != "is rolled back unawares")
	w.start(d, node.Config{Copied: verb == "is restored"})
	if w.tally(verb, d.run != nil) {
		d.facts.noteHolders = holders
	}
}

func (w *world) damage(d *device, verb string) {
	if !w.tally(verb, d.isUp() && d.view.held != 0) {
		return
	}
	d.setRoom(roomForAll)
	w.stop(d)
	d.decay(w.dice)
	switch verb {
	case "is damaged with its index":
		d.remove(func(name string) bool {
			return name == "tables.db" || strings.HasPrefix(name, "ops.") && name != "ops.log"
		})
	case "is damaged with its journal":
		d.remove(func(name string) bool { return strings.HasPrefix(name, "journal") })
		w.noteLostJournal(d)
	}
	w.noteDamage(d)
	w.start(d, node.Config{})
}

func (w *world) narrow(d *device, to set) {
	if d.narrowing != to {
		w.stop(d)
		d.narrowing = to
		w.start(d, node.Config{})
	}
}

func (w *world) accept(d *device, givesUp bool) {
	w.stop(d)
	if givesUp {
		w.noteGivenUp(d)
	}
	w.start(d, node.Config{AcceptOldDisk: true, GiveUpLostWork: givesUp})
}

func (w *world) drop(d *device, p int) {
	had := w.inspect(d).has
	_, _, err := d.node.StopToDropGroup(context.Background(), partitionNames[p], apitype.HandOver{})
	if w.narrate("the answer is %v", err); !w.tally("drops", err == nil) {
		return
	}
	w.noteDrop(d, p, had)
	w.narrate("the drop ends with %v", d.node.CloseAndDropGroup(partitionNames[p]))
	w.stop(d)
	w.start(d, node.Config{})
}

// export returns nil if the device refuses.
func (w *world) export(d *device, except apitype.Holdings) *file {
	var written bytes.Buffer
	if !w.tally("exports", d.node.Export(context.Background(), &written, except) == nil) {
		return nil
	}
	f := &file{written.Bytes(), d.id, w.testimonyOf(d)}
	if except.Key != nil {
		f.testimony = w.narrowedFor(deviceOf(*except.Key), f.testimony)
	}
	w.files = append(w.files, f)
	return f
}

// load imports a file, or a part of it if cutAfter is not zero.
func (w *world) load(d *device, f *file, cutAfter int) {
	if f == nil {
		return
	}
	content := f.bytes[:len(f.bytes)-len(f.bytes)*cutAfter/(2*longestCut)]
	report, err := d.node.Import(context.Background(), bytes.NewReader(content), 0, nil)
	w.narrate("the answer is %+v, %v", report, err)
	w.noteFile(d, f, w.tally("imports", report.Imported > 0 && d.isUp() && d.hasRoom()))
}
