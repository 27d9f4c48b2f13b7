package backups

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestABackupStopsOnceItsLocationHasLostIt(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 10, 1)
	for i, lost := range []string{"backup.json", "journal"} {
		name := fmt.Sprint("b", i)
		b := r.continuously(name)
		b.covers()
		must.Do(os.Rename(filepath.Join(r.location(name), lost), filepath.Join(r.dir, lost)))
		had := len(b.rounds())
		await(t, "its end", func() bool { return b.hasEnded() || len(b.rounds()) > had+2 })
		if !b.hasEnded() {
			t.Fatalf("it reports instants as covered without %s", lost)
		}
		b.ends(1, "no longer has")
	}
}

func TestAWriterLeavesAloneTheBackupThatHasReplacedItsOwn(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 10, 1)
	old := r.start("backup", r.location("b"), "--continuous", "--every=10s", "--json")
	await(t, "the old backup's instant", func() bool { return len(old.rounds()) > 0 })
	must.Do(old.cmd.Process.Signal(syscall.SIGSTOP), os.RemoveAll(r.location("b")))
	next := r.start("backup", r.location("b"), "--continuous", "--every=1h", "--json", "--encrypt-to", r.recipient)
	await(t, "the new backup's instant", func() bool { return len(next.rounds()) > 0 })
	r.fill("t", 10, 2)
	had := len(old.rounds())
	must.Do(old.cmd.Process.Signal(syscall.SIGCONT))
	await(t, "the old writer's next round", func() bool { return old.hasEnded() || len(old.rounds()) > had+1 })
	r.wantNothingInTheClear(t, "b")
	r.spans("b")
	old.ends(1, "no longer has")
}

func TestVerifyChecksABackupThatSharesItsLocationWithACopy(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 10, 1)
	r.start("backup", r.location("b")).ends(0, "")
	r.start("sync", r.location("b")).ends(0, "")
	r.start("verify", r.location("b")).ends(0, "")
	r.put(t, "b", "keys.json", nil)
	r.start("verify", r.location("b")).ends(1, "is not a whole backup")
}

// A table's checksum is the sum of its rows' CRC-32s, so it would tell 32 bits of a row that is alone in its table, or in its round.
func TestAnEncryptedBackupHidesChecksums(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 1, 4711)
	sum := schema.Checksum([]byte(r.text("t")))
	b := r.continuously("continuous")
	b.covers()
	b.stop()
	r.restore("continuous", "--tables=t", "--as=u")
	r.wantText("u", r.text("t"))
	r.start("backup", r.location("unfinished"), "--name=n", "--shard=0/2", "--encrypt-to", r.recipient).ends(0, "")
	for _, name := range []string{"continuous", "unfinished"} {
		for file, content := range r.files(t, name) {
			if bytes.Contains(content, fmt.Append(nil, sum)) || bytes.Contains(content, []byte(client.FormatChecksum(sum))) {
				t.Errorf("%s/%s has the checksum", name, file)
			}
		}
	}
	r.start("backup", r.location("unfinished"), "--name=n", "--shard=1/2", "--encrypt-to", r.recipient).ends(0, "")
	r.reading("verify", "unfinished").ends(0, "")
}
