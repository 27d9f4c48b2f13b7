package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// release is a commit that was released. Its programs are built from the repository's history.
type release struct {
	commit string
	// refusal is what it says of a folder that today's release has opened.
	refusal string
	// build returns a folder with its "tidemark", and "transfers" built with its Go client.
	build func() (string, error)
}

// releaseBuilds has a build for each commit, since two would share a folder.
var releaseBuilds sync.Map

func newRelease(commit, refusal string) release {
	build, _ := releaseBuilds.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) }))
	return release{commit, refusal, build.(func() (string, error))}
}

var releases = []release{
	newRelease("1dd3f3fc412c5b0228961b3f7c4655c6da73238b", "has disk format 4, and this release reads format 1"),
	newRelease("4dc95b494c708410f3a3b45cdc50a3718af253b2", "has disk format 4, and this release reads formats 1 to 2"),
	newRelease("3d4643cfbbe3dc82b00aa567d47fb8a14f5f9782", "has disk format 4, and this release reads formats 1 to 3"),
}

func (r release) isBeforeTheThird() bool {
	return r.commit == releases[0].commit || r.commit == releases[1].commit
}

// todaysTransfers stands in for the programs of releases 0.1 and 0.2. Their Go clients send no dates, so the manual has them updated before the nodes.
var todaysTransfers = buildOnce("transfers", "./testdata/transfers")

var errNoHistory = errors.New("this checkout has no git history, from which earlier releases are built")

func buildRelease(commit string) (string, error) {
	git := func(args ...string) (string, error) {
		out, err := exec.Command("git", append([]string{"-C", "../../.."}, args...)...).CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
	source, programs := filepath.Join(buildDir, commit+"-source"), filepath.Join(buildDir, commit)
	if out, err := git("archive", "--output", source+".tar", commit); err != nil {
		shallow, _ := git("rev-parse", "--is-shallow-repository")
		commits, _ := git("rev-list", "--count", "HEAD")
		if _, missing := os.Stat("../../../.git"); missing != nil || shallow == "true" || commits == "1" {
			return "", errNoHistory
		}
		return "", fmt.Errorf("git archive: %w\n%s", err, out)
	}
	if err := os.CopyFS(filepath.Join(source, "cmd", "transfers"), os.DirFS("testdata/transfers")); err != nil {
		return "", err
	}
	for _, args := range [][]string{{"tar", "-xf", source + ".tar"}, {"go", "build", "-buildvcs=false", "-o", programs + "/", "./cmd/tidemark", "./cmd/transfers"}} {
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Dir = source
		if out, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("%v: %w\n%s", cmd, err, out)
		}
	}
	return programs, nil
}

// fromEachRelease runs a test on a cluster of each earlier release.
func fromEachRelease(t *testing.T, test func(*testing.T, *upgrade)) {
	needLongTests(t)
	t.Parallel()
	for _, from := range releases {
		t.Run(from.commit[:7], func(t *testing.T) {
			t.Parallel()
			test(t, startRelease(t, from))
		})
	}
}

// programs returns the result of r.build. CI must have the history.
func (r release) programs(t *testing.T) string {
	t.Helper()
	programs, err := r.build()
	if errors.Is(err, errNoHistory) && os.Getenv("CI") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatalf("the release %s cannot be built, so the upgrade from it is untested: %v", r.commit, err)
	}
	return programs
}

const upgradeAccounts, upgradeRanges = 12_000, 12

// upgrade is a cluster that began under an earlier release, with a table "ledger" and a record of all that was written to it.
type upgrade struct {
	*rig
	from       release
	old, today string // the two executables
	addsToday  bool   // storage nodes that are added run today's executable
	program    string // "transfers"
	admin      *client.Client
	memos      []string

	mu        sync.Mutex
	transfers []transfer
}

type transfer struct {
	ts       client.Timestamp
	from, to int
}

