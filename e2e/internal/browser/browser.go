// Package browser drives a real Chromium, by the keyboard and by what a page says.
package browser

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/inspector"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch/internal/testing/long"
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

// A Tab is one page of a real browser. It fails the test if the page throws, or
// breaks its content security policy.
type Tab struct {
	t   testing.TB
	ctx context.Context
}

// New starts Chromium for a long, parallel test, and returns its first tab.
func New(t *testing.T) *Tab {
	long.Test(t)
	t.Parallel()
	return Start(t)
}

// Start starts a Chromium, and returns its first tab.
func Start(t testing.TB, options ...chromedp.ExecAllocatorOption) *Tab {
	var path string
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if found, err := exec.LookPath(name); err == nil && path == "" {
			path = found
		}
	}
	if path == "" {
		t.Skip("this test drives a real browser, and there is no chromium on PATH")
	}
	starting.Lock()
	defer starting.Unlock()
	for attempt := 1; ; attempt++ {
		ctx, err := startBrowser(t, path, options)
		if err == nil {
			return (&Tab{t, ctx}).NewTab()
		}
		t.Logf("starting %s: %v", path, err)
		if attempt == 3 {
			t.FailNow()
		}
	}
}

// starting makes browsers start one at a time. Chromium has crashed while starting
// beside eight others, before it had loaded any page, and is then started again.
var starting sync.Mutex

func startBrowser(t testing.TB, path string, options []chromedp.ExecAllocatorOption) (context.Context, error) {
	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options),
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

func (b *Tab) NewUnwatchedTab() *Tab {
	ctx, stop := chromedp.NewContext(b.ctx)
	b.t.Cleanup(stop)
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1180, 720)); err != nil {
		b.t.Fatal(err)
	}
	return &Tab{b.t, ctx}
}

func (b *Tab) NewTab() *Tab {
	next := b.NewUnwatchedTab()
	var mu sync.Mutex
	var faults []string
	var crashes []time.Time // Some tests kill their browsers.
	must(0, chromedp.Listen(next.ctx, func(event any) {
		mu.Lock()
		defer mu.Unlock()
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			faults = append(faults, string(must(json.Marshal(e.ExceptionDetails))))
		case *inspector.EventTargetCrashed:
			crashes = append(crashes, time.Now())
		case *log.EventEntryAdded:
			if e.Entry.Source == log.EntrySourceSecurity {
				faults = append(faults, e.Entry.Text)
			}
		}
	}))
	b.t.Cleanup(func() {
		mu.Lock()
		defer mu.Unlock()
		if b.t.Failed() && crashes != nil {
			b.t.Logf("a tab's renderer died at %v", crashes)
		}
		for _, fault := range faults {
			b.t.Errorf("in the page: %s", fault)
		}
	})
	return next
}

// Context is for commands of the DevTools protocol.
func (b *Tab) Context() context.Context { return b.ctx }

// Front brings the tab forward. The console rests while it is hidden.
func (b *Tab) Front() *Tab {
	must(chromedp.Call(b.ctx, page.BringToFront, cdp.Empty{}))
	return b
}

func Run[T any](b *Tab, action chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil && ctx.Err() != nil {
		b.t.Fatalf("%v\n%s", err, b.postMortem())
	} else if err != nil {
		b.t.Fatal(err)
	}
	return result
}

// Open loads a page afresh, even if its address differs from the present one only in the fragment.
func (b *Tab) Open(url string) *Tab {
	b.t.Helper()
	for _, next := range []string{"about:blank", url} {
		b.leaveBy(func() { must(chromedp.Call(b.ctx, page.Navigate, page.NavigateParams{URL: next})) })
	}
	return b
}

// Follow presses a control that leads to another page, and waits for that page.
func (b *Tab) Follow(name string) {
	b.t.Helper()
	b.leaveBy(func() { b.Press(name) })
}

// leaveBy runs navigate, and waits until another document has loaded. It asks the document
// itself, since a load event may be the late one of the document before.
func (b *Tab) leaveBy(navigate func()) {
	b.t.Helper()
	b.Eval(`document.leaving = true`)
	navigate()
	b.Until("loads the next page", func() bool {
		ctx, cancel := context.WithTimeout(b.ctx, patience)
		defer cancel()
		// A script fails if its document is replaced while it runs.
		loaded, err := chromedp.Run(ctx, chromedp.Evaluate[bool](`!document.leaving && document.readyState === "complete"`))
		return err == nil && loaded
	})
}

// Eval awaits a JavaScript expression, whose arguments are written as JSON, and
// returns its value as a string.
func (b *Tab) Eval(format string, args ...any) string {
	b.t.Helper()
	for i, arg := range args {
		args[i] = string(must(json.Marshal(arg)))
	}
	return Run(b, chromedp.Evaluate[string]("(async () => String(await ("+fmt.Sprintf(format, args...)+")))()", chromedp.EvalAwaitPromise))
}

