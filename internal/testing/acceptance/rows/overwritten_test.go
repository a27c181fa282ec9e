package rows_test

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// overwrites replays a replica's changes after a position, and lists what was overwritten by what.
func overwrites(t *testing.T, db *tidewatch.DB, after int64) (found [][2]tidewatch.ID) {
	end := must(db.Status()).Position
	for batch, err := range db.Changes(t.Context(), after) {
		must(0, err)
		for _, c := range batch {
			if c.Overwritten {
				found = append(found, [2]tidewatch.ID{c.Op, c.By})
			}
		}
		if after == end || len(batch) > 0 && batch[len(batch)-1].Position == end {
			break
		}
	}
	return found
}

func TestAWriterHearsThatItWasOverwritten(t *testing.T) {
	const schema = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT, b TEXT, n COUNTER);
		CREATE TABLE other (id TEXT PRIMARY KEY, a TEXT);
		CREATE TABLE tools (id TEXT PRIMARY KEY, tag TEXT UNIQUE);
		CREATE POLICY p ON tools USING (has_role('member'));
		CREATE POLICY p ON t USING (has_role('member'));
		CREATE POLICY p ON other USING (has_role('member'));`
	for name, test := range map[string]struct {
		mine, theirs string
		theirsFirst  bool // by the clock
		seen         bool // they had mine when they wrote
		told         bool
	}{
		"the same column":    {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET a = 'y'", told: true},
		"mine is later":      {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET a = 'y'", theirsFirst: true},
		"they had seen it":   {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET a = 'y'", seen: true},
		"the same value":     {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET a = 'x'"},
		"another column":     {mine: "UPDATE t SET a = 'x'", theirs: "UPDATE t SET b = 'y'"},
		"another table":      {mine: "UPDATE t SET a = 'x'", theirs: "INSERT INTO other VALUES ('k', 'y')"},
		"two additions":      {mine: "UPDATE t SET n = n + 1", theirs: "UPDATE t SET n = n + 2"},
		"a recount":          {mine: "UPDATE t SET n = n + 1", theirs: "UPDATE t SET n = recount(7)", told: true},
		"an earlier delete":  {mine: "UPDATE t SET a = 'x'", theirs: "DELETE FROM t", theirsFirst: true, told: true},
		"two deletes":        {mine: "DELETE FROM t", theirs: "DELETE FROM t"},
		"one UNIQUE value":   {mine: "INSERT INTO tools VALUES ('a', 'x')", theirs: "INSERT INTO tools VALUES ('b', 'x')", told: true},
		"two UNIQUE values":  {mine: "INSERT INTO tools VALUES ('a', 'x')", theirs: "INSERT INTO tools VALUES ('b', 'y')"},
		"one UNIQUE row":     {mine: "INSERT INTO tools VALUES ('a', 'x')", theirs: "INSERT INTO tools VALUES ('a', 'x')"},
		"inserts of one key": {mine: "INSERT INTO other VALUES ('k', 'x')", theirs: "INSERT INTO other VALUES ('k', 'y')", told: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			id := must(tidewatch.Init(dir, schema))
			me := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
			them := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: id, Offline: true}))
			defer me.Close()
			defer them.Close()
			write := func(db *tidewatch.DB, sql string) tidewatch.ID {
				time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
				return *must(db.Exec(t.Context(), sql)).Op
			}
			must(me.Grant(t.Context(), tidewatch.Grant{Key: them.Key(), Role: "member", Scope: "*"}))
			write(me, "INSERT INTO t (id) VALUES ('k')")
			Carry(t, me, them)
			must(0, them.Ready(t.Context()))

			var theirs tidewatch.ID
			if test.theirsFirst {
				theirs = write(them, test.theirs)
			}
			mine := write(me, test.mine)
			resumeAt := must(me.Status()).Position
			if test.seen {
				Carry(t, me, them)
			}
			for i := range 3 { // so that the answer is not among the parents
				write(them, fmt.Sprintf("INSERT INTO other VALUES ('%d', '')", i))
			}
			if !test.theirsFirst {
				theirs = write(them, test.theirs)
			}
			Carry(t, them, me)

			var want [][2]tidewatch.ID
			if test.told {
				want = append(want, [2]tidewatch.ID{mine, theirs})
			}
			for _, after := range []int64{0, resumeAt} {
				if got := overwrites(t, me, after); !slices.Equal(got, want) {
					t.Errorf("after %d: heard of %v, want %v", after, got, want)
				}
			}
		})
	}
}

// pastsIn returns a function that gives an operation and all that it descends from.
func pastsIn(t *testing.T, db *tidewatch.DB) func(tidewatch.ID) map[tidewatch.ID]bool {
	pasts := map[tidewatch.ID]map[tidewatch.ID]bool{}
	var pastOf func(tidewatch.ID) map[tidewatch.ID]bool
	pastOf = func(op tidewatch.ID) map[tidewatch.ID]bool {
		if pasts[op] == nil {
			pasts[op] = map[tidewatch.ID]bool{op: true}
			for _, parent := range must(db.Op(t.Context(), op)).Parents {
				maps.Copy(pasts[op], pastOf(parent))
			}
		}
		return pasts[op]
	}
	return pastOf
}

// Three devices write to a few rows, and trade at random. The first must be told of just what
// a plain reading of each row's history, and of the whole graph, says.
func TestOverwritesMatchTheHistory(t *testing.T) {
	t.Parallel()
	const schema = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER);
		CREATE POLICY p ON t USING (has_role('member'));`
	ctx, dir := t.Context(), t.TempDir()
	id := must(tidewatch.Init(dir, schema))
	me := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer me.Close()
	devices := []*tidewatch.DB{me}
	must(me.Exec(ctx, "INSERT INTO t (id) VALUES (0), (1), (2), (3)"))
	for range 2 {
		other := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: id, Offline: true}))
		defer other.Close()
		must(me.Grant(ctx, tidewatch.Grant{Key: other.Key(), Role: "member", Scope: "*"}))
		Carry(t, me, other)
		must(0, other.Ready(ctx))
		devices = append(devices, other)
	}
	random := rand.New(rand.NewPCG(3, 4))
	for i := range 400 {
		from, to := devices[random.IntN(3)], devices[random.IntN(3)]
		must(from.Exec(ctx, "UPDATE t SET a = ? WHERE id = ?", i, random.IntN(4)))
		if from != to && random.IntN(2) == 0 {
			Carry(t, from, to)
		}
	}

	pastOf := pastsIn(t, me)
	want, got := map[[2]tidewatch.ID]bool{}, map[[2]tidewatch.ID]bool{}
	for row := range 4 {
		writes := must(me.History(ctx, "t", row)) // the winner first
		for i, mine := range writes {
			if i == 0 || mine.Author != me.Key() {
				continue
			}
			first := slices.MinFunc(writes[:i], func(a, b tidewatch.RowWrite) int { return cmp.Compare(a.Position, b.Position) })
			if !pastOf(first.Op)[mine.Op] {
				want[[2]tidewatch.ID{mine.Op, first.Op}] = true
			}
		}
	}
	for _, pair := range overwrites(t, me, 0) {
		got[pair] = true
	}
	if len(want) < 10 || !maps.Equal(got, want) {
		t.Errorf("heard of %d overwrites, and the history has %d", len(got), len(want))
	}
}

