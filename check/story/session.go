package story

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/replica"
)

// In these stories clients carry session tokens, while disks go back in time.
var sessionStories = []Story{
	{"under load: no session misses its write, through snapshots, restores and kills", []int{7, 15, 16, 190, 193}, sessionsUnderLoad},
	{"an altered token stops nobody, and a drop is no restore", []int{126, 133, 193}, harmlessTokens},
}

const (
	sessionHeader = "Tidewatch-Session"
	diaries       = `
CREATE ROLE member GRANTED BY founder;
CREATE TABLE pages (org TEXT, writer TEXT, n INTEGER, PRIMARY KEY (org, writer, n)) PARTITION BY (org);
CREATE POLICY ours ON pages USING (has_role('member', org));`
)

// A session sends back the latest token that it has got. One call at a time may use it.
type session struct{ token string }

func (s *session) RoundTrip(request *http.Request) (*http.Response, error) {
	if s.token != "" {
		request.Header.Set(sessionHeader, s.token)
	}
	answer, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && answer.Header.Get(sessionHeader) != "" {
		s.token = answer.Header.Get(sessionHeader)
	}
	return answer, err
}

func (s *session) fetch(ctx context.Context, api *replica.API, call string, request any) ([]byte, error) {
	return (&replica.API{Addr: api.Addr, Token: api.Token, Transport: s}).Fetch(ctx, call, request)
}

func writePage(writer string, n int) object {
	group := []string{"north", "south"}[n%2]
	return transaction(fmt.Sprintf("INSERT INTO pages VALUES ('%s', '%s', %d)", group, writer, n))
}

func readPages(writer string) object {
	return object{"sql": "SELECT json_group_array(n) FROM pages WHERE writer = '" + writer + "'"}
}

// pagesIn decodes the answer to readPages.
func pagesIn(answer []byte) (pages []int) {
	var result struct{ Rows [1][1]string }
	must(json.Unmarshal(answer, &result))
	must(json.Unmarshal([]byte(result.Rows[0][0]), &pages))
	return pages
}

// A visit is one call of a diarist's, and its answer.
type visit struct {
	Device   string
	Answered time.Time
	Wrote    int    // the page that the call was to write, or 0 for a read
	Read     []int  // the pages that a read gave
	Status   int    // or 0 if no answer came
	Error    string // the body of a refusal
}

func (v visit) isToldOfLoss() bool { return strings.Contains(v.Error, `"lost_write"`) }

// A diarist writes numbered pages in two groups by turns, and reads them all back. Each call goes to any one of its devices.
type diarist struct {
	client
	session
	devices []*device
	visits  []visit
}

// A household has the API of each device's present process.
type household struct {
	*stage
	apis sync.Map
	// isGivenUp is set once an owner has accepted a loss.
	isGivenUp atomic.Pointer[time.Time]
}

func (h *household) startDiarist(name string, devices ...*device) *diarist {
	d := &diarist{devices: devices}
	d.name = name
	random := rand.New(rand.NewPCG(h.Seed, uint64(len(name))))
	d.done.Go(func() {
		for n := 1; d.err == nil && !d.stopping.Load() && h.ctx.Err() == nil; n++ {
			d.err = attempt(func() {
				h.visit(d, devices[random.IntN(len(devices))], n)
				h.visit(d, devices[random.IntN(len(devices))], 0)
			})
			time.Sleep(50 * time.Millisecond)
		}
	})
	return d
}

// visit writes a page at a device, or reads all the pages if that is 0.
func (h *household) visit(d *diarist, at *device, page int) {
	ctx, cancel := context.WithTimeout(h.ctx, 12*time.Second)
	defer cancel()
	call, request := execute, writePage(d.name, page)
	if page == 0 {
		call, request = query, readPages(d.name)
	}
	api, _ := h.apis.Load(at)
	answer, err := d.fetch(ctx, api.(*replica.API), call, request)
	v := visit{Device: at.name, Answered: time.Now(), Wrote: page, Status: replica.StatusOf(err)}
	switch {
	case err != nil:
		v.Error = err.Error()
	case page == 0:
		v.Read = pagesIn(answer)
		d.answered.Add(1)
	}
	d.visits = append(d.visits, v)
}

// judge requires each read to have every page that was saved since the diarist was last told of a loss. It returns the pages that are owed in the end.
func (h *household) judge(d *diarist) (owed []int) {
	var refused []int
	for _, v := range d.visits {
		switch {
		case v.isToldOfLoss():
			since := h.isGivenUp.Load()
			isAccepted := since != nil && v.Answered.After(*since)
			require(isAccepted || len(d.devices) > 1, "%s is told of a loss that no owner has accepted: %+v", d.name, v)
			owed, refused = nil, append(refused, v.Wrote)
		case v.Status != http.StatusOK:
			require(mayPass(v.Status), "%s gets %+v", d.name, v)
		case v.Wrote != 0:
			owed = append(owed, v.Wrote)
		default:
			for _, page := range owed {
				require(slices.Contains(v.Read, page), "%s reads at %s without its page %d, and is told nothing", d.name, v.Device, page)
			}
			for _, page := range refused {
				require(!slices.Contains(v.Read, page), "the page %d of %s was refused as lost_write, and is saved", page, d.name)
			}
		}
	}
	return owed
}

