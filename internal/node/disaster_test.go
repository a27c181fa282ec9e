package node

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstDisaster = flag.Uint64("disaster-from", 0, "the first seed of the runs of disasters")
	disasters     = flag.Uint64("disasters", long.Count[uint64](12, 3), "how many seeds it runs")
)

const groupedNotes = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE notes (org TEXT NOT NULL, id TEXT NOT NULL, body BLOB, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY anything ON notes FOR ALL USING (has_role('clerk', org));`

// A disaster is one seed's run. A phone with a failing disk works beside a sound hub, and a thief who gets revoked.
// The seed chooses what happens, but the links are real, so the timing differs from run to run.
type disaster struct {
	t          *testing.T
	rng        *rand.Rand
	hub, thief *host

	signer *op.Signer // the phone's
	fs     *disktest.FS
	phone  *host // nil while it cannot start
	follow []string

	backup *disktest.FS // an old copy of the phone's folder, or nil

	notes    int
	answered []op.ID          // the phone's writes
	requests map[string]op.ID // those of them that this disk has answered, by request id
	atHub    []string         // the text of others' notes, which may decay on the phone
}

// Bad bits, failed calls, a full disk and power cuts meet groups, drops, proposals, restores and cancelled parents.
// No fault destroys the only copy of a write, so in the end the hub must have them all.
func TestNoAnsweredWriteIsLostInARunOfDisasters(t *testing.T) {
	t.Parallel()
	for seed := *firstDisaster; seed < *firstDisaster+*disasters; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDisaster(t, seed)
			d.run(d.usualSteps())
		})
	}
}

// The same, with a fault at one chosen call of the disk, decay of the device's own writes, old folders and retries.
func TestNoAnsweredWriteIsLostWhicheverCallOfTheDiskFails(t *testing.T) {
	t.Parallel()
	for seed := *firstDisaster; seed < *firstDisaster+*disasters; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDisaster(t, seed)
			d.run(append(d.usualSteps(), d.cutPowerAtACall, d.cutPowerAtACall, d.cutPowerAtACall, d.failOneCall, d.failOneCall,
				d.zeroASector, d.decayNotes, d.restoreFolder, d.narrowAndDrop, d.retry))
			d.retry()
		})
	}
}

func (d *disaster) usualSteps() []func() {
	return []func(){
		d.write, d.write, d.write, d.write, d.hear, d.hear, d.hear, d.submit, d.revoke, d.link, d.narrow, d.drop, d.restore,
		d.decayLog, d.decayLog, d.decayCache, d.failCalls, d.fill, d.hideSector, d.mend, d.mend, d.cutPower, d.kill,
	}
}

func (d *disaster) run(steps []func()) {
	for range 40 {
		if d.phone == nil || d.phone.life.Err() != nil {
			d.restart()
		}
		if d.phone == nil {
			d.mend()
		}
		steps[d.rng.IntN(len(steps))]()
	}
	d.check()
}

func newDisaster(t *testing.T, seed uint64) *disaster {
	d := &disaster{t: t, rng: rand.New(rand.NewPCG(seed, 26)), hub: foundWith(t, groupedNotes), signer: op.GenerateSigner(), fs: disktest.New()}
	d.requests = map[string]op.ID{}
	d.thief = startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
	d.hub.grantStranger("north")
	d.hub.grantStranger("south")
	grants := []apitype.Grant{{Key: d.signer.Key(), Role: "clerk", Scope: "*"}, {Key: d.thief.key, Role: "clerk", Scope: "*"}}
	must(d.hub.Do(d.hub.ctx(), replica.Action{Grants: grants}))
	d.restart()
	must(0, errors.Join(carryAll(d.hub, d.thief), carryAll(d.hub, d.phone)))
	return d
}

func carryAll(from, to *host) error {
	var file bytes.Buffer
	if err := from.Export(from.ctx(), &file, apitype.Holdings{}); err != nil {
		return err
	}
	_, err := to.Import(to.ctx(), &file, 0, nil)
	return err
}

func (d *disaster) start() error {
	d.stop()
	sayIfNew(d.fs, d.signer)
	n, err := Start(Config{
		Folder: d.fs, Scratch: d.t.TempDir(), Signer: d.signer, Offline: true, AcceptOldDisk: true, Follow: d.follow,
		Listen: []string{"127.0.0.1:0"}, Logger: slog.New(slog.NewTextHandler(d.t.Output(), nil)),
	})
	if err == nil {
		closeAtEnd(d.t, n)
		d.phone = &host{n, d.t, d.fs}
	}
	return err
}

func (d *disaster) stop() {
	if d.phone != nil {
		d.phone.Close()
		d.phone = nil
	}
}

// restart may fail, while the disk does.
func (d *disaster) restart() { d.t.Log("restart:", d.start()) }

// mend ends the disk's faults, after which the phone must start.
func (d *disaster) mend() {
	d.t.Log("mend")
	d.fs.SetHook(nil)
	d.fs.SetLimit(0)
	if d.phone != nil {
		return
	}
	if err := d.start(); err != nil {
		d.t.Fatalf("the phone does not start on a working disk: %v", err)
	}
}

func (d *disaster) note(h *host) (text string, result replica.Result, err error) {
	d.notes++
	text = fmt.Sprintf("note %d.", d.notes)
	group := []string{"north", "south"}[d.rng.IntN(2)]
	result, err = h.noteOnce(text, fmt.Sprintf(`INSERT INTO notes VALUES ('%s', '%s', randomblob(%d))`, group, text, 1<<d.rng.IntN(13)))
	return text, result, err
}

func (d *disaster) write() {
	time.Sleep(time.Duration(d.rng.IntN(3)) * 5 * time.Millisecond) // for a repair to get further
	text, result, err := d.note(d.phone)
	d.t.Log("write:", text, result.Op, err)
	if err == nil {
		d.answered, d.requests[text] = append(d.answered, *result.Op), *result.Op
	}
}

// hear gives the phone a write of the hub's or the thief's.
func (d *disaster) hear() {
	from := []*host{d.hub, d.thief}[d.rng.IntN(2)]
	text, _, err := d.note(from)
	must(0, errors.Join(err, carryAll(d.thief, d.hub)))
	d.atHub = append(d.atHub, text)
	d.t.Log("hear:", text, carryAll(from, d.phone))
}

// revoke cancels all that the thief has written and will write. The thief never hears of it.
func (d *disaster) revoke() {
	_, err := d.hub.Do(d.hub.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: d.thief.key, KeepNone: true}})
	d.t.Log("revoke:", err)
}

func (d *disaster) submit() {
	grant := apitype.Grant{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "south"}
	proposal := must(d.hub.Propose(d.hub.ctx(), replica.Action{Grants: []apitype.Grant{grant}}))
	_ = carryAll(d.hub, d.phone)
	result, err := d.phone.Submit(d.phone.ctx(), must(replica.OpenProposal(proposal.File)), true)
	d.t.Log("submit:", result.Op, err)
	if err == nil {
		d.answered = append(d.answered, *result.Op)
	}
}

func (d *disaster) link() {
	d.t.Log("link:", d.phone.AddPeer(must(d.hub.Status()).Addrs[0]), d.phone.Resume())
	time.Sleep(time.Duration(d.rng.IntN(150)) * time.Millisecond)
}

func (d *disaster) narrow() {
	d.follow = [][]string{nil, {"north"}}[d.rng.IntN(2)]
	d.t.Log("follow:", d.follow)
	d.restart()
}

func (d *disaster) drop() {
	d.link()
	ctx, cancel := context.WithTimeout(d.t.Context(), 400*time.Millisecond)
	defer cancel()
	_, _, err := d.phone.StopToDropGroup(ctx, "south", apitype.HandOver{})
	if err == nil {
		err = d.phone.CloseAndDropGroup("south")
	}
	d.t.Log("drop:", err)
}

// restore moves the phone to an empty disk by its backup, if it gives one.
func (d *disaster) restore() {
	var backup bytes.Buffer
	err := d.phone.Export(d.phone.ctx(), &backup, apitype.Holdings{})
	d.t.Log("restore:", err)
	isUnread := func(name string) bool { return strings.HasPrefix(name, "salvage.unread") }
	if names, listErr := d.fs.List(); err != nil || listErr != nil || slices.ContainsFunc(names, isUnread) {
		return
	}
	d.stop()
	d.fs = disktest.New()
	clear(d.requests)
	d.mend()
	if report := must(d.phone.Import(d.phone.ctx(), &backup, 0, nil)); report.Refused > 0 {
		d.t.Fatalf("the backup is refused: %v", report.Refusals)
	}
	// A proposal now shares its frame with others' operations, and must not be the only copy when that decays.
	follow := d.follow
	d.deliver()
	d.follow = follow
}

func (d *disaster) decayLog() {
	if len(d.atHub) == 0 {
		return
	}
	text := d.atHub[d.rng.IntN(len(d.atHub))]
	d.stop()
	if at := bytes.Index(must(disk.ReadFile(d.fs.Kill(), logFile)), []byte(text)); at >= 0 {
		d.t.Log("decay:", text)
		d.fs.Flip(logFile, int64(at), 0)
	}
}

// decayCache inverts a bit in a file that can be rebuilt, or that has two copies of everything.
func (d *disaster) decayCache() {
	d.stop()
	copied := d.fs.Kill()
	isCache := func(name string) bool {
		return name == "tables.db" || name == journalFile || strings.HasPrefix(name, "ops.") && name != logFile
	}
	caches := slices.DeleteFunc(must(copied.List()), func(name string) bool { return !isCache(name) })
	if len(caches) == 0 {
		return
	}
	name := caches[d.rng.IntN(len(caches))]
	if size := len(must(disk.ReadFile(copied, name))); size > 0 {
		d.t.Log("decay:", name)
		d.fs.Flip(name, d.rng.Int64N(int64(size)), 0)
	}
}

// failCalls has a share of the calls of one kind fail, or of all kinds.
func (d *disaster) failCalls() {
	kinds := []disktest.Kind{disktest.Read, disktest.Write, disktest.Sync, disktest.Truncate, disktest.Rename, disktest.Remove}
	if d.rng.IntN(2) == 0 {
		kinds = kinds[d.rng.IntN(3):][:1]
	}
	rng, oneIn := rand.New(rand.NewPCG(d.rng.Uint64(), 0)), 2<<d.rng.IntN(5)
	failure := []error{disktest.ErrInjected, disk.ErrFull}[d.rng.IntN(2)]
	d.t.Log("fail:", kinds, oneIn, failure)
	var mu sync.Mutex
	d.fs.SetHook(func(c disktest.Call) error {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case !slices.Contains(kinds, c.Kind) || rng.IntN(oneIn) != 0:
			return nil
		case c.Kind == disktest.Read:
			return disktest.ErrInjected
		}
		return failure
	})
}

func (d *disaster) fill() {
	d.t.Log("fill")
	if d.rng.IntN(2) == 0 {
		fillAtNextFsync(d.fs)
	} else {
		d.fs.SetLimit(d.fs.Used() + d.rng.Int64N(4000))
	}
}

// hideSector has one sector of the log be unreadable throughout a start.
func (d *disaster) hideSector() {
	d.stop()
	sector := d.rng.Int64N(int64(len(must(disk.ReadFile(d.fs.Kill(), logFile))))+1) / 4096 * 4096
	r, snapshot, err := replica.Open(&badSector{d.fs, sector}, d.signer, replica.Options{})
	d.t.Log("hide:", sector, err)
	if err == nil {
		snapshot.Release()
		r.Close()
	}
}

// atACall does something that uses the disk, with a hook for one of the calls that it makes, of any kind.
// The hook is also given the calls after that one. It reports whether there were so many.
func (d *disaster) atACall(hook func(isFirst bool) error) (reached bool) {
	actions := []func(){d.write, d.write, d.hear, d.submit, d.link, d.restart, d.restart, d.narrowAndDrop}
	action, left := actions[d.rng.IntN(len(actions))], d.rng.IntN(4<<d.rng.IntN(7))
	d.t.Log("at call", left)
	var mu sync.Mutex
	d.fs.SetHook(func(disktest.Call) error {
		mu.Lock()
		defer mu.Unlock()
		left--
		if left >= 0 {
			return nil
		}
		return hook(left == -1)
	})
	action()
	mu.Lock()
	defer mu.Unlock()
	reached = left < 0
	if !reached {
		left = math.MaxInt
	}
	d.t.Log("reached:", reached)
	return reached
}

func (d *disaster) cutPowerAtACall() {
	var left *disktest.FS
	fs, rng := d.fs, rand.New(rand.NewPCG(d.rng.Uint64(), 0))
	reached := d.atACall(func(isFirst bool) error {
		if isFirst {
			left = fs.Crash(rng)
		}
		return disktest.ErrInjected
	})
	if reached {
		d.replaceDisk("power cut at a call", left)
	}
}

func (d *disaster) failOneCall() {
	d.atACall(func(isFirst bool) error {
		if isFirst {
			return disktest.ErrInjected
		}
		return nil
	})
}

// narrowAndDrop is a drop that is likely to go ahead.
func (d *disaster) narrowAndDrop() {
	d.follow = []string{"north"}
	d.restart()
	if d.phone != nil {
		d.drop()
	}
}

// handOver leaves the phone whole, and the hub with all that the phone has.
func (d *disaster) handOver() {
	d.check()
	d.await("the hub has taken the phone's export", func() bool { return carryAll(d.phone, d.hub) == nil })
}

// zeroASector follows a power cut, and often hits the last save. The hub has a copy of whatever is destroyed.
func (d *disaster) zeroASector() {
	const sector = 512
	d.handOver()
	d.write()
	d.handOver()
	left := d.fs.Crash(nil)
	d.stop()
	had, _ := d.peek(left)
	settleLog(left)
	file := must(left.Open(logFile))
	size := int64(len(bytes.TrimRight(must(disk.ReadFile(left, logFile)), "\x00")))
	at := []int64{size - 1, d.rng.Int64N(size)}[d.rng.IntN(2)] / sector * sector
	_, err := file.WriteAt(make([]byte, min(sector, size-at)), at)
	must(0, errors.Join(err, file.Sync(), file.Close()))
	if has, isDamaged := d.peek(left); has < had && !isDamaged {
		d.t.Fatalf("a sector of zeros at %d has cost %d operations, in silence", at, had-has)
	}
	d.replaceDisk(fmt.Sprint("zeros at ", at), left)
}

// peek opens a copy of a log.
func (d *disaster) peek(fs *disktest.FS) (length oplog.Pos, isDamaged bool) {
	log := must(oplog.Open(fs.Kill(), oplog.Options{Own: d.signer.Key()}))
	defer log.Close()
	return log.Len(), log.Damage() != nil
}

// decayNotes inverts a bit in one of the small files in which the replica notes its peers and its losses.
func (d *disaster) decayNotes() {
	d.stop()
	name := []string{peersFile, "journal.facts.copy", "journal.times", "journal.facts"}[d.rng.IntN(4)]
	if text, _ := disk.ReadFile(d.fs.Kill(), name); len(text) > 0 {
		d.t.Log("decay:", name)
		d.fs.Flip(name, d.rng.Int64N(int64(len(text))), d.rng.UintN(8))
	}
}

// restoreFolder copies the folder, or goes back to the copy. The phone catches up before it writes again.
func (d *disaster) restoreFolder() {
	d.handOver()
	d.stop()
	if d.backup == nil {
		d.backup = d.fs.Kill()
		return
	}
	d.t.Log("old folder")
	d.fs, d.backup = d.backup, nil
	clear(d.requests)
	d.check()
}

// retry sends each answered write again. It may be refused, but must not write twice.
func (d *disaster) retry() {
	for _, text := range slices.Sorted(maps.Keys(d.requests)) {
		again, err := d.phone.noteOnce(text, `INSERT INTO notes VALUES ('north', hex(randomblob(8)), NULL)`)
		if err == nil && *again.Op != d.requests[text] {
			d.t.Fatalf("the retry of %q has written again", text)
		}
	}
}

func (d *disaster) cutPower() { d.replaceDisk("power cut", d.fs.Crash(d.rng)) }
func (d *disaster) kill()     { d.replaceDisk("kill", d.fs.Kill()) }

func (d *disaster) replaceDisk(why string, left *disktest.FS) {
	d.t.Log(why)
	d.stop()
	d.fs = left
	d.restart()
}

// deliver starts the phone on a working disk, and waits until the hub has all that it has answered.
func (d *disaster) deliver() {
	d.stop()
	d.follow = nil
	d.mend()
	d.link()
	for _, id := range d.answered {
		d.await(fmt.Sprint("the hub has the write ", id), func() bool {
			_, err := d.hub.Explain(d.t.Context(), id)
			return err == nil
		})
	}
}

// await restarts the phone whenever it stops to be repaired, as its owner would.
func (d *disaster) await(what string, holds func() bool) {
	d.hub.eventually(what, func() bool {
		if d.phone.life.Err() != nil {
			n := must(d.phone.Restart())
			closeAtEnd(d.t, n)
			d.phone.Node = n
			d.link()
		}
		return holds()
	})
}

func (d *disaster) check() {
	d.deliver()
	d.await("the phone is whole, and level with the hub", func() bool {
		s, err := d.phone.Status()
		if err != nil || s.Reason != "" || s.StateHash != must(d.hub.Status()).StateHash {
			return false
		}
		report, err := d.phone.Verify(d.t.Context(), nil)
		return err == nil && report.OK
	})
}

// A badSector is a disk that cannot read one sector of the log, until that file is replaced.
type badSector struct {
	disk.FS
	offset int64
}

func (b *badSector) Open(name string) (disk.File, error) {
	file, err := b.FS.Open(name)
	if err != nil || b.offset < 0 || name != logFile && !strings.HasPrefix(name, "salvage.unread") {
		return file, err
	}
	return badSectorFile{file, b.offset}, nil
}

func (b *badSector) Rename(from, to string) error {
	if to == logFile {
		b.offset = -1
	}
	return b.FS.Rename(from, to)
}

type badSectorFile struct {
	disk.File
	offset int64
}

func (f badSectorFile) ReadAt(b []byte, at int64) (int, error) {
	if at < f.offset+4096 && at+int64(len(b)) > f.offset {
		return 0, disktest.ErrInjected
	}
	return f.File.ReadAt(b, at)
}
