package raftlog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAWipeLeavesNoEntryInAFileThatIsReused(t *testing.T) {
	fs, secret := vfs.NewMem(), bytes.Repeat([]byte("secret"), 20)
	l := openSmall(fs)
	for index := range uint64(40) {
		must.Do(l.Append([]Write{{Range: 1, Replica: 7, Entries: []raftpb.Entry{{Index: index + 1, Term: 1, Data: secret}}}}, true))
	}
	must.Do(l.Shed(allDurable), l.BeginWipe(), l.Shed(allDurable))
	l.files.janitor.Wait()
	fill(l, 8) // and so into one more segment
	must.Do(l.Wipe(allDurable))
	want := content(t, l)
	must.Do(l.Close())
	for _, name := range must.Get(fs.List("log")) {
		if bytes.Contains(readFile(fs, "log/"+name), []byte("secret")) {
			t.Errorf("%s still has an entry", name)
		}
	}
	l = openSmall(fs)
	defer l.Close()
	must.Equal(t, "the log after a restart", content(t, l), want)
}
