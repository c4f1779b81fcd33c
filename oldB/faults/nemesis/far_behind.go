package nemesis

import "time"

// farBehind leaves shards with one replica that has everything, and one that needs minutes to catch up.
// Then the first goes too, and the third returns for what only the slow one has.
func farBehind(t *turn) {
	t.awaitWhole()
	others := t.others()
	first, second := others[0], others[1]
	t.kill(t.victim)
	time.Sleep(t.between(2*time.Second, 4*time.Second))
	t.victim.Settings = "catch_up_rate = \"64 KiB\"\n"
	t.startLeaving(doubtful(t.victim), t.victim)
	time.Sleep(t.between(0, time.Second))

	t.kill(first)
	t.hold()
	t.note(doubtful(first, second, t.victim), "%v and %v are about to be killed", second, t.victim)
	second.Kill()
	t.victim.Kill()
	t.victim.Settings = ""
	t.startLeaving(down(second), first, t.victim)
	t.hold()
	t.start(second)
}
