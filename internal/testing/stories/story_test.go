package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

type story struct {
	isEveryoneBack bool // see heal
	hasClients     bool // Each device has a client with a session token.
	seed           uint64
	cast           set
	newcomers      set // The others have joined by a file.
	events         []event
}

// An event means something in any state, if only nothing, so a story can be shrunk by leaving events out.
type event struct {
	verb      string
	a, b      int // devices
	partition int
	cutAfter  int           // how far a link or a file gets, from 1 to longestCut, or zero for all the way
	pause     time.Duration // before the next event
	seed      uint64        // for its lesser choices
}

const longestCut = 12

var verbs = []struct {
	name   string
	weight int
}{
	{"meets", 30}, {"writes", 22}, {"links to", 6}, {"is cut off", 4}, {"follows all", 3}, // Every story has these.
	{"restarts", 3}, {"restarts with all others", 1}, {"crashes", 3}, {"is about to crash", 5},
	{"backs up", 4}, {"is restored", 4}, {"is rolled back unawares", 4}, {"is wiped", 3},
	{"is damaged", 3}, {"is damaged with its index", 3}, {"is damaged with its journal", 1},
	{"exports", 2}, {"imports an earlier file", 3}, {"imports all of", 5}, {"imports the rest from", 6},
	{"follows only", 3}, {"drops", 4}, {"accepts", 3}, {"gives up", 1},
	{"opens the east", 3}, {"revokes", 4}, {"revokes all work of", 3}, {"withdraws", 4}, {"tightens a policy", 3},
	{"fills its disk", 4}, {"has no room for its log", 3},
}

const commonVerbs = 5

// Every second story has just the kinds of event of one of these themes, each of which has shown a bug.
var themes = [][]string{
	{"backs up", "is restored"}, {"backs up", "is rolled back unawares"}, {"is damaged with its index"}, {"is damaged", "is about to crash"},
	{"accepts", "imports all of"}, {"revokes", "is wiped", "withdraws"}, {"opens the east", "revokes all work of"}, {"is wiped"},
	{"follows only", "drops", "is about to crash"}, {"drops", "tightens a policy"}, {"opens the east", "imports the rest from"},
	{"fills its disk", "restarts", "is wiped"}, {"accepts", "tightens a policy", "is damaged"}, {"backs up", "is restored", "restarts with all others"},
}

