package internal

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var (
	knownMark   = regexp.MustCompile(`\bknown\.(?:Bug|Sometimes)\(\w+, (?:"([a-z0-9-]+)")?`)
	listedIssue = regexp.MustCompile(`(?m)^- (?:\*\*([a-z0-9-]+)\.\*\*)?`)
)

func TestEveryKnownIssueHasATestAndALineInTheREADME(t *testing.T) {
	_, section, found := strings.Cut(prose("../README.md"), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	listed, marked := map[string]bool{}, map[string]bool{}
	for _, line := range listedIssue.FindAllStringSubmatch(section, -1) {
		listed[line[1]] = true
	}
	must.Do(filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			for _, mark := range knownMark.FindAllStringSubmatch(string(must.Get(os.ReadFile(path))), -1) {
				marked[mark[1]] = true
				if mark[1] == "" || !listed[mark[1]] {
					t.Errorf("%s marks %q, which is not among the README's known issues", path, mark[1])
				}
			}
		}
		return err
	}))
	for name := range listed {
		if !marked[name] {
			t.Errorf("the README lists the known issue %q, which no test shows", name)
		}
	}
}
