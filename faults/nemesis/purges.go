package nemesis

// Removed bytes must leave the files. These are random, so that compression leaves them as they are.

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"flotilla/faults/cluster"
	"flotilla/faults/history"
	"flotilla/faults/shell"
)

// Commands that store SECRET in ROOM, and then remove it.
var removals = [][2]string{
	{"append ROOM log SECRET", "erase ROOM log POSITION"},
	{"append ROOM log SECRET", "replace ROOM log POSITION other"},
	{"append ROOM log SECRET", "trim ROOM log --before NEXT"},
	{"append ROOM log SECRET", "drop ROOM --log log"},
	{"append ROOM log SECRET", "batch ROOM drop-partition put marker MARKER"},
	{"put ROOM key SECRET", "put ROOM key other"},
	{"put ROOM key SECRET", "delete ROOM key"},
	{"put ROOM key SECRET", "drop ROOM --prefix k"},
}

// purge removes secrets while a node is away, and has them purged as it returns and another crashes. No file may hold
// one once `purge --wait` has succeeded, or `status` says so of its node. With a short `erase_within`, nobody need ask.
func purge(t *turn) {
	members := t.Cluster.Members
	for step := range 3 {
		secrets, remove := t.storeSecrets()
		t.note(doubtful(members...), "secrets are stored")
		away := oneOf(t, members...)
		comeBack := t.sendAway(away, members)
		away.Settings = ""
		remove()
		removed := time.Now()
		if t.coin() {
			t.writeBallast(away, members)
		}

		done := make(chan error, 1)
		isAsked := t.EraseWithin == 0 || step == 1
		if isAsked {
			go func() { _, err := t.Cluster.Command("purge", "--wait", "--timeout", "60s"); done <- err }()
		}
		watch := func() {
			for end := time.Now().Add(t.between(0, 3*time.Second)); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				t.checkPurgeClaims(secrets, removed, len(done) > 0)
			}
		}
		watch()
		comeBack()
		watch()
		t.cutPowerBriefly(oneOf(t, nil, t.alone(), members))
		t.await("the purge", func() string {
			if len(done) > 0 {
				t.must(<-done)
				t.checkPurgeClaims(secrets, removed, true)
			} else if claims := t.checkPurgeClaims(secrets, removed, false); isAsked || claims < len(members) {
				return fmt.Sprint(claims, " nodes say that they have done it")
			}
			return ""
		})
		t.mention("purged %v after the removal (asked: %t)", time.Since(removed), isAsked)
		t.cutPowerBriefly(members) // The bytes must not come back.
		t.checkPurgeClaims(secrets, removed, true)
		t.awaitWhole()
		t.note(history.Harm{}, "every shard is whole")
	}
	t.readMarkers()
}

// purgeThenCopy has the victim alone purge, and then fall so far behind that it is sent shards by nodes that have not.
// If those bring a secret back, it must have withdrawn its claim, also when it crashes just then.
func purgeThenCopy(t *turn) {
	members, others := t.Cluster.Members, t.others()
	secrets, remove := t.storeSecrets()
	t.plantMarkers()
	remove()
	removed := time.Now()

	t.kill(others...)
	_, err := t.Cluster.CommandAt([]string{t.victim.Addr}, "purge", "--timeout", "1s")
	t.mention("asked %v alone to purge (error: %v)", t.victim, err)
	t.start(others...)
	t.await("the victim's purge", func() string {
		if !slices.Contains(t.purgedSince(removed), t.victim.Addr) {
			return fmt.Sprint("its status is ", t.statusOf(t.victim))
		}
		return ""
	})
	t.checkPurgeClaims(secrets, removed, false)

	t.note(doubtful(members...), "%v falls behind", t.victim)
	t.victim.Kill()
	t.writeBallast(t.victim, members)
	t.writeBallast(t.victim, members)
	for _, life := range []time.Duration{t.between(0, 2*time.Second), t.between(0, 2*time.Second), 5 * time.Second, 3 * time.Second} {
		t.victim.Kill()
		t.must(t.victim.Start())
		for end := time.Now().Add(life); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			t.checkPurgeClaims(secrets, removed, false)
		}
	}
	t.mention("%v holds %d copies of secrets again", t.victim, strings.Count(t.filesWith(secrets, t.victim), "\n"))
	_, err = t.Cluster.Command("purge", "--wait", "--timeout", "60s")
	t.must(err)
	t.checkPurgeClaims(secrets, removed, true)
	t.readMarkers()
}

// storeSecrets puts each beside a marker that must stay.
func (t *turn) storeSecrets() (secrets []string, remove func()) {
	run := func(command string) string {
		said, err := t.Cluster.Command(strings.Fields(command + " --json --timeout 60s")...)
		t.must(err)
		return said
	}
	var commands []string
	for _, pair := range slices.Repeat(removals, 2) {
		room, secret, marker := "purged-"+rand.Text(), rand.Text(), rand.Text()
		fill := strings.NewReplacer("ROOM", room, "SECRET", secret, "MARKER", marker).Replace
		run(fill("put ROOM marker MARKER"))
		var stored struct{ Position uint64 }
		t.must(json.Unmarshal([]byte(run(fill(pair[0]))), &stored))
		place := strings.NewReplacer("POSITION", fmt.Sprint(stored.Position), "NEXT", fmt.Sprint(stored.Position+1)).Replace
		secrets, commands = append(secrets, secret), append(commands, fill(place(pair[1])))
		t.markers, t.markerRooms = append(t.markers, marker), append(t.markerRooms, room)
		time.Sleep(t.between(0, 300*time.Millisecond)) // So that a checkpoint has some of them.
	}
	if !slices.ContainsFunc(t.Cluster.Members, func(node *cluster.Node) bool { return t.filesWith(secrets, node) != "" }) {
		t.must(fmt.Errorf("a search does not find the secrets even now"))
	}
	return secrets, func() {
		for _, command := range commands {
			run(command)
		}
	}
}

// checkPurgeClaims searches the nodes that `status` calls purged, or all of them, and returns how many that was.
func (t *turn) checkPurgeClaims(secrets []string, removed time.Time, all bool) (claims int) {
	claimants := t.purgedSince(removed)
	for _, node := range t.Cluster.Members {
		if !all && !slices.Contains(claimants, node.Addr) {
			continue
		}
		claims++
		// A snapshot may have come during the search, and taken the claim back.
		if found := t.filesWith(secrets, node); found != "" && (all || slices.Contains(t.purgedSince(removed), node.Addr)) {
			t.Load.Lapse(fmt.Sprintf("%v was called purged, and holds %.600s", node, found))
			t.must(errLapsed)
		}
	}
	return claims
}

func (t *turn) purgedSince(removed time.Time) (addrs []string) {
	status, _ := t.status(t.Load.AnyNode())
	for _, n := range status.GetNodes() {
		if max(n.GetPurgedThroughMs(), status.GetPurgedThroughMs()) > uint64(removed.UnixMilli()) {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

func (t *turn) filesWith(secrets []string, node *cluster.Node) string {
	found, err := shell.Pipe(strings.Join(secrets, "\n"), "sh", "-c", `LC_ALL=C grep -rboaFs -f - "$1"; true`, "sh", node.DataDir)
	t.must(err)
	return found
}