// A coordinator writes in its group while offline, and another's concurrent write beats that. The app opens
// its stream after the write, as it does whenever it has been restarted or has lost its connection.
func TestAStreamThatResumesTellsOfAnOverwrittenWriteInAGroup(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("coordinator", "south")
	must(0, phone.Pause())
	before := must(phone.Status()).Position
	write := *must(phone.Exec(t.Context(), `UPDATE tasks SET title = 'Mine' WHERE org = 'south'`)).Op
	time.Sleep(20 * time.Millisecond)
	winner := *must(c.Hub.Exec(t.Context(), `UPDATE tasks SET title = 'Theirs' WHERE org = 'south'`)).Op
	must(0, phone.Resume())
	WantRows(t, `[["Theirs"]]`, must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT title FROM tasks`, After: []tidewatch.ID{winner}})))

	if !slices.Contains(overwrites(t, phone, before), [2]tidewatch.ID{write, winner}) {
		t.Fatal("control: a stream from before the write is not told")
	}
	if !slices.Contains(overwrites(t, phone, before+1), [2]tidewatch.ID{write, winner}) {
		t.Error("a stream that resumes just after the write is never told that it was overwritten")
	}
}

// A coordinator writes in its group and then in the root. Only the root's write gets through, by way of a
// member of another group, and the winner descends from that one alone.
func TestAWinnerWhoHasSeenOnlyALaterWriteInTheRootStillOverwrites(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("coordinator", "south")
	outsider, _ := c.Enrol("coordinator", "north")
	must(0, phone.DropPeer(c.Hub.Key()))
	must(0, phone.Pause())
	before := must(phone.Status()).Position
	write := *must(phone.Exec(t.Context(), `UPDATE tasks SET title = 'Mine' WHERE org = 'south'`)).Op
	inRoot := *must(phone.Exec(t.Context(), `INSERT INTO shelters VALUES ('south', 'hall', 'Hall', 50, 1, 100, 'open')`)).Op
	must(0, phone.AddPeer(must(outsider.Status()).Addrs[0]))
	must(0, phone.Resume())
	must(c.Hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{inRoot}}))
	if second(c.Hub.Op(t.Context(), write)) == nil {
		t.Fatal("the hub has the group's write already")
	}
	winner := *must(c.Hub.Exec(t.Context(), `UPDATE tasks SET title = 'Theirs' WHERE org = 'south'`)).Op
	must(0, phone.AddPeer(must(c.Hub.Status()).Addrs[0]))
	WantRows(t, `[["Theirs"]]`, must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT title FROM tasks`, After: []tidewatch.ID{winner}})))

	if !slices.Contains(overwrites(t, phone, before), [2]tidewatch.ID{write, winner}) {
		t.Error("the writer is never told that its write was overwritten by one whose author had not seen it")
	}
}

