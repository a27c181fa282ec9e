package story

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/replica"
)

const (
	// eraseUnderLoad is longer than a client takes to write the row of a value, whatever the fault.
	eraseUnderLoad = 20 * time.Second
	roundsOfFaults = 3
)

// An exchange is a call about a value, and its answer.
type exchange struct {
	Device, Call, Handle string
	Sent, Answered       time.Time
	Status               int  // or 0 if no answer came
	Wrong                bool // whether a read gave other bytes than were stored
}

// A shot is a value that a photographer has stored, and the id of its row.
type shot struct {
	value
	id, author string
	saved      time.Time
	deleted    time.Time // when the row's delete was first sent, if it was
}

// A darkroom holds what all the photographers have sent and got.
type darkroom struct {
	mu        sync.Mutex
	shots     []*shot
	exchanges []exchange
	// emptied has the times at which each device lost or gave up its values, or had just done so.
	emptied map[string][]time.Time
}

// A photographer stores, reads, evicts and deletes values at one device.
type photographer struct {
	client
	*darkroom
	device *device
	scope  string
	random *rand.Rand
	// turn is held for each step, so whoever takes it has the device to itself.
	turn sync.Mutex
}

func (p *photographer) record(call string, v *value, request any) (status int) {
	ctx, cancel := context.WithTimeout(p.device.ctx, 2*time.Second)
	defer cancel()
	e := exchange{Device: p.device.name, Call: call, Sent: time.Now()}
	answer, err := p.api.Load().Fetch(ctx, call, request)
	if err == nil && v.handle == "" {
		v.handle = decode(answer).text("handle")
	}
	e.Handle, e.Answered, e.Status = v.handle, time.Now(), replica.StatusOf(err)
	e.Wrong = err == nil && call == v.get() && !bytes.Equal(answer, v.contents())
	p.mu.Lock()
	defer p.mu.Unlock()
	p.exchanges = append(p.exchanges, e)
	return e.Status
}

func (p *photographer) save(id, sql string) {
	request := transaction(sql)
	request["request_id"] = id
	for {
		_, err := p.api.Load().Fetch(p.device.ctx, execute, request)
		if err == nil {
			return
		}
		require(mayPass(replica.StatusOf(err)) && p.device.ctx.Err() == nil, "%s: %s: %v", p.device.name, sql, err)
		time.Sleep(20 * time.Millisecond)
	}
}

// mayPass reports whether a fault explains a status. A new process may have the old one's port, and another token.
func mayPass(status int) bool {
	return slices.Contains([]int{0, http.StatusUnauthorized, http.StatusServiceUnavailable, http.StatusInsufficientStorage}, status)
}

func (p *photographer) step() {
	p.turn.Lock()
	defer p.turn.Unlock()
	s := &shot{value: newValue(p.group, 60<<p.random.IntN(14)+p.random.IntN(60)), author: p.device.name}
	if p.record("POST /v1/values?group="+p.group, &s.value, s.contents()) != http.StatusOK {
		return
	}
	s.id, s.saved = fmt.Sprint(p.device.name, p.answered.Load()), time.Now()
	p.save(s.id, s.insert(s.id))
	p.mu.Lock()
	p.shots = append(p.shots, s)
	other := p.shots[p.random.IntN(len(p.shots))]
	deletes := other.author == s.author && other.deleted.IsZero()
	if deletes {
		other.deleted = time.Now()
	}
	p.mu.Unlock()
	p.record(other.get(), &other.value, nil)
	p.record(other.evict(), &other.value, nil)
	if deletes {
		p.save("delete "+other.id, deleteEvacuee(other.id))
	}
	p.answered.Add(1)
}

// loseValues has the device hand over what only it has, and then lose its disk or leave a group.
func (p *photographer) loseValues(lose func()) {
	p.turn.Lock()
	defer p.turn.Unlock()
	request := object{}
	p.device.eventually(func() {
		answer := p.device.call("POST /v1/sync", request)
		request["since"] = answer["since"]
		require(answer.text("done") == "true", "%s does not finish a sync: %v, with %s", p.device.name, answer, p.device.status().text("values"))
	})
	p.emptied[p.device.name] = append(p.emptied[p.device.name], time.Now())
	lose()
}