func (h *household) keep(diarists []*diarist) {
	record := map[string][]visit{}
	for _, d := range diarists {
		record[d.name] = d.visits
	}
	h.keepRecord("sessions.json", record)
}

// sessionsUnderLoad has two diarists stay at a phone and one wander, while the phone's disk goes back twice with no peer in reach.
func sessionsUnderLoad(s *stage) {
	hub, phone := s.found(diaries), s.device("phone")
	phone.moveToImage()
	for _, group := range []string{"north", "south"} {
		hub.grant(s.device(group), "member", group)
	}
	hub.grant(phone, "member", "*")
	phone.start("--peer", hub.Listen)
	laptop := hub.enrol("laptop", "member", "*")
	laptop.link(hub)

	h, all := &household{stage: s}, []*device{hub, phone, laptop}
	for _, d := range all {
		h.apis.Store(d, d.API)
	}
	// Only the hub has links. Whoever starts dials, since each run has a new port.
	launch := func(d *device, peers ...*device) {
		d.kill()
		var flags []string
		for _, peer := range peers {
			flags = append(flags, "--peer", peer.Listen)
		}
		d.launch(flags...)
		h.apis.Store(d, d.API)
	}
	diarists := []*diarist{h.startDiarist("Ann", phone), h.startDiarist("Bert", phone), h.startDiarist("Wanderer", all...)}
	clients := []*client{&diarists[0].client, &diarists[1].client, &diarists[2].client}
	staying := clients[:2]
	faults := []func(){
		func() { launch(hub, phone, laptop) },
		func() { launch(phone, hub) },
		func() {
			must(hub.SignalByName("STOP"))
			s.goOn(staying...)
			must(hub.SignalByName("CONT"))
		},
		func() { // The hub has the writes that the snapshot lacks, and is away for longer than a start waits.
			phone.kill()
			rollBack := phone.snapshot()
			launch(phone, hub)
			s.goOn(clients...)
			must(hub.SignalByName("STOP"))
			rollBack()
			launch(phone)
			time.Sleep(giveUp + 2*time.Second)
			must(hub.SignalByName("CONT"))
			launch(hub, phone, laptop)
			h.acceptLoss(phone)
		},
		func() { // Nobody has those writes.
			hub.kill()
			phone.kill()
			rollBack := phone.snapshot()
			launch(phone)
			s.goOn(staying...)
			rollBack()
			launch(phone)
			time.Sleep(giveUp + 2*time.Second)
			launch(hub, phone, laptop)
			h.acceptLoss(phone)
		},
		func() {
			laptop.wipe()
			launch(laptop, hub)
			h.acceptLoss(laptop)
		},
	}
	s.goOn(clients...)
	for _, n := range rand.New(rand.NewPCG(s.Seed, 0)).Perm(len(faults)) {
		faults[n]()
		s.goOn(clients...)
	}
	for _, c := range clients {
		c.stop()
	}
	h.keep(diarists)
	for _, d := range diarists {
		owed := h.judge(d)
		require(len(owed) > 0, "%s has nothing to be judged by", d.name)
		for _, at := range all {
			s.eventually(func() {
				pages := pagesIn(at.fetch(query, readPages(d.name)))
				require(!slices.ContainsFunc(owed, func(n int) bool { return !slices.Contains(pages, n) }), "%s lacks some of %v of %s", at.name, owed, d.name)
			})
		}
	}
}

// acceptLoss gives a restored device time to fetch what its peers have. If it then still waits, its owner has it go on without the rest.
func (h *household) acceptLoss(d *device) {
	time.Sleep(giveUp)
	h.eventually(func() {
		if d.status().text("ready") != "true" {
			h.isGivenUp.CompareAndSwap(nil, new(time.Now()))
			d.run("status", "--accept-old-disk")
		}
		time.Sleep(time.Second)
		d.expect("SELECT 1", "[[1]]")
	})
}

func harmlessTokens(s *stage) {
	hub := s.found(diaries)
	for _, group := range []string{"north", "south"} {
		hub.grant(s.device(group), "member", group)
	}
	laptop := hub.enrol("laptop", "member", "*")
	laptop.link(hub)
	var ann session
	for n := range 2 {
		_, err := ann.fetch(s.ctx, laptop.API, execute, writePage("Ann", n))
		must(err)
	}
	laptop.awaitStatus("unacknowledged", "0")
	require(ann.token != "", "a write's answer has no token")

	readOnly := &replica.API{Addr: laptop.API.Addr, Token: strings.TrimSpace(laptop.run("token", "--read-only"))}
	for at := range len(ann.token) {
		other := "1"
		if ann.token[at] == '1' {
			other = "9"
		}
		forger := session{ann.token[:at] + other + ann.token[at+1:]}
		_, err := forger.fetch(s.ctx, readOnly, query, readPages("Ann"))
		status := replica.StatusOf(err)
		require(status == http.StatusBadRequest || status == http.StatusOK, "a token that is altered at byte %d gives %v", at, err)
	}
	laptop.expect("SELECT count(*) FROM pages", "[[2]]")

	laptop.restart("--follow", "south", "--peer", hub.Listen)
	s.eventually(func() { laptop.call("DELETE /v1/groups/north", nil) })
	hub.kill()
	s.eventually(func() {
		answer, err := ann.fetch(s.ctx, laptop.API, query, readPages("Ann"))
		must(err)
		require(slices.Equal(pagesIn(answer), []int{1}), "after the drop, the session reads %s", answer)
	})
}
