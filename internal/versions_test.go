package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// bareVersionCheck matches a comparison of something that may be a cluster's version with a number that may be one.
var bareVersionCheck = regexp.MustCompile(`^[\w.()]*\b(ClusterVersion|[Vv]ersion|[Ff]ormat)(\(\))? (<|<=|>|>=|==|!=) [3-9]$`)

func TestEveryCheckOfAVersionHasAName(t *testing.T) {
	files := token.NewFileSet()
	must.Do(filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		for node := range ast.Preorder(must.Get(parser.ParseFile(files, path, nil, parser.SkipObjectResolution))) {
			if check, ok := node.(*ast.BinaryExpr); ok && bareVersionCheck.MatchString(types.ExprString(check)) {
				t.Errorf("%s: compare with a constant that names what the version brought, as docs/versions.md says", files.Position(check.Pos()))
			}
		}
		return nil
	}))
}
