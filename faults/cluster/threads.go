package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// Threads returns the ids of the running node's threads that have this name.
func (n *Node) Threads(name string) (ids []int) {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/comm", n.process.Pid))
	for _, file := range files {
		if found, _ := os.ReadFile(file); string(found) == name+"\n" {
			id, _ := strconv.Atoi(filepath.Base(filepath.Dir(file)))
			ids = append(ids, id)
		}
	}
	return ids
}

// HoldThread stops one thread wherever it is, as a debugger would, while the rest of its process runs on.
func HoldThread(id int, meanwhile func()) error {
	runtime.LockOSThread() // Only the thread that attached may detach.
	defer runtime.UnlockOSThread()
	if err := unix.PtraceSeize(id); err != nil {
		return err
	}
	defer func() {
		if unix.PtraceDetach(id) != nil { // It has been killed, and its process cannot end until it is reaped.
			_, _ = unix.Wait4(id, nil, unix.WALL, nil)
		}
	}()
	if err := unix.PtraceInterrupt(id); err != nil {
		return err
	}
	if _, err := unix.Wait4(id, nil, unix.WALL, nil); err != nil {
		return err
	}
	meanwhile()
	return nil
}
