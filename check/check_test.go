//go:build unix

package check

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/check/local"
	"tidewatch.example/tidewatch/check/netns"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/story"
)

// Without LONG_TESTS, which .ci/run sets, there is no run under load, and only a sample of the stories is played.
func wantsLongTests() bool { return os.Getenv("LONG_TESTS") != "" }

// The sample has one story in this many.
const sampleStride = 16

// program returns the binary under test. That is the one which .ci/run has built for all tests, or else a new one.
func program(t *testing.T) string {
	if built := os.Getenv("TEST_PROGRAM"); built != "" {
		return built
	}
	binary, err := replica.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

func TestImportsNoneOfTheEngine(t *testing.T) {
	const module = "tidewatch.example/tidewatch"
	out, err := exec.Command("go", "list", "-deps", "-test", "./...").Output()
	if err != nil || !strings.Contains(string(out), module+"/check/judge") {
		t.Fatalf("listing the imports: %v\n%s", err, out)
	}
	for line := range strings.Lines(string(out)) {
		if strings.HasPrefix(line, module) && !strings.HasPrefix(line, module+"/check") {
			t.Errorf("the checker imports %s", line)
		}
	}
}

// The short form: every attack and every fault once, under load.
func TestPromises(t *testing.T) {
	run(t, local.Config{Seed: 1, Replicas: 3, Rate: 30, Hold: 400 * time.Millisecond, Deliveries: 1})
}

// The same in a partitioned database, with two replicas in each of two groups.
func TestGroups(t *testing.T) {
	run(t, local.Config{Seed: 1, Replicas: 4, Groups: true, Rate: 20, Hold: 400 * time.Millisecond, Deliveries: 1})
}

// The same in a database that began under rules 1, which each replica raises by itself.
func TestRaise(t *testing.T) {
	run(t, local.Config{Seed: 1, Replicas: 3, Rules: local.First, Rate: 20, Hold: 400 * time.Millisecond, Deliveries: 1})
}

// The same in one that began under rules 2.
func TestRules2(t *testing.T) {
	run(t, local.Config{Seed: 1, Replicas: 3, Rules: local.Second, Rate: 30, Hold: 400 * time.Millisecond, Deliveries: 1})
}

// Crashes and damage while a table outgrows the replicas' caches.
func TestLargeTables(t *testing.T) {
	faults := []string{"kill", "stop", "kill all", "damaged tables"}
	run(t, local.Config{Seed: 1, Replicas: 2, Rate: 10, Stock: 3000, Duration: 20 * time.Second, Hold: time.Second, Faults: faults})
}

// The short form of each scenario.
func TestScenarios(t *testing.T) {
	run(t, local.Config{Seed: 1, Replicas: 3, Rate: 20, Hold: 400 * time.Millisecond, Scenarios: local.ScenarioNames(), Size: local.Short})
}

// A replica with an empty disk waits for a liar that has claimed to keep a log, until its owner ends that.
func TestFalseKeeper(t *testing.T) {
	run(t, local.Config{Seed: 1, Replicas: 3, Rate: 20, Scenarios: []string{local.FalseKeeper}, Size: local.Short})
}

// Each story once.
func TestStories(t *testing.T) {
	t.Parallel()
	binary := program(t)
	// Most of their time is spent waiting, so at least three are played at once, however few cores there are.
	var all sync.WaitGroup
	slots := make(chan struct{}, max(3, runtime.GOMAXPROCS(0)/4))
	for i, s := range story.All {
		if i%sampleStride != 0 && !wantsLongTests() {
			continue
		}
		slots <- struct{}{}
		all.Go(func() {
			defer func() { <-slots }()
			t.Run(s.Name, func(t *testing.T) { play(t, s, binary) })
		})
	}
	all.Wait()
}

// Phones behind NAT, on hubs that lie and fail. The test runs itself again in a network namespace.
func TestPhones(t *testing.T) {
	if !wantsLongTests() {
		t.Skip("this test is long; set LONG_TESTS=1 to run it, as .ci/run does")
	}
	t.Parallel()
	if netns.IsIsolated() {
		play(t, story.Phones(12), program(t))
		return
	}
	ran, err := netns.IsolateWith(t.Context(), t.Output(), "-test.run=^TestPhones$")
	if !ran {
		t.Skip("a network namespace needs root, unshare, ip and tc")
	}
	if err != nil {
		t.Error(err)
	}
}

func play(t *testing.T, s story.Story, binary string) {
	err := s.Run(t.Context(), story.Setting{Binary: binary, Seed: 1})
	switch bug, open := story.Open[s.Name]; {
	case open && err == nil:
		t.Errorf("the bug %s is gone: take it out of story.Open", bug)
	case open:
		t.Skipf("it fails as expected, with the bug %s: %v", bug, err)
	case err != nil:
		t.Errorf("one of the promises %v was broken: %v", s.Promises, err)
	}
}

func run(t *testing.T, c local.Config) {
	if !wantsLongTests() {
		t.Skip("this test is long; set LONG_TESTS=1 to run it, as .ci/run does")
	}
	t.Parallel()
	c.Binary = program(t)
	c.Out = t.ArtifactDir()
	c.Log = t.Output()
	report, err := local.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if report.OK() {
		report.Print(t.Output())
		return
	}
	t.Error("a promise was broken; -artifacts keeps the records")
	report.PrintBroken(t.Output())
	local.Explain(t.Output(), c, report)
}
