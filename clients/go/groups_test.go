package flotilla_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	flotilla "flotilla.example/flotilla.git/clients/go"
)

func TestAMemberIsGivenWhatItHasNotAcknowledgedAndOutlivesItsNode(t *testing.T) {
	cluster := startCluster(t)
	client, ctx := cluster.connect(flotilla.Options{Timeout: time.Minute}), t.Context()
	post := func(text string) {
		_, err := client.Append(ctx, "chat/a", "messages", []byte(text))
		check(t, err)
	}
	member := client.Group("push", flotilla.GroupOptions{Prefix: "chat/", Log: "messages", FromNow: true, Member: "ada"})
	// expect passes over what may come again after a node has failed.
	expect := func(text, repeat string) {
		t.Helper()
		for {
			changes, err := member.Next(ctx)
			check(t, err)
			for _, change := range changes {
				if value := string(change.Value); value == text {
					return
				} else if value != repeat {
					t.Fatalf("wanted %s, got %+v", text, change)
				}
			}
			member.Acknowledge(ctx)
		}
	}
	post("old")
	_, err := member.Next(ctx)
	check(t, err)
	post("new")
	expect("new", "")
	expect("new", "")
	if !member.Renew(ctx) || !member.Acknowledge(ctx) || member.Acknowledge(ctx) {
		t.Fatal("a batch is confirmed once")
	}
	groups, err := client.Groups(ctx)
	if check(t, err); len(groups) != 1 || groups[0].Log != "messages" || groups[0].Members[0].Name != "ada" {
		t.Fatalf("listed %+v", groups)
	}
	if _, err := client.DeleteGroup(ctx, "push"); !errors.Is(err, flotilla.ErrInvalid) {
		t.Fatalf("deleting a group with a member: %v", err)
	}
	if _, err := client.Group("push", flotilla.GroupOptions{}).Next(ctx); !errors.Is(err, flotilla.ErrInvalid) {
		t.Fatalf("joining with another prefix: %v", err)
	}

	check(t, client.ResetGroup(ctx, "push", true))
	cluster.signal("flotilla/group/push", true, syscall.SIGKILL)
	post("later")
	expect("later", "new")
	member.Leave(ctx)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if existed, err := client.DeleteGroup(ctx, "push"); existed {
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestAWorkerThatComesBackLateGetsABatchThatItCanAcknowledge(t *testing.T) {
	client, ctx := startCluster(t).connect(flotilla.Options{Timeout: time.Minute}), t.Context()
	member := client.Group("push", flotilla.GroupOptions{FromNow: true})
	defer member.Leave(ctx)
	_, err := member.Next(ctx)
	check(t, err)
	member.Acknowledge(ctx)
	_, err = client.Append(ctx, "chat/a", "messages", []byte("new"))
	check(t, err)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if groups, _ := client.Groups(ctx); len(groups) == 1 && len(groups[0].Members) == 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("it still has its lease")
		}
	}
	_, err = member.Next(ctx)
	if check(t, err); !member.Acknowledge(ctx) {
		t.Fatal("it was given a batch whose time was up")
	}
}
