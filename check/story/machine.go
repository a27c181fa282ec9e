package story

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// A Machine is one of several computers that store, read and delete erasable values while faults come from outside.
// Each is a founder of one database, and every other one has an encrypted folder.
type Machine struct {
	Setting // its Out must keep all that is written to it
	Dir     string
	Index   int
	Count   int
	Listen  string
	Peers   []string
	Clock   func() time.Duration // the time since the load began
	// NoFsync makes the run a control, as agent.Config.NoFsync does.
	NoFsync bool
}

// eraseOnMachines outlasts a restart that comes between storing a value and writing its row.
const eraseOnMachines = 10 * time.Second

// A receipt is a line of a machine's record: a step that one of its notices has reached.
type receipt struct {
	Step       step
	ID, Handle string
}

type step int

const (
	valueSaved step = iota + 1
	rowSaved
	deleteSent
	deleteSaved
)

// A machineRun lasts from one start of a machine to its next power cut.
type machineRun struct {
	Machine
	device *device
	record *os.File
	ids    []string           // of this machine's notices, oldest first
	latest map[string]receipt // by id
}

// Run is the machine's part until the load has lasted for the duration. If it is killed, as by a power cut, the next
// Run judges what the disk holds by itself, and carries on. The error says how a promise was broken.
func (m Machine) Run(ctx context.Context, duration time.Duration) error {
	return Story{play: func(s *stage) {
		key := m.key(m.Index)
		d := &device{stage: s, name: fmt.Sprint("machine ", m.Index), folder: replica.Folder{Binary: m.Binary, Dir: m.Dir}}
		s.devices = append(s.devices, d)
		r := &machineRun{Machine: m, device: d, latest: map[string]receipt{}}
		r.openRecord()
		defer r.record.Close()
		var founders []wire.ID
		for index := range m.Count {
			founders = append(founders, m.key(index).ID())
		}
		first := s.genesis(app.LatestRules, evacuees, founders)
		genesis := wire.Export(first.ID(), first.Bytes())
		if m.Index%2 == 1 {
			d.folder.PassphraseFile = s.file("passphrase", []byte(passphrase))
		}
		if len(r.ids) > 0 {
			r.judgeDisk()
		} else {
			must(d.folder.WriteNewKey(key.PrivateKey))
			if d.folder.PassphraseFile != "" {
				d.run("encrypt")
			}
			d.run("import", s.file("genesis.ops", genesis))
		}
		if m.NoFsync {
			must(agent.IgnoreFsync())
		}
		flags := []string{"--listen", m.Listen, "--erase-after", eraseOnMachines.String()}
		for _, peer := range m.Peers {
			flags = append(flags, "--peer", peer)
		}
		time.Sleep(-m.Clock())
		d.start(flags...)
		for m.Clock() < duration {
			r.step()
			time.Sleep(20 * time.Millisecond)
		}
		r.judgeTheEnd()
		// The other machines may still need this one's values.
		time.Sleep(duration + patience + eraseOnMachines - m.Clock())
	}}.run(ctx, m.Setting, duration-m.Clock()+longestStory)
}

func (m Machine) key(index int) wire.Key { return wire.DeriveKey(m.Seed, "machine", index) }

// noticeValue is the value that a notice must have. Every machine can work it out, and no log shows its mark.
func noticeValue(id, handle string) value {
	sum := sha256.Sum256([]byte(id))
	mark := markPrefix + base32.StdEncoding.EncodeToString(sum[:15])
	return value{handle: handle, mark: mark, size: 60<<(sum[30]%12) + int(sum[31])}
}

func (r *machineRun) openRecord() {
	must(os.MkdirAll(r.Out, 0o755))
	var err error
	r.record, err = os.OpenFile(filepath.Join(r.Out, "values.jsonl"), os.O_CREATE|os.O_APPEND|os.O_RDWR, 0o644)
	must(err)
	for lines := json.NewDecoder(r.record); lines.More(); {
		var line receipt
		must(lines.Decode(&line))
		r.remember(line)
	}
}

