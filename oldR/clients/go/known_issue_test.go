package flotilla_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
)

type howOften int

// sometimes is for a bug that only some runs show: a pass is reported and tolerated.
const sometimes howOften = iota

const markedTestVariable = "FLOTILLA_MARKED_TEST"

// knownIssue marks a test as expected to fail, for the entry of the README's known issues with that title:
//
//	if knownIssue(t, "Title") {
//		return
//	}
//
// A failure cannot be taken back, so the rest of the test runs in a second process, where this returns false.
func knownIssue(t *testing.T, title string, flags ...howOften) bool {
	t.Helper()
	if os.Getenv(markedTestVariable) == t.Name() {
		return false
	}
	t.Parallel()
	if output := runAlone(t.Name(), markedTestVariable+"="+t.Name()); bytes.Contains(output, []byte("--- FAIL: "+t.Name())) {
		fmt.Println("known issue still shows:", title)
	} else if !bytes.Contains(output, []byte("--- PASS: "+t.Name())) {
		t.Fatalf("the test neither passed nor failed:\n%s", output)
	} else if slices.Contains(flags, sometimes) {
		fmt.Println("known issue did not show this time:", title)
	} else {
		t.Fatalf("this test passes now: take off its mark, and the known issue %q", title)
	}
	return true
}

func runAlone(test, variable string) []byte {
	alone := exec.Command(os.Args[0], "-test.v", "-test.timeout=3m", "-test.run=^"+test+"$")
	alone.Env = append(os.Environ(), variable)
	output, _ := alone.CombinedOutput()
	return output
}

func TestAMarkedTestMayFail(t *testing.T) {
	if knownIssue(t, "An example") {
		return
	}
	if os.Getenv("FLOTILLA_EXAMPLE_IS_FIXED") == "" {
		t.Fatal("the bug")
	}
}

func TestAMarkedTestThatPassesFailsTheSuite(t *testing.T) {
	if output := runAlone("TestAMarkedTestMayFail", "FLOTILLA_EXAMPLE_IS_FIXED=1"); !bytes.Contains(output, []byte("take off its mark")) {
		t.Fatalf("%s", output)
	}
}