// An openStream follows a replica's changes from when it was made.
type openStream struct {
	db       *tidewatch.DB
	next     func() ([]tidewatch.Change, error, bool)
	position int64
	heard    [][2]tidewatch.ID // what was overwritten by what
}

func newOpenStream(t *testing.T, db *tidewatch.DB) *openStream {
	s := &openStream{db: db, position: must(db.Status()).Position}
	var stop func()
	s.next, stop = iter.Pull2(db.Changes(t.Context(), s.position))
	t.Cleanup(stop)
	s.next()
	return s
}

func (s *openStream) catchUp() {
	for end := must(s.db.Status()).Position; s.position < end; {
		batch, err, _ := s.next()
		for _, c := range must(batch, err) {
			s.position = c.Position
			if c.Overwritten {
				s.heard = append(s.heard, [2]tidewatch.ID{c.Op, c.By})
			}
		}
	}
}

// In each story, "mine" is overwritten by "winner" or "taker", which its author wrote without having
// seen it. A stream that is open must say so, and so must a replay from any earlier moment.
func TestAWriterHearsOfAnOverwriteThatComesByWayOfAnother(t *testing.T) {
	for name, story := range map[string]string{
		"the same value first":           `mine UPDATE t SET a = 'x'; other UPDATE t SET a = 'x'; hear other; winner UPDATE t SET a = 'y'; hear other`,
		"the same delete":                `mine DELETE FROM t; other DELETE FROM t; hear other; winner INSERT INTO t (id) VALUES ('k'); hear other`,
		"the same UNIQUE":                `mine UPDATE t SET u = 'x'; other UPDATE t SET a = 'y'; other UPDATE t SET u = 'x'; hear other; thief UPDATE t SET a = '1'; thief UPDATE t SET a = '2'; thief UPDATE t SET a = '3'; taker INSERT INTO t (id, u) VALUES ('l', 'x'); hear thief`,
		"a revived winner":               `mine UPDATE t SET a = 'x'; winner UPDATE t SET a = 'y'; revoke other; hear other; withdraw`,
		"a revived forerunner":           `winner DELETE FROM t; revoke other; hear other; mine UPDATE t SET a = 'x'; withdraw`,
		"a winner that is revived twice": `winner DELETE FROM t; revoke other; hear other; mine UPDATE t SET a = 'x'; withdraw; revoke other; withdraw`,
		"a cancelled winner":             `mine UPDATE t SET a = 'x'; winner UPDATE t SET a = 'y'; thief UPDATE t SET a = 'z'; hear thief; hear other; revoke thief`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			me, other := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT, u TEXT UNIQUE)`, `INSERT INTO t (id) VALUES ('k')`)
			thief := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(me.Status()).DB, Offline: true}))
			defer thief.Close()
			must(me.Grant(ctx, tidewatch.Grant{Key: thief.Key(), Role: "member", Scope: "*"}))
			for _, db := range []*tidewatch.DB{thief, other} {
				Carry(t, me, db)
				must(0, db.Ready(ctx))
			}
			devices := map[string]*tidewatch.DB{"mine": me, "other": other, "winner": other, "thief": thief, "taker": thief}
			stream, ops, moments := newOpenStream(t, me), map[string]*tidewatch.ID{}, []int64{0}
			for step := range strings.SplitSeq(story, "; ") {
				moments = append(moments, must(me.Status()).Position)
				switch verb, rest, _ := strings.Cut(step, " "); verb {
				case "hear":
					Carry(t, devices[rest], me)
				case "revoke":
					ops[verb] = must(me.Revoke(ctx, tidewatch.Revocation{Key: devices[rest].Key(), KeepNone: true})).Op
				case "withdraw":
					must(me.Do(ctx, tidewatch.Action{Withdraw: ops["revoke"]}))
				default:
					time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
					ops[verb] = must(devices[verb].Exec(ctx, rest)).Op
				}
				stream.catchUp()
			}
			want := [2]tidewatch.ID{*ops["mine"], *cmp.Or(ops["winner"], ops["taker"])}
			if !slices.Contains(stream.heard, want) {
				t.Errorf("the open stream told of %v, and not of %v", stream.heard, want)
			}
			for _, after := range slices.Compact(moments) {
				if heard := overwrites(t, me, after); !slices.Contains(heard, want) {
					t.Errorf("a replay from %d told of %v, and not of %v", after, heard, want)
				}
			}
		})
	}
}

// In each story, "mine" is overwritten by "winner" if there is one, and by nothing else. A stream that is
// open must say just that, and so must one that was resumed at any moment before, and a replay from there.
func TestAWriterHearsOfNoOverwriteThatNeverShowed(t *testing.T) {
	const (
		again    = `other DELETE FROM t; hear other; me INSERT INTO t (id) VALUES ('k'); `
		reopened = `other DELETE FROM t; third DELETE FROM t; third INSERT INTO t (id) VALUES ('k'); hear third; `
	)
	for name, story := range map[string]string{
		"a revived delete of an earlier row": again + `mine UPDATE t SET a = 'x'; revoke other; withdraw`,
		"a winner after that":                again + `tell third; mine UPDATE t SET a = 'x'; revoke other; withdraw; winner UPDATE t SET a = 'y'; hear third`,
		"a late delete of an earlier row":    reopened + `mine UPDATE t SET a = 'x'; hear other`,
		"a late delete of this row":          again + `tell third; winner DELETE FROM t; mine UPDATE t SET a = 'x'; hear third`,
		"a loser after an informed write":    `mine UPDATE t SET a = 'x'; tell third; other UPDATE t SET a = 'y'; third UPDATE t SET a = 'z'; hear third; hear other`,
		"a loser after the same value":       `mine UPDATE t SET a = 'x'; other UPDATE t SET a = 'y'; third UPDATE t SET a = 'x'; hear third; hear other; winner UPDATE t SET a = 'z'; hear third`,
		"an informed loser in between":       `mine UPDATE t SET a = 'x'; tell other; other UPDATE t SET a = 'y'; third UPDATE t SET a = 'x'; hear third; hear other; winner UPDATE t SET a = 'z'; hear third`,
		"a UNIQUE value that was given up":   `mine UPDATE t SET u = 'x'; tell third; third UPDATE t SET u = 'y'; hear third; other UPDATE t SET b = 1; other UPDATE t SET b = 2; other INSERT INTO t (id, u) VALUES ('l', 'x'); hear other`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			me, other := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT, b INTEGER, u TEXT UNIQUE)`, `INSERT INTO t (id) VALUES ('k')`)
			third := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(me.Status()).DB, Offline: true}))
			defer third.Close()
			must(me.Grant(ctx, tidewatch.Grant{Key: third.Key(), Role: "member", Scope: "*"}))
			for _, db := range []*tidewatch.DB{third, other} {
				Carry(t, me, db)
				must(0, db.Ready(ctx))
			}
			devices := map[string]*tidewatch.DB{"me": me, "mine": me, "other": other, "third": third, "winner": third}
			ops, streams := map[string]*tidewatch.ID{}, map[int64]*openStream{}
			for step := range strings.SplitSeq(story, "; ") {
				if now := must(me.Status()).Position; streams[now] == nil {
					streams[now] = newOpenStream(t, me)
				}
				switch verb, rest, _ := strings.Cut(step, " "); verb {
				case "hear":
					Carry(t, devices[rest], me)
				case "tell":
					Carry(t, me, devices[rest])
				case "revoke":
					ops[verb] = must(me.Revoke(ctx, tidewatch.Revocation{Key: devices[rest].Key(), KeepNone: true})).Op
				case "withdraw":
					must(me.Do(ctx, tidewatch.Action{Withdraw: ops["revoke"]}))
				default:
					time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
					ops[verb] = must(devices[verb].Exec(ctx, rest)).Op
				}
				for _, stream := range streams {
					stream.catchUp()
				}
			}
			var want [][2]tidewatch.ID
			if ops["winner"] != nil {
				want = append(want, [2]tidewatch.ID{*ops["mine"], *ops["winner"]})
			}
			ofMine := func(heard [][2]tidewatch.ID) [][2]tidewatch.ID {
				return slices.DeleteFunc(heard, func(pair [2]tidewatch.ID) bool { return pair[0] != *ops["mine"] })
			}
			for after, stream := range streams {
				if heard := ofMine(stream.heard); !slices.Equal(heard, want) {
					t.Errorf("a stream opened at %d told of %v, want %v", after, heard, want)
				}
				if heard := ofMine(overwrites(t, me, after)); !slices.Equal(heard, want) {
					t.Errorf("a replay from %d told of %v, want %v", after, heard, want)
				}
			}
		})
	}
}

