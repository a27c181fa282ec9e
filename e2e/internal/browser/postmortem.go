package browser

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"
)

// postMortem tells a call that got no answer from a page that is dead, blocked or starved. It has each renderer's threads, where the system lists those.
func (b *Tab) postMortem() string {
	const brief = 5 * time.Second
	var report strings.Builder
	ctx, cancel := context.WithTimeout(b.ctx, brief)
	defer cancel()
	locks, err := chromedp.Run(ctx, chromedp.Evaluate[string](`navigator.locks.query().then(JSON.stringify)`, chromedp.EvalAwaitPromise))
	fmt.Fprintf(&report, "the page's locks: %s (error: %v)\n", locks, err)

	ctx, cancel = context.WithTimeout(b.ctx, brief)
	defer cancel()
	processes, err := chromedp.CallBrowser(ctx, systeminfo.GetProcessInfo, cdp.Empty{})
	if err != nil {
		return report.String() + "the browser does not answer: " + err.Error()
	}
	read := func(path ...string) string {
		text, _ := os.ReadFile(filepath.Join(path...))
		return strings.TrimSpace(string(text))
	}
	fmt.Fprintln(&report, "load:", read("/proc/loadavg"))
	for _, p := range processes.ProcessInfo {
		fmt.Fprintf(&report, "%s %d, pages of memory: %s\n", p.Type, p.ID, read("/proc", fmt.Sprint(p.ID), "statm"))
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", p.ID))
		for _, thread := range threads {
			if p.Type == "renderer" {
				fmt.Fprintf(&report, "  %s waits in %s; ns run, ns queued, turns: %s\n", read(thread, "comm"), read(thread, "wchan"), read(thread, "schedstat"))
			}
		}
	}
	return report.String()
}
