package internal

import (
	"errors"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var (
	freeze      = flag.Bool("freeze", false, "record the formats of the latest version, which is being released")
	encodedType = regexp.MustCompile(`(?m)^func \(\w \*?(\w+)\) MarshalMsg`)
)

// retired lists released messages that were never stored, and that a client of either release does without if the node is of the other.
// export.TestAnEarlierReleaseFetchesWholePieces checks that.
var retired = []string{"format/delta.Outline", "format/delta.Question"}

// renamed has the present names of released structs, by their folders and former names. A struct's name is in no encoding.
var renamed = map[string]string{
	"cluster/meta.DoubtPart": "TermUncertainty",
	"cluster/meta.Doubt":     "ClockUncertainty",
	"server/ingest.Part":     "UploadHeader",
	"export/piece.Part":      "PartRequest",
	"cluster/meta.Part":      "ExportPart",
}

// withPresentNames rewrites a line of a released format. The names of fields, which stand in brackets, stay as they are.
func withPresentNames(line string) string {
	for former, present := range renamed {
		dir, name, _ := strings.Cut(former, ".")
		qualifier := filepath.Base(dir) + `\.`
		if strings.HasPrefix(line, dir+".") {
			qualifier += `|\] [*\[\]]*`
		}
		line = regexp.MustCompile(`(`+qualifier+`)`+name+`\b`).ReplaceAllString(line, "${1}"+present)
	}
	return line
}

// encodedStructs returns the fields of each struct that has a generated codec, and of the descriptor, by its folder and name.
func encodedStructs() map[string][]*ast.Field {
	all := map[string][]*ast.Field{}
	must.Do(filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if name := filepath.Base(path); name != "codec_gen.go" && name != "descriptor_codec.go" {
			return err
		}
		dir, declared := filepath.Dir(path), map[string][]*ast.Field{}
		for _, file := range must.Get(filepath.Glob(filepath.Join(dir, "*.go"))) {
			for node := range ast.Preorder(must.Get(parser.ParseFile(token.NewFileSet(), file, nil, parser.SkipObjectResolution))) {
				if spec, ok := node.(*ast.TypeSpec); ok && !strings.HasSuffix(file, "_test.go") {
					if s, ok := spec.Type.(*ast.StructType); ok {
						declared[spec.Name.Name] = s.Fields.List
					}
				}
			}
		}
		for _, match := range encodedType.FindAllStringSubmatch(string(must.Get(os.ReadFile(path))), -1) {
			if fields, ok := declared[match[1]]; ok {
				all[dir+"."+match[1]] = fields
			}
		}
		return err
	}))
	return all
}

// describeAt lists, in order, those of a struct's fields that are encoded at a version.
func describeAt(version base.Version, fields []*ast.Field) string {
	var described []string
	for _, f := range fields {
		var tag reflect.StructTag
		if f.Tag != nil {
			tag = reflect.StructTag(must.Get(strconv.Unquote(f.Tag.Value)))
		}
		if since, _ := strconv.Atoi(tag.Get("since")); since <= int(version) && tag.Get("msg") != "-" {
			described = append(described, fmt.Sprint(f.Names, " ", types.ExprString(f.Type)))
		}
	}
	return strings.Join(described, "; ")
}

// isUnreleased reports whether the changelog names a version in a section that has no release yet.
func isUnreleased(version base.Version) bool {
	_, section, _ := strings.Cut(prose("../CHANGELOG.md"), "\n## Unreleased\n")
	unreleased, released, _ := strings.Cut(section, "\n## ")
	mark := fmt.Sprintf("brings cluster version %d", version)
	return strings.Contains(unreleased, mark) && !strings.Contains(released, mark)
}

func TestAFieldThatIsAddedToAReleasedFormatNamesItsVersion(t *testing.T) {
	structs := encodedStructs()
	for version := base.OldestVersion; version <= base.LatestVersion; version++ {
		path := fmt.Sprintf("testdata/formats-%d.txt", version)
		frozen, err := os.ReadFile(path)
		switch missing := errors.Is(err, fs.ErrNotExist) && version == base.LatestVersion; {
		case missing && *freeze:
			for _, name := range slices.Sorted(maps.Keys(structs)) {
				frozen = fmt.Appendf(frozen, "%s: %s\n", name, describeAt(version, structs[name]))
			}
			must.Do(os.MkdirAll("testdata", 0o750), os.WriteFile(path, frozen, 0o600))
		case missing && isUnreleased(version):
		case err != nil:
			t.Errorf("version %d is released, so its formats must be on record, as docs/versions.md says: %v", version, err)
		}
		for line := range strings.Lines(string(frozen)) {
			name, want, _ := strings.Cut(withPresentNames(strings.TrimSuffix(line, "\n")), ": ")
			if _, exists := structs[name]; !exists && slices.Contains(retired, name) {
				continue
			}
			if got := describeAt(version, structs[name]); got != want {
				t.Errorf("%s has changed since version %d was released. Add fields only at its end, with the tag `since:\"%d\"`, as docs/versions.md says.\nnow  %s\nthen %s",
					name, version, max(version+1, base.LatestVersion), got, want)
			}
		}
	}
	for name, fields := range structs {
		if describeAt(base.LatestVersion, fields) != describeAt(^base.Version(0), fields) {
			t.Errorf("%s has a field of a version after base.LatestVersion, so raise that", name)
		}
	}
}
