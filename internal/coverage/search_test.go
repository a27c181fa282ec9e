package coverage_test

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/long"
)

var (
	firstStory = flag.Uint64("first-story", 0, "the first seed of TestRandomStories")
	stories    = flag.Uint64("stories", long.Count[uint64](3000, 500), "how many seeds TestRandomStories tries")
)

// Seven devices, one of which lies, share a root and three groups. Links and files are cut anywhere. Folders are damaged,
// wiped, restored and rolled back unawares. Disks fill up, groups are left and dropped, keys are revoked and reinstated, and owners accept
// or give up. At the end all honest devices link, and have to recover. A finding that begins with "limit:" is a case that
// no design can tell from a harmless one, and is only counted.
func TestRandomStories(t *testing.T) {
	var mu sync.Mutex
	var workers sync.WaitGroup
	seeds := map[string][]uint64{}
	stride := uint64(runtime.GOMAXPROCS(0))
	for offset := range stride {
		workers.Go(func() {
			for seed := *firstStory + offset; seed < *firstStory+*stories; seed += stride {
				findings := run(draw(seed)).findings
				mu.Lock()
				for _, f := range findings {
					if found := seeds[f.promise]; len(found) == 0 || found[len(found)-1] != seed {
						seeds[f.promise] = append(found, seed)
					}
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, promise := range slices.Sorted(maps.Keys(seeds)) {
		if strings.HasPrefix(promise, "limit:") {
			t.Logf("%d stories: %s", len(seeds[promise]), promise)
		} else {
			t.Errorf("%d stories: %s", len(seeds[promise]), shortestStory(slices.Min(seeds[promise]), promise))
		}
	}
}

// shortestStory describes what is left of a story that breaks a promise, once every needless event is taken out.
func shortestStory(seed uint64, promise string) string {
	s := shrinkFor(draw(seed), promise)
	findings := run(s).findings
	first := findings[slices.IndexFunc(findings, func(f finding) bool { return f.promise == promise })]
	text := fmt.Sprintf("%v, with seed %d and ranks %v", first, seed, s.cast)
	for _, e := range s.events {
		text += fmt.Sprint("\n\t", e)
	}
	return text
}