func startRelease(t *testing.T, from release) *upgrade {
	t.Helper()
	programs := from.programs(t)
	u := &upgrade{from: from, old: filepath.Join(programs, "tidemark"), today: binary(t), program: filepath.Join(programs, "transfers")}
	if from.isBeforeTheThird() {
		var err error
		u.program, err = todaysTransfers()
		noError(t, err)
	}
	u.rig = &rig{Cluster: startWatched(t, localcluster.Config{Binary: u.old, Nodes: 3, OnNew: func(n *localcluster.Node) error {
		if n.Export || u.addsToday {
			n.Command[0] = u.today
		}
		return nil
	}}), t: t}
	u.admin = newClient(t, u.Cluster, client.Config{})

	u.via().post("/v1/tables", accountsTable("ledger")).is(201)
	random := rand.New(rand.NewPCG(1, 2))
	for range upgradeAccounts {
		u.memos = append(u.memos, fmt.Sprintf("%x%x%x", random.Uint64(), random.Uint64(), random.Uint64()))
	}
	const step = upgradeAccounts / upgradeRanges
	for first := 0; first < upgradeAccounts; first += step {
		var ops []client.Op
		for id := first; id < first+step; id++ {
			ops = append(ops, client.Put("ledger", u.row(id, 0)))
		}
		noError(t, u.admin.SplitTable(t.Context(), "ledger", []json.RawMessage{fmt.Appendf(nil, `{"id":%d}`, first)}))
		_, err := u.admin.Commit(t.Context(), ops...)
		noError(t, err)
	}
	u.awaitWhole()
	return u
}

func (u *upgrade) row(id, balance int) []byte {
	return fmt.Appendf(nil, `{"id":%d,"balance":%d,"memo":%q}`+"\n", id, balance, u.memos[id])
}

// command is like the function of that name, for any executable.
func (u *upgrade) command(executable string, args ...string) *exec.Cmd {
	cmd := command(u.t, u.Cluster, args...)
	cmd.Path, cmd.Stderr = executable, u.t.Output()
	return cmd
}

// install kills some nodes, and starts them with another executable. It does not wait for them to serve.
func (u *upgrade) install(executable string, nodes ...*localcluster.Node) {
	u.t.Helper()
	killNodes(nodes...)
	for _, n := range nodes {
		n.Command[0] = executable
		noError(u.t, n.Start())
	}
}

// startTransfers runs a program with the Go client that was in use before the upgrade. Once finish has returned, the record has all that it wrote.
func (u *upgrade) startTransfers() (finish func()) {
	u.t.Helper()
	cmd := u.command(u.program, strconv.Itoa(upgradeAccounts))
	stdin, err := cmd.StdinPipe()
	noError(u.t, err)
	stdout, err := cmd.StdoutPipe()
	noError(u.t, errors.Join(err, cmd.Start()))
	read := make(chan error, 1)
	go func() {
		for lines := bufio.NewReader(stdout); ; {
			var done transfer
			if _, err := fmt.Fscanln(lines, &done.ts, &done.from, &done.to); err != nil {
				read <- err
				return
			}
			u.mu.Lock()
			u.transfers = append(u.transfers, done)
			u.mu.Unlock()
		}
	}()
	return func() {
		u.t.Helper()
		noError(u.t, stdin.Close())
		if err := <-read; !errors.Is(err, io.EOF) {
			u.t.Fatal(err)
		}
		noError(u.t, cmd.Wait())
	}
}

func (u *upgrade) committed() []transfer {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Clone(u.transfers)
}

func (u *upgrade) awaitTransfers() {
	u.t.Helper()
	want := len(u.committed()) + 200
	await(u.t, "more transfers to commit", func() bool { return len(u.committed()) >= want })
}

// replay returns the table as the record has it at an instant.
func (u *upgrade) replay(instant client.Timestamp) (file []byte) {
	balances := make([]int, upgradeAccounts)
	for _, done := range u.committed() {
		if done.ts <= instant {
			balances[done.from]--
			balances[done.to]++
		}
	}
	for id, balance := range balances {
		file = append(file, u.row(id, balance)...)
	}
	return file
}

// pulls checks that an executable's pull gives the table as the record has it at an instant.
func (u *upgrade) pulls(executable string, instant client.Timestamp, flags ...string) {
	u.t.Helper()
	file := filepath.Join(u.t.TempDir(), "ledger.ndjson")
	noError(u.t, u.command(executable, append([]string{"pull", "ledger", "-o", file}, flags...)...).Run())
	wantFile(u.t, file, u.replay(instant))
}

// awaitOwnData waits until the cluster is whole. A node that could not read its data would be rebuilt under a new id, which no answer shows.
func (u *upgrade) awaitOwnData() {
	u.t.Helper()
	u.awaitWhole()
	for _, n := range u.Nodes() {
		if id := u.storeID(n); id > len(u.Nodes()) {
			u.t.Fatalf("node %d gave up its data, and joined again as %d", n.Number, id)
		}
	}
}
