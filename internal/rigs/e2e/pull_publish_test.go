package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// asUsers returns a folder, and a function that runs a script there as some user.
func asUsers(t *testing.T) (dir string, as func(user, group uint32, script string)) {
	if os.Getuid() != 0 {
		t.Skip("only root can make another user's files")
	}
	t.Parallel()
	f, dir := newPullFixture(t), must.Get(os.MkdirTemp("", "rights")) // t.TempDir is closed to other users
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir, func(user, group uint32, script string) {
		t.Helper()
		cmd := f.shell(t, dir, script)
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: group}}
		mustRun(t, cmd)
	}
}

func TestChangesFillAnEmptyFileThatTheirUserMayNotRemove(t *testing.T) {
	_, as := asUsers(t)
	as(0, 0, `chmod 777 .; cp "$(command -v tidemark)" .; mkdir -m 755 closed; touch closed/delta; chown 1001 closed/delta`)
	as(1001, 2001, `export XDG_CACHE_HOME=$PWD/cache; touch old
		./tidemark pull ledger --base old -o new --changes closed/delta; test $(wc -l < closed/delta) = $(wc -l < want)`)
}

func TestACopyWhoseOwnerOrGroupCannotBeKeptIsStillReplacedInOneStep(t *testing.T) {
	dir, as := asUsers(t)
	as(0, 0, `chmod 777 .; cp "$(command -v tidemark)" .
		for file in own shared; do echo old > $file; ln $file $file.link; done
		chown 1001:2002 own; chmod 640 own; chown 1003:2001 shared; chmod 660 shared`)
	as(1001, 2001, `for file in own shared; do ./tidemark pull ledger -o $file 2>> said; cmp $file want; grep -qx old $file.link; done`)
	as(1004, 2001, `cmp shared want; if cat own; then exit 1; fi`)
	if said := readText(t, dir+"/said"); !strings.Contains(said, "no access control list") {
		as(1002, 2002, `cmp own want; if cat shared; then exit 1; fi`)
		as(1003, 2003, `cmp shared want`)
	}
}

func TestAFolderPullFollowsLinksAndAFilePullRemovesItsManifest(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	const linked = `mkdir books big; ln -s ../big/rows books/ledger.ndjson; ln -s ../big/list books/manifest.json; tidemark pull ledger -o books/; `
	for name, script := range map[string]string{
		"links":          linked + `tidemark pull ledger -o books/; cmp big/rows want; grep -q ledger big/list; test -L books/ledger.ndjson; test -L books/manifest.json`,
		"a pipe":         `mkdir books; mkfifo pipe; ln -s ../pipe books/ledger.ndjson; tidemark pull ledger -o books/ 2>&1 | grep 'not a regular file'; test -p pipe`,
		"a listed file":  `tidemark pull ledger -o books/; tidemark pull ledger -o books/ledger.ndjson; test ! -e books/manifest.json`,
		"a listed link":  linked + `tidemark pull ledger -o books/ledger.ndjson; test ! -e books/manifest.json; test -L books/manifest.json`,
		"a link to one":  `tidemark pull ledger -o books/; ln -s books/ledger.ndjson link; tidemark pull ledger -o link; test ! -e books/manifest.json`,
		"another file":   `tidemark pull ledger -o books/; tidemark pull ledger -o books/other.ndjson; test -e books/manifest.json`,
		"another's list": `echo '{"tables":[{"file":"a"}]}' > manifest.json; tidemark pull ledger -o a; test -e manifest.json`,
	} {
		t.Run(name, func(t *testing.T) { mustRun(t, f.shell(t, t.TempDir(), script)) })
	}
}

func TestAFolderPullRemovesTheManifestsThatItsLinksMakeFalse(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	for format, name := range map[string]string{"csv": "ledger.csv", "parquet": "ledger/"} {
		t.Run(format, func(t *testing.T) {
			dir, pull := t.TempDir(), "tidemark pull ledger --format "+format
			mustRun(t, f.shell(t, dir, pull+" -o monday/; mkdir latest; ln -s ../monday/"+name+" latest/"))
			f.change(t)
			mustRun(t, f.shell(t, dir, pull+" -o latest/; test ! -e monday/manifest.json; test -e latest/manifest.json"))
			mustRun(t, f.shell(t, dir, pull+" -o latest/ 2> said; test ! -s said"))
		})
	}
}

