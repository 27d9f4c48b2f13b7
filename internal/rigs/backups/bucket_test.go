package backups

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/backup"
)

// The store is slow to start, so these share one.
func TestInABucket(t *testing.T) {
	server := bucketserver.Start(t)
	t.Run("one instant", func(t *testing.T) { oneInstantIsSharedResumedAndKeptFromOthers(t, newVault(t, server)) })
	t.Run("a late outage", func(t *testing.T) { anOutageAfterACopyDoesNotCostIt(t, newVault(t, server)) })
	t.Run("random moments", func(t *testing.T) { restoresToRandomMomentsEqualTheReplay(t, newVault(t, server)) })
	t.Run("copies through crashes", func(t *testing.T) { everyKindOfCopyEqualsTheReplay(t, newVault(t, server)) })
}

func oneInstantIsSharedResumedAndKeptFromOthers(t *testing.T, v *vault) {
	r := v.newRig(t, 1, 0)
	r.fill("big", 30_000, 1)
	r.fill("empty", 0, 0)
	must.Get(r.admin.CreateKey(t.Context(), client.Key{Name: secret, Role: "partner", Grants: []client.Grant{{Table: "big", Columns: []string{"id"}}}}))
	want := r.text("big")
	backUp := func(name string, flags ...string) *running {
		return r.start(slices.Concat([]string{"backup", r.location(name), "--json", "--encrypt-to", r.recipient}, flags)...)
	}
	wantRestored := func(name string) {
		r.restore(name, "--tables=big", "--as="+name)
		r.wantText(name, want)
	}

	backUp("shared", "--name=n", "--shard=1/2").ends(0, "")
	v.wantNothingInTheClear(t, "shared")
	r.reading("verify", "shared").ends(1, "never finished")
	r.start("backup", r.location("shared"), "--name=n", "--shard=2/2").ends(1, "is encrypted to")
	must.Equal(t, "finished", decode[backup.Summary](backUp("shared", "--name=n", "--shard=2/2").ends(0, "")).Finished, true)
	v.wantNothingInTheClear(t, "shared")
	backUp("shared").ends(1, "has a finished backup")
	r.continuously("shared").ends(1, "a backup of one instant")
	r.start("restore", r.location("shared")).ends(1, "pass --identity")
	r.start("restore", r.location("shared"), "--identity", newVault(t, nil).identity).ends(1, "the identity is another's")
	fresh := v.newRig(t, 1, 0)
	fresh.restore("shared")
	fresh.wantText("big", want)
	must.Equal(t, "the keys", len(must.Get(fresh.admin.Keys(t.Context()))), 2)
	v.spoilEach(t, "shared", func() {
		r.reading("verify", "shared").ends(1, "")
		r.reading("restore", "shared", "--tables=big", "--as=spoiled").ends(1, "no table was restored")
		for _, load := range must.Get(r.admin.Loads(t.Context())) { // or the next run would not read the parts that this one has sent
			must.Do(r.admin.AbandonLoad(t.Context(), load.ID))
		}
	})

	v.server.Inject(func(req *http.Request) bucketserver.Fault {
		if writes("/part-0000001")(req) {
			return bucketserver.Deny
		}
		return bucketserver.Pass
	})
	backUp("resumed").ends(1, "refuses access")
	v.server.Inject(nil)
	r.fill("big", 10, 2)
	backUp("resumed").ends(0, "")
	wantRestored("resumed")
	want = r.text("big")

	// One writer is held just before its manifest, while another finishes.
	var held atomic.Bool
	release := make(chan struct{})
	v.server.Inject(func(req *http.Request) bucketserver.Fault {
		if writes("/backup.json")(req) && !held.Swap(true) {
			<-release
		}
		return bucketserver.Pass
	})
	first := backUp("twice")
	await(t, "the first writer's manifest", held.Load)
	backUp("twice").ends(0, "")
	close(release)
	first.ends(1, "another tidemark backup")
	v.server.Inject(nil)
	wantRestored("twice")

	r.start("backup", r.location("clear")).ends(0, "backed up")
	var reads atomic.Int32
	v.server.Inject(func(req *http.Request) bucketserver.Fault {
		if req.Method == http.MethodGet && strings.Contains(req.URL.Path, "/tables/") && reads.Add(1)%2 == 1 {
			return bucketserver.Cut
		}
		return bucketserver.Pass
	})
	wantRestored("clear")
	v.server.Inject(nil)
	must.Equal(t, "the snapshots that are left", len(must.Get(r.admin.Snapshots(t.Context()))), 0)
}

func anOutageAfterACopyDoesNotCostIt(t *testing.T, v *vault) {
	t.Setenv("AWS_MAX_ATTEMPTS", "1") // so one failure is an outage
	r := v.newRig(t, 1, 0)
	r.fill("t", 10, 1)
	var copies atomic.Int32
	var failed atomic.Bool
	v.server.Inject(func(req *http.Request) bucketserver.Fault {
		if writes("/t-0.")(req) {
			copies.Add(1)
		} else if copies.Load() > 0 && strings.HasSuffix(req.URL.Path, "/backup.json") && !failed.Swap(true) {
			return bucketserver.Fail
		}
		return bucketserver.Pass
	})
	defer v.server.Inject(nil)
	b := r.continuously("late", "--every=1h")
	await(t, "an instant", func() bool { return len(b.rounds()) > 0 })
	must.Equal(t, "the outage, and the copies", fmt.Sprint(failed.Load(), copies.Load()), "true 1")
}

// spoilEach cuts, alters, swaps and deletes each file in turn, and calls check each time.
func (v *vault) spoilEach(t *testing.T, name string, check func()) {
	files := v.files(t, name)
	var names []string
	for file, content := range files {
		if len(content) > 0 {
			names = append(names, file)
		}
	}
	slices.Sort(names)
	for i, file := range names {
		whole := files[file]
		altered := slices.Clone(whole)
		for j := len(whole) / 2; slices.Equal(altered, whole); j++ {
			if whole[j] > ' ' { // white space means nothing in JSON
				altered[j] ^= 1
			}
		}
		for _, spoiled := range [][]byte{whole[:len(whole)-9], altered, files[names[(i+1)%len(names)]], nil} {
			t.Logf("%s has %d bytes in place of %d", file, len(spoiled), len(whole))
			v.put(t, name, file, spoiled)
			check()
		}
		v.put(t, name, file, whole)
	}
}
