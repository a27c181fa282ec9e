package mobile_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/mobile"
)

func TestAPhoneKeepsAPhotoInAnEncryptedFolder(t *testing.T) {
	dir, first, second := t.TempDir(), bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	expectCode := func(code string, err error) {
		t.Helper()
		if err == nil || !strings.HasPrefix(err.Error(), code+":") {
			t.Fatalf("got %v, and not %s", err, code)
		}
	}
	must(0, mobile.Encrypt(dir, first))
	must(mobile.Found(dir, "CREATE TABLE photos (id INTEGER PRIMARY KEY, photo ERASABLE TEXT, note ERASABLE TEXT FOR founder);"))
	must(0, mobile.ChangeSecret(dir, first, second))
	mobile.ForgetSecret(dir)
	_, err := mobile.Open(dir, &mobile.Options{Paused: true})
	expectCode("needs_secret", err)
	expectCode("wrong_secret", mobile.Encrypt(dir, first))
	must(0, mobile.Encrypt(dir, second))

	r, photo := must(mobile.Open(dir, &mobile.Options{Paused: true})), bytes.Repeat([]byte("roof"), 20_000)
	defer r.Close()
	handle := must(r.PutValue("", photo))
	expectCode("constraint", r.EvictValue(handle))
	if info := must(r.ValueInfo(handle)); !strings.Contains(info, `"shared":false`) || !bytes.Equal(must(r.GetValue(handle, 60_000)), photo) {
		t.Errorf("the photo has changed, or stands so: %s", info)
	}
	note := must(r.PutValueFor("", "founder", []byte("insulin")))
	must(r.Call("POST", "/v1/execute", `{"statements": [{"sql": "INSERT INTO photos (note) VALUES ('`+note+`')"}]}`))
	if released := must(r.ReleaseValues("", 60_000)); released != `{"released":0,"kept":0}` {
		t.Errorf("a release gives %s", released)
	}
	expectCode("bad_request", r.Wipe("not a key", true, true, 60_000))
	expectCode("constraint", r.Wipe("", true, true, 60_000))
	own, heir := must(mobile.DeviceKey(dir)), must(mobile.DeviceKey(t.TempDir()))
	if answer := must(r.AskToHandOver(heir, "", 60_000)); !strings.Contains(answer, `"may_wipe":false`) {
		t.Errorf("of a stranger, the replica says %s", answer)
	}
	must(r.Call("POST", "/v1/founders", `{"add": ["`+heir+`"], "retire": ["`+own+`"]}`))
	expectCode("constraint", r.Wipe(heir, false, true, 60_000))
	must(0, r.Wipe("", true, true, 60_000))
	if _, err := os.Stat(dir); err == nil {
		t.Error("the folder is still there, with", must(os.ReadDir(dir)))
	}
}