func (r *machineRun) remember(line receipt) {
	if line.Step == valueSaved {
		r.ids = append(r.ids, line.ID)
	}
	r.latest[line.ID] = line
}

func (r *machineRun) reach(step step, id, handle string) {
	line := receipt{step, id, handle}
	must(json.NewEncoder(r.record).Encode(line))
	r.remember(line)
}

// step adds a notice with a value, reads an earlier one's value, and may delete that notice.
func (r *machineRun) step() {
	d, id := r.device, fmt.Sprint(r.Index, "-", r.Clock().Microseconds())
	handle := d.call("POST /v1/values", noticeValue(id, "").contents()).text("handle")
	r.reach(valueSaved, id, handle)
	d.write(fmt.Sprintf("INSERT INTO notices VALUES ('%s', '%s')", id, handle))
	r.reach(rowSaved, id, handle)
	if other := r.latest[r.ids[rand.IntN(len(r.ids))]]; other.Step == rowSaved {
		d.reads(noticeValue(other.ID, other.Handle))
		r.reach(deleteSent, other.ID, other.Handle)
		d.write("DELETE FROM notices WHERE id = '" + other.ID + "'")
		r.reach(deleteSaved, other.ID, other.Handle)
	}
}

// judgeRows requires a device to show each of this machine's saved inserts and deletes. It returns all handles, by id.
func (r *machineRun) judgeRows(d *device) map[string]string {
	handles := map[string]string{}
	rows, _ := d.call(query, object{"sql": "SELECT id, photo FROM notices WHERE photo NOT NULL"})["rows"].([]any)
	for _, row := range rows {
		cells, _ := row.([]any)
		handles[fmt.Sprint(cells[0])] = fmt.Sprint(cells[1])
	}
	for id, line := range r.latest {
		require(line.Step != rowSaved || handles[id] == line.Handle, "%s has lost the saved notice %s", d.name, id)
		require(line.Step != deleteSaved || handles[id] == "", "%s has lost the saved delete of %s", d.name, id)
	}
	return handles
}

// judgeDisk starts a copy of the folder with no peer, and requires it to hold all that was saved before the cut.
func (r *machineRun) judgeDisk() {
	twin := r.device.device("the disk alone")
	twin.folder.PassphraseFile = r.device.folder.PassphraseFile
	must(os.RemoveAll(twin.folder.Dir))
	must(r.device.folder.CopyTo(twin.folder.Dir))
	twin.start("--accept-old-disk", "--erase-after", "1h")
	defer twin.kill()
	r.judgeRows(twin)
	for n, id := range r.ids {
		line := r.latest[id]
		awaitsItsRow := line.Step == valueSaved && n == len(r.ids)-1
		if line.Step == rowSaved || awaitsItsRow {
			twin.reads(noticeValue(id, line.Handle))
		}
	}
	fmt.Printf("held    the disk alone, at %.0f s, after %d values\n", r.Clock().Seconds(), len(r.ids))
}

// judgeTheEnd waits for every machine's last write. The device must then hold each value that a row names, and have
// erased those that this machine deleted.
func (r *machineRun) judgeTheEnd() {
	d := r.device
	d.write(fmt.Sprintf("INSERT INTO notices VALUES ('last of %d', NULL)", r.Index))
	d.await("SELECT count(*) FROM notices WHERE photo IS NULL", fmt.Sprintf("[[%d]]", r.Count))
	var named, deleted []value
	for id, handle := range r.judgeRows(d) {
		named = append(named, noticeValue(id, handle))
	}
	for id, line := range r.latest {
		if line.Step == deleteSaved {
			deleted = append(deleted, noticeValue(id, line.Handle))
		}
	}
	require(len(named) > 0 && len(deleted) > 0, "%s has nothing to be judged by", d.name)
	d.holds(named...)
	d.erases(deleted...)
	if d.folder.PassphraseFile != "" {
		d.lacks(named...)
	}
	d.verify()
	fmt.Printf("held    the end, with %d values named, %d erased, and the hash %s\n", len(named), len(deleted), d.status().text("state_hash"))
}
