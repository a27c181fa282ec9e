package field_test

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

func TestTheAppIsInstalledJoinsByALinkAndStartsOffline(t *testing.T) {
	phone, dir, files := browser.New(t).Phone("light"), t.TempDir(), filepath.Join(t.TempDir(), "site")
	must(exec.Command("field", "-publish", files).Output())
	site := httptest.NewServer(http.FileServer(http.Dir(files)))
	defer site.Close()
	laptop := func(args ...string) string {
		cmd := exec.Command("tidewatch", append(args, "--dir", dir)...)
		cmd.Stderr = t.Output()
		return strings.TrimSpace(string(must(cmd.Output())))
	}
	laptop("init", "--schema", "../../examples/flood.sql")
	start(t, "tidewatch", "serve", "--dir", dir, "--no-discovery")
	laptop("sql", "INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Riverside Gym', 52.2, -2.22, 30)")
	link := laptop("invite", "volunteer", "north", "--name", "Vera Lind", "--link", site.URL)
	join := func(link string) {
		phone.Open(link).Enter("Your name", "Vera Lind")
		phone.Picture("field-join")
		phone.Press("Join")
	}
	join(link)
	phone.See("Vera Lind", "Up to date", "Riverside Gym")
	for _, problem := range must(chromedp.Call(phone.Context(), page.GetInstallabilityErrors, cdp.Empty{})).InstallabilityErrors {
		t.Errorf("the app cannot be installed: %s", problem.ErrorID)
	}
	if cookies := phone.Eval(`document.cookie`); cookies != "" {
		t.Errorf("the site's host would be sent %s", cookies)
	}

	site.Close()
	phone.Open(site.URL).Press("Up to date")
	phone.See("This browser may erase the app's data")
	phone.Picture("field-storage")
	phone.Press("Work offline")
	phone.Press("Riverside Gym")
	phone.Press("4 arrived")
	phone.Press("Close")
	phone.See("Offline · 1 unsent", "This browser may erase your unsent changes")
	phone.Picture("field-evictable")
	phone.Press("Offline")
	phone.See("Counted 4 in Riverside Gym")
	phone.Open(site.URL).Until("the laptop has the count", func() bool {
		return strings.HasSuffix(laptop("sql", "--format=csv", "SELECT occupancy FROM shelters"), "4")
	})

	laptop("revoke", "Vera Lind", "--keep-all", "--yes")
	phone.Press("Shut out")
	phone.Press("Erase, and join again")
	phone.Follow("Erase it")
	phone.See("paste the invitation here")
	join(link)
	phone.See("That invitation has been used already")
	// This ticket leads to a server that is no replica.
	stranger := httptest.NewServer(http.NotFoundHandler())
	defer stranger.Close()
	join(laptop("invite", "volunteer", "north", "--link", site.URL, "--addr", stranger.Listener.Addr().String()))
	phone.See("The device that invited you is out of reach")

	// A message has put spaces round this link, and broken it into lines.
	link = laptop("invite", "volunteer", "north", "--link", site.URL)
	phone.Open(site.URL).Enter("Invitation", "  "+link[:len(link)-40]+"\n"+link[len(link)-40:]+" ")
	phone.Enter("Your name", "Vera Lind")
	phone.Press("Join")
	phone.See("Up to date", "26 places")
}

func TestABrowserJoinsTheExamplesTownAndTradesAPhoto(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	must(http.Get(town + "new/browser")).Body.Close() // This waits for the engine to be compiled.
	you := b.Phone("dark").Open(town + "new/browser")
	you.Enter("Your name", "Tom Reyes")
	you.Press("Join")
	report(you, "4 arrived", "136", "Use the side door")
	you.Press("Close")
	you.Press("Up to date")
	you.Press("Work offline")
	you.See("Offline")
	you.Press("Riverside School")
	takePhoto(you)
	you.See("Only on this phone")
	you.Open(you.Eval(`location.href`)).Press("Riverside School") // The Worker is stopped without warning.
	you.See("Tom Reyes", "Sent")

	sam := pickUp(b, town+"sam", "light")
	sam.Press("Riverside School")
	sam.See("136 of 180", "Use the side door", "Tom Reyes")
	showPhotos(sam, 1)
	takePhoto(sam)
	showPhotos(you.Front(), 2)
	you.Picture("field-browser-photos")
}