// aRevivedDelete has a delete cancelled, the row updated by me, and the delete revived. Other operations come between
// the last two steps and after them. It returns me, the overwrite, and the position of the revival.
func aRevivedDelete(t *testing.T, onceCancelled func(me *tidewatch.DB)) (me *tidewatch.DB, want [2]tidewatch.ID, revival int64) {
	ctx := t.Context()
	me, other := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k')`)
	revokeAStranger := func() {
		device := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(me.Status()).DB, Offline: true}))
		defer device.Close()
		stranger := device.Key()
		must(me.Grant(ctx, tidewatch.Grant{Key: stranger, Role: "member", Scope: "*"}))
		must(me.Revoke(ctx, tidewatch.Revocation{Key: stranger, KeepAll: true}))
	}
	winner := must(other.Exec(ctx, `DELETE FROM t`)).Op
	Carry(t, other, me)
	revocation := must(me.Revoke(ctx, tidewatch.Revocation{Key: other.Key(), KeepNone: true})).Op
	onceCancelled(me)
	mine := must(me.Exec(ctx, `UPDATE t SET a = 'x'`)).Op
	revokeAStranger()
	must(me.Do(ctx, tidewatch.Action{Withdraw: revocation}))
	revival = must(me.Status()).Position
	revokeAStranger()
	must(me.Exec(ctx, `INSERT INTO t (id) VALUES ('l')`))
	return me, [2]tidewatch.ID{*mine, *winner}, revival
}