// valuesUnderLoad has photographers at five devices, which fail in turn while liars are linked to two of them. It then judges the record.
func valuesUnderLoad(s *stage) {
	erase := []string{"--erase-after", eraseUnderLoad.String()}
	hub, mirror, phone := s.foundEvacuees(erase...), s.device("mirror"), s.device("phone")
	canFill := mirror.moveToOwnDisk()
	mirror.encrypt()
	phone.encrypt()
	hub.grant(mirror, "member", "*")
	hub.grant(phone, "member", "north")
	mirror.start(append(erase, "--peer", hub.Listen)...)
	phone.start(append(erase, "--value-cache", "1", "--peer", hub.Listen)...)
	laptop, southerner := hub.enrolWith("laptop", "north", erase...), hub.enrolWith("southerner", "south", erase...)

	room := &darkroom{emptied: map[string][]time.Time{}}
	at := map[*device]*photographer{}
	var clients []*client
	devices := []*device{hub, mirror, phone, laptop, southerner}
	for n, d := range devices {
		p := &photographer{darkroom: room, device: d, random: rand.New(rand.NewPCG(s.Seed, uint64(n)))}
		p.name, p.group, p.scope = d.name, []string{"north", "south", "north", "north", "south"}[n], []string{"*", "*", "north", "north", "south"}[n]
		p.api.Store(d.API)
		p.done.Go(func() {
			for p.err == nil && !p.stopping.Load() && s.ctx.Err() == nil {
				p.err = attempt(p.step)
				time.Sleep(100 * time.Millisecond)
			}
		})
		at[d], clients = p, append(clients, &p.client)
	}
	traders := map[*device]*liar.Trader{hub: hub.lieAs("north"), phone: phone.lieAs("north")}
	defer func() {
		for _, trader := range traders {
			trader.Close()
		}
	}()
	restart := func(d *device, flags ...string) {
		d.kill()
		for _, peer := range devices {
			if peer != d && (peer == hub || d == hub || peer == mirror || d == mirror) {
				flags = append(flags, "--peer", peer.Listen)
			}
		}
		d.restart(append(flags, erase...)...)
		at[d].api.Store(d.API)
		if trader := traders[d]; trader != nil {
			trader.Close()
			traders[d] = d.lieAs("north")
		}
	}
	s.goOn(clients...)
	laptop.kill()
	restoreLaptop := laptop.backUp()
	restart(laptop)
	faults := []func(){
		func() { restart(hub) },
		func() { restart(mirror) },
		func() { restart(phone) },
		func() { at[laptop].loseValues(func() { restoreLaptop(); restart(laptop) }) },
		func() { at[southerner].loseValues(func() { southerner.wipe(); restart(southerner) }) },
		func() {
			at[mirror].loseValues(func() {
				restart(mirror, "--follow", "south")
				s.eventually(func() { mirror.call("DELETE /v1/groups/north", nil) })
				time.Sleep(time.Second)
				restart(mirror)
			})
		},
		func() {
			if canFill {
				defer mirror.fillDisk(50_000)()
				time.Sleep(2 * time.Second)
			}
		},
	}
	random := rand.New(rand.NewPCG(s.Seed, 99))
	for range roundsOfFaults {
		for _, n := range random.Perm(len(faults)) {
			faults[n]()
			s.goOn(clients...)
			room.mu.Lock()
			latest := room.shots[len(room.shots)-1].value
			room.mu.Unlock()
			mirror.lacks(latest)
			phone.lacks(latest)
		}
	}
	for _, c := range clients {
		c.stop()
	}
	s.keepRecord("values.json", room.exchanges)
	for _, p := range at {
		p.judge()
	}
	time.Sleep(eraseUnderLoad)
	for _, d := range devices {
		at[d].judgeTheEnd(d != phone)
	}
}

func (p *photographer) mayRead(s *shot) bool { return p.scope == "*" || p.scope == s.group }

// judge holds each answer that the photographer got to the promises.
func (p *photographer) judge() {
	shots := map[string]*shot{}
	for _, s := range p.shots {
		shots[s.handle] = s
	}
	for _, e := range p.exchanges {
		s := shots[e.Handle]
		if e.Device != p.device.name {
			continue
		}
		if s == nil {
			require(mayPass(e.Status), "a value is not stored: %+v", e)
			continue
		}
		require(!e.Wrong && e.Status != http.StatusInternalServerError, "a wrong answer: %+v", e)
		require(p.mayRead(s) || e.Call != s.get() || e.Status != http.StatusOK, "a value of another group is read: %+v", e)
		mayBeErased := !s.deleted.IsZero() && e.Answered.Sub(s.deleted) >= eraseUnderLoad
		mayBeLost := slices.ContainsFunc(p.emptied[e.Device], func(t time.Time) bool { return t.After(s.saved) && t.Before(e.Answered) })
		if s.author == e.Device && !mayBeErased && !mayBeLost {
			require(e.Status != http.StatusNotFound, "an author has lost its value: %+v", e)
			require(e.Call != s.evict() || e.Status != http.StatusOK, "an author evicts its value: %+v", e)
		}
	}
}

// judgeTheEnd requires the device to give each value that a row names, if it may read the row, and to have no other.
func (p *photographer) judgeTheEnd(fetchesAll bool) {
	var named, gone []value
	for _, s := range p.shots {
		if s.deleted.IsZero() && p.mayRead(s) {
			named = append(named, s.value)
		} else {
			gone = append(gone, s.value)
		}
	}
	require(len(named) > 0 && len(gone) > 0, "%s has nothing to be judged by", p.device.name)
	if fetchesAll {
		p.device.holds(named...)
	}
	p.device.reads(named...)
	p.device.erases(gone...)
	p.device.verify()
}
