package scenario

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A script is a story, one command to a line. A line that begins with a space
// continues the one before, and one with # is a comment. The lines that begin
// with > are the answers, which -rewrite regenerates.
//
// Every name is a device with a key and a replica of its own, made when it is
// first mentioned. Devices hear of each operation at once, unless either end is
// offline. The clock gains a second at each command.
//
//	found SCHEMA by [K of] NAME...     SCHEMA is flood, groups, or a file in testdata
//	cast                               found flood, and enrol the usual people: see usualCast
//	copy NAME to NAME [at LABEL]       an offline device with the first one's key, and its
//	                                   operations or just that version
//	offline NAME..., online NAME...
//	clock NAME max|DURATION            pin a clock at its end, or set it off by so much
//	cancelled                          list what is, given every operation so far
//	history TABLE KEY...               every write to a row, and which count
//	[at LABEL] [from LABEL] SELECT ... query every operation so far, or a past view
//	repeat N COMMAND [; then COMMAND]...
//	crash at every call while receiving LABEL
//	verdicts changed while receiving everything after LABEL
//	[LABEL =] NAME: ACTION
//
// An action is one of these. In SQL, $name is that device's key.
//
//	SELECT ..., INSERT ..., UPDATE ..., DELETE ...
//	grant NAME ROLE SCOPE
//	[preview] revoke NAME [keep none | keep through LABEL... | since LABEL] [confirmed]
//	withdraw LABEL
//	accept LABEL
//	migrate TEXT                       the text of a schema change
//	forge ACTION                       sign it whatever the rules say, citing every grant held
//	propose ACTION signed by NAME...
//
// An operation without a label is called after its device, as in carol.2, or else proof. Each
// answer that speaks of all operations is also checked against the model.

// This saves editing the answers by hand. It is off because the test would then accept any change. Set it after a
// deliberate change, and read the diff. It has no gain to measure. See journal/small-switches.md.
var rewrite = flag.Bool("rewrite", false, "regenerate the answers in testdata/*.txt")

func TestScripts(t *testing.T) {
	t.Parallel()
	for _, path := range must(filepath.Glob("testdata/*.txt")) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			if racing && filepath.Base(path) == "revoked-and-restored.txt" {
				t.Skip("it takes a minute under the race detector")
			}
			w := newWorld(t)
			defer w.close()
			defer blame(t, func() string { return path + ": " + w.doing })
			want := string(must(os.ReadFile(path)))
			if got := w.tell(want); *rewrite {
				check(os.WriteFile(path, []byte(got), 0o644))
			} else if got != want {
				t.Errorf("%s: %s", path, firstDifference(got, want))
			}
			w.replay()
		})
	}
}

// paragraph is a line and those that continue it.
var paragraph = regexp.MustCompile(`.*\n(?: .*\n)*`)

// tell runs a script, and returns it with the answers that it got.
func (w *world) tell(script string) string {
	var out strings.Builder
	for _, text := range paragraph.FindAllString(script, -1) {
		if text[0] == '>' {
			continue
		}
		out.WriteString(text)
		if text[0] == '#' || text[0] == '\n' {
			continue
		}
		w.doing = strings.Join(strings.Fields(text), " ")
		for _, line := range w.run(w.doing) {
			fmt.Fprintln(&out, strings.TrimSpace("> "+w.humanize(line)))
		}
	}
	return out.String()
}

func firstDifference(got, want string) string {
	g, w := strings.Split(got+"(the end)", "\n"), strings.Split(want+"(the end)", "\n")
	i := 0
	for i < min(len(g), len(w))-1 && g[i] == w[i] {
		i++
	}
	return fmt.Sprintf("line %d should be\n%s\nand is\n%s", i+1, w[i], g[i])
}

// A command is a pattern, and what to do with its groups.
type command[T any] struct {
	pattern *regexp.Regexp
	run     func(on T, args []string) []string
}

func when[T any](pattern string, run func(T, []string) []string) command[T] {
	return command[T]{regexp.MustCompile("^(?:" + pattern + ")$"), run}
}

func dispatch[T any](commands []command[T], on T, line string) []string {
	for _, c := range commands {
		if match := c.pattern.FindStringSubmatch(line); match != nil {
			return c.run(on, match[1:])
		}
	}
	panic("no command is spelt so")
}

var (
	commands []command[*world]
	actions  []command[*act]
)

// The tables are filled in here because some commands run others.
func init() {
	commands = []command[*world]{
		when(`found (\w+) by (?:(\d+) of )?(.+)`, (*world).found),
		when(`copy (\w+) to (\w+)(?: at (\S+))?`, (*world).copy),
		when(`(offline|online) (.+)`, (*world).connect),
		when(`clock (\w+) (\S+)`, (*world).setClock),
		when(`cast`, (*world).cast),
		when(`cancelled`, (*world).listCancelled),
		when(`history (\w+) (.+)`, (*world).rowHistory),
		when(`(?:at (\S+) )?(?:from (\S+) )?(SELECT .+)`, (*world).view),
		when(`repeat (\d+) (.+)`, (*world).repeat),
		when(`crash at every call while receiving (\S+)`, (*world).crashes),
		when(`verdicts changed while receiving everything after (\S+)`, (*world).verdictChanges),
		when(`(?:(\w+) = )?(\w+): (.+)`, (*world).act),
	}
	actions = []command[*act]{
		when(`(SELECT .+)`, (*act).read),
		when(`((?:INSERT|UPDATE|DELETE) .+)`, (*act).write),
		when(`grant (\w+) (\w+) (\S+)`, (*act).grant),
		when(`(preview )?revoke (\w+)(?: (keep none)| keep through (.+)| since (\S+))?( confirmed)?`, (*act).revoke),
		when(`withdraw (\S+)`, (*act).withdraw),
		when(`accept (\S+)`, (*act).accept),
		when(`migrate (.+)`, (*act).migrate),
		when(`forge (.+)`, (*act).forge),
		when(`propose (.+) signed by (.+)`, (*act).propose),
	}
}
