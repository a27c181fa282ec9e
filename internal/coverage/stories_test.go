package coverage_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

type story struct {
	cast   cast
	events []event
}

var verbs = []struct {
	name   string
	weight int
}{
	{"reads", 40}, {"writes", 18}, {"follows all", 3}, // Every story has these three.
	{"restarts", 3}, {"backs up", 4}, {"is restored", 4}, {"is rolled back unawares", 3}, {"is wiped", 3},
	{"is damaged", 3}, {"is damaged with its index", 3}, {"is damaged with its floor", 1},
	{"exports", 2}, {"imports an earlier file", 3}, {"imports all of", 5}, {"imports the rest from", 6},
	{"follows only", 3}, {"drops", 4}, {"accepts", 3}, {"gives up", 1},
	{"opens the east", 4}, {"revokes", 4}, {"revokes all work of", 3}, {"withdraws", 4}, {"tightens a policy", 3},
	{"fills its disk", 4}, {"has no room for its log", 3},
}

// One story in four has just the kinds of event of one of these themes, each of which has shown a bug.
var themes = [][]string{
	{"backs up", "is restored"}, {"backs up", "is rolled back unawares"}, {}, {"is damaged with its index"}, {"is damaged"}, {"accepts", "imports all of"},
	{"revokes", "is wiped", "withdraws"}, {"opens the east", "revokes all work of"}, {"follows only", "drops"}, {"is wiped"},
	{"follows only", "drops", "tightens a policy"}, {"opens the east", "imports the rest from"},
	{"fills its disk", "restarts", "is wiped"}, {"accepts", "tightens a policy", "restarts"},
}

// draw makes a story. Each leaves out some kinds of event and some devices, so that the rest meet more often.
func draw(seed uint64) story {
	dice := rand.New(rand.NewPCG(seed, 0))
	s := story{cast: cast{1 + dice.IntN(4)/3, 1 + dice.IntN(2)}}
	var bag []string
	variety := 1 + dice.IntN(5)
	for i, verb := range verbs {
		isChosen := dice.IntN(10) < variety
		if seed%4 == 0 {
			isChosen = slices.Contains(themes[seed/4%uint64(len(themes))], verb.name)
		}
		if i < 3 || isChosen {
			bag = append(bag, slices.Repeat([]string{verb.name}, verb.weight)...)
		}
	}
	actors := append([]int{founder}, dice.Perm(devices)[:3+dice.IntN(devices-2)]...)
	favourite := []int{north, north, south, east}[dice.IntN(4)]
	actor := func() int { return actors[dice.IntN(len(actors))] }
	for _, a := range actors {
		if dice.IntN(2) == 0 {
			s.events = append(s.events, event{"reads", a, founder, 0, uncut})
		}
	}
	for range 10 + dice.IntN(70) {
		e := event{bag[dice.IntN(len(bag))], actor(), actor(), []int{root, north, south, favourite, favourite, favourite}[dice.IntN(6)], uncut}
		switch {
		case e.verb == "reads" && e.b == liar && dice.IntN(3) > 0:
			e.n = uncut + 1 + dice.IntN(1<<20)
		case e.verb == "withdraws" || e.verb == "tightens a policy":
			e.a = founder
		case dice.IntN(4) == 0 || e.verb[:3] == "is ":
			e.n = dice.IntN(4)
		}
		s.events = append(s.events, prepared(e, s.events)...)
		if slices.ContainsFunc(s.events, event.fillsDisk) && dice.IntN(4) == 0 {
			s.events = append(s.events, event{verb: "makes room", a: actor()})
		}
	}
	return s
}

func (e event) fillsDisk() bool {
	return e.verb == "fills its disk" || e.verb == "has no room for its log"
}

