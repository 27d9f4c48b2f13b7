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
	testFunction = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	namedTest    = regexp.MustCompile("`(\\w+\\.)?((?:Test|Fuzz)[A-Z]\\w+)`")
)

func TestTheTestsThatTheDocsNameExist(t *testing.T) {
	exists := map[string]bool{}
	must.Do(filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			for _, match := range testFunction.FindAllStringSubmatch(string(must.Get(os.ReadFile(path))), -1) {
				exists[match[1]], exists[filepath.Base(filepath.Dir(path))+"."+match[1]] = true, true
			}
		}
		return err
	}))
	checked := 0
	for _, page := range must.Get(filepath.Glob("../docs/*.md")) {
		for _, name := range namedTest.FindAllStringSubmatch(prose(page), -1) {
			checked++
			if !exists[name[1]+name[2]] {
				t.Errorf("%s names the test %s, which does not exist", page, name[0])
			}
		}
	}
	if checked == 0 {
		t.Error("found no test names")
	}
}
