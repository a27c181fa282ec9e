package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A meter counts the bytes that are read from the log itself, and not from its indexes.
type meter struct {
	disk.FS
	bytes int64
}

func (m *meter) Open(name string) (disk.File, error) {
	f, err := m.FS.Open(name)
	if err == nil && name == "ops.log" {
		f = meteredFile{f, m}
	}
	return f, err
}

type meteredFile struct {
	disk.File
	*meter
}

func (f meteredFile) ReadAt(b []byte, offset int64) (int, error) {
	f.bytes += int64(len(b))
	return f.File.ReadAt(b, offset)
}

// Every policy change here is concurrent with 12,000 writes, and with the other changes.
func TestOldPolicyChangesReadOnlyWhatTheyThreaten(t *testing.T) {
	const changes = 10
	g := newGroup()
	founder := *g.founder
	for range 12_000 {
		g.add(g.volunteer.Next(report("a", "s", 1)))
	}
	saved := g.replica(t)
	size := must(must(saved.FS.Open("ops.log")).Size())
	for _, c := range []struct {
		name         string
		texts        func(i int) []string
		passes, open float64 // the most times that the log may be read
	}{
		{"a policy restated", func(int) []string { return []string{tighten(500)} }, 0.5, 0.5},
		{"a policy that no write had seen", func(i int) []string {
			return []string{overlapping(fmt.Sprint("p", i)), fmt.Sprintf("DROP POLICY p%d ON shelters", i)}
		}, 0.5, 0.5},
		{"a policy narrowed", func(i int) []string { return []string{tighten(100 + i)} }, changes + 1, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			_, fs := coldLedger(t, saved)
			m := &meter{FS: fs.Crash(nil)}
			log := must(oplog.Open(m, oplog.Options{Inline: true, RecentBytes: 1}))
			defer log.Close()
			l := must(ledger.Open(log, op.ID{}))
			read := func(what string, most float64, do func()) {
				m.bytes = 0
				if do(); float64(m.bytes) > most*float64(size) {
					t.Errorf("%s read the log %.1f times, want at most %.1f", what, float64(m.bytes)/float64(size), most)
				}
			}
			read("saving them", c.passes, func() {
				for i := range changes {
					branch := founder
					branch.Time += int64(i)
					for _, text := range c.texts(i) {
						must(l.Submit(branch.Next(op.Schema{Text: text})))
						must(l.Commit(1))
					}
				}
			})
			read("a restart", c.open, func() { l = must(ledger.Open(log, op.ID{})) })
			if n := l.Cancelled().Len(); n > 0 {
				t.Errorf("%d operations are cancelled", n)
			}
		})
	}
}

// Two founders' devices each add a column of one name, and restrict it in the same words.
func TestTheSameWordsAboutAnotherColumnNarrowAPolicy(t *testing.T) {
	const (
		column = "ALTER TABLE shelters ADD COLUMN pets INTEGER DEFAULT 0"
		policy = "CREATE OR REPLACE POLICY report ON shelters FOR UPDATE WITH CHECK (pets = 0)"
	)
	g := newGroup()
	other := with(g.founder)
	g.add(g.founder.Next(op.Schema{Text: column}))
	first := g.add(g.founder.Next(op.Schema{Text: policy}))
	g.add(other.Next(op.Merge{})) // so that its column comes second
	second := g.add(other.Next(op.Schema{Text: column}))
	g.add(other.Next(op.Schema{Text: policy}))

	rows := report("a", "s", 1)
	rows[0].Sets = append(rows[0].Sets, op.Set{Column: 10, Value: op.Int(1)})
	g.cancels(t, g.add(g.volunteer.Next(rows, first, second)))
}
