//go:build linux

// Package check holds replicas to what their clients asked for and were told.
//
// Which of two concurrent writes wins depends on times and depths that no
// client chooses. So these, and nothing else, are read back from a log. The
// values that the oracle plays are those of the clients' own statements.
package check

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
	"tidewatch.example/tidewatch/lab/oracle"
)

// A Log is the operations that a run added.
type Log struct {
	Writes  map[op.ID]Logged // those that change rows, by the authors that were asked for
	Written map[op.Key]int   // how many change rows, for every author
	// BySecond counts those of every kind, merges too, by the Unix second in
	// which the replica saved them.
	BySecond map[int64]Tally
}

// AllWritten counts the operations that change rows.
func (l *Log) AllWritten() (n int) {
	for _, written := range l.Written {
		n += written
	}
	return n
}

// A Tally counts operations, and the parents that they name.
type Tally struct{ Ops, Parents int }

// Add counts other's too.
func (t *Tally) Add(other Tally) {
	t.Ops += other.Ops
	t.Parents += other.Parents
}

// A Logged is an operation that changes rows.
type Logged struct {
	Author op.Key
	Time   int64
	Depth  uint32
	Rows   op.Rows
}

// ReadLog reads what follows a position in a stopped replica's folder. It works out
// the depths itself, and hashes again each operation of the wanted authors.
func ReadLog(dir string, after int, wanted func(op.Key) bool) (_ *Log, err error) {
	folder, err := openFolder(dir)
	if err != nil {
		return nil, err
	}
	log, err := oplog.Open(folder, oplog.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, log.Err(), log.Close()) }()
	l := &Log{Writes: map[op.ID]Logged{}, Written: map[op.Key]int{}, BySecond: map[int64]Tally{}}
	var depths []uint32
	for pos, record := range log.Scan(oplog.Pos(after+1), log.Len()) {
		var deepest uint32
		for _, p := range record.Parents {
			if int(p) > after {
				deepest = max(deepest, depths[int(p)-after-1])
			} else {
				deepest = max(deepest, log.Entry(p).Depth)
			}
		}
		depths = append(depths, deepest+1)
		tally := l.BySecond[record.Received/1000]
		tally.Add(Tally{1, len(record.Parents)})
		l.BySecond[record.Received/1000] = tally
		if log.Entry(pos).Kind != op.KindRows {
			continue
		}
		author := log.KeyOf(record.Author)
		l.Written[author]++
		if !wanted(author) {
			continue
		}
		o, err := log.Assemble(pos, record)
		if err != nil {
			return nil, err
		}
		l.Writes[o.ID] = Logged{o.Author, o.Time, deepest + 1, o.Body.(op.Rows)}
	}
	return l, nil
}

// A Fact is an answer, and where its operation stands in the order of writes.
type Fact struct {
	load.Answer
	Depth uint32
	Times []int64 // of each planned change; none if there is no operation to show for it
}

// Stamp is the place of the fact's ith change.
func (f Fact) Stamp(i int) oracle.Stamp {
	return oracle.Stamp{Time: f.Times[i], Depth: f.Depth, Op: f.Op}
}

// Audit checks that the log holds every operation that a client was told of,
// by the right author and with exactly the changes that were asked for.
func (l *Log) Audit(plan []load.Planned, answers []load.Answer, keys map[int]op.Key, problems *Problems) []Fact {
	facts := make([]Fact, len(answers))
	for i, a := range answers {
		facts[i].Answer = a
		if a.Op == (op.ID{}) {
			continue
		}
		logged, ok := l.Writes[a.Op]
		if !ok && plan[a.N].Remote() {
			problems.Addf("write %d, by a key that has no replica, has not spread", a.N)
			continue
		}
		if !ok {
			problems.Addf("write %d was saved as %s, and is lost", a.N, a.Op.Short())
			continue
		}
		write := plan[a.N]
		asked := history.Asked(write.Write)
		times, ok := logged.times(asked)
		if !ok || logged.Author != keys[write.Author] || int(a.Rows) != len(write.Changes) {
			problems.Addf("write %d asked replica %d for %v, and was told of %d rows, but %s has %v by %s",
				a.N, write.Origin, asked, a.Rows, a.Op.Short(), logged.Rows, logged.Author.Short())
			continue
		}
		facts[i].Depth, facts[i].Times = logged.Depth, times
	}
	return facts
}

// Find makes facts without answers: it pairs each operation of these authors, whose keys are by node, with a planned
// write that asks for exactly its changes. An author's writes that ask for the same are interchangeable.
func (l *Log) Find(plan []load.Planned, keys map[int]op.Key) (facts []Fact) {
	unpaired := map[op.Key][]op.ID{}
	for id, logged := range l.Writes {
		unpaired[logged.Author] = append(unpaired[logged.Author], id)
	}
	for _, ids := range unpaired {
		slices.SortFunc(ids, func(a, b op.ID) int { return cmp.Compare(l.Writes[a].Depth, l.Writes[b].Depth) })
	}
	for n, write := range plan {
		key, isWanted := keys[write.Author]
		if !isWanted {
			continue
		}
		asked := history.Asked(write.Write)
		for i, id := range unpaired[key] {
			logged := l.Writes[id]
			if times, ok := logged.times(asked); ok {
				facts = append(facts, Fact{load.Answer{N: int64(n), Op: id}, logged.Depth, times})
				unpaired[key] = slices.Delete(unpaired[key], i, i+1)
				break
			}
		}
	}
	return facts
}

// times finds the time of each wanted change, if the operation has just those.
func (l Logged) times(want op.Rows) (times []int64, ok bool) {
	for _, w := range want {
		i := slices.IndexFunc(l.Rows, func(c op.Change) bool {
			return c.Table == w.Table && c.Verb == w.Verb && slices.Equal(c.Key, w.Key) && slices.Equal(c.Sets, w.Sets)
		})
		if i < 0 {
			return nil, false
		}
		times = append(times, l.Time+l.Rows[i].Lift)
	}
	return times, len(want) == len(l.Rows)
}

// Problems collects what went wrong. It keeps only the first few.
type Problems struct {
	First []string
	Count int
}

// Add notes err, unless it is nil.
func (p *Problems) Add(err error) {
	if err != nil {
		p.Addf("%v", err)
	}
}

// Addf notes a problem.
func (p *Problems) Addf(format string, args ...any) {
	p.Count++
	if len(p.First) < 10 {
		p.First = append(p.First, fmt.Sprintf(format, args...))
	}
}

// openFolder unlocks a folder if the environment names a passphrase, as it then does for the replicas.
func openFolder(dir string) (disk.FS, error) {
	plain, err := disk.Dir(dir)
	if err != nil {
		return nil, err
	}
	if secret, err := os.ReadFile(os.Getenv("TIDEWATCH_PASSPHRASE_FILE")); err == nil {
		_ = crypt.Unlock(bytes.TrimRight(secret, "\r\n"), false, plain) // Open reports a folder that stays locked.
	}
	return crypt.Open(plain)
}
