package flotilla

import (
	"testing"
	"time"
)

func TestANodeThatRefusesIsSentThreeWritesForEachAnswerAndThoseInDoubtFirst(t *testing.T) {
	var a allowance
	now := time.Now()
	expect := func(wanted int, inDoubt bool) {
		t.Helper()
		sent := 0
		for sent < 5000 && a.spend(inDoubt, now) {
			sent++
		}
		if sent != wanted {
			t.Fatalf("%d writes were allowed, and not %d", sent, wanted)
		}
	}
	expect(5000, false)
	a.onRefusal(now)
	expect(100, false)
	a.onRefusal(now)
	a.onAnswer()
	expect(3, false)
	expect(1000, true)
	a.onAnswer()
	expect(0, false)
	expect(3, true)
	now = now.Add(refusalLifetime)
	expect(5000, false)
}
