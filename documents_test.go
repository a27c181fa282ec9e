package tidewatch_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	codeInMarkdown = regexp.MustCompile("(?s:```.*?```)|(?m:^    .*$)")
	markdownLink   = regexp.MustCompile(`\]\(([^)\s:]*?)(?:#([^)\s]*))?\)`)
	heading        = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchors   = regexp.MustCompile(`[^\pL\pN _-]`)
)

// markdownPages returns the prose of each page in the tree, by its path.
func markdownPages(t *testing.T) map[string]string {
	pages := map[string]string{}
	err := fs.WalkDir(os.DirFS("."), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.Name() == "node_modules" || entry.Name() == ".git" && entry.IsDir() {
			return fs.SkipDir
		}
		if path.Ext(name) == ".md" {
			pages[name] = codeInMarkdown.ReplaceAllString(string(must(os.ReadFile(name))), "")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return pages
}

// anchors returns the names by which GitHub lets a link lead to each of a page's headings.
func anchors(page string) map[string]bool {
	names := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		name := strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		unique := name
		for n := 1; names[unique]; n++ {
			unique = fmt.Sprint(name, "-", n)
		}
		names[unique] = true
	}
	return names
}

// The journal is left out, since it may speak of files and headings that are gone.
func TestTheDocumentsLinksLeadSomewhere(t *testing.T) {
	pages := markdownPages(t)
	for name, page := range pages {
		if strings.HasPrefix(name, "journal/") {
			continue
		}
		for _, link := range markdownLink.FindAllStringSubmatch(page, -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", name, target)
			} else if anchor != "" && path.Ext(target) == ".md" && !anchors(pages[target])[anchor] {
				t.Errorf("%s links to %s#%s, and there is no such heading", name, target, anchor)
			}
		}
	}
}