// Were it told any later, a reader who broke off in between would never hear of it.
func TestAReplayTellsOfAnOverwriteByWhereItsWinnerWasRevived(t *testing.T) {
	me, want, revival := aRevivedDelete(t, func(*tidewatch.DB) {})
	end := must(me.Status()).Position
	for after := range end {
		var told []int64
		for batch, err := range me.Changes(t.Context(), after) {
			for _, c := range must(batch, err) {
				if c.Overwritten && want == [2]tidewatch.ID{c.Op, c.By} {
					told = append(told, c.Position)
				}
			}
			if len(batch) > 0 && batch[len(batch)-1].Position == end {
				break
			}
		}
		if after >= revival && len(told) > 0 || after < revival && (len(told) != 1 || told[0] > revival) {
			t.Errorf("a replay from %d told of it at %v, and the winner was revived at %d", after, told, revival)
		}
	}
}

func TestASlowReaderHearsOfAnOverwriteByARevivedWrite(t *testing.T) {
	var stream *openStream
	_, want, _ := aRevivedDelete(t, func(me *tidewatch.DB) { stream = newOpenStream(t, me) })
	stream.catchUp()
	if !slices.Equal(stream.heard, [][2]tidewatch.ID{want}) {
		t.Errorf("heard of %v, want %v", stream.heard, want)
	}
}