// prepared fits an event to those before it, or leads up to it, where it would otherwise nearly always do nothing.
func prepared(e event, earlier []event) []event {
	aimAt := func(verb string, pick func(event) int) {
		for _, was := range earlier {
			if was.verb == verb {
				e.a = pick(was)
			}
		}
	}
	switch e.verb {
	case "is restored", "is rolled back unawares":
		aimAt("backs up", func(was event) int { return was.a })
	case "follows all":
		aimAt("follows only", func(was event) int { return was.a })
	case "revokes", "revokes all work of":
		e.a = []int{founder, founder, hub, hub, founder, hub, liar}[e.a]
	case "opens the east":
		hubs := []int{founder, hub, liar}
		e.a, e.b = hubs[e.a%3], hubs[e.b%3]
		return []event{e, {"reads", e.b, e.a, 0, uncut}, {"writes", e.b, 0, max(e.partition, south) ^ 1, 0}}
	case "accepts":
		for _, was := range earlier {
			if was.n < uncut && e.b%2 == 0 {
				e.a = was.a
			}
		}
		return []event{e, {[]string{"reads", "imports all of"}[e.partition%2], e.b, e.a, 0, uncut}}
	case "withdraws":
		withdrawal := e
		aimAt("revokes", func(was event) int { return was.b })
		return []event{{"reads", e.a, founder, 0, uncut}, withdrawal, {"reads", e.b, founder, 0, uncut}, {"reads", e.a, e.b, 0, uncut}}
	case "is wiped":
		if e.n%2 == 0 {
			aimAt("revokes", func(was event) int { return was.b })
		}
	case "drops":
		return []event{{"reads", e.b, e.a, 0, uncut}, {"follows only", e.a, 0, north + south - min(e.partition, south), 0}, e}
	}
	return []event{e}
}

// run plays a story. If a wait was put down to the liar's being away, it plays the story again and revokes the liar, which must end that wait.
func run(s story) *world {
	w := runOnce(s, false)
	if w.breaks(limitReaderAway) {
		w.findings = append(w.findings, runOnce(s, true).findings...)
	}
	return w
}

func runOnce(s story, revokesLiar bool) *world {
	w := newWorld(s.cast)
	for _, e := range s.events {
		w.play(e)
	}
	w.heal(revokesLiar)
	return w
}

// heal links all honest devices, and judges whether they recover. The liar goes on lying,
// unless it could have revoked the others anyway, or holds back a write of theirs. Then it is revoked.
func (w *world) heal(revokesLiar bool) {
	for i := range w.devices {
		w.devices[i].truth.backedUp = moment{}
		w.setRoom(&w.devices[i], roomForAll)
	}
	for i := range liar {
		w.narrow(&w.devices[i], everything)
	}
	if revokesLiar || w.ranks[liar] < 2 || w.hasWithheld {
		revoked := w.add(operation{kind: revocation, author: cofounder, past: genesis, target: liar, keeps: w.by[liar]})
		for i := range liar {
			w.save(&w.devices[i], genesis|revoked)
		}
	}
	var members []*device
	var known, held set
	for i := range liar {
		if d := &w.devices[i]; !w.isRevoked(w.heldByHonest(), i) {
			members, held = append(members, d), held|d.log
		}
	}
	for p := range partitions {
		known |= w.in[p]
	}
	hasWholeFollower := func(p int) bool {
		return slices.ContainsFunc(members, func(d *device) bool {
			return !w.isRevoked(d.log, d.id) && w.follows(d).has(p) && w.rules.isWhole(w, d, p)
		})
	}
	w.gossip(members)
	for _, d := range members {
		isServed := true
		for p := range w.follows(d).all() {
			isServed = isServed && hasWholeFollower(p)
		}
		for p := range w.shared(d, members).all() {
			isFine := w.rules.mayCut(w, d, p) && w.rules.mayWrite(w, d, p)
			switch {
			case isFine || held == 0 || w.isRevoked(d.log, d.id):
			case !isServed && w.hangsOnLiar(d, members):
				w.find(limitReaderAway, d, p)
			case known&^held == 0 && (isServed || !w.hasLied && !w.hasLostItsRecord):
				w.find(neverRecovers, d, p)
			case isServed && !w.rules.answers(w, d) && w.owedAndLost(d, held) == 0: // An answer would otherwise lack what the folder has had.
				w.find(neverAnswers, d, p)
			case !w.rules.answers(w, d) && !w.hasLied && !w.hasLostItsRecord:
				w.find(limitOwner, d, p)
			}
		}
	}
	if held != 0 {
		w.giveUpWhereStuck(members)
	}
}

