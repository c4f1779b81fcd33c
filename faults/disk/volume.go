package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"flotilla/faults/shell"
)

const capacity = 4 << 30

// A Volume is a Device with a mounted file system.
//
// This process serves the device, so it must leave the files on it to child processes: killed in
// the middle of a system call there, it would wait for itself forever.
type Volume struct {
	*Device
	dir       string
	driveFile string
}

// Mount makes an empty volume and mounts it on dir.
func Mount(dir string) (*Volume, error) {
	fuseDir := dir + ".fuse"
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.MkdirAll(fuseDir, 0o755)); err != nil {
		return nil, err
	}
	v := &Volume{Device: newDevice(), dir: dir, driveFile: filepath.Join(fuseDir, driveFileName)}
	if err := serve(v.Device, fuseDir); err != nil {
		return nil, err
	}
	const lazily = "nodiscard,lazy_itable_init=1,lazy_journal_init=1"
	if err := shell.Run("mkfs.ext4", "-qF", "-b4096", "-m0", "-N16384", "-E", lazily, v.driveFile); err != nil {
		return nil, err
	}
	return v, v.mount()
}

// mount attaches the loop device in a step of its own. `mount -o loop` would first ask every loop device on the machine
// for its file, and wait for any that belongs to a hung run.
func (v *Volume) mount() error {
	said, err := shell.Pipe("", "losetup", "--find", "--show", v.driveFile)
	if err != nil {
		return err
	}
	device := strings.TrimSpace(said)
	err = shell.Run("mount", "-t", "ext4", "-o", "discard,max_batch_time=0,noinit_itable,errors=remount-ro", device, v.dir)
	// A device that is in use is only marked, and goes with its mount: see losetup(8).
	return errors.Join(err, shell.Run("losetup", "--detach", device))
}

// Boot forgets the page cache and mounts the image, as a machine with that disk would on power-up.
// No file may be open.
func (v *Volume) Boot(image Image) error {
	v.SetHealth(Health{})
	if err := v.unmount(); err != nil {
		return err
	}
	v.load(image)
	return v.mount()
}

// The kernel tears down a dead process's io_uring later, and until then its reads hold their files.
func (v *Volume) unmount() error {
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		err := shell.Run("umount", v.dir)
		if err == nil || !strings.Contains(err.Error(), "busy") || time.Now().After(deadline) {
			return err
		}
	}
}

// Fill takes all the free space but the given number of bytes.
func (v *Volume) Fill(leave int64) error {
	report, err := shell.Pipe("", "df", "-B1", "--output=avail", v.dir)
	if err != nil {
		return err
	}
	free, err := strconv.ParseInt(strings.Fields(report)[1], 10, 64)
	if err != nil {
		return err
	}
	err = shell.Run("fallocate", "-l", strconv.FormatInt(free-leave, 10), v.ballast())
	if err != nil && strings.Contains(err.Error(), "No space left") {
		return nil // The node wrote meanwhile, and the disk is as full as can be.
	}
	return err
}

// Unfill gives back the space that Fill took.
func (v *Volume) Unfill() error {
	// Discarding gigabytes would hold the file system up for longer than any real drive does.
	return shell.Script(
		[]string{"mount", "-o", "remount,nodiscard", v.dir},
		[]string{"rm", "-f", v.ballast()},
		[]string{"sync", v.dir},
		[]string{"mount", "-o", "remount,discard", v.dir},
	)
}

func (v *Volume) ballast() string { return filepath.Join(v.dir, "ballast") }

// Close unmounts the volume and forgets its contents.
func (v *Volume) Close() error {
	v.SetHealth(Health{})
	return shell.Run("umount", "--lazy", v.dir, filepath.Dir(v.driveFile))
}
