package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	project = os.DirFS("../../..")

	markedTest  = regexp.MustCompile(`(?m)^func (\w+)\(.*\n\tknownbug\.Expect\(t, "([a-z0-9-]+)"\)`)
	markedStory = regexp.MustCompile(`(?m)^\t".*": +"([a-z0-9-]+)",$`)
	listedIssue = regexp.MustCompile("(?m)^- \\[`([a-z0-9-]+)`\\]")
)

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(project, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// markedBugs returns the slugs of the tests, and of the checker's stories, that are expected to fail.
func markedBugs(t *testing.T) []string {
	slugs := map[string]bool{}
	for _, match := range markedStory.FindAllStringSubmatch(read(t, "check/story/story.go"), -1) {
		slugs[match[1]] = true
	}
	err := fs.WalkDir(project, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if !strings.HasSuffix(name, "_test.go") || path.Dir(name) == "internal/testing/knownbug" {
			return nil
		}
		source := read(t, name)
		matches := markedTest.FindAllStringSubmatch(source, -1)
		if len(matches) != strings.Count(source, "knownbug.Expect(") {
			t.Errorf("%s has a mark that is not the first statement of its test", name)
		}
		for _, match := range matches {
			if !strings.HasPrefix(match[1], "TestBug") {
				t.Errorf("%s in %s must begin with TestBug, or .ci/run will not run it", match[1], name)
			}
			slugs[match[2]] = true
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(maps.Keys(slugs))
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	var listed []string
	for _, match := range listedIssue.FindAllStringSubmatch(read(t, "README.md"), -1) {
		listed = append(listed, match[1])
	}
	slices.Sort(listed)
	if marked := markedBugs(t); !slices.Equal(listed, marked) {
		t.Errorf("README.md lists\n\t%v\nand the tests that are expected to fail show\n\t%v", listed, marked)
	}
}

// bugsIn returns the slugs of the bugs in a folder of the journal, and checks that its index leads to each.
func bugsIn(t *testing.T, folder string) []string {
	files, err := fs.Glob(project, folder+"/*.md")
	if err != nil {
		t.Fatal(err)
	}
	index := read(t, folder+"/README.md")
	var slugs []string
	for _, file := range files {
		slug := strings.TrimSuffix(path.Base(file), ".md")
		if slug == "README" {
			continue
		}
		if !strings.Contains(index, "("+slug+".md)") {
			t.Errorf("%s/README.md does not lead to %s", folder, slug)
		}
		slugs = append(slugs, slug)
	}
	slices.Sort(slugs)
	return slugs
}

func TestTheJournalAccountsForEveryBug(t *testing.T) {
	const isOpen = "**Status:** open"
	open := bugsIn(t, "journal/bugs")
	for _, slug := range open {
		if !strings.Contains(read(t, "journal/bugs/"+slug+".md"), isOpen) {
			t.Errorf("%s is not open: move its file and its line to journal/bugs/fixed", slug)
		}
	}
	for _, slug := range bugsIn(t, "journal/bugs/fixed") {
		if strings.Contains(read(t, "journal/bugs/fixed/"+slug+".md"), isOpen) {
			t.Errorf("%s is open: move its file and its line to journal/bugs", slug)
		}
	}
	if marked := markedBugs(t); !slices.Equal(open, marked) {
		t.Errorf("the journal calls these open\n\t%v\nand the tests that are expected to fail show\n\t%v", open, marked)
	}
}
