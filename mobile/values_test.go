package mobile_test

import (
	"bytes"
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
	must(mobile.Found(dir, "CREATE TABLE photos (id INTEGER PRIMARY KEY, photo ERASABLE TEXT);"))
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
}