func TestChangesInAFolderReplaceEarlierChangesAndNoCopy(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	for _, night := range []string{"monday", "tuesday", "wednesday"} {
		takeSnapshotOf(t, f.client, "ledger", night)
		f.change(t)
	}
	const functions = `pull() { tidemark pull ledger -o lake/ --snapshot "$@"; }
		first() { pull tuesday --since monday "$@"; }
		second() { pull wednesday --since tuesday "$@" && grep -q wednesday lake/manifest.json; }
		refused() { if second "$@" 2> said; then exit 1; fi; grep 'changes must not replace' said; }
		`
	for name, script := range map[string]string{ // a pull of another table replaces the manifest, and 0.4 kept no records
		"unlisted parts":   `first --format parquet; rm lake/manifest.json; second --format parquet && test -z "$(ls -A lake/ledger | grep -v parquet$)"`,
		"an unlisted copy": `first --format parquet; pull tuesday --format parquet; rm lake/manifest.json; refused --format parquet`,
		"no hash":          `first --no-sha256; second --no-sha256; rm lake/.*.changes; refused`,
		"a hash, and zstd": `first --zstd; rm lake/.*.changes; second --zstd`,
		"a copy, no hash":  `first --no-sha256; rm lake/.*.changes; cp want lake/ledger.ndjson; refused`,
	} {
		t.Run(name, func(t *testing.T) { mustRun(t, f.shell(t, t.TempDir(), functions+script)) })
	}
}

func TestShardsReplaceAWholeCopyOnlyOnceAllHaveCome(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t, smallParts)
	for _, night := range []string{"monday", "tuesday", "wednesday"} {
		takeSnapshotOf(t, f.client, "ledger", night)
		f.change(t)
	}
	const functions = `key=$(tidemark public-key)
		shard() { tidemark pull ledger -o lake/ --format parquet --snapshot $1 --shard $2 $3 $4; }
		fails() { if shard "$@" 2> said; then exit 1; fi; grep 'not up to date.*--own-folder' said; }
		shows_nothing() { test "$(find lake -name '*.parquet' -o -name manifest.json)" = lake/ledger/incomplete.parquet; }
		holds() { tidemark verify lake/ --public-key $key $2; grep -q $1 lake/manifest.json; }
		`
	for name, script := range map[string]string{
		"one folder":      `shard monday 1/2; shard monday 2/2; shard tuesday 1/2; holds monday; shard tuesday 2/2; holds tuesday`,
		"a night is lost": `shard monday 1/1; shard tuesday 1/2; shard wednesday 2/2; holds monday; shard wednesday 1/2; holds wednesday; test -z "$(find lake -name '.*')"`,
		"a late shard": `shard monday 1/1; shard tuesday 1/2; shard monday 2/2; shard tuesday 2/2; holds tuesday
			shard monday 1/2; holds tuesday`,
		"late on the first night": `shard tuesday 1/2; shard monday 2/2; shard tuesday 2/2; holds tuesday`,
		"a copy of one part": `for i in 1 2; do shard monday $i/2 '--where=id<-5'; done
			shard tuesday 1/2; holds monday; shard tuesday 2/2; holds tuesday`,
		"the only part comes last": `for night in monday tuesday; do for i in 2 1; do shard $night $i/2 '--where=id<-5'; done; done
			shard wednesday 2/2 '--where=id<-5'; holds tuesday`,
		"a folder for two of the shards": `for night in monday tuesday; do shard $night 1/999 --own-folder; shard $night 2/999; done
			shard monday 1/999 --own-folder
			holds tuesday --shard=1/999; holds tuesday --shard=2/999`,
		"a table outgrows two shards": `for i in 1 2; do shard monday $i/3 '--where=id<-5'; done; shard tuesday 1/3; holds monday
			shard tuesday 2/3; holds monday; shard tuesday 3/3; holds tuesday`,
		"a table outgrows the first of three that share": `for i in 0 1 2; do shard monday $i/3 '--where=id<-5'; done; test -z "$(find lake -name '.*')"
			shard monday 1/3 '--where=id<-5'; shard tuesday 1/3; shard tuesday 2/3; holds monday; shard tuesday 3/3; holds tuesday`,
		"the first shard had it all": `shard monday 1/2 '--where=id<-5'; shard tuesday 2/2; holds monday
			fails wednesday 2/2; holds monday; shard wednesday 1/2; holds wednesday`,
		"a later manifest of another table": `shard monday 1/2 --own-folder; tidemark pull ledger -o later/ --format parquet
			sed 's/"ledger"/"other"/' later/manifest.json > lake/manifest.json; shard tuesday 1/2 --own-folder; holds tuesday --shard=1/2`,
		"one part beside another table's manifest": `for i in 1 2; do shard monday $i/2 '--where=id<-5'; done; cp lake/manifest.json .
			for i in 2 1; do sed 's/"ledger"/"other"/' manifest.json > lake/manifest.json
				rm -f lake/.ledger.staged/.part-*; shard tuesday $i/2; cp manifest.json lake; holds monday; done
			rm lake/manifest.json; rm lake/.shard-2-*; fails wednesday 1/2; cp manifest.json lake; holds monday; shard wednesday 2/2; holds wednesday`,
		"no manifest": `shard monday 1/1; mv lake/manifest.json .; shard tuesday 1/2; mv manifest.json lake; holds monday`,
		"its own folder": `shard monday 1/2 --own-folder '--where=id<-5'; shard tuesday 1/2 --own-folder; holds tuesday --shard=1/2
			shard wednesday 2/3; holds wednesday --shard=2/3`,
		"its own folder, said late": `shard monday 1/2; shows_nothing; shard monday 1/2 --own-folder --json | grep '"wire_bytes": 0'; holds monday --shard=1/2`,
		"the first night is lost": `shard monday 1/2; shows_nothing; fails tuesday 1/2; fails tuesday 1/2; shows_nothing; shard tuesday 2/2; holds tuesday
			test -z "$(find lake -name '.*')"`,
		"a table outgrows the only shard that came": `shard monday 1/2 '--where=id<-5'; fails tuesday 1/2; holds monday; shard tuesday 2/2; holds tuesday`,
		"a table shrinks and grows in its own folder": `shard monday 1/2 --own-folder; shard tuesday 1/2 '--where=id<-5'; fails wednesday 1/2
			shard wednesday 1/2 --own-folder; holds wednesday --shard=1/2`,
		"a shared folder loses one night": `shard monday 1/1; shard tuesday 1/2; shard wednesday 1/2; shard wednesday 2/2; holds wednesday`,
		"some shards never come": `for night in monday tuesday; do shard $night 1/3; shard $night 2/3; done
			fails wednesday 1/3; shows_nothing`,
		"all at once on the first night": `for round in 1 2 3; do rm -rf lake; jobs=
			for i in 1 2 3 4; do shard monday $i/4 & jobs="$jobs $!"; done; for job in $jobs; do wait $job; done; holds monday; done`,
	} {
		t.Run(name, func(t *testing.T) { mustRun(t, f.shell(t, t.TempDir(), functions+script)) })
	}
}

