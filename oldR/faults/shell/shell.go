// Package shell runs the system tools that faults are made with.
package shell

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
)

// Run runs a command. An error quotes the command and what it complained of.
func Run(argv ...string) error {
	_, err := Pipe("", argv...)
	return err
}

// Pipe feeds input to a command and returns its standard output.
func Pipe(input string, argv ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &stdout, &stderr
	if err := cmd.Run(); err != nil {
		complaint := strings.TrimSpace(stderr.String())
		return stdout.String(), fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, complaint)
	}
	return stdout.String(), nil
}

// Script runs commands in order and stops at the first that fails.
func Script(commands ...[]string) error {
	for _, argv := range commands {
		if err := Run(argv...); err != nil {
			return err
		}
	}
	return nil
}
