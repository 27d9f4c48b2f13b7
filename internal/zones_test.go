package internal

import (
	"go/ast"
	"slices"
	"testing"
)

func TestNothingLoadsAZoneFromTheMachine(t *testing.T) {
	for _, pkg := range slices.Concat(packagesUnder("."), packagesUnder("../client"), packagesUnder("../cmd")) {
		eachFile(t, pkg, func(path string, file *ast.File, _ []string) {
			for node := range ast.Preorder(file) {
				if name, ok := node.(*ast.SelectorExpr); ok && name.Sel.Name == "LoadLocation" {
					t.Errorf("%s uses time.LoadLocation, which reads the machine's files: use zones.Load", path)
				}
			}
		})
	}
}
