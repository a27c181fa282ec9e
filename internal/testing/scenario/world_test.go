package scenario

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// A world is the devices of one script, and all that they have written.
type world struct {
	t     *testing.T
	doing string
	now   time.Time

	people  map[string]*person
	witness *person // hears of everything, offline or not
	ops     []written
	history model.History
	referee *referee

	labels map[string]int    // places in ops
	names  map[string]string // of keys and ids, in hex
}

type written struct {
	op.Verified
	label string
	by    *person
	at    time.Time
}

// A person is a device, and what has been sent to it. Its replica is opened and
// brought up to date only when it is used.
type person struct {
	name    string
	signer  *op.Signer
	device  *device
	heard   map[int]bool // places in world.ops
	inbox   []int
	wrote   int
	offline bool
	skew    time.Duration
	pinned  bool // its clock is at the greatest time
}

func newWorld(t *testing.T) *world {
	w := &world{
		t: t, now: time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC), referee: newReferee(),
		people: map[string]*person{}, labels: map[string]int{}, names: map[string]string{},
	}
	w.witness = w.person("witness")
	return w
}

func (w *world) close() {
	for _, p := range w.people {
		if p.device != nil {
			p.device.close()
		}
	}
}

func (w *world) run(line string) []string {
	w.now = w.now.Add(time.Second)
	return dispatch(commands, w, line)
}

func (w *world) person(name string) *person {
	if w.people[name] == nil {
		p := &person{name: name, signer: signerOf(name), heard: map[int]bool{}}
		w.people[name], w.names[p.signer.Key().String()] = p, name
		w.catchUp(p)
	}
	return w.people[name]
}

func (p *person) hear(place int) {
	if !p.heard[place] {
		p.heard[place], p.inbox = true, append(p.inbox, place)
	}
}

// catchUp tells p all that those who are online have heard.
func (w *world) catchUp(p *person) {
	for i := range w.ops {
		for _, other := range w.people {
			if other != w.witness && !other.offline && other.heard[i] {
				p.hear(i)
			}
		}
	}
}

// saved is p's replica, with its inbox in the log. Each operation counts as
// received when it was written. A proof that it makes meanwhile is published.
func (w *world) saved(p *person) *device {
	if p.device == nil {
		p.device = newDevice(w.t, p.signer, replica.Options{})
	}
	for _, place := range p.inbox {
		check(p.device.offer(w.ops[place].Verified))
		p.device.unshown = new(must(p.device.Commit(w.ops[place].at)))
		for _, applied := range p.device.unshown.Batch.Ops {
			if !w.history.Has(applied.Op.ID) {
				w.publish(p, must(op.Verify(applied.Op)), "proof")
			}
		}
	}
	p.inbox = nil
	return p.device
}

// shown is p's replica, with its tables up to date too.
func (w *world) shown(p *person) *device {
	d := w.saved(p)
	if d.unshown != nil {
		d.show(*d.unshown)
	}
	return d
}

func (w *world) clock(p *person) time.Time {
	if p.pinned {
		return time.UnixMilli(math.MaxInt64)
	}
	return w.now.Add(p.skew)
}

// publish records an operation that p has saved, and sends it round.
func (w *world) publish(p *person, v op.Verified, label string) {
	ledgertest.Know(v.Op())
	check(w.history.Add(v.Op()))
	p.wrote++
	label = cmp.Or(label, fmt.Sprint(p.name, ".", p.wrote))
	place := len(w.ops)
	w.ops = append(w.ops, written{v, label, p, w.now})
	w.labels[label], w.names[v.Op().ID.String()], p.heard[place] = place, label, true
	for _, other := range w.people {
		if other == w.witness || !p.offline && !other.offline {
			other.hear(place)
		}
	}
}

func (w *world) labelled(label string) written {
	place, ok := w.labels[label]
	if !ok {
		panic("no operation is labelled " + label)
	}
	return w.ops[place]
}

func (w *world) ids(labels string) (ids []op.ID) {
	for _, label := range strings.Fields(labels) {
		ids = append(ids, w.labelled(label).Op().ID)
	}
	return ids
}

var (
	hexName = regexp.MustCompile(`\b[0-9a-f]{12,64}\b`)
	keyName = regexp.MustCompile(`\$\w+`)
)

// humanize puts names and labels in place of keys and ids.
func (w *world) humanize(line string) string {
	return hexName.ReplaceAllStringFunc(line, func(digits string) string {
		for full, name := range w.names {
			if strings.HasPrefix(full, digits) {
				return name
			}
		}
		return digits
	})
}