// One delete is of an earlier row, and the other beats an update. Both come late.
func TestAReplayTellsOfAnOverwriteInADroppedTable(t *testing.T) {
	ctx := t.Context()
	me, other := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k'), ('l')`)
	must(other.Exec(ctx, `DELETE FROM t WHERE id = 'k'`))
	winner := must(other.Exec(ctx, `DELETE FROM t WHERE id = 'l'`)).Op
	time.Sleep(5 * time.Millisecond) // so that the clocks tell the writes apart
	must(me.Exec(ctx, `DELETE FROM t WHERE id = 'k'`))
	must(me.Exec(ctx, `INSERT INTO t (id) VALUES ('k')`))
	must(me.Exec(ctx, `UPDATE t SET a = 'x' WHERE id = 'k'`))
	mine := must(me.Exec(ctx, `UPDATE t SET a = 'x' WHERE id = 'l'`)).Op
	Carry(t, other, me)
	want := [][2]tidewatch.ID{{*mine, *winner}}
	if heard := overwrites(t, me, 0); !slices.Equal(heard, want) {
		t.Fatalf("before the drop: heard of %v, want %v", heard, want)
	}
	must(me.Exec(ctx, `DROP TABLE t`))
	if heard := overwrites(t, me, 0); !slices.Equal(heard, want) {
		t.Errorf("after the drop: heard of %v, want %v", heard, want)
	}
}

func TestADropChangesNoReplayOfOverwrites(t *testing.T) {
	const schema = `CREATE TABLE halls (id TEXT PRIMARY KEY); CREATE POLICY ours ON halls USING (has_role('member'));
		CREATE TABLE t (id TEXT PRIMARY KEY, hall TEXT REFERENCES halls ON DELETE CASCADE, note TEXT, tag TEXT UNIQUE, n COUNTER)`
	for _, test := range []struct{ mine, theirs, drop string }{
		{`UPDATE t SET note = 'mine'`, `UPDATE t SET note = 'theirs'`, `ALTER TABLE t DROP COLUMN note`},
		{`UPDATE t SET note = 'mine'`, `DELETE FROM t`, `ALTER TABLE t DROP COLUMN note`},
		{`UPDATE t SET n = n + 1`, `UPDATE t SET n = recount(7)`, `ALTER TABLE t DROP COLUMN n`},
		{`UPDATE t SET note = 'mine'`, `UPDATE t SET note = 'theirs'`, `DROP TABLE t`},
		{`UPDATE t SET tag = 'x'`, `INSERT INTO t (id, tag) VALUES ('cots', 'x')`, `DROP TABLE t`},
		{`UPDATE t SET note = 'mine'`, `DELETE FROM halls; INSERT INTO t (id) VALUES ('water')`, `DROP TABLE t`},
	} {
		t.Run(test.theirs+", "+test.drop, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, schema, "INSERT INTO halls VALUES ('gym')\nINSERT INTO t (id, hall) VALUES ('water', 'gym')")
			p.write(p.founder, test.mine)
			p.write(p.member, `INSERT INTO halls VALUES ('annex')`, test.theirs) // The deeper write takes a UNIQUE value.
			Carry(t, p.member, p.founder)
			before := overwrites(t, p.founder, 0)
			p.write(p.founder, test.drop)
			if after := overwrites(t, p.founder, 0); len(before) == 0 || !slices.Equal(after, before) {
				t.Errorf("a replay told of %v before the drop, and tells of %v after it", before, after)
			}
		})
	}
}

