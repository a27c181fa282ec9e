package story

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/wire"
)

// Phones is a story of so many phones, from 12 to 240. It is played in a process that netns.Isolate has started.
func Phones(count int) Story {
	promises := []int{1, 4, 6, 7, 8, 17, 23, 25, 42, 83, 114, 122, 128, 129, 199}
	return Story{"under load: phones behind NAT, on hubs that lie and fail", promises, func(s *stage) { phonesBehindNAT(s, count) }}
}

const (
	honestHubs = 4
	// reportGap is the time between the writes of all the phones together.
	reportGap = 5 * time.Millisecond
)

var phoneGroups = []string{"north", "south", "east"}

// A field is a database whose phones can meet only through hubs. Two hubs lie, so one of any three is honest.
type field struct {
	*stage
	random       *rand.Rand
	hubs, phones []*device
	liars        []*liar.Hub
	reporters    map[string]*reporter
	// backups puts back each device's folder as it was at the start.
	backups map[*device]func()
}

func phonesBehindNAT(s *stage, phones int) {
	require(phones >= 12 && phones <= 240, "the story takes 12 to 240 phones, and not %d", phones)
	f := &field{stage: s, random: rand.New(rand.NewPCG(s.Seed, 0)), reporters: map[string]*reporter{}, backups: map[*device]func(){}}
	net := newInternet()
	defer net.close()
	defer f.close()
	f.setUp(net, phones)
	faults := f.faults()
	for _, name := range shuffled(f.random, slices.Sorted(maps.Keys(faults))) {
		f.lie()
		began := time.Now()
		must(wrap(name, attempt(func() {
			faults[name]()
			f.awaitDelivery()
		})))
		fmt.Printf("        %5.1f s  %s\n", time.Since(began).Seconds(), name)
	}
	for _, r := range f.reporters {
		r.stop()
	}
	judgeReadings(f.reporters)
	f.expectAgreement()
	f.findAFrozenPhone()
	f.revokeWhileAHubIsDown()
	f.report()
}

