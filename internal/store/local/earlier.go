package local

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// This file migrates a folder whose log is of version 9, which kept the journal's facts in files of their own.
// The journal takes those in, the log's header changes, and then the files are removed. Until the header
// has changed, a build of version 9 can go on with the folder, and the next migration takes in the files again.

var earlierName = regexp.MustCompile(`^(ops\.(latest|times(\.part-\d{6,})?)|first-received(\.copy)?|` +
	`(requests(\.copy|\.dropped|\.results(\.\d+)?)?|request-warnings\.json)(\.tmp)?)$`)

// migratingFact is set from the journal's first commit until the log's new header is known to be durable.
const migratingFact = "journal: migrating"

// ReceiptsFact has the receipts that the log no longer yields. Package replica defines its records, which version 9 had in a file.
const ReceiptsFact = "receipts"

// An Earlier is the files of version 9 in a folder.
type Earlier struct {
	journal *Journal
	names   []string
	err     error // the first failure to read them

	// Length is how many operations the log had saved, at least.
	Length uint64
}

// ImportEarlier takes in the answers and the first times of receipt that version 9 has left. The next write makes them durable.
func (j *Journal) ImportEarlier() (*Earlier, error) {
	names, err := j.folder.List()
	e := &Earlier{journal: j, names: slices.DeleteFunc(names, func(name string) bool { return !earlierName.MatchString(name) }), err: err}
	const tipBytes = 64
	for tip := range slices.Chunk(e.read("ops.latest"), tipBytes) {
		if len(tip) == tipBytes && isSoundUnder(tip, 0) {
			e.Length = max(e.Length, le.Uint64(tip[4:]))
		}
	}
	payload := e.appendFirstReceived(e.appendAnswers(appendFact(nil, migratingFact, isSet)))
	if receipts := e.read("requests.dropped"); len(receipts) > 0 {
		payload = appendFact(payload, ReceiptsFact, receipts)
	}
	if e.err == nil {
		j.assume(payload)
	}
	return e, e.err
}

// HasEarlier reports whether a folder has the files that a log of version 9 always had beside it.
func HasEarlier(folder disk.FS) (bool, error) {
	names, err := folder.List()
	return slices.Contains(names, "ops.times") || slices.Contains(names, "ops.latest"), err
}

// IsMigrating reports whether ImportEarlier has been called, and EndMigration has not.
func (j *Journal) IsMigrating() bool { return j.Get(migratingFact) != nil }

// EndMigration removes the files of version 9, once the log's new header is durable.
func (j *Journal) EndMigration() error {
	if !j.IsMigrating() {
		return nil
	}
	names, err := j.folder.List()
	for _, name := range names {
		if err == nil && earlierName.MatchString(name) {
			err = j.folder.Remove(name)
		}
	}
	if err == nil {
		err = j.folder.Sync()
	}
	if err != nil {
		return err
	}
	return j.Put(migratingFact, nil)
}

// RemoveLater is for a folder whose log is of version 9. It removes the journal that an upgrade has left there, if a backup
// was then restored over the folder. The log may have gone on since, so that journal's latest saves would spoil it.
func RemoveLater(folder disk.FS, o Options) error {
	j, err := Open(folder, o)
	if err != nil || j.IsNew() || j.IsMigrating() {
		return err
	}
	facts, times := factsFile.names(), timesFile.names()
	for _, name := range slices.Concat([]string{RecentFile}, times[:], facts[:]) {
		if err := errors.Join(folder.Remove(name), folder.Sync()); err != nil {
			return err
		}
	}
	return nil
}

// read returns a file's contents. A missing file is empty.
func (e *Earlier) read(name string) (contents []byte) {
	e.readFrom(name, 0, func(in io.Reader) { contents, _ = io.ReadAll(in) })
	return contents
}

// readFrom reads a file from an offset on, with zeros for each sector that keeps failing.
func (e *Earlier) readFrom(name string, at int64, use func(io.Reader)) {
	if !slices.Contains(e.names, name) {
		return
	}
	file, err := e.journal.folder.Open(name)
	if err != nil {
		e.err = cmp.Or(e.err, err)
		return
	}
	defer file.Close()
	size, err := file.Size()
	e.err = cmp.Or(e.err, err)
	use(disk.NewSectorRange(file, min(at, size), size))
}

// isSoundUnder tests a record of the log's own files, which ends with a checksum under some seed.
func isSoundUnder(b []byte, seed uint32) bool {
	n := len(b) - 4
	return le.Uint32(b[n:]) == crc32.Update(seed^0x7e1de5a7, castagnoli, b[:n])
}

// slotsAt yields what each of two copies has in one slot of a size.
func slotsAt(copies [2][]byte, at, size int) (slots [][]byte) {
	for _, file := range copies {
		if at+size <= len(file) {
			slots = append(slots, file[at:at+size])
		}
	}
	return slots
}

type earlierAnswer struct {
	Answer
	serial uint64
}

