// Package sandbox runs this program again in its own network, mount and process namespaces.
//
// Any number of runs can then share a machine, and none needs to clean up: however the program
// ends, the kernel kills its children and removes its mounts, loop devices and firewall rules.
package sandbox

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"flotilla/faults/shell"
)

const marker = "FLOTILLA_FAULTS_SANDBOX"

// Inside reports whether this process is the one that Rerun started.
func Inside() bool { return os.Getenv(marker) != "" && os.Getpid() == 1 }

// Available returns the reason why there can be no sandbox, or nil.
func Available() error {
	if os.Geteuid() != 0 {
		return errors.New("not running as root")
	}
	return isolated("true").Run()
}

// Rerun runs the same command line inside a sandbox and returns its exit status.
// When ctx ends, that process is interrupted.
func Rerun(ctx context.Context) (int, error) {
	// The death signal is tied to the thread that started the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	cmd := isolated("/proc/self/exe", os.Args[1:]...)
	cmd.Env = append(os.Environ(), marker+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(os.Interrupt) })()
	err := cmd.Wait()
	if exit := (*exec.ExitError)(nil); errors.As(err, &exit) {
		return exit.ExitCode(), nil
	}
	return 0, err
}

// Furnish prepares a fresh sandbox from the inside.
func Furnish() error {
	// The last process to leave a mount namespace unmounts it. Were that the process which serves
	// the disks, it would wait for itself forever. This child outlives it.
	if err := exec.Command("sleep", "infinity").Start(); err != nil {
		return err
	}
	return shell.Script(
		[]string{"mount", "-t", "proc", "proc", "/proc"},
		[]string{"mount", "-t", "tmpfs", "tmpfs", "/dev/shm"},
		[]string{"ip", "link", "set", "lo", "up"},
	)
}

func isolated(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWPID | syscall.CLONE_NEWNET,
		Unshareflags: syscall.CLONE_NEWNS,
		Setpgid:      true,
		Pdeathsig:    syscall.SIGKILL,
	}
	return cmd
}