func wrap(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func shuffled[T any](random *rand.Rand, list []T) []T {
	list = slices.Clone(list)
	random.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

func (f *field) setUp(net *internet, phones int) {
	founder := f.found(tallies)
	for n := range honestHubs {
		hub := f.device(fmt.Sprint("hub ", n))
		hub.host = net.openHost()
		founder.grant(hub, "hub", "*")
		f.hubs = append(f.hubs, hub)
	}
	db, _ := wire.ParseID(f.db)
	// One liar swallows, and the other teases or forges.
	for n, tactic := range []liar.HubTactic{liar.Swallow, []liar.HubTactic{liar.Tease, liar.Forge}[f.Seed%2]} {
		key := wire.DeriveKey(f.Seed, "story", "lying hub", n)
		founder.grant(&device{key: key.ID().String()}, "hub", "*")
		hub, err := liar.OpenHub(key, db, liarAddr(n), tactic)
		must(err)
		f.liars = append(f.liars, hub)
	}
	for n := range phones {
		phone := f.device(fmt.Sprint("phone ", n))
		phone.host = net.hiddenHost()
		founder.grant(phone, "member", groupOfPhone(n))
		f.phones = append(f.phones, phone)
	}
	for n, d := range slices.Concat(f.hubs, f.phones) {
		flags := []string{"--peer", f.hubs[(n+1)%honestHubs].host.IP + peerPort}
		if n >= honestHubs && n%2 == 0 {
			flags = append(flags, "--peer", liarAddr(n/2%2))
		}
		d.startWith(founder.fetch("POST /v1/export?for="+d.key, nil), flags...)
		if n == honestHubs-1 {
			f.introduceLiars()
		}
	}
	founder.kill()
	for n, phone := range f.phones {
		f.reporters[phone.name] = phone.startReporter(groupOfPhone(n), time.Duration(phones)*reportGap)
	}
	f.awaitDelivery()
	for _, d := range []*device{f.hubs[0], f.phones[1]} {
		d.kill()
		f.backups[d] = d.backUp()
		f.relaunch(d)
	}
}

func liarAddr(n int) string     { return fmt.Sprint(routerIP, ":", 7500+n) }
func groupOfPhone(n int) string { return phoneGroups[n%len(phoneGroups)] }

func (f *field) introduceLiars() {
	for _, lying := range f.liars {
		for _, hub := range f.hubs {
			key, _ := wire.ParseID(hub.key)
			must(lying.Introduce(f.ctx, liar.Target{Key: key, Listen: hub.host.IP + peerPort}))
		}
	}
}

// lie gives the lying hubs each phone's latest operation, from which they make up its next.
func (f *field) lie() {
	ops, err := wire.Import(f.hubs[honestHubs-1].export())
	must(err)
	latest := map[wire.ID]*wire.Op{}
	for _, op := range ops {
		if op.Kind == wire.Rows {
			latest[op.Author] = op
		}
	}
	for _, hub := range f.liars {
		hub.Lie(slices.Collect(maps.Values(latest)))
	}
}

// relaunch starts a device with no address, so that it has to go by what it remembers.
func (f *field) relaunch(d *device, flags ...string) {
	d.kill()
	d.launch(flags...)
	if r := f.reporters[d.name]; r != nil {
		r.api.Store(d.API)
	}
}

func (f *field) some(devices []*device, n int) []*device { return shuffled(f.random, devices)[:n] }

func (f *field) hold() {
	time.Sleep(time.Second + time.Duration(f.random.Int64N(int64(3*time.Second))))
}

func addresses(devices []*device) (ips []string) {
	for _, d := range devices {
		ips = append(ips, d.host.IP)
	}
	return ips
}

// faults gives each fault by its name. Each has ended when its function returns.
func (f *field) faults() map[string]func() {
	killFor := func(devices []*device, meanwhile func()) {
		for _, d := range devices {
			d.kill()
		}
		meanwhile()
		for _, d := range devices {
			f.relaunch(d)
		}
	}
	pauseFor := func(devices []*device, meanwhile func()) {
		for _, d := range devices {
			must(d.SignalByName("STOP"))
			defer d.SignalByName("CONT")
		}
		meanwhile()
	}
	return map[string]func(){
		"a hub is killed, and stays away": func() { killFor(f.some(f.hubs, 1), f.awaitDelivery) },
		"a hub is paused, and stays so":   func() { pauseFor(f.some(f.hubs, 1), f.awaitDelivery) },
		"every hub is killed":             func() { killFor(f.hubs, f.hold) },
		"phones and two hubs are killed":  func() { killFor(slices.Concat(f.some(f.hubs, 2), f.some(f.phones, 4)), f.hold) },
		"phones are paused":               func() { pauseFor(f.some(f.phones, 3), f.hold) },
		"the hubs are split in two": func() {
			hubs := f.some(f.hubs, honestHubs)
			for _, hub := range hubs[:2] {
				defer cutOff(hub.host, addresses(hubs[2:])...)()
			}
			f.hold()
		},
		"phones are left with lying hubs alone": func() {
			for _, phone := range f.some(f.phones, 4) {
				defer cutOff(phone.host, addresses(f.hubs)...)()
			}
			f.hold()
		},
		"a hub is restored":    func() { f.restore(f.hubs[0], f.backups[f.hubs[0]]) },
		"a hub loses its disk": func() { f.restore(f.hubs[1], f.hubs[1].wipe, "--peer", f.hubs[2].host.IP+peerPort) },
		"a phone is restored": func() {
			phone := f.phones[1]
			r := f.reporters[phone.name]
			r.turn.Lock()
			defer r.turn.Unlock()
			f.awaitDelivery() // A write that only this phone has would be lost with its disk.
			f.restore(phone, f.backups[phone])
		},
	}
}

// restore gives a device an earlier disk. It may wait for a lying hub for ever, so its owner ends the wait once every write is back.
// Until then it must give no answer that lacks a write.
func (f *field) restore(d *device, replaceDisk func(), flags ...string) {
	f.awaitDelivery()
	want := f.answeredSoFar()
	f.eventually(func() { f.expectWrites(d, want) })
	replaceDisk()
	f.relaunch(d, flags...)
	var early error
	f.eventually(func() {
		if _, err := d.try(query, object{"sql": "SELECT 1"}); err == nil && early == nil {
			early = attempt(func() { f.expectWrites(d, want) })
		}
		f.expectWrites(d, want)
	})
	must(wrap("it answers before it has caught up", early))
	if d.status().text("ready") != "true" {
		d.call("POST /v1/accept-old-disk", nil)
	}
}

func (f *field) answeredSoFar() map[string]int64 {
	answered := map[string]int64{}
	for name, r := range f.reporters {
		answered[name] = r.answered.Load()
	}
	return answered
}

// expectWrites requires a device to hold so many writes of each phone whose group it follows.
func (f *field) expectWrites(d *device, want map[string]int64) {
	var totals []string
	for name, n := range want {
		if own := f.reporters[d.name]; n > 0 && (own == nil || own.group == f.reporters[name].group) {
			totals = append(totals, fmt.Sprintf("('%s', %d)", name, n))
		}
	}
	if len(totals) == 0 {
		return
	}
	sql := "SELECT column1, column2, n FROM (VALUES " + strings.Join(totals, ", ") + ") LEFT JOIN totals ON writer = column1 WHERE n IS NULL OR n < column2"
	if lacking := d.call(query, object{"sql": sql, "stale": true}).text("rows"); lacking != "[]" {
		require(false, "%s lacks writes (writer, answered, held): %s. Its status is %.2500s", d.name, lacking, fmt.Sprint(d.status()))
	}
}

// awaitDelivery waits until every phone has all that will have been answered in its group a moment from now. The writes go on.
func (f *field) awaitDelivery() {
	time.Sleep(time.Second)
	want := f.answeredSoFar()
	f.eventually(func() {
		for _, phone := range f.phones {
			f.expectWrites(phone, want)
		}
	})
}

// expectAgreement requires every device to come to the hash that the last hub has for each of the device's partitions.
func (f *field) expectAgreement() {
	devices := slices.Concat(f.hubs, f.phones)
	hashes := func(d *device) map[string]string {
		hashes := map[string]string{}
		for _, p := range d.status().list("partitions") {
			hashes[p.text("group")] = p.text("state_hash")
		}
		return hashes
	}
	f.eventually(func() {
		want := hashes(f.hubs[honestHubs-1])
		for _, d := range devices {
			got := hashes(d)
			require(len(got) == len(want) || f.reporters[d.name] != nil && len(got) == 2, "%s has the partitions %v", d.name, got)
			for group, hash := range got {
				require(hash == want[group], "%s has another hash of %s than the last hub", d.name, group)
			}
		}
	})
	errs := make([]error, len(devices))
	var verifying sync.WaitGroup
	for i, d := range devices {
		d.await("SELECT count(*) FROM tidewatch_forks", "[[0]]")
		verifying.Go(func() { errs[i] = attempt(d.verify) })
	}
	verifying.Wait()
	must(errors.Join(errs...))
	for name, r := range f.reporters {
		sql := fmt.Sprintf("SELECT n, (SELECT count(*) FROM entries WHERE writer = '%s') FROM totals WHERE writer = '%[1]s'", name)
		f.hubs[0].expect(sql, fmt.Sprintf("[[%d %[1]d]]", r.answered.Load()))
	}
	for _, phone := range f.phones {
		ops, err := wire.Import(phone.export())
		must(err)
		for _, op := range ops {
			require(op.Partition == "" || op.Partition == f.reporters[phone.name].group, "%s holds an operation of %s", phone.name, op.Partition)
		}
	}
}

// findAFrozenPhone requires one hub to know that every phone is in touch, with whichever hub, but for one that has been paused.
func (f *field) findAFrozenPhone() {
	// A contact may be dated 5 s late, and the hub's timer may be late too.
	const slack = 10 * time.Second
	hub, frozen := f.hubs[0], f.phones[2]
	must(frozen.SignalByName("STOP"))
	defer frozen.SignalByName("CONT")
	sql := fmt.Sprintf(`SELECT key FROM tidewatch_grants LEFT JOIN tidewatch_contacts USING (key)
		WHERE role = 'member' AND coalesce(last_contact, 0) < %d`, time.Now().Add(slack).UnixMilli())
	time.Sleep(slack)
	f.eventually(func() {
		hub.call("POST /v1/contacts/gather", nil)
		hub.expect(sql, "[["+frozen.key+"]]")
	})
}

func (f *field) revokeWhileAHubIsDown() {
	stolen := f.phones[0]
	f.hubs[0].kill()
	f.hubs[1].revoke(stolen, "")
	for _, phone := range f.phones[1:] {
		phone.await("SELECT count(*) FROM totals WHERE writer = '"+stolen.name+"'", "[[0]]")
	}
}

// report says how much was tried. A run in which no phone relied on a liar has shown nothing about liars.
func (f *field) report() {
	var writes, reads, calls, acknowledged int64
	for _, r := range f.reporters {
		writes += r.answered.Load()
		reads += int64(len(r.Readings))
	}
	for _, hub := range f.liars {
		calls += hub.Calls.Load()
		acknowledged += hub.Acknowledged.Load()
	}
	require(calls > 0 && acknowledged > 0, "nobody called a lying hub")
	fmt.Printf("        %d writes and %d reads; lying hubs took %d calls and acknowledged %d entries\n", writes, reads, calls, acknowledged)
}

// close stops everything, and keeps the record and the replicas' logs.
func (f *field) close() {
	for _, hub := range f.liars {
		hub.Close()
	}
	f.end()
	for _, r := range f.reporters {
		r.stopping.Store(true)
		r.done.Wait()
	}
	for _, d := range f.devices {
		d.kill()
	}
	f.keepRecord("phones.json", f.reporters)
	logs, _ := filepath.Glob(filepath.Join(f.dir, "*.log"))
	for _, path := range logs {
		if log, err := os.ReadFile(path); err == nil && f.Out != "" {
			must(os.WriteFile(filepath.Join(f.Out, filepath.Base(path)), log, 0o600))
		}
	}
}
