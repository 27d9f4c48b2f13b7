package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// hidesAnEffect reports whether the first part of a header does more than declare variables, or assign the err or ok that it tests.
func hidesAnEffect(init ast.Stmt) bool {
	assignment, ok := init.(*ast.AssignStmt)
	if !ok {
		return init != nil
	}
	last, _ := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	checked := assignment.Tok == token.ASSIGN && len(assignment.Rhs) == 1 && last != nil && (last.Name == "err" || last.Name == "ok")
	return assignment.Tok != token.DEFINE && !checked
}

func TestNoHeaderOfAnIfOrSwitchHidesAnEffect(t *testing.T) {
	files := token.NewFileSet()
	must.Do(filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		file := must.Get(parser.ParseFile(files, path, nil, parser.ParseComments))
		if ast.IsGenerated(file) {
			return nil
		}
		for node := range ast.Preorder(file) {
			var init ast.Stmt
			switch s := node.(type) {
			case *ast.IfStmt:
				init = s.Init
			case *ast.SwitchStmt:
				init = s.Init
			case *ast.TypeSwitchStmt:
				init = s.Init
			}
			if hidesAnEffect(init) {
				t.Errorf("%s: give this effect a statement of its own, before the header", files.Position(init.Pos()))
			}
		}
		return nil
	}))
}
