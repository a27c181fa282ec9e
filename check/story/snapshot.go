package story

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// This file takes snapshots of a whole disk, which leave no sign of a restore in any file's number or times.

func system(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, args, err, out)
	}
	return nil
}

func (d *device) image() string { return filepath.Join(d.dir, d.name+".image") }

// moveToImage puts a folder that holds only a new key on a disk image of its own. That needs root.
func (d *device) moveToImage() {
	disk := d.folder.Dir + ".disk"
	must(os.Mkdir(disk, 0o700))
	if system("mkfs.ext4", "-q", d.image(), "256m") != nil || system("mount", "-o", "loop", d.image(), disk) != nil {
		fmt.Println("NOT TESTED: a snapshot of a disk, which needs root and a loop device")
		os.Remove(d.image())
		return
	}
	d.disks = append(d.disks, disk)
	must(errors.Join(d.folder.CopyTo(filepath.Join(disk, "replica")), os.RemoveAll(d.folder.Dir)))
	d.folder.Dir = filepath.Join(disk, "replica")
}

// snapshot copies the disk of a replica that is not running, and returns what puts the copy in its place. Without an image, it copies the folder.
func (d *device) snapshot() (rollBack func()) {
	if _, err := os.Stat(d.image()); err != nil {
		must(os.RemoveAll(d.folder.Dir + ".backup"))
		return d.backUp()
	}
	disk, saved := filepath.Dir(d.folder.Dir), d.image()+".snapshot"
	must(system("sync", "--file-system", disk))
	must(system("cp", "--sparse=always", d.image(), saved))
	return func() {
		d.kill()
		// Another mount namespace may still hold the old image, so the snapshot takes its name and leaves its bytes alone.
		must(errors.Join(system("umount", "--lazy", disk), os.Rename(saved, d.image())))
		must(system("mount", "-o", "loop", d.image(), disk))
	}
}
