package story

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/replica"
)

// counters is a schema in which a task has one holder, and stock is never overdrawn.
const counters = `
CREATE ROLE lead GRANTED BY founder;
CREATE ROLE decider GRANTED BY lead ALLOWANCE 512 MB;
CREATE ROLE volunteer GRANTED BY lead ALLOWANCE 64 MB;
CREATE TABLE holders (org TEXT, task INTEGER, call TEXT NOT NULL, PRIMARY KEY (org, task)) PARTITION BY (org) DECIDED BY decider;
CREATE TABLE stock (org TEXT PRIMARY KEY, free INTEGER NOT NULL) PARTITION BY (org) DECIDED BY decider;
CREATE PROCEDURE claim (n INTEGER) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'taken') FROM holders WHERE org = :org AND task = :n;
  INSERT INTO holders VALUES (:org, :n, :call);
UNDO
  DELETE FROM holders WHERE org = :org AND task = :n;
END;
CREATE PROCEDURE deliver (n INTEGER) FOR volunteer BEGIN
  INSERT INTO stock VALUES (:org, :n) ON CONFLICT DO UPDATE SET free = free + :n;
UNDO
  SELECT RAISE(ABORT, 'spent') FROM stock WHERE org = :org AND free < :n;
  UPDATE stock SET free = free - :n WHERE org = :org;
END;
CREATE PROCEDURE take (n INTEGER) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'too few') WHERE NOT EXISTS (SELECT 1 FROM stock WHERE org = :org AND free >= :n);
  UPDATE stock SET free = free - :n WHERE org = :org;
UNDO
  UPDATE stock SET free = free + :n WHERE org = :org;
END;`

// A call is one that a device has saved, and the first answer to it that anyone got.
type call struct {
	Device, Procedure string
	N                 int
	Sent, Answered    time.Time
	State, ToldBy     string
}

// A switchboard records the calls of a story, by their ids.
type switchboard struct {
	*stage
	began    time.Time
	stopping atomic.Bool
	clients  sync.WaitGroup
	answered atomic.Int64

	mu    sync.Mutex
	calls map[string]*call
	apis  map[string]*replica.API // of each device's present process
	err   error
	// stolen has the devices whose calls a revocation has cancelled, and whether that revocation still stands.
	stolen map[string]bool
	// reinstated has those of them whose revocation has ever been withdrawn.
	reinstated map[string]bool
	// An answer that was asked for before trustedFrom is not recorded, since a stolen decider may have given it.
	trustedFrom time.Time
}

func newSwitchboard(s *stage) *switchboard {
	return &switchboard{stage: s, began: time.Now(), calls: map[string]*call{}, apis: map[string]*replica.API{}, stolen: map[string]bool{}, reinstated: map[string]bool{}}
}

func (b *switchboard) setStolen(d *device, isRevoked bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stolen[d.name] = isRevoked
	if !isRevoked {
		b.reinstated[d.name] = true
	}
}

func (b *switchboard) trustFrom(t time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.trustedFrom = t
}

func (b *switchboard) api(name string) *replica.API {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.apis[name]
}

func (b *switchboard) connect(d *device) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.apis[d.name] = d.API
}

func (b *switchboard) repeat(step func()) {
	b.clients.Go(func() {
		for ; !b.stopping.Load() && b.ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
			if err := attempt(step); err != nil {
				b.mu.Lock()
				defer b.mu.Unlock()
				b.err = err
				return
			}
		}
	})
}

func (b *switchboard) failure() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.err
}

// draft picks a call. Those that are made in the same fifth of a second claim the same task, and more is taken than is delivered.
func (b *switchboard) draft(name string) (id string, request object) {
	c := &call{Device: name, Procedure: "claim", N: int(time.Since(b.began) / (200 * time.Millisecond)), Sent: time.Now()}
	if roll := rand.IntN(8); roll < 4 {
		c.Procedure, c.N = []string{"deliver", "take", "take", "take"}[roll], 1+rand.IntN(9)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	id = fmt.Sprint("call ", len(b.calls))
	b.calls[id] = c
	return id, object{"procedure": c.Procedure, "group": "north", "args": object{"n": c.N}, "id": id, "wait_ms": 500}
}

// note records an answer, which must be the same as any earlier one.
func (b *switchboard) note(id, state, toldBy string, asked time.Time) {
	if state == "pending" {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if asked.Before(b.trustedFrom) {
		return
	}
	c := b.calls[id]
	require(c != nil, "%s has an answer to %q, which nobody made", toldBy, id)
	if _, wasStolen := b.stolen[c.Device]; wasStolen && state == "undone" {
		state = "confirmed" // Only a confirmed call is undone.
	}
	// An undone call is decided again once its revocation is withdrawn, so only then can a refusal be a second answer.
	// The judge checks that answer against the turns.
	if b.reinstated[c.Device] && state == "refused" {
		return
	}
	if c.State == "" {
		c.State, c.ToldBy, c.Answered = state, toldBy, time.Now()
		b.answered.Add(1)
	}
	require(c.State == state, "an answer has changed: %s says that %q is %s, after %+v", toldBy, id, state, *c)
}

// ask makes a call, and repeats it until it has an answer.
func (b *switchboard) ask(name string) {
	id, request := b.draft(name)
	for state := "pending"; state == "pending" && b.ctx.Err() == nil; {
		asked := time.Now()
		data, err := b.api(name).Fetch(b.ctx, "POST /v1/calls", request)
		if err != nil {
			require(mayPass(replica.StatusOf(err)), "%s: the call %v: %v", name, request, err)
			time.Sleep(20 * time.Millisecond)
			continue
		}
		state = decode(data).text("state")
		b.note(id, state, name, asked)
	}
}

// look notes every answer that a device shows, if it is up, and returns how many those are.
func (b *switchboard) look(name string) int {
	asked := time.Now()
	data, err := b.api(name).Fetch(b.ctx, query, object{"sql": "SELECT id, state FROM answers WHERE state <> 'pending'"})
	if err != nil {
		require(mayPass(replica.StatusOf(err)), "%s: reading the answers: %v", name, err)
		return 0
	}
	rows, _ := decode(data)["rows"].([]any)
	for _, row := range rows {
		cells, _ := row.([]any)
		b.note(fmt.Sprint(cells[0]), fmt.Sprint(cells[1]), "the view on "+name, asked)
	}
	return len(rows)
}

// answersToShow counts the answered calls that no standing revocation has cancelled. The clients must have stopped.
func (b *switchboard) answersToShow() (count int) {
	for _, c := range b.calls {
		if c.State != "" && !b.stolen[c.Device] {
			count++
		}
	}
	return count
}