// appendAnswers reads the ring of answers. A slot has a key, a witness, a serial with two flags, an outcome and a checksum.
func (e *Earlier) appendAnswers(b []byte) []byte {
	const slotBytes = 64
	ring := [2][]byte{e.read("requests"), e.read("requests.copy")}
	answers := map[RequestKey]earlierAnswer{}
	for at := 0; at+slotBytes <= max(len(ring[0]), len(ring[1])); at += slotBytes {
		var tagged uint64
		var slot []byte
		for _, s := range slotsAt(ring, at, slotBytes) {
			if le.Uint32(s[60:]) == crc32.ChecksumIEEE(s[:60]) && le.Uint64(s[48:]) > tagged {
				slot, tagged = s, le.Uint64(s[48:])
			}
		}
		if slot == nil {
			b = appendFact(b, lacksAnswersFact, isSet)
			continue
		}
		a := Answer{Key: RequestKey(slot), Witness: op.ID(slot[16:]), Wrote: tagged&1 != 0, IsDropped: tagged&2 != 0, Outcome: le.Uint32(slot[56:])}
		if serial := tagged >> 2; a.Key != (RequestKey{}) && serial >= answers[a.Key].serial {
			answers[a.Key] = earlierAnswer{a, serial}
		}
	}
	e.addResults(answers)
	e.addWarnings(answers)
	bySerial := func(a, b earlierAnswer) int { return cmp.Compare(a.serial, b.serial) }
	for _, a := range slices.SortedFunc(maps.Values(answers), bySerial) {
		b = a.appendEntry(b)
	}
	return b
}

// addResults reads the files of results. An entry has a size, a checksum, a witness, a key, an outcome
// and the results. Rubbish may lie between entries. Of two for one answer, the later counts.
func (e *Earlier) addResults(answers map[RequestKey]earlierAnswer) {
	const prefix, headerBytes, resultsAt = "requests.results", 8, 8 + 32 + 16 + 4
	lapOf := func(name string) int {
		lap, _ := strconv.Atoi(strings.TrimPrefix(name, prefix+"."))
		return lap
	}
	names := slices.DeleteFunc(slices.Clone(e.names), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(lapOf(a), lapOf(b)) })
	for _, name := range names {
		for file := e.read(name); len(file) >= resultsAt; {
			size := headerBytes + int64(le.Uint32(file))
			a, isKnown := answers[RequestKey(file[40:])]
			isWanted := isKnown && a.Witness == op.ID(file[8:]) && resultsAt <= size && size <= int64(min(len(file), resultsAt+limit.RememberedBytes))
			if !isWanted || le.Uint32(file[4:]) != crc32.ChecksumIEEE(file[headerBytes:size]) {
				file = file[1:]
				continue
			}
			a.Results = bytes.Clone(file[resultsAt:size])
			answers[a.Key], file = a, file[size:]
		}
	}
}

func (e *Earlier) addWarnings(answers map[RequestKey]earlierAnswer) {
	var warnings []struct {
		Key     []byte `json:"key"`
		Witness op.ID  `json:"witness"`
		Text    string `json:"text"`
	}
	_ = json.Unmarshal(e.read("request-warnings.json"), &warnings) // Version 9 too forgot the warnings of a damaged file.
	for _, w := range warnings {
		var key RequestKey
		copy(key[:], w.Key)
		if a, isKnown := answers[key]; isKnown && a.Witness == w.Witness {
			a.Warning = w.Text
			answers[key] = a
		}
	}
}

// earlierTimeBytes is the size of a stamp, a time and a checksum. Under the seed 1, the record has a gap's end and start instead.
const earlierTimeBytes = 24

func appendEarlierTime(list []Arrivals, slot []byte) []Arrivals {
	return appendStamp(list, int64(le.Uint64(slot[stampBytes:])), Stamp(slot))
}

func (e *Earlier) appendFirstReceived(b []byte) []byte {
	copies := [2][]byte{e.read("first-received"), e.read("first-received.copy")}
	size := max(len(copies[0]), len(copies[1]))
	var arrivals []Arrivals
	for at := 0; at+earlierTimeBytes <= size; at += earlierTimeBytes {
		slots := slotsAt(copies, at, earlierTimeBytes)
		if i := slices.IndexFunc(slots, func(slot []byte) bool { return isSoundUnder(slot, 0) }); i >= 0 {
			arrivals = appendEarlierTime(arrivals, slots[i])
		} else if i := slices.IndexFunc(slots, func(slot []byte) bool { return isSoundUnder(slot, 1) }); i >= 0 {
			b = Interval{int64(le.Uint64(slots[i][12:])), int64(le.Uint64(slots[i][4:]))}.appendEntry(b)
		} else {
			b = allTime.appendEntry(b)
		}
	}
	if size == 0 {
		return b
	}
	return appendEntry(appendArrivals(b, arrivals), rewoundEntry, nil)
}

// ImportTimesAfter takes in the times of the positions that the log no longer has.
// It returns the position up to which it has found them all.
func (e *Earlier) ImportTimesAfter(length uint64) (through uint64, err error) {
	const partBytes = 1 << 30
	var file bytes.Buffer
	at := int64(length) * earlierTimeBytes
	for _, name := range e.names {
		number, isPart := strings.CutPrefix(name, "ops.times")
		part, _ := strconv.Atoi(strings.TrimPrefix(number, ".part-"))
		if start := int64(part) * partBytes; isPart && start+partBytes > at {
			e.readFrom(name, max(at-start, 0), func(in io.Reader) { _, _ = bufio.NewReader(in).WriteTo(&file) })
		}
	}
	var arrivals []Arrivals
	through, isWhole := length, true
	for slot := range slices.Chunk(file.Bytes(), earlierTimeBytes) {
		isSound := len(slot) == earlierTimeBytes && isSoundUnder(slot, 0)
		if isSound {
			arrivals = appendEarlierTime(arrivals, slot)
		}
		if isWhole = isWhole && isSound; isWhole {
			through++
		}
	}
	if len(arrivals) > 0 {
		e.journal.assume(appendEntry(appendArrivals(nil, arrivals), rewoundEntry, nil))
	}
	return through, e.err
}
