package console_test

import (
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/cli/demo"
)

func TestDemoPicture(t *testing.T) {
	page := newBrowser(t)
	binary := filepath.Join(t.TempDir(), "tidewatch.exe")
	if out, err := exec.Command("go", "build", "-o", binary, "tidewatch.example/tidewatch/cmd/tidewatch").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	network := must(demo.StartFlood(t.Context(), binary))
	defer network.Close()
	must(demo.Story(t.Context(), network, io.Discard, 0))
	picture := must(demo.ServePicture(network))
	defer picture.Close()

	origin, _, _ := strings.Cut(picture.URL, "/console")
	resp := must(http.Post(origin+"/devices/hq/console", "", nil))
	if resp.Body.Close(); resp.StatusCode != http.StatusUnauthorized {
		t.Errorf("without the token: %s", resp.Status)
	}

	// The story leaves carl revoked.
	page.open(picture.URL).see("All 4 members agree", "revoked")
	page.look("network-start")
	page.press("carl")
	page.press("Give it back")
	page.see("All 5 members agree")

	page.press("Cut vera to carl")
	page.press("Cut sam to vera")
	page.see("vera and carl is cut", "sam and vera is cut")
	page.press("Count 5")
	page.see("School gym 120 47")
	page.press("vera")
	page.see("On vera's device", "School gym 120 42")
	page.press("Count 5")
	page.see("School gym 120 47")
	page.press("Count 5")
	page.see("School gym 120 52", "2 different states")
	page.press("Heal sam to vera")
	page.see("School gym 120 57", "All 5 members agree")

	page.press("Cut sam to vera")
	page.see("Heal")
	page.press("sam")
	page.press("Steal it")
	page.press("hq")
	page.see("On hq's device", "Flooded cellar 1", "2 different states")
	page.press("sam")
	page.see("Have hq revoke it")
	page.look("network")
	page.press("Have hq revoke it")
	page.see("Revoking sam cancels 1 operation")
	page.press("Heal vera to carl")
	page.press("lena")
	page.see("On lena's device", "All 4 members agree")
	page.seeNo("Flooded cellar 1")

	url := page.eval(`new Promise((resolve) => {
		window.open = () => ({ set location(url) { resolve(url); } });
		document.querySelector("[data-key=console]").click();
	})`)
	page.open(url).see("School gym")
}
