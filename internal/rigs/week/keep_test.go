package week

import (
	"bytes"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// testKeep takes functions that count the target's copies, and make it forget its --keep, as if release 0.6 had written it.
func testKeep(r *rig, location string, copies func() int, forget func()) {
	night := func(want int, flags ...string) (said string) {
		r.t.Helper()
		r.trade()
		said = r.sync(0, append(flags, location, "accounts")...).stderr
		must.Equal(r.t, "the copies", copies(), want)
		return said
	}
	night(1)
	night(2)
	forget()
	must.Equal(r.t, "what a default job says", night(2), "")
	night(3, "--keep", "4")
	r.sync(6, location, "mistyped", "--keep", "1")
	night(4)
	must.Equal(r.t, "what a run without the flag says", night(4), "")
	forget()
	for want := 5; want <= 6; want++ {
		must.Equal(r.t, "it asks for the flag", strings.Contains(night(want), "give --keep once"), true)
	}
	night(3, "--keep", "3")
	night(3)
}

func TestAFolderRemembersItsKeep(t *testing.T) {
	r := newRig(t, 1, 40)
	testKeep(r, "books", func() int { return len(strings.Fields(r.shell("ls books/copies"))) }, func() { r.shell("rm -r books/.sync") })
}

func TestABucketRemembersItsKeep(t *testing.T) {
	l := newLake(newRig(t, 1, 40))
	testKeep(l.rig, lakeURL, func() int { return len(l.files("accounts")) }, func() {
		for _, key := range l.store.Keys("books/.sync/") {
			l.store.Put(key, bytes.ReplaceAll(l.store.Get(key), []byte(`"keep"`), []byte(`"unknown"`)))
		}
	})
}

func TestAGapInABucketsLogCostsNoKeptVersion(t *testing.T) {
	l := newLake(newRig(t, 1, 40))
	for night := 1; night <= 12; night++ {
		if night == 12 { // readers begin at the checkpoint, which is after it
			l.store.Delete("books/accounts/_delta_log/00000000000000000005.json")
		}
		l.trade()
		l.sync(0, lakeURL, "accounts", "--keep", "20")
		must.Equal(t, "the files", len(l.files("accounts")), night)
	}
}
