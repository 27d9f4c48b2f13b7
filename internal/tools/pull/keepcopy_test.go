package pull

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (p *pullTest) refuses(words string) {
	p.Helper()
	if _, err := p.job.ToFile(p.Context(), p.paths.target); !strings.Contains(fmt.Sprint(err), words) {
		p.Fatalf("got %v, want %q", err, words)
	}
}

func TestChangesDoNotReplaceACopyThatLooksLikeChanges(t *testing.T) {
	for name, copied := range map[string]string{"its own _op": "_op,id,amount\nrefund,1,5\n", "no rows": "", "an upsert": threeChanges} {
		t.Run(name, func(t *testing.T) {
			p := newPullTest(t)
			p.nextNight(false)
			p.finish(2, "") // which leaves the record of other bytes
			copied = strings.ReplaceAll(copied, "new", "own")
			for _, path := range []string{p.job.Changes.Path, p.paths.target} {
				p.must(os.WriteFile(path, []byte(copied), 0o600))
				p.refuses(errNotChanges(path).Error())
				must.Equal(t, "the copy", string(p.read(path)), copied)
				p.job.Changes, p.job.Request.Since = nil, "monday"
			}
		})
	}
}

func TestChangesDoNotReplaceACopyThatCameDuringTheDownload(t *testing.T) {
	p := newPullTest(t)
	p.nextNight(false)
	p.atHalf(func() { p.must(os.WriteFile(p.job.Changes.Path, []byte("a copy\n"), 0o600)) })
	p.refuses("changes must not replace")
	must.Equal(t, "the copy", string(p.read(p.job.Changes.Path)), "a copy\n")
}

func TestChangesWhoseBaseIsGoneStayUntilTheyAreRemoved(t *testing.T) {
	p := newPullTest(t)
	p.nextNight(true)
	first := p.finish(2, "")
	p.refuses("apply them, and then remove that file")
	p.wantChanges(first, threeChanges)

	p.must(os.Remove(p.job.Changes.Path))
	p.wantChanges(p.finish(3, ""), "")
	p.wantChanges(p.finish(4, ""), "") // nothing is lost with changes that have no rows
}

func TestTheRecordOfChangesHasTheirPermissions(t *testing.T) {
	p := newPullTest(t)
	p.nextNight(false)
	p.finish(2, "")
	p.must(os.Chmod(p.job.Changes.Path, 0o646))
	p.finish(3, "")
	record := must.Get(pathsFor(p.job.Changes.Path, noShard)).record
	must.Equal(t, "the record's mode", must.Get(os.Stat(record)).Mode().Perm(), 0o646)
}

func TestChangesFromAHardLinkOfTheCopyMayBeReplaced(t *testing.T) {
	p := newPullTest(t)
	p.nextNight(false)
	p.must(os.Link(p.job.Base, p.paths.target))
	p.finish(2, "")
	p.wantChanges(p.finish(3, ""), threeChanges)
}

// Release 0.4 saved no plan before it put the changes in place, and then the copy.
func TestARunThatLeftChangesAndNoPlanIsCompleted(t *testing.T) {
	p := newPullTest(t)
	p.nextNight(true)
	old := p.read(p.paths.target)
	p.crashAt(http.MethodDelete, true)
	must.Do(os.Rename(p.paths.target, p.paths.part), os.WriteFile(p.paths.target, old, 0o600))
	p.must(os.Remove(p.job.Changes.Path)) // they have been applied
	p.cluster.SetPieces([][]byte{old})
	p.wantChanges(must.Get(p.job.ToFile(t.Context(), p.paths.target)), threeChanges)
	p.must(os.Remove(p.job.Changes.Path))
	must.Equal(t, "rows that have changed back", must.Get(p.job.ToFile(t.Context(), p.paths.target)).Changes.Rows, 3)
}