// owedAndLost is what a folder has had of its partitions, and no member holds, unless its owner has accepted that loss.
func (w *world) owedAndLost(d *device, held set) (lost set) {
	for p := range w.follows(d).all() {
		lost |= d.truth.once & w.in[p] &^ held &^ d.truth.excused
	}
	return lost
}

// hangsOnLiar reports whether the liar, who is away and may read everything, could have more of a device's partition than any member knows of.
// That takes a partition which no member has kept up with, on one disk, since it was filled.
func (w *world) hangsOnLiar(d *device, members []*device) bool {
	var kept scope
	for _, m := range members {
		kept |= w.follows(m) &^ (m.truth.unrooted | m.truth.unvouched | m.truth.left)
	}
	return !w.isRevoked(d.log, liar) && w.follows(d)&^kept != 0
}

// shared is the partitions that a device follows, and that some other member does too.
func (w *world) shared(d *device, members []*device) (s scope) {
	for _, other := range members {
		if other != d {
			s |= w.follows(other) & w.follows(d)
		}
	}
	return s
}

func (w *world) giveUpWhereStuck(members []*device) {
	isStuck := func(d *device) bool {
		for p := range w.follows(d).all() {
			isWhole := w.rules.mayCut(w, d, p) || !w.shared(d, members).has(p)
			if !w.isRevoked(d.log, d.id) && !(isWhole && w.rules.mayWrite(w, d, p)) {
				return true
			}
		}
		return false
	}
	// A hub's word for a loss does not also cover a group that the absent liar may have. That takes another.
	twice := slices.DeleteFunc(slices.Clone(members), func(d *device) bool { return !w.followsAll(d) || w.isRevoked(d.log, liar) })
	for _, d := range slices.Concat(members, twice) {
		if isStuck(d) {
			w.accept(d, true)
			w.restart(d, ordinary) // The way out must outlast the run that was accepted.
			w.gossip(members)
		}
	}
	for _, d := range members {
		if isStuck(d) {
			w.find(noWayOut, d, root)
		}
	}
}

func (w *world) gossip(members []*device) {
	w.devices[liar].log &= genesis
	for round, isQuiet := 0, false; !isQuiet && round < 12; round++ {
		isQuiet = true
		for _, d := range members {
			log, service := d.log, w.service(d)
			before := d.savedFloor
			if w.hasLied && (w.ranks[liar] == 2 || w.isRevoked(d.log, liar)) {
				w.lie(d, uint64(round))
			}
			for source := range liar {
				if source != d.id {
					w.link(d, &w.devices[source], uncut)
				}
			}
			isQuiet = isQuiet && log == d.log && service == w.service(d) && bytes.Equal(before, d.savedFloor)
		}
	}
}

func (w *world) breaks(promise string) bool {
	return slices.ContainsFunc(w.findings, func(f finding) bool { return f.promise == promise })
}

func shrinkFor(s story, promise string) story {
	return shrink(s, func(s story) bool { return run(s).breaks(promise) })
}

// shrink leaves out every event without which a story still fails.
func shrink(s story, fails func(story) bool) story {
	for was := 0; was != len(s.events); {
		was = len(s.events)
		for i := was - 1; i >= 0 && len(s.events) > 1; i-- {
			if shorter := (story{s.cast, slices.Delete(slices.Clone(s.events), i, i+1)}); fails(shorter) {
				s = shorter
			}
		}
	}
	return s
}
