package stories

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstStory = flag.Uint64("first-story", 0, "the first seed of TestRandomStories")
	stories    = flag.Uint64("stories", long.Count[uint64](100, 20), "how many seeds TestRandomStories plays")
	// This shows why a story fails. It is off because shrinking plays the story many times. Set it to study one
	// failing seed. It has no gain to measure. See journal/small-switches.md.
	narrates = flag.Bool("narrate", false, "shrink each story that fails, and print all that happens in it")
)

// playIn plays a story on a clock of its own.
func playIn(t *testing.T, b *beginning, s story, isNarrated bool) (w *world) {
	synctest.Test(t, func(*testing.T) {
		defer func() {
			if w == nil {
				fmt.Println("in the story with", s)
			}
		}()
		w = play(b, s, isNarrated)
	})
	if w.hasExcusedWait && len(w.findings) == 0 {
		s.isEveryoneBack = true
		w.findings = playIn(t, b, s, isNarrated).findings
	}
	return w
}

func TestRandomStories(t *testing.T) { search(t, draw) }

func TestRandomStoriesWithClients(t *testing.T) {
	search(t, func(seed uint64) story {
		s := draw(seed)
		s.hasClients = true
		return s
	})
}

func search(t *testing.T, draw func(seed uint64) story) {
	b, tallies := newBeginning(t), map[string]int{}
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		w := playIn(t, b, draw(seed), false)
		for what, count := range w.tallies {
			tallies[what] += count
		}
		if len(w.findings) == 0 {
			continue
		}
		if t.Errorf("story %d: %v", seed, w.findings[0]); *narrates {
			narrateShortest(t, b, draw(seed), w.findings[0].promise)
		}
	}
	t.Logf("%d stories were played", *stories)
	for _, what := range slices.Sorted(maps.Keys(tallies)) {
		t.Logf("%9d times a device %s", tallies[what], what)
	}
}

// narrateShortest tells what is left of a story that breaks a promise, once every needless event is taken out.
func narrateShortest(t *testing.T, b *beginning, s story, promise string) {
	fails := func(s story) bool {
		findings := playIn(t, b, s, false).findings
		return len(findings) > 0 && findings[0].promise == promise
	}
	s = shrink(s, func(s story) bool { return !slices.Contains([]bool{fails(s), fails(s)}, false) })
	fmt.Println(s)
	playIn(t, b, s, true)
}
