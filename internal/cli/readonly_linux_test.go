package cli

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestAReadOnlyDisksRefusalSaysHowToGetTheWritesOut(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "hq")
	if os.Mkdir(folder, 0o700) != nil || syscall.Mount("tmpfs", folder, "tmpfs", 0, "mode=700") != nil {
		t.Skip("this test mounts a file system, which needs root")
	}
	t.Cleanup(func() { syscall.Unmount(folder, syscall.MNT_DETACH) })
	s := foundWithAPhoto(t, dir)
	s.check(syscall.Mount("", folder, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
	if _, notes, ok := s.try("hq", "export", "backup.ops"); ok || !strings.Contains(notes, "copy the folder") {
		t.Errorf("the export says %q", notes)
	}
	s.check(os.CopyFS(filepath.Join(dir, "copy"), os.DirFS(folder)))
	s.run("copy", "export", "backup.ops")
	s.expectPhotosOf(s.read("backup.ops"))
	if out := s.run("other", "import", "backup.ops"); !strings.Contains(out, "Imported 2 operations") {
		t.Errorf("the import says %q", out)
	}
}
