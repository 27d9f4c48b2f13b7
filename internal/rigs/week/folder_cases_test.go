package week

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func newBooks(t *testing.T, accounts int) books { return books{rig: newRig(t, 1, accounts)} }

func TestAFolderThatIsUpToDateIsLeftAlone(t *testing.T) {
	b := newBooks(t, 200)
	const then, state = "echo ran >> then.log", "readlink books/current; ls books/copies; cat then.log"
	want := b.snapshot("monday")
	before, _ := b.link.totals()
	first := b.sync(0, "books", "--snapshot", "monday", "--then", then)
	if after, _ := b.link.totals(); first.UpToDate || !first.RanThen || first.stderr != "" || max(after-before-first.WireBytes, first.WireBytes-after+before) > 1000 {
		t.Fatalf("the link carried %d bytes for %+v", after-before, first)
	}
	left := b.shell(state)
	for _, flags := range [][]string{{"--snapshot", "monday"}, nil} {
		again := b.sync(0, append(flags, "books", "--then", then)...)
		must.Equal(t, "up to date, with no command", again.UpToDate && !again.RanThen, true)
		must.Equal(t, "the folder", b.shell(state), left)
	}
	b.holds(want)

	b.snapshot("tuesday")
	must.Equal(t, "another night with the same rows runs the command", b.sync(0, "books", "--snapshot", "tuesday", "--then", then).RanThen, true)
}

func TestAKillAtEachStepLeavesOneCopyAndTheCommandStillRuns(t *testing.T) {
	needTool(t, "strace")
	b := newBooks(t, 40)
	b.sync(0, "books")
	b.trade()
	b.sync(0, "books")
	older := b.view()
	b.trade()
	newer := b.snapshot("tuesday")
	b.shell("mv books saved")
	args, published := []string{"books", "--snapshot", "tuesday", "--then", `cp "$TIDEMARK_COPY/manifest.json" seen`}, map[bool]int{}
	for n := 1; ; n++ {
		b.shell("rm -rf books seen; cp -a saved books")
		step := b.killAt(fileSteps, n, args...)
		isNew := must.Get(b.read(t.Context())).equal(newer)
		if !isNew {
			b.holds(older)
		}
		published[isNew]++
		must.Equal(t, "the rerun after "+step+" is up to date", b.sync(0, args...).UpToDate, isNew)
		b.holds(newer)
		b.check(t)
		b.shell("cmp seen books/current/manifest.json")
		must.Equal(t, "the exports that are left after "+step, len(b.activeExports()), 0)
		if step == "" {
			break
		}
	}
	t.Log("kills by whether the copy was published:", published)
	if published[false] < 20 || published[true] < 10 {
		t.Error("too few kills came before the new copy, or after it")
	}
}

func TestOnlyTheTablesThatAreLackingOrAlteredAreFetched(t *testing.T) {
	b := newBooks(t, 4000)
	want := b.snapshot("monday")
	whole := b.sync(0, "books", "accounts", "--snapshot", "monday").WireBytes
	const inode = "ls -i books/current/accounts"
	file := b.shell(inode)
	for _, damage := range []string{
		":",
		"rm books/current/entries/*",
		"printf X | dd of=$(echo books/current/entries/*) bs=1 seek=100 conv=notrunc",
		"cp books/current/entries/* books/current/entries/more.parquet",
	} {
		b.shell(damage)
		if damage != ":" {
			b.shell("if tidemark verify books/current; then exit 1; fi")
		}
		if o := b.sync(0, "books", "--snapshot", "monday"); o.UpToDate || o.WireBytes > whole/2 {
			t.Fatalf("after %s: %+v, where accounts alone took %d bytes", damage, o, whole)
		}
		b.holds(want)
		must.Equal(t, "the file of accounts", b.shell(inode), file)
	}
	b.shell("echo '{' > books/current/manifest.json; if tidemark verify books/current/manifest.json; then exit 1; fi")
	for _, flags := range [][]string{nil, {"--format", "csv"}, {"--format", "csv", "--zstd"}} {
		must.Equal(t, "up to date", b.sync(0, append(flags, "books", "--snapshot", "monday")...).UpToDate, false)
		b.holds(want)
	}
	b.sync(0, "books", "entries", "--snapshot", "monday")
	b.holds(view{"entries": want["entries"]})
}

func TestTheSecondNightFetchesLittleEvenWithAnotherColumn(t *testing.T) {
	b := books{rig: newRig(t, 1, 10_000, "--split-bytes=256MiB")} // with tiny pieces, HTTP's headers would be most of it
	for _, flags := range [][]string{nil, {"--format", "csv"}, {"--format", "csv", "--zstd"}} {
		b.shell("rm -rf books")
		args := append([]string{"books", "accounts"}, flags...)
		whole := b.sync(0, args...).WireBytes
		b.alter("accounts", client.TableChange{Add: []client.Column{{Name: fmt.Sprint("extra", len(flags)), Type: "int64", Nullable: true}}})
		var ops []client.Op
		for id, r := range b.tables["accounts"].rows {
			r["balance"] = id * len(flags)
			ops = append(ops, b.put("accounts", r))
		}
		b.commit(ops)
		if o := b.sync(0, args...); o.WireBytes > whole/4 || o.stderr != "" {
			t.Errorf("%v: %+v, after a whole copy of %d bytes", flags, o, whole)
		}
		b.holds(view{"accounts": b.view()["accounts"]})
	}
}