// A second delete ends the row before the first is revived. An open stream tells of each in turn, and a replay of the first alone.
func TestAReplayNamesTheWinnerUnderThePresentVerdicts(t *testing.T) {
	ctx := t.Context()
	me, other := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k')`)
	third := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(me.Status()).DB, Offline: true}))
	defer third.Close()
	must(me.Grant(ctx, tidewatch.Grant{Key: third.Key(), Role: "member", Scope: "*"}))
	Carry(t, me, third)
	must(0, third.Ready(ctx))
	stream := newOpenStream(t, me)
	winner := must(other.Exec(ctx, `DELETE FROM t`)).Op
	Carry(t, other, me)
	revocation := must(me.Revoke(ctx, tidewatch.Revocation{Key: other.Key(), KeepNone: true})).Op
	mine := must(me.Exec(ctx, `UPDATE t SET a = 'x'`)).Op
	interim := must(third.Exec(ctx, `DELETE FROM t`)).Op
	Carry(t, third, me)
	stream.catchUp()
	must(me.Do(ctx, tidewatch.Action{Withdraw: revocation}))
	stream.catchUp()
	if want := [][2]tidewatch.ID{{*mine, *interim}, {*mine, *winner}}; !slices.Equal(stream.heard, want) {
		t.Errorf("the open stream told of %v, want %v", stream.heard, want)
	}
	want := [][2]tidewatch.ID{{*mine, *winner}}
	for after := range must(me.Status()).Position {
		if heard := overwrites(t, me, after); !slices.Equal(heard, want) {
			t.Errorf("a replay from %d told of %v, want %v", after, heard, want)
		}
	}
}

// The member has not heard of the new columns.
func TestAWriterHearsThatAnOlderSchemasInsertHasResetANewColumn(t *testing.T) {
	const replace = `REPLACE INTO t VALUES (1, 'Ann')`
	for name, c := range map[string]struct {
		mine, theirs  string
		isOverwritten bool
	}{
		"a REPLACE":   {`UPDATE t SET medicine = 'insulin'`, replace, true},
		"an insert":   {`INSERT INTO t (id, guest, medicine) VALUES (2, 'Cy', 'insulin')`, `INSERT INTO t VALUES (2, 'Cy')`, false},
		"the default": {`INSERT INTO t (id, guest) VALUES (2, 'Cy')`, `INSERT INTO t VALUES (2, 'Cy')`, false},
		"a counter":   {`UPDATE t SET doses = doses + 1`, replace, false},
		"an update":   {`UPDATE t SET medicine = 'insulin'`, `UPDATE t SET guest = 'Bob'`, false},
	} {
		t.Run(name, func(t *testing.T) {
			founder, member := TwoFounded(t, `CREATE TABLE t (id INT PRIMARY KEY, guest TEXT)`, `INSERT INTO t VALUES (1, 'Ann')`)
			Play(t, founder, `ALTER TABLE t ADD COLUMN medicine TEXT DEFAULT 'none'
				ALTER TABLE t ADD COLUMN doses COUNTER`)
			stream := newOpenStream(t, founder)
			mine := *must(founder.Exec(t.Context(), c.mine)).Op
			time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
			theirs := *must(member.Exec(t.Context(), c.theirs)).Op
			Carry(t, member, founder)
			stream.catchUp()
			for _, heard := range [][][2]tidewatch.ID{stream.heard, overwrites(t, founder, 0)} {
				if slices.Contains(heard, [2]tidewatch.ID{mine, theirs}) != c.isOverwritten {
					t.Errorf("the writer was told of %v", heard)
				}
			}
		})
	}
}

// The reader takes nothing from before the revocation until after its withdrawal.
func TestASlowReaderHearsOfAnOverwriteByAWriteThatItNeverSawCancelled(t *testing.T) {
	ctx := t.Context()
	me, other := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k')`)
	stream := newOpenStream(t, me)
	winner := must(other.Exec(ctx, `DELETE FROM t`)).Op
	Carry(t, other, me)
	revocation := must(me.Revoke(ctx, tidewatch.Revocation{Key: other.Key(), KeepNone: true})).Op
	mine := must(me.Exec(ctx, `UPDATE t SET a = 'x'`)).Op
	must(me.Do(ctx, tidewatch.Action{Withdraw: revocation}))
	stream.catchUp()
	if want := [][2]tidewatch.ID{{*mine, *winner}}; !slices.Equal(stream.heard, want) {
		t.Errorf("heard of %v, want %v as in a replay, which tells of %v", stream.heard, want, overwrites(t, me, 0))
	}
}

// The restored folder gets both writes in the hub's order, which has the winner first.
func TestARestoredDeviceHearsOfAnOverwriteWhoseWinnerItFetchedFirst(t *testing.T) {
	hub, device, restore := ADeviceWithABackup(t)
	mine := must(device.Exec(t.Context(), `UPDATE t SET a = 'mine'`)).Op
	time.Sleep(5 * time.Millisecond) // so that the clocks tell the writes apart
	winner := must(hub.Exec(t.Context(), `UPDATE t SET a = 'theirs'`)).Op
	Carry(t, device, hub)
	want := [][2]tidewatch.ID{{*mine, *winner}}
	if heard := overwrites(t, restore(), 0); !slices.Equal(heard, want) {
		t.Errorf("heard of %v, want %v", heard, want)
	}
}

