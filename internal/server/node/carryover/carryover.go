// Package carryover passes what a process has learnt about its disk to the next, so that a restart leaves its replicas confirmed.
//
// A [Keeper] leaves a word in the machine's memory, or on the disk at an orderly stop, and package identity says when that holds.
// A process that replaces itself for a bad block needs no witness. Its text goes in the environment, and must never be written to a disk.
package carryover

import (
	"bytes"
	"encoding/base64"
	"encoding/gob"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// makeTime bounds the wait for the Raft goroutine, which may be the one that has failed.
	makeTime = time.Second
	// mostBytes is under what Linux allows one variable of the environment.
	mostBytes = 100 << 10
)

// record is what a process leaves to the one that replaces it.
type record struct {
	Token    string
	Seq      uint64            // that the log had reached
	Heard    bool              // the meta leader still took it for the node
	Heritage replica.DiskTrust // gob encodes this name
}

// Make returns the text for the next process, which may be empty. heard says that the meta leader still takes this one for the node.
func Make(host *replica.Host, token string, heard bool) string {
	made := make(chan record, 1)
	wait.AtMost(makeTime, func() {
		made <- record{Heritage: host.DiskTrust(), Token: token, Seq: host.Log.Seq(), Heard: heard}
	})
	var encoded bytes.Buffer
	if len(made) == 0 || gob.NewEncoder(&encoded).Encode(<-made) != nil || base64.StdEncoding.EncodedLen(encoded.Len()) > mostBytes {
		return ""
	}
	return base64.StdEncoding.EncodeToString(encoded.Bytes())
}

// Take returns what the last process had learnt, if this one has the same store with all of its log, and no other has run as this node since.
// seq is the log's, and floor is the most that the peers have seen of any run. That shows nothing unless one of them has served, since the others may have been cut off too.
func Take(text, token string, seq, floor uint64, served bool) replica.DiskTrust {
	var r record
	encoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil || gob.NewDecoder(bytes.NewReader(encoded)).Decode(&r) != nil {
		return replica.DiskTrust{}
	}
	if !r.holdsFor(token, seq, floor, served) {
		return replica.DiskTrust{}
	}
	return r.Heritage
}

func (r record) holdsFor(token string, seq, floor uint64, served bool) bool {
	return r.Token == token && r.Seq <= seq && floor <= seq && (served || r.Heard)
}
