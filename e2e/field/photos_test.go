package field_test

import (
	"bytes"
	"strconv"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/examples"
)

// takePhoto hands the page's first chooser of files a picture, as a camera would.
func takePhoto(phone *browser.Tab) {
	phone.See("Add a photo")
	phone.Eval(`(() => {
		const canvas = Object.assign(document.createElement("canvas"), {width: 2000, height: 1200}), pen = canvas.getContext("2d");
		for (let i = 0; i < 3000; i++) {
			pen.fillStyle = "rgb(40 " + (90 + Math.random() * 90) + " 190)";
			pen.fillRect(Math.random() * 2100 - 100, Math.random() * 1300 - 100, 140, 60);
		}
		const bytes = Uint8Array.from(atob(canvas.toDataURL().split(",")[1]), (c) => c.charCodeAt(0));
		const chosen = new DataTransfer(), input = document.querySelector("input[type=file]");
		chosen.items.add(new File([bytes], "flood.png"));
		input.files = chosen.files;
		return input.dispatchEvent(new Event("change", {bubbles: true}));
	})()`)
}

// showPhotos fetches a photo, and waits until so many are drawn.
func showPhotos(phone *browser.Tab, count int) {
	phone.Press("Show photo")
	phone.Until("the photo is drawn", func() bool {
		return phone.Eval(`document.querySelectorAll(".photo canvas[width='1600']:not([hidden])").length`) == strconv.Itoa(count)
	})
}

func TestAPhotoTakenOfflineReachesAnotherPhone(t *testing.T) {
	b := browser.New(t)
	town := start(t, "field").URL
	sam, vera := pickUp(b, town+"sam", "dark"), pickUp(b, town+"vera", "light")
	vera.Press("Up to date")
	vera.Press("Work offline")
	vera.See("Offline")
	vera.Press("Riverside School")
	takePhoto(vera)
	vera.See("Only on this phone")
	vera.Picture("field-photo")
	vera.Press("Close")
	vera.Press("Tasks")
	takePhoto(vera)
	vera.See("Only on this phone")
	vera.Press("Offline")
	vera.Press("Go back online")
	vera.See("Sent", "Up to date")
	vera.Picture("field-task-photo")

	sam.Front().Press("Riverside School")
	showPhotos(sam, 1)

	vera.Front().Press("Shelters")
	vera.Press("Riverside School")
	vera.Press("Remove")
	vera.Press("Remove for everyone")
	sam.Front().SeeNo("Vera Lind")
}

func TestTheAppSaysNotToWipeAPhoneThatMayHaveTheLastCopyOfAPhoto(t *testing.T) {
	b := browser.New(t)
	w := foundHamletWith(t, examples.Flood+`CREATE TABLE scans (id TEXT PRIMARY KEY, scan ERASABLE TEXT);
		CREATE POLICY anyone ON scans USING (has_role('volunteer'));`)
	vera, _ := w.enrol(w.hq, "volunteer", "north", "Vera Lind")
	other, _ := w.enrol(w.hq, "volunteer", "north", "Sam")
	must(vera.Exec(t.Context(), `INSERT INTO scans VALUES ('roof', ?)`, must(other.PutValue(t.Context(), "", []byte("roof"))))) // So no file brings it.
	var file bytes.Buffer
	must(0, vera.Export(t.Context(), &file, must(w.hq.Holdings())))
	must(w.hq.Import(t.Context(), &file, 0, nil))

	phone := w.beginRevoking(b)
	phone.Press("They are leaving")
	phone.See("last copies")
	phone.Press("Revoke this phone")
	phone.See("The old phone is shut out", "Do not wipe it yet")
}