// A hub and a device enter, change and delete rows, and trade at random. The device then gets its writes back in the hub's order.
func TestARestoredDeviceHearsOnlyOfConcurrentWrites(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	hub, device, restore := ADeviceWithABackup(t)
	random := rand.New(rand.NewPCG(5, 6))
	statements := []string{`INSERT OR IGNORE INTO t VALUES (?2, ?1)`, `UPDATE t SET a = ? WHERE id = ?`, `UPDATE t SET a = ? WHERE id = ?`, `DELETE FROM t WHERE ? AND id = ?`}
	pair := []*tidewatch.DB{hub, device}
	for i := range 600 {
		from := random.IntN(2)
		must(pair[from].Exec(ctx, statements[random.IntN(len(statements))], i+1, random.IntN(60)))
		if random.IntN(80) == 0 {
			Carry(t, pair[from], pair[1-from])
		}
	}
	Carry(t, device, hub)
	restored := restore()
	pastOf, heard := pastsIn(t, restored), overwrites(t, restored, 0)
	for _, o := range heard {
		if pastOf(o[0])[o[1]] || pastOf(o[1])[o[0]] {
			t.Errorf("%s is said to overwrite %s, though one had seen the other", o[1].Short(), o[0].Short())
		}
	}
	if len(heard) == 0 {
		t.Error("heard of no overwrite")
	}
}

// The first delete beats the update once it is revived, so the second has nothing left to beat.
func TestAStreamThatResumesAfterARevivalNamesNoSecondWinner(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	me, first := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k')`)
	second := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(me.Status()).DB, Offline: true}))
	defer second.Close()
	must(me.Grant(ctx, tidewatch.Grant{Key: second.Key(), Role: "member", Scope: "*"}))
	Carry(t, me, second)
	must(0, second.Ready(ctx))
	must(first.Exec(ctx, `DELETE FROM t`))
	must(second.Exec(ctx, `DELETE FROM t`))
	Carry(t, first, me)
	revocation := must(me.Revoke(ctx, tidewatch.Revocation{Key: first.Key(), KeepNone: true})).Op
	must(me.Exec(ctx, `UPDATE t SET a = 'x'`))
	must(me.Do(ctx, tidewatch.Action{Withdraw: revocation}))
	seen := must(me.Status()).Position
	Carry(t, second, me)
	if all, resumed := overwrites(t, me, 0), overwrites(t, me, seen); len(all) != 1 || len(resumed) != 0 {
		t.Errorf("a replay tells of %v, and the resumed stream then of %v", all, resumed)
	}
}

// The restored device fetches the winner, its own write in the north, and then one in the south.
func TestAStreamThatResumesBetweenTwoFetchedGroupsMissesNoOverwrite(t *testing.T) {
	c := NewCounty(t)
	ctx := t.Context()
	device, dir := c.Enrol("lead", "*")
	must(0, device.Close())
	copied := t.TempDir() + "/copy"
	must(0, CopyUnnoticed(copied, dir))
	offline := tidewatch.Options{Offline: true, AcceptOldDisk: true}
	device, restored := c.Open(dir, offline), c.Open(copied, offline)
	mine := *must(device.Exec(ctx, `UPDATE tasks SET title = 'mine' WHERE org = 'north'`)).Op
	time.Sleep(5 * time.Millisecond) // so that the clocks tell the writes apart
	must(c.Hub.Exec(ctx, `UPDATE tasks SET title = 'theirs' WHERE org = 'north'`))
	Carry(t, c.Hub, restored)
	Carry(t, device, restored)
	fetched := must(restored.Status()).Position
	must(AddTask(t, device, "south", "later"))
	Carry(t, device, restored)
	for batch, err := range restored.Changes(ctx, 0) {
		must(0, err)
		for _, change := range batch {
			if change.Position > fetched {
				t.Fatal("the stream has left the north's write behind, and has not told of its overwrite")
			} else if change.Overwritten && change.Op == mine {
				return
			}
		}
	}
}