func pick[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

// draw makes a story. Each leaves out some kinds of event and some devices, so that the rest meet more often.
func draw(seed uint64) story {
	dice := rand.New(rand.NewPCG(seed, 0))
	s := story{seed: seed, cast: 1 << founder}
	for size := pick(dice, 3, 3, 4, 4, 5); s.cast.count() < size; {
		s.cast |= 1 << dice.IntN(devices)
	}
	s.newcomers = s.cast & set(dice.Uint64()) &^ (1 << founder)
	var bag []string
	variety := 1 + dice.IntN(5)
	for i, verb := range verbs {
		isChosen := dice.IntN(10) < variety
		if seed%2 == 0 {
			isChosen = slices.Contains(themes[seed/2%uint64(len(themes))], verb.name)
		}
		if i < commonVerbs || isChosen {
			bag = append(bag, slices.Repeat([]string{verb.name}, verb.weight)...)
		}
	}
	actors, favourite := slices.Collect(s.cast.all()), pick(dice, north, north, south)
	for range 8 + dice.IntN(24) {
		e := event{verb: pick(dice, bag...), a: pick(dice, actors...), partition: pick(dice, root, north, south, favourite, favourite)}
		for e.b = e.a; e.b == e.a; {
			e.b = pick(dice, actors...)
		}
		if dice.IntN(3) == 0 {
			e.cutAfter = 1 + dice.IntN(pick(dice, longestCut/2, longestCut))
		}
		for _, e := range s.leadUpTo(e, dice) {
			e.seed, e.pause = dice.Uint64(), pick(dice, 0, 100*time.Millisecond, 100*time.Millisecond, time.Second, startTime, startTime, 12*time.Second)
			s.events = append(s.events, e)
		}
	}
	return s
}

// leadUpTo fits an event to those before it, or adds others to it, where it would otherwise nearly always do nothing.
func (s *story) leadUpTo(e event, dice *rand.Rand) []event {
	latest := func(verbs ...string) (found event) {
		found = e
		for _, was := range s.events {
			if slices.Contains(verbs, was.verb) {
				found = was
			}
		}
		return found
	}
	superior := founder
	if s.cast.has(hub) && dice.IntN(2) == 0 {
		superior = hub
	}
	meeting := event{verb: "meets", a: e.a, b: e.b, cutAfter: e.cutAfter}
	switch e.verb {
	case "is restored", "is rolled back unawares":
		e.a = latest("backs up").a
		meeting.a = e.a
		meeting.cutAfter = pick(dice, e.cutAfter, longestCut/2)
		var before []event
		if latest("backs up").verb == e.verb {
			write := event{verb: "writes", a: e.b, partition: e.partition}
			before = []event{{verb: "backs up", a: e.a}, write, write, {verb: "links to", a: e.a, b: e.b}, {verb: "writes", a: pick(dice, e.a, e.b)}, {verb: "links to", a: e.a, b: e.b}, {verb: "is cut off", a: e.a}}
		}
		return append(before, []event{e, meeting, {verb: "writes", a: e.a, partition: e.partition}}[:1+dice.IntN(3)]...)
	case "follows all":
		e.a = latest("follows only").a
	case "revokes", "revokes all work of":
		e.a = superior
	case "tightens a policy":
		e.a = founder
	case "opens the east":
		return []event{{verb: e.verb, a: superior}, {verb: "meets", a: superior, b: e.b}, {verb: "writes", a: pick(dice, superior, e.b), partition: east}}
	case "withdraws":
		meeting.a, meeting.b = latest("revokes", "revokes all work of").b, founder
		return []event{meeting, {verb: e.verb}, {verb: "meets", a: e.a}, {verb: "meets", a: meeting.a, b: e.a}}
	case "drops":
		e.partition = pick(dice, north, south)
		return []event{{verb: "links to", a: e.a, b: e.b}, {verb: "follows only", a: e.a, partition: north + south - e.partition}, e, {verb: "is cut off", a: e.a}}
	case "fills its disk", "has no room for its log":
		return []event{e, {verb: "writes", a: e.b, partition: e.partition}, {verb: "links to", a: e.a, b: e.b}}[:pick(dice, 1, 3)]
	case "is cut off":
		return []event{e, {verb: "makes room", a: latest("fills its disk", "has no room for its log").a}}
	}
	return []event{e}
}

// shrink leaves out every event without which a story still fails.
func shrink(s story, fails func(story) bool) story {
	for was := 0; was != len(s.events); {
		was = len(s.events)
		for i := was - 1; i >= 0; i-- {
			shorter := s
			if shorter.events = slices.Delete(slices.Clone(s.events), i, i+1); fails(shorter) {
				s = shorter
			}
		}
	}
	return s
}

func (s story) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d, with", s.seed)
	for i := range s.cast.all() {
		if fmt.Fprint(&text, " ", deviceNames[i]); s.newcomers.has(i) {
			fmt.Fprint(&text, "(new)")
		}
	}
	for _, e := range s.events {
		fmt.Fprint(&text, "\n\t", e)
	}
	return text.String()
}

func (e event) String() string {
	s := deviceNames[e.a] + " " + e.verb
	switch e.verb {
	case "meets", "links to", "imports all of", "imports the rest from":
		if s += " " + deviceNames[e.b]; e.cutAfter != 0 {
			s += fmt.Sprintf(" (cut at %d)", e.cutAfter)
		}
	case "writes", "follows only", "drops":
		s += fmt.Sprintf(" %q", partitionNames[e.partition])
	case "revokes", "revokes all work of":
		s += " " + deviceNames[e.b]
	}
	return fmt.Sprintf("%s, and %v pass", s, e.pause)
}