func (b *Tab) Until(what string, holds func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(30 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("never: %s. The page says:\n%s", what, b.Eval("document.body.innerText"))
		}
	}
}

// top is the dialog on top, or else the page.
const top = `([...document.querySelectorAll("dialog")].at(-1) ?? document.body)`

func (b *Tab) Shows(text string) bool {
	b.t.Helper()
	return strings.Contains(b.Eval(top+`.innerText.replace(/\s+/g, " ")`), text)
}

func (b *Tab) See(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.Until("shows "+text, func() bool { return b.Shows(text) })
	}
}

func (b *Tab) SeeNo(text string) {
	b.t.Helper()
	b.Until("stops showing "+text, func() bool { return !b.Shows(text) })
}

// Focus moves to the first control whose name begins with name.
func (b *Tab) Focus(name string) {
	b.t.Helper()
	b.Until("has a control named "+name, func() bool {
		return b.Eval(`[...`+top+`.querySelectorAll("a, :enabled")].some((e) =>
			(e.ariaLabel ?? e.labels?.[0]?.textContent ?? e.textContent).startsWith(%s) && (e.focus(), document.activeElement === e))`, name) == "true"
	})
}

// Press works a control by the keyboard, so all that the tests do can be done without a mouse.
func (b *Tab) Press(name string) {
	b.t.Helper()
	b.Focus(name)
	key := "\r"
	if kind := b.Eval(`document.activeElement.type`); kind == "radio" || kind == "checkbox" {
		key = " "
	}
	Run(b, chromedp.KeyEvent(key))
}

// DoubleTap clicks a control, and once the page has had time to change, clicks the same place again. The clicks claim to be 200 ms apart.
func (b *Tab) DoubleTap(name string) {
	b.t.Helper()
	b.Tap(name, 2, 200*time.Millisecond)
}

// Tap clicks the place of a control several times. The clicks claim to be gap apart, however slow the machine is.
func (b *Tab) Tap(name string, times int64, gap time.Duration) {
	b.t.Helper()
	b.Focus(name)
	var box struct{ X, Y, Width, Height float64 }
	must(0, json.Unmarshal([]byte(b.Eval(`JSON.stringify(document.activeElement.getBoundingClientRect())`)), &box))
	for click, at := int64(1), time.Now(); click <= times; click, at = click+1, at.Add(gap) {
		for _, kind := range []input.DispatchMouseEventType{"mousePressed", "mouseReleased"} {
			must(chromedp.Call(b.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{
				Type: kind, X: box.X + box.Width/2, Y: box.Y + box.Height/2, Button: "left", ClickCount: click, Timestamp: input.TimeSinceEpoch(float64(at.UnixMilli()) / 1000),
			}))
		}
		time.Sleep(gap)
	}
}

func (b *Tab) Enter(name, text string) {
	b.t.Helper()
	b.Focus(name)
	b.Eval(`(document.activeElement.select(), document.execCommand("insertText", false, %s))`, text)
}

// Choose picks an option of a list, once the list has it.
func (b *Tab) Choose(name, option string) {
	b.t.Helper()
	b.Focus(name)
	b.Until("offers "+option, func() bool {
		// The event follows in the same task, as it does a person's choice. Otherwise the page could undo the choice first.
		return b.Eval(`[...document.activeElement.options].some((o) => o.text === %s &&
			(o.selected = true) && document.activeElement.dispatchEvent(new Event("change", { bubbles: true })))`, option) == "true"
	})
}

// Look checks that the page fits a phone, and takes its pictures if asked to.
func (b *Tab) Look(name string) {
	b.t.Helper()
	for _, screen := range []struct {
		name, scheme  string
		width, height int64
	}{{"phone", "dark", 360, 740}, {"desktop", "light", 1180, 720}} {
		scheme := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: screen.scheme}}
		must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: scheme}))
		Run(b, chromedp.EmulateViewport(screen.width, screen.height))
		b.Picture(name + "-" + screen.name)
	}
}

// Phone gives the tab a phone's screen, in the light or dark scheme.
func (b *Tab) Phone(scheme string) *Tab {
	features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}, {Name: "prefers-reduced-motion", Value: "reduce"}}
	must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features}))
	Run(b, chromedp.EmulateViewport(375, 780, chromedp.EmulateScale(2)))
	return b
}

// Picture checks that the page fits its screen, and takes its picture if asked to.
func (b *Tab) Picture(name string) {
	b.t.Helper()
	if b.Eval(`[document.documentElement, ...document.querySelectorAll("dialog, #nav")].some((e) => e.scrollWidth > e.clientWidth)`) == "true" {
		b.t.Errorf("%s is too wide for its screen", name)
	}
	if *screenshots != "" {
		must(0, os.WriteFile(filepath.Join(*screenshots, name+".png"), Run(b, chromedp.CaptureScreenshot()), 0o644))
	}
}
