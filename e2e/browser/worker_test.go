//go:build linux

package browser_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	windows "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

// intercept gives the laptop's volunteers a site that asks admit before it serves a request.
func (l *laptop) intercept(admit func(*http.Request) bool) {
	files := http.FileServer(http.Dir(must(project())))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !admit(r) {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	}))
	l.t.Cleanup(site.Close)
	l.site = site.URL
}

// enrolIn is enrol for a browser with some settings of its own.
func (l *laptop) enrolIn(settings ...chromedp.ExecAllocatorOption) *phone {
	p := &phone{Tab: browser.Start(l.t, settings...), t: l.t, site: l.site}
	p.load()
	p.Eval(`db.join(%s)`, l.ticket("north"))
	l.agreeWith(p)
	return p
}

func (p *phone) setLifecycle(state page.SetWebLifecycleStateState) {
	must(chromedp.Call(p.Context(), page.SetWebLifecycleState, page.SetWebLifecycleStateParams{State: state}))
}

func TestAPageWorksOfflineAfterAFreezeAndAHandOver(t *testing.T) {
	l := newLaptop(t)
	var isOffline atomic.Bool
	l.intercept(func(*http.Request) bool { return !isOffline.Load() })
	first := l.enrol("websocket")
	second := first.secondTab()
	isOffline.Store(true)
	first.Eval(`db.close()`)
	second.Eval(`stock("handed over")`)
	second.setLifecycle("frozen")
	second.setLifecycle("active")
	second.Eval(`stock("thawed")`)
	second.expect("handed over thawed", items)
	l.agreeWith(second)
}

func TestAStalledDownloadOfTheEngineIsGivenUp(t *testing.T) {
	l := newLaptop(t)
	l.stallFirstDownload()
	l.newPhone(map[string]any{"retryForMs": 60_000}).expect("false", `db.hasJoined()`)
}

// stallFirstDownload makes the site leave the first request for the engine unanswered. The result says whether that request has come.
func (l *laptop) stallFirstDownload() *atomic.Bool {
	isStalled := new(atomic.Bool)
	l.intercept(func(r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "tidewatch.wasm") && !isStalled.Swap(true) {
			<-r.Context().Done()
		}
		return true
	})
	return isStalled
}

func TestATabThatCannotStartTheWorkerLeavesTheReplicaToAnother(t *testing.T) {
	failing := newLaptop(t).newPhone(map[string]any{"engine": "/withdrawn"})
	failing.options = nil
	failing.secondTab().expect("false", `db.hasJoined()`)
	failing.expect("false", `db.hasJoined()`)
}

func TestATabClosesOnlyItsOwnWorker(t *testing.T) {
	l := newLaptop(t)
	isStalled := l.stallFirstDownload()
	starting := l.newPhone(nil)
	starting.Until("the Worker asks for the engine", isStalled.Load)
	other := starting.secondTab()
	starting.Eval(`(window.closing = db.close(), document.dispatchEvent(new Event("freeze")), closing)`)
	other.Eval(`db.join(%s)`, l.ticket("north"))
	l.agreeWith(other)
}

// Chromium all but stops the timers of a tab that has been hidden for five minutes. Here it does so after one second.
func TestAHiddenTabStopsItsStuckWorker(t *testing.T) {
	hidden := newLaptop(t).enrolIn(chromedp.Flag("enable-features", "IntensiveWakeUpThrottling:grace_period_seconds/1"),
		chromedp.Flag("disable-background-timer-throttling", false))
	visible := hidden.secondTab()
	window := must(chromedp.Call(hidden.Context(), windows.GetWindowForTarget, windows.GetWindowForTargetParams{})).WindowID
	must(chromedp.Call(hidden.Context(), windows.SetWindowBounds, windows.SetWindowBoundsParams{WindowID: window, Bounds: &windows.Bounds{WindowState: "minimized"}}))
	hidden.await("hidden", `document.visibilityState`)
	visible.expect("timeout", `codeOf(one(%s))`, "SELECT instr(printf('%.*c', 3000000, 'a'), printf('%.*c', 1000000, 'a') || 'b')")
	visible.await("no error", `codeOf(one("SELECT 1"))`)
}

func TestAJoinAndAWriteAskForLastingStorage(t *testing.T) {
	const countAsking = `void (window.asked = 0, navigator.storage.persist = () => new Promise(() => asked++))` // as if a person never answered
	l := newLaptop(t)
	p := l.newPhone(nil)
	p.Eval(countAsking)
	p.expect("0", `db.hasJoined().then(() => asked)`)
	p.expect("1", `db.join(%s).then(() => asked)`, l.ticket("north"))
	l.agreeWith(p)
	p.load()
	p.Eval(countAsking)
	p.expect("1", `stock("rope").then(() => asked)`)
}

func TestLocalTimeFollowsSummerTime(t *testing.T) {
	p := newLaptop(t).enrolIn(chromedp.Env("TZ=America/New_York"))
	p.expect("07:00:00 08:00:00 16:00:00", `one(%s)`,
		"SELECT concat_ws(' ', time('2026-01-15 12:00', 'localtime'), time('2026-07-15 12:00', 'localtime'), time('2026-07-15 12:00', 'utc'))")
}
