package cluster

// What a node tells its operator.

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
)

var (
	panicMessage = regexp.MustCompile(`panicked at .*\n.*`)
	// The fault `old-blocks` requires a match, so a change of wording cannot go unnoticed.
	suspicion = regexp.MustCompile(`(.*\n)?.*(files cannot be trusted|engine is damaged|replicas are stopped|copied, moved or restored).*`)
)

func (n *Node) logFile() string { return filepath.Join(n.cluster.options.Dir, n.Name+".log") }

func (n *Node) panicSince(banner string) string {
	log, _ := os.ReadFile(n.logFile())
	_, log, _ = bytes.Cut(log, []byte(banner))
	return string(panicMessage.Find(log))
}

// NewSuspicion returns what the node has said against its own disk since the last call, or "".
func (n *Node) NewSuspicion() string {
	log, _ := os.ReadFile(n.logFile())
	unread := log[min(n.logRead, len(log)):]
	n.logRead = len(log)
	return string(suspicion.Find(unread))
}

// WaitsForAFolder says whether the node has said, since it last started, that its folders do not fit together.
func (n *Node) WaitsForAFolder() bool {
	log, _ := os.ReadFile(n.logFile())
	return bytes.LastIndex(log, []byte("so this node waits")) > bytes.LastIndex(log, []byte("INFO listening"))
}
