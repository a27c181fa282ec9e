package console_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "a `folder` for pictures of the pages, at desktop and phone width")

// patience only keeps a failing test from hanging.
const patience = time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A tab is one page of a real browser. It fails the test if the page throws, or
// breaks its content security policy.
type tab struct {
	t   *testing.T
	ctx context.Context
}

// newBrowser starts Chromium, and returns its first tab.
func newBrowser(t *testing.T) *tab {
	var path string
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if found, err := exec.LookPath(name); err == nil && path == "" {
			path = found
		}
	}
	if path == "" {
		t.Skip("this test drives a real browser, and there is no chromium on PATH")
	}
	t.Parallel()
	starting.Lock()
	defer starting.Unlock()
	for attempt := 1; ; attempt++ {
		ctx, err := startBrowser(t, path)
		if err == nil {
			return (&tab{t, ctx}).newTab()
		}
		if t.Logf("starting %s: %v", path, err); attempt == 3 {
			t.FailNow()
		}
	}
}

// starting makes browsers start one at a time. Chromium has crashed while starting
// beside eight others, before it had loaded any page, and is then started again.
var starting sync.Mutex

func startBrowser(t *testing.T, path string) (context.Context, error) {
	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // as root, it does not start with one
		chromedp.Flag("disable-component-update", true),
		// One hostile name leads here, as after DNS rebinding. No other resolves.
		chromedp.Flag("host-resolver-rules", "MAP evil.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	return ctx, chromedp.Do(ctx, chromedp.Navigate("about:blank"))
}

func (b *tab) newUnwatchedTab() *tab {
	ctx, stop := chromedp.NewContext(b.ctx)
	b.t.Cleanup(stop)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1180, 720)); err != nil {
		b.t.Fatal(err)
	}
	return &tab{b.t, ctx}
}

func (b *tab) newTab() *tab {
	next := b.newUnwatchedTab()
	var mu sync.Mutex
	var faults []string
	must(0, chromedp.Listen(next.ctx, func(event any) {
		mu.Lock()
		defer mu.Unlock()
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			faults = append(faults, string(must(json.Marshal(e.ExceptionDetails))))
		case *log.EventEntryAdded:
			if e.Entry.Source == log.EntrySourceSecurity {
				faults = append(faults, e.Entry.Text)
			}
		}
	}))
	b.t.Cleanup(func() {
		mu.Lock()
		defer mu.Unlock()
		for _, fault := range faults {
			b.t.Errorf("in the page: %s", fault)
		}
	})
	return next
}

// front brings the tab forward. The console rests while it is hidden.
func (b *tab) front() *tab {
	must(chromedp.Call(b.ctx, page.BringToFront, cdp.Empty{}))
	return b
}

func run[T any](b *tab, action chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		b.t.Fatal(err)
	}
	return result
}

func (b *tab) open(url string) *tab {
	b.t.Helper()
	run(b, chromedp.Steps(chromedp.Navigate("about:blank"), chromedp.Navigate(url)))
	return b
}

// eval awaits a JavaScript expression, whose arguments are written as JSON, and
// returns its value as a string.
func (b *tab) eval(format string, args ...any) string {
	b.t.Helper()
	for i, arg := range args {
		args[i] = string(must(json.Marshal(arg)))
	}
	return run(b, chromedp.Evaluate[string]("(async () => String(await ("+fmt.Sprintf(format, args...)+")))()", chromedp.EvalAwaitPromise))
}

func (b *tab) until(what string, holds func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(30 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("never: %s. The page says:\n%s", what, b.eval("document.body.innerText"))
		}
	}
}

// top is the dialog on top, or else the page.
const top = `([...document.querySelectorAll("dialog")].at(-1) ?? document.body)`

func (b *tab) shows(text string) bool {
	b.t.Helper()
	return strings.Contains(b.eval(top+`.innerText.replace(/\s+/g, " ")`), text)
}

func (b *tab) see(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.until("shows "+text, func() bool { return b.shows(text) })
	}
}

func (b *tab) seeNo(text string) {
	b.t.Helper()
	b.until("stops showing "+text, func() bool { return !b.shows(text) })
}

// focus moves to the first control whose name begins with name.
func (b *tab) focus(name string) {
	b.t.Helper()
	b.until("has a control named "+name, func() bool {
		return b.eval(`[...`+top+`.querySelectorAll("a, :enabled")].some((e) =>
			(e.ariaLabel ?? e.labels?.[0]?.textContent ?? e.textContent).startsWith(%s) && (e.focus(), document.activeElement === e))`, name) == "true"
	})
}

// press works a control by the keyboard, so all that the tests do can be done without a mouse.
func (b *tab) press(name string) {
	b.t.Helper()
	b.focus(name)
	key := "\r"
	if b.eval(`document.activeElement.type`) == "radio" {
		key = " "
	}
	run(b, chromedp.KeyEvent(key))
}

func (b *tab) enter(name, text string) {
	b.t.Helper()
	b.focus(name)
	b.eval(`(document.activeElement.select(), document.execCommand("insertText", false, %s))`, text)
}

// look checks that the page fits a phone, and takes its pictures if asked to.
func (b *tab) look(name string) {
	b.t.Helper()
	for _, screen := range []struct {
		name, scheme  string
		width, height int64
	}{{"phone", "dark", 360, 740}, {"desktop", "light", 1180, 720}} {
		scheme := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: screen.scheme}}
		must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: scheme}))
		run(b, chromedp.EmulateViewport(screen.width, screen.height))
		if b.eval(`[document.documentElement, ...document.querySelectorAll("dialog")].some((e) => e.scrollWidth > e.clientWidth)`) == "true" {
			b.t.Errorf("%s is too wide for a %s", name, screen.name)
		}
		if *screenshots != "" {
			png := run(b, chromedp.CaptureScreenshot())
			must(0, os.WriteFile(filepath.Join(*screenshots, name+"-"+screen.name+".png"), png, 0o644))
		}
	}
}
