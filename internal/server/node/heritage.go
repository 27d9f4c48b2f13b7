package node

import (
	"bytes"
	"encoding/base64"
	"encoding/gob"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/replica"
)

const (
	// willTime bounds the wait for the Raft goroutine, which may be the one that has failed.
	willTime = time.Second
	// mostWillBytes is under what Linux allows one variable of the environment.
	mostWillBytes = 100 << 10
)

// will is what a process leaves to the one that replaces it.
type will struct {
	Token    string
	Seq      uint64 // that the log had reached
	Heard    bool   // the meta leader still took it for the node
	Heritage replica.Heritage
}

// makeWill returns the text for the next process's [Config.Will], which may be empty.
func (n *Node) makeWill() string {
	m, made := n.member.Load(), make(chan will, 1)
	if m == nil {
		return ""
	}
	withoutWaitingPast(willTime, func() {
		made <- will{Heritage: m.host.Bequeath(), Token: n.folder.Identity().Token, Seq: m.host.Log.Seq(), Heard: n.directory.IsCurrent()}
	})
	var encoded bytes.Buffer
	if len(made) == 0 || gob.NewEncoder(&encoded).Encode(<-made) != nil || base64.StdEncoding.EncodedLen(encoded.Len()) > mostWillBytes {
		return ""
	}
	return base64.StdEncoding.EncodeToString(encoded.Bytes())
}

// inherit returns what the last process had learnt, if this one has the same store with all of its log, and no other has run as this node since.
// floor is the most that the peers have seen of any run. That shows nothing unless one of them has served, since the others may have been cut off too.
func (n *Node) inherit(floor uint64, served bool) replica.Heritage {
	var w will
	encoded, err := base64.StdEncoding.DecodeString(n.Will)
	if err != nil || gob.NewDecoder(bytes.NewReader(encoded)).Decode(&w) != nil {
		return replica.Heritage{}
	}
	if !w.holdsFor(n.folder.Identity().Token, n.log.Load().Seq(), floor, served) {
		return replica.Heritage{}
	}
	return w.Heritage
}

func (w will) holdsFor(token string, seq, floor uint64, served bool) bool {
	return w.Token == token && w.Seq <= seq && floor <= seq && (served || w.Heard)
}
