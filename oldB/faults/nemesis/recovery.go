package nemesis

// Waiting for the cluster to get over a fault.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"flotilla/faults/api"
	"flotilla/faults/cluster"
	"flotilla/faults/history"
)

const (
	// No promise says how soon a cluster heals. This is only when to stop hoping.
	patience = time.Minute
	// A node that has just started may look whole until it has heard from its neighbours.
	steadyFor = time.Second

	// The goals that wait for a catch-up.
	beWhole, beStoppable = "every shard to be whole", " to be stoppable"
)

// await polls until nothing is amiss. If that takes too long, it records a lapse and ends the attack.
func (t *turn) await(goal string, amiss func() string) {
	deadline := time.Now().Add(patience)
	for complaint := amiss(); complaint != ""; complaint = amiss() {
		if time.Now().After(deadline) {
			t.Load.AddLapse(history.Lapse{
				What:       fmt.Sprintf("%s: waited %v for %s: %s", t.name, patience, goal, complaint),
				Unfinished: !t.unloaded && (goal == beWhole || strings.HasSuffix(goal, beStoppable)),
			})
			t.must(errLapsed)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// recover waits only until every shard serves, so the next fault often meets a node that is catching up.
func (t *turn) recover() {
	since := t.Load.Now()
	t.await("every shard to serve", func() string {
		t.reviveMembers()
		if shards := t.waitingShards(history.Harm{}, since); len(shards) > 0 {
			return fmt.Sprintf("shards %v do not", shards)
		}
		return ""
	})
	time.Sleep(t.between(0, time.Second))
	for _, node := range t.Cluster.Members {
		if suspicion := node.NewSuspicion(); suspicion != "" {
			t.Load.Lapse(fmt.Sprintf("%v suspected an honest disk: %s", node, suspicion))
		}
	}
}

// excuseAll ends a fault that gave every node cause to suspect its disk.
func (t *turn) excuseAll() {
	t.awaitWhole()
	for _, node := range t.Cluster.Members {
		node.NewSuspicion()
	}
}

// reviveMembers restarts nodes that stopped unasked. The record has their exits already.
func (t *turn) reviveMembers() {
	for _, node := range t.Cluster.Members {
		if !node.Running() {
			t.note(doubtful(node), "%v has stopped by itself", node)
			time.Sleep(time.Second)
			t.start(node)
		}
	}
}

// awaitWhole waits until each shard has three working replicas, and records where they are.
func (t *turn) awaitWhole() {
	var status *api.ClusterStatus
	asked, lastAmiss := t.Cluster.Members[0].Addr, time.Now()
	t.await(beWhole, func() string {
		t.reviveMembers()
		var err error
		if status, err = t.status(asked); err != nil || !t.isWhole(status) {
			lastAmiss = time.Now()
		}
		if time.Since(lastAmiss) < steadyFor || t.Load.Refresh(asked) != nil {
			return fmt.Sprintf("%s says %v (error: %v)", asked, status, err)
		}
		return ""
	})
	placement := history.Placement{At: t.Load.Now()}
	for shard := range t.Load.Shards() {
		placement.Replicas = append(placement.Replicas, t.Load.Replicas(shard))
	}
	t.Load.Edit(func(record *history.Record) { record.Placements = append(record.Placements, placement) })
}

func (t *turn) isWhole(status *api.ClusterStatus) bool {
	members := cluster.Addrs(t.Cluster.Members)
	unsettled := func(n *api.NodeStatus) bool {
		return !n.Up || n.State != "active" || n.Replicas == 0 || n.Replicas != n.TargetReplicas ||
			n.MapVersion != status.MapVersion || !slices.Contains(members, n.Addr)
	}
	for node := range t.unprovedNodes() {
		if slices.Contains(members, node.Addr) {
			return false
		}
	}
	return status.Leaderless+status.UnderReplicated+status.Moving == 0 && status.DirectoryLeader != nil &&
		len(status.Nodes) == len(members) && !slices.ContainsFunc(status.Nodes, unsettled)
}

func (t *turn) status(addr string) (*api.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	return t.Load.Admin(addr).Status(ctx, &api.StatusRequest{})
}

// statusOf returns what another member says of a node: nil if it knows of none, or does not answer.
func (t *turn) statusOf(node *cluster.Node) *api.NodeStatus {
	asked := t.Cluster.Members[0]
	if asked == node {
		asked = t.Cluster.Members[1]
	}
	status, _ := t.status(asked.Addr)
	for _, n := range status.GetNodes() {
		if n.Addr == node.Addr {
			return n
		}
	}
	return nil
}
