package console_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/cli/demo"
	"tidewatch.example/tidewatch/internal/testing/program"
)

// showDemo plays a network's story, and serves its picture until the test ends.
func showDemo(t *testing.T, start func(context.Context, string) (*demo.Network, error)) *demo.Picture {
	binary := program.Path(t)
	network := must(start(t.Context(), binary))
	t.Cleanup(func() { network.Close() })
	must(demo.Story(t.Context(), network, io.Discard, 0))
	picture := must(demo.ServePicture(network))
	t.Cleanup(func() { picture.Close() })
	return picture
}

func TestDemoPictureOfGroups(t *testing.T) {
	page := browser.New(t)
	page.Open(showDemo(t, demo.StartGroups).URL).See("All 5 members agree", "the reports of north.", "Bus depot 200 NULL")
	page.Press("Count 5")
	page.See("School gym 120 47")
	page.Look("network-groups")
	page.Press("hq")
	page.See("the reports of north and south.", "School gym 120 47", "Bus depot 200 130")
	page.Press("sam")
	page.See("the reports of south.", "School gym 120 NULL")
}

func TestDemoPicture(t *testing.T) {
	page := browser.New(t)
	picture := showDemo(t, demo.StartFlood)

	origin, _, _ := strings.Cut(picture.URL, "/console")
	resp := must(http.Post(origin+"/devices/hq/console", "", nil))
	resp.Body.Close()
	if resp.StatusCode != http.StatusUnauthorized {
		t.Errorf("without the token: %s", resp.Status)
	}

	// The story leaves carl revoked.
	page.Open(picture.URL).See("All 4 members agree", "revoked")
	page.Look("network-start")
	page.Press("carl")
	page.Press("Give it back")
	page.See("All 5 members agree")

	page.Press("Cut vera to carl")
	page.Press("Cut sam to vera")
	page.See("vera and carl is cut", "sam and vera is cut")
	page.Press("Count 5")
	page.See("School gym 120 47")
	page.Press("vera")
	page.See("On vera's device", "School gym 120 42")
	page.Press("Count 5")
	page.See("School gym 120 47")
	page.Press("Count 5")
	page.See("School gym 120 52", "2 different states")
	page.Press("Heal sam to vera")
	page.See("School gym 120 57", "All 5 members agree")

	page.Press("Cut sam to vera")
	page.See("Heal")
	page.Press("sam")
	page.Press("Steal it")
	page.Press("hq")
	page.See("On hq's device", "Flooded cellar 1", "2 different states")
	page.Press("sam")
	page.See("Have hq revoke it")
	page.Look("network")
	page.Press("Have hq revoke it")
	page.See("Revoking sam cancels 1 operation")
	page.Press("Heal vera to carl")
	page.Press("lena")
	page.See("On lena's device", "All 4 members agree")
	page.SeeNo("Flooded cellar 1")

	url := page.Eval(`new Promise((resolve) => {
		window.open = () => ({ set location(url) { resolve(url); } });
		document.querySelector("[data-key=console]").click();
	})`)
	page.Open(url).See("School gym")
}