func (w *world) sql(text string) string {
	return keyName.ReplaceAllStringFunc(text, func(name string) string {
		return "'" + w.person(name[1:]).signer.Key().String() + "'"
	})
}

// firstExamples names the example schemas as they were before rules 4. Some answers of the scripts depend on ids, and so on each byte of those.
var firstExamples = map[string]string{"flood": "first-flood", "groups": "first-groups"}

func (w *world) found(args []string) []string {
	genesis := op.Genesis{Schema: schemaText(cmp.Or(firstExamples[args[0]], args[0])), Threshold: must(strconv.Atoi(cmp.Or(args[1], "1")))}
	founders := strings.Fields(args[2])
	for _, name := range founders {
		genesis.Founders = append(genesis.Founders, w.person(name).signer.Key())
	}
	slices.SortFunc(genesis.Founders, op.Key.Compare)
	return (&act{w, w.person(founders[0]), "genesis"}).sign(genesis)
}

// usualCast is how most stories begin.
const usualCast = `found flood by founder
founder: grant sam steward *
sam: grant lea lead north
lea: grant carol coordinator north
carol: grant vic volunteer north
gym = carol: INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 100)
`

func (w *world) cast([]string) []string {
	if told := w.tell(usualCast); told != usualCast {
		panic(told)
	}
	return nil
}

func (w *world) copy(args []string) []string {
	from := w.person(args[0])
	p := &person{name: args[1], signer: from.signer, heard: map[int]bool{}, offline: true}
	version := w.history.Version(w.ids(args[2]))
	for i, o := range w.ops {
		if args[2] == "" && from.heard[i] || version[o.Op().ID] {
			p.hear(i)
		}
	}
	w.people[p.name] = p
	return nil
}

func (w *world) connect(args []string) []string {
	for _, name := range strings.Fields(args[1]) {
		w.person(name).offline = args[0] == "offline"
	}
	for _, p := range w.people {
		if !p.offline {
			w.catchUp(p)
		}
	}
	return nil
}

func (w *world) setClock(args []string) []string {
	p := w.person(args[0])
	p.pinned = args[1] == "max"
	if !p.pinned {
		p.skew = must(time.ParseDuration(args[1]))
	}
	return nil
}

func (w *world) repeat(args []string) (answers []string) {
	for range must(strconv.Atoi(args[0])) {
		for line := range strings.SplitSeq(args[1], "; then ") {
			answers = append(answers, w.run(line)...)
		}
	}
	return answers
}

func (w *world) listCancelled([]string) []string {
	view := w.referee.current(w.shown(w.witness), &w.history)
	return []string{w.list(func(id op.ID) bool { return view.Cancelled[id] })}
}

// list names some operations, or counts them if they are many.
func (w *world) list(chosen func(op.ID) bool) string {
	var labels []string
	for _, o := range w.ops {
		if chosen(o.Op().ID) {
			labels = append(labels, o.label)
		}
	}
	if len(labels) > 20 {
		return fmt.Sprintf("%d operations, from %s to %s", len(labels), labels[0], labels[len(labels)-1])
	}
	return cmp.Or(strings.Join(labels, " "), "none")
}

func (w *world) view(args []string) []string {
	d, at, from := w.shown(w.witness), w.ids(args[0]), w.ids(args[1])
	if len(at)+len(from) == 0 {
		w.referee.current(d, &w.history)
		return tabulate(d.query(d.shown, w.sql(args[2])))
	}
	w.referee.past(d, &w.history, at, from)
	past := d.past(at, from)
	defer past.Release()
	return tabulate(d.query(past, w.sql(args[2])))
}

func tabulate(r sandbox.Result) (lines []string) {
	if len(r.Rows) == 0 {
		return []string{"no rows"}
	}
	for _, row := range r.Rows {
		cells := make([]string, len(row))
		for i, v := range row {
			cells[i] = r.Columns[i] + "=" + v.String()
		}
		lines = append(lines, strings.Join(cells, " "))
	}
	return lines
}

func (w *world) rowHistory(args []string) (lines []string) {
	var key []op.Value
	for _, text := range strings.Fields(args[1]) {
		key = append(key, op.Text(text))
	}
	d := w.shown(w.witness)
	d.replace(must(d.Flush(d.shown)))
	for _, write := range must(d.shown.History(w.t.Context(), args[0], key)) {
		var counts []string
		for _, s := range write.Sets {
			if s.Won {
				counts = append(counts, s.Column)
			}
		}
		lines = append(lines, fmt.Sprintf("%s: %s, %s, counts for %s", write.Op, write.Verb, write.Status, cmp.Or(strings.Join(counts, " "), "nothing")))
	}
	return lines
}