func TestAFoldersFirstShardShowsReadersNoPartOfATable(t *testing.T) {
	t.Parallel()
	f, dir := newPullFixture(t, smallParts), t.TempDir()
	takeSnapshotOf(t, f.client, "ledger", "monday")
	shown := func(shard string) []string {
		mustRun(t, f.shell(t, dir, "tidemark pull ledger -o lake/ --format parquet --snapshot monday --shard "+shard))
		return must.Get(filepath.Glob(filepath.Join(dir, "lake/ledger/*.parquet")))
	}
	// pyarrow takes an empty folder for a table without rows.
	bar := filepath.Join(dir, "lake/ledger/incomplete.parquet")
	if first, all := shown("1/2"), shown("2/2"); len(first) != 1 || first[0] != bar || len(all) < 2 || all[0] == bar {
		t.Errorf("a reader found %v, and then %v", first, all)
	}
}

func TestEmptyChangesReplaceNoTable(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t)
	takeSnapshotOf(t, f.client, "ledger", "monday")
	takeSnapshotOf(t, f.client, "ledger", "tuesday")
	mustRun(t, f.shell(t, t.TempDir(), `pull() { tidemark pull ledger --snapshot tuesday "$@"; }
		pull --since monday -o file.ndjson.zst; pull --since monday --zstd -o - > stream.ndjson.zst
		pull -o old.ndjson; pull -o new.ndjson --base old.ndjson --changes compared.ndjson.zst
		for changes in *.zst; do
			if tidemark load ledger $changes --replace 2> said; then exit 1; fi; grep 'has no rows' said
		done`))
}

func TestVerifyRefusesAParquetFileBesideTheTables(t *testing.T) {
	t.Parallel()
	mustRun(t, newPullFixture(t).shell(t, t.TempDir(), `tidemark pull ledger -o lake/ --format parquet; touch lake/stray.parquet
		if tidemark verify lake/ --public-key $(tidemark public-key) 2> said; then exit 1; fi; grep stray.parquet said`))
}

func TestTheShardThatCompletesACopyReportsItAsVerified(t *testing.T) {
	t.Parallel()
	f := newPullFixture(t, smallParts)
	takeSnapshotOf(t, f.client, "ledger", "monday")
	mustRun(t, f.shell(t, t.TempDir(), `for i in 1 2; do
		tidemark pull ledger -o lake/ --format parquet --snapshot monday --shard $i/2
		test "$(tidemark deliveries --json | grep -o '"verified": *true' | wc -l)" -eq $((i-1))
	done`))
}
