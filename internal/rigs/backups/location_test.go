package backups

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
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

func TestALostOrDamagedFileIsStoredAgain(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 10, 1)
	for i, file := range []string{"data/000000000002/*/t-0.*", "data/000000000002/*/settings.*", "journal/000000000002.json"} {
		for _, how := range []string{"lost", "damaged"} {
			name := fmt.Sprint(how, i)
			b := r.continuously(name)
			b.covers()
			path := must.Get(filepath.Glob(filepath.Join(r.location(name), file)))[0]
			if how == "lost" {
				must.Do(os.Remove(path))
			} else {
				must.Do(os.WriteFile(path, make([]byte, must.Get(os.Stat(path)).Size()), 0o600))
			}
			await(t, "the loss to be noticed", func() bool { return strings.Contains(b.said(), "stores again") })
			b.covers()
			b.stop()
			r.restore(name, "--tables=t", "--as="+name)
			r.wantText(name, r.text("t"))
		}
	}
}

func TestABackupRemembersItsFlags(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 10, 1)
	for _, flags := range [][]string{{"--every=1s", "--keep=90d"}, nil} {
		b := r.start(append([]string{"backup", r.location("b"), "--continuous", "--json"}, flags...)...)
		await(t, "an instant", func() bool { return len(b.rounds()) > 0 })
		b.stop()
	}
	entries := must.Get(filepath.Glob(filepath.Join(r.location("b"), "journal/*")))
	last := decode[struct {
		Content struct{ Terms map[string]any }
	}](must.Get(os.ReadFile(entries[len(entries)-1]))).Content.Terms
	must.Equal(t, "the interval and what is kept", []any{last["every_ns"], last["keep_ns"]}, []any{1e9, 90 * 86400e9})
}

// The proxy stands for an address that comes to lead to a clone, which has another name and the same past.
func TestACloneGoesOnWithABackupOnlyIfItIsNamed(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 10, 1)
	node := must.Get(url.Parse(r.cluster.URLs()[0]))
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(node)
			p.Out.Header.Del(base.ClusterHeader)
		},
		ModifyResponse: func(answer *http.Response) error {
			answer.Header.Set(base.ClusterHeader, "c10e")
			return nil
		},
	})
	defer proxy.Close()
	original := r.continuously("b")
	original.covers()
	r.continuously("b", "--url", proxy.URL).ends(1, "--moved-to c10e")
	r.continuously("b", "--url", proxy.URL, "--moved-to=0ther").ends(1, "another cluster")
	original.covers()
	moved := r.continuously("b", "--url", proxy.URL, "--moved-to=c10e")
	original.ends(1, "taken over")
	moved.kill()
	r.continuously("b").ends(1, "another cluster")
}

func TestAnotherClusterLeavesAnUnfinishedBackupAlone(t *testing.T) {
	r := inAFolder(t)
	r.fill("t", 30_000, 1)
	r.start("backup", r.location("b"), "--name=n", "--shard=1/2").ends(0, "")
	had := r.files(t, "b")
	r.newRig(t, 1, 0).start("backup", r.location("b")).ends(1, "may be of another cluster")
	for name, now := range r.files(t, "b") {
		if bytes.Equal(now, had[name]) {
			delete(had, name)
		}
	}
	must.Equal(t, "the files that were lost or changed", len(had), 0)
}
