package cli

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// An earlier run has left its spare block, which a full disk lets a later one overwrite.
func TestAServeOnAFullDiskSaysWhereItsAPIIs(t *testing.T) {
	t.Parallel()
	folder := disktest.New()
	if err := client.Publish(folder, "127.0.0.1:1", api.Run{Token: "old", Secret: "old"}); err != nil {
		t.Fatal(err)
	}
	folder.Remove(client.AddrFile)
	folder.Remove(client.RunFile)
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write && strings.HasSuffix(c.Name, ".tmp") { // a new file
			return disk.ErrFull
		}
		return nil
	})
	says := func(file string) bool {
		text, _ := disk.ReadFile(folder, file)
		return strings.HasPrefix(string(text), "127.0.0.1:2")
	}

	defer publish(slog.New(slog.DiscardHandler), func() error { return client.Publish(folder, "127.0.0.1:2", api.Run{Token: "t", Secret: "s"}) })()
	if !says(client.RunFile) {
		t.Error("on the full disk, commands cannot find the API")
	}
	folder.SetHook(nil)
	for deadline := time.Now().Add(time.Minute); !says(client.AddrFile); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the address is not written once there is room")
		}
	}
}

// The first run on the full disk has used the spare block, and is killed.
func TestAServeOnAFullDiskSaysWhereItsAPIIsAfterACrash(t *testing.T) {
	t.Parallel()
	folder := disktest.New()
	if err := client.Publish(folder, "127.0.0.1:1", api.Run{Token: "old", Secret: "old"}); err != nil {
		t.Fatal(err)
	}
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write && strings.HasSuffix(c.Name, ".tmp") { // a new file
			return disk.ErrFull
		}
		return nil
	})
	for _, addr := range []string{"127.0.0.1:2", "127.0.0.1:3"} {
		client.Publish(folder, addr, api.Run{Token: "t", Secret: "s"})
		if text, _ := disk.ReadFile(folder, client.RunFile); string(text) != addr+" t s\n" {
			t.Errorf("the API is at %s, and the folder says %q", addr, text)
		}
	}
}
