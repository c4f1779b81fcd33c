package disk

import (
	"context"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	driveFileName = "drive"
	maxTransfer   = 128 << 10
)

// driveFile presents a Device as one file. A loop device turns cache flushes into its Fsync.
type driveFile struct {
	fs.Inode
	device *Device
}

// serve mounts a directory that holds the device's file, and serves it until it is unmounted.
func serve(device *Device, dir string) error {
	// The library would let children inherit this descriptor. A child that is waiting for the disk
	// would then keep the connection open after this process has died, and wait forever.
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,max_read=%d", fd, maxTransfer)
	if err := unix.Mount("drive", dir, "fuse", 0, options); err != nil {
		return err
	}
	root := &fs.Inode{}
	_, err = fs.Mount(fmt.Sprintf("/dev/fd/%d", fd), root, &fs.Options{
		MountOptions: fuse.MountOptions{MaxWrite: maxTransfer, DisableXAttrs: true, DisableSplice: true},
		OnAdd: func(ctx context.Context) {
			file := root.NewPersistentInode(ctx, &driveFile{device: device}, fs.StableAttr{})
			root.AddChild(driveFileName, file, false)
		},
	})
	return err
}

func (f *driveFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, capacity
	return 0
}

func (f *driveFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (f *driveFile) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	f.device.read(into, offset)
	return fuse.ReadResultData(into), 0
}

func (f *driveFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	return uint32(len(data)), f.device.write(data, offset)
}

func (f *driveFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return f.device.flush()
}

// Allocate serves discards, which give the memory of deleted files back.
func (f *driveFile) Allocate(_ context.Context, _ fs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	if mode&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) == 0 {
		return syscall.EOPNOTSUPP
	}
	zeros := make([]byte, min(size, 256*blockSize))
	for end := offset + size; offset < end; offset += uint64(len(zeros)) {
		if errno := f.device.write(zeros[:min(uint64(len(zeros)), end-offset)], int64(offset)); errno != 0 {
			return errno
		}
	}
	return 0
}
