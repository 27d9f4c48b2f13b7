// Package internal holds only tests of the whole tree: the layers that docs/architecture.md describes, and the docs' links.
package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const prefix = "github.com/quarrytide/tidemark/internal/"

// pureImports are all that a package without I/O may import from outside this module.
// Each has the names that it must not use, as a pattern.
var pureImports = map[string]string{
	"bytes": "", "cmp": "", "crypto/sha256": "", "encoding/base64": "", "encoding/binary": "", "encoding/hex": "", "encoding/json": "", "errors": "", "hash/crc32": "", "io": "", "iter": "",
	"crypto/sha3": "", "crypto/subtle": "", "maps": "", "math": "", "math/big": "", "math/bits": "", "net/url": "", "reflect": "", "regexp": "", "slices": "",
	"sort": "", "strconv": "", "strings": "", "sync": "", "sync/atomic": "", "unicode": "", "unicode/utf8": "",
	"github.com/go-json-experiment/json/jsontext": "", "github.com/tinylib/msgp/msgp": "", "github.com/HdrHistogram/hdrhistogram-go": "", "github.com/zeebo/xxh3": "",
	"github.com/klauspost/compress/huff0": "", "github.com/klauspost/compress/zstd": "",

	"context": "With(Timeout|Deadline).*|AfterFunc",
	"fmt":     "(Print|Scan).*",
	"time":    "Now|Since|Until|Sleep|After.*|Tick|New.*|Local|LoadLocation",
}

type layer struct {
	name     string
	packages []string
	pure     bool
}

// layers reads the table in the documentation, lowest layer first.
func layers(t *testing.T) (all []layer) {
	page, err := os.ReadFile("../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range regexp.MustCompile("(?m)^\\| (\\w+) \\| `(.*)` \\| (yes|no) \\|$").FindAllStringSubmatch(string(page), -1) {
		l := layer{name: row[1], pure: row[3] == "no"}
		for name := range strings.SplitSeq(row[2], "`, `") {
			l.packages = append(l.packages, expand(name)...)
		}
		all = append(all, l)
	}
	if !slices.ContainsFunc(all, func(l layer) bool { return l.pure }) {
		t.Fatal("the table of layers was not found")
	}
	return all
}

// expand returns the packages that a name in the table stands for. One that ends in /* stands for all in a folder.
func expand(name string) (packages []string) {
	if !strings.HasSuffix(name, "/*") {
		return []string{name}
	}
	paths, _ := filepath.Glob(name + "/*.go")
	for _, path := range paths {
		if pkg := filepath.Dir(path); !helpsTests(pkg) {
			packages = append(packages, pkg)
		}
	}
	return slices.Compact(packages)
}

// eachFile visits a package's files, other than its tests.
func eachFile(t *testing.T, pkg string, visit func(path string, file *ast.File, imports []string)) {
	paths, _ := filepath.Glob(pkg + "/*.go")
	if len(paths) == 0 {
		t.Errorf("there is no package %s", pkg)
	}
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		var imports []string
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			imports = append(imports, imported)
		}
		visit(path, file, imports)
	}
}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	all := layers(t)
	for height, l := range all {
		for _, pkg := range l.packages {
			eachFile(t, pkg, func(path string, _ *ast.File, imports []string) {
				for _, imported := range imports {
					name, ours := strings.CutPrefix(imported, prefix)
					theirs := slices.IndexFunc(all, func(o layer) bool { return slices.Contains(o.packages, name) })
					switch {
					case !ours:
					case theirs > height || theirs < 0 && l.pure:
						t.Errorf("%s imports %s, which is not in the %s layer or below", path, name, l.name)
					}
				}
			})
		}
	}
}

func TestTheProtocolHasNoIOClocksOrGoroutines(t *testing.T) {
	for _, l := range layers(t) {
		for i := 0; l.pure && i < len(l.packages); i++ {
			eachFile(t, l.packages[i], func(path string, file *ast.File, imports []string) {
				for _, imported := range imports {
					if _, pure := pureImports[imported]; !pure && !strings.HasPrefix(imported, prefix) {
						t.Errorf("%s imports %s", path, imported)
					}
				}
				for node := range ast.Preorder(file) {
					if what := impurity(node); what != "" {
						t.Errorf("%s uses %s", path, what)
					}
				}
			})
		}
	}
}

func impurity(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "a go statement"
	case *ast.SelectorExpr:
		if node.Sel.Name == "Go" {
			return "a method that starts a goroutine"
		}
		if pkg, ok := node.X.(*ast.Ident); ok && pureImports[pkg.Name] != "" {
			if banned, _ := regexp.MatchString("^("+pureImports[pkg.Name]+")$", node.Sel.Name); banned {
				return pkg.Name + "." + node.Sel.Name
			}
		}
	}
	return ""
}

// helpsTests reports whether only tests may import a package.
func helpsTests(pkg string) bool {
	return strings.HasSuffix(pkg, "test") && !strings.HasPrefix(pkg, "rigs/")
}

// packagesUnder lists the packages in and below a folder, but for those that only help tests.
func packagesUnder(root string) (all []string) {
	must.Do(filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if pkg := filepath.Dir(path); strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && !strings.Contains(pkg, "testdata") && !helpsTests(pkg) && !slices.Contains(all, pkg) {
			all = append(all, pkg)
		}
		return err
	}))
	return all
}

func TestEveryPackageHasALayer(t *testing.T) {
	all := layers(t)
	for _, pkg := range packagesUnder(".") {
		if !slices.ContainsFunc(all, func(l layer) bool { return slices.Contains(l.packages, pkg) }) {
			t.Errorf("%s is not in the table of layers in docs/architecture.md", pkg)
		}
	}
}

func TestTheFoldersImportsRunOneWay(t *testing.T) {
	stated := regexp.MustCompile("in this order: `(.*)`\\.").FindSubmatch(must.Get(os.ReadFile("../docs/architecture.md")))
	if stated == nil {
		t.Fatal("the order of the folders was not found")
	}
	rank := func(pkg string) int {
		folder, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(pkg, "../"), "internal/"), "/")
		i := slices.Index(strings.Split(string(stated[1]), "`, `"), folder)
		if i < 0 {
			t.Fatalf("the order lacks the folder %s", folder)
		}
		return i
	}
	for _, pkg := range slices.Concat(packagesUnder("."), packagesUnder("../client"), packagesUnder("../cmd")) {
		eachFile(t, pkg, func(path string, _ *ast.File, imports []string) {
			for _, imported := range imports {
				name, ours := strings.CutPrefix(imported, strings.TrimSuffix(prefix, "internal/"))
				if ours && (rank(name) > rank(pkg) || helpsTests(strings.TrimPrefix(name, "internal/"))) {
					t.Errorf("%s imports %s, which is in a later folder or only for tests", path, name)
				}
			}
		})
	}
}