func TestKeepRemovesOnlyWhatSyncMade(t *testing.T) {
	b := newBooks(t, 40)
	night := func(keep string) string {
		b.trade()
		b.sync(0, "books", "--keep", keep)
		return "books/" + strings.TrimSpace(b.shell("readlink books/current"))
	}
	first, second, third := night("3"), night("3"), night("3")
	b.shell("echo mine | tee books/notes " + first + "/accounts/notes; cp -a " + second + " books/copies/20200101T000000Z-AAAAAAAA; cp -a " + second + " books/copies/kept")
	fourth := night("2")
	b.shell("test ! -e " + second + "; for d in " + third + " books/copies/{kept,2020*}; do tidemark verify $d; done; test -e books/notes")
	must.Equal(t, "what is left of the first", b.shell("cd "+first+"; find . -type f"), "./accounts/notes\n")
	night("1")
	b.shell("test ! -e " + third + "; test ! -e " + fourth)
}

func TestACurrentThatNoSyncMadeIsReplacedOnlyWithAdoptAndNeverDeleted(t *testing.T) {
	b := newBooks(t, 40)
	for _, current := range []string{"mkdir books/current", "mkdir books/mine; ln -s mine books/current"} {
		b.shell("rm -rf books; mkdir books; " + current + "; echo mine > books/current/notes")
		must.Equal(t, "the error", b.sync(7, "books").Error.Code, "target_unfit")
		b.shell("test ! -e books/.sync")
		b.sync(0, "books", "--adopt", "--keep", "1")
		b.holds(b.view())
		b.trade()
		b.sync(0, "books", "--keep", "1")
		must.Equal(t, "the notes", b.shell("find books -name notes -exec cat {} +"), "mine\n")
	}
}

func TestASecondSyncWaitsOnlyIfItHasADeadline(t *testing.T) {
	b := newBooks(t, 40)
	first := b.start("books", "--then", "touch began; until test -e go; do sleep 0.05; done; tidemark verify $TIDEMARK_COPY")
	b.shell("until test -e began; do sleep 0.05; done")
	b.trade()
	waiting := b.start("books", "--deadline", "5m", "--keep", "1")
	must.Equal(t, "the error", b.sync(1, "books").Error.Code, "target_in_use")
	b.sync(4, "books", "--deadline", "1s")
	b.shell("touch go")
	first.ends(0)
	waiting.ends(0)
	b.holds(b.view())
}

func TestWithoutLocksALaterSyncTakesOverAndTheEarlierHarmsNothing(t *testing.T) {
	b := newBooks(t, 4000)
	b.snapshot("monday")
	b.trade()
	want := b.snapshot("tuesday")
	b.link.failAfter(100_000)
	earlier := b.start("books", "--snapshot", "monday", "--keep", "1")
	await(t, "the link to fail", b.link.isDown)
	earlier.signal(syscall.SIGSTOP)
	b.link.mend()
	b.shell("find books -name '*.lock' -delete") // so that its locks keep nobody out
	b.sync(0, "books", "--snapshot", "tuesday", "--keep", "1")
	earlier.signal(syscall.SIGCONT)
	if err := earlier.cmd.Wait(); err == nil {
		t.Fatal("the earlier sync succeeded")
	}
	b.holds(want)
}

func TestATextFilesNameChangesWithItsRowsAndItsAliasDoesNot(t *testing.T) {
	b := newBooks(t, 40)
	for ending, flags := range map[string][]string{"csv": {"--format", "csv"}, "ndjson.zst": {"--format", "ndjson", "--zstd"}} {
		args, alias := append([]string{"books", "accounts", "--keep", "1"}, flags...), "books/current/accounts."+ending
		b.sync(0, args...)
		file := strings.TrimSpace(b.shell("ls books/current/accounts/*." + ending))
		b.shell("cmp " + file + " " + alias)
		b.trade()
		b.sync(0, args...)
		b.shell("test ! -e " + file + "; test $(ls books/copies | wc -l) = 1")

		b.shell("rm " + alias + "; echo mine > " + alias + "; if tidemark verify books; then exit 1; fi")
		must.Equal(t, "up to date with another file as its alias", b.sync(0, args...).UpToDate, false)
		b.shell("tidemark verify books")
	}
}

func TestATableMayHaveTheNameOfAFileInAFolderOfText(t *testing.T) {
	b := newBooks(t, 4)
	for _, table := range []string{"accounts.csv", "manifest.json"} {
		b.load(table, "id", "id:int64", `{"id":1}`)
	}
	b.key = b.cluster.AdminKey()
	b.sync(0, "books", "accounts", "accounts.csv", "manifest.json", "--format", "csv")
	b.shell("tidemark verify books; cd books/current; cmp accounts.csv@/* accounts.csv.csv; cmp accounts/* accounts.csv")
}
