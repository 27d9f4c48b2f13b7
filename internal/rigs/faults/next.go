package faults

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quarrytide/tidemark/internal/base"
)

// rehearsed is what the next release writes to its log when it applies its new command.
const rehearsed = "applied a command of the next version"

// nextRelease has the edits, by package and file, that make a release with one more version. The meta group has a new command and new state,
// and every command of a range has a new field. The meta leader keeps proposing that command, and has forgotten to ask for the version first.
func nextRelease() map[string]map[string]edits {
	const latest = "const LatestVersion Version = "
	field := fmt.Sprintf("\tRehearsals int `msg:\",omitempty\" since:\"%d\"`\n", base.LatestVersion+1)
	after := func(text, more string) edits { return edits{text: text + more} }
	const state, apply, last = "type State struct {\n", "\tm.upgrade(c.Format)\n", "\tUnhurried bool `msg:\"-\"`\n"
	return map[string]map[string]edits{
		"base": {"version.go": {fmt.Sprint(latest, base.LatestVersion): fmt.Sprint(latest, base.LatestVersion+1)}},
		"cluster/meta": {
			"command.go": after("type Command struct {\n", field),
			"machine.go": {state: state + field, apply: apply + "\tif m.Rehearsals += c.Rehearsals; c.Rehearsals > 0 { println(`{\"msg\":\"" + rehearsed + "\"}`) }\n"},
		},
		"cluster/control": {"supervise.go": after("func (l *Leader) supervise() {\n", "\tif l.now() != 0 { l.propose(l.ctx, &meta.Command{Rehearsals: 1}) }\n")},
		"storage/ranges":  {"command.go": after(last, field)},
	}
}

// BuildNext is [Build] for a release that follows this one, and has a new command in its log. It is for the fault rolling-upgrade.
func BuildNext(ctx context.Context, dir string) (string, error) {
	files := map[string][]byte{}
	for name, edited := range nextRelease() {
		pkg, err := packageDir(ctx, name)
		if err != nil {
			return "", err
		}
		sources := map[string][]byte{}
		for file, changes := range edited {
			if sources[file], err = changes.apply(filepath.Join(pkg, file)); err != nil {
				return "", err
			}
		}
		if _, changesFormat := sources["command.go"]; changesFormat {
			if sources["codec_gen.go"], err = generateCodec(ctx, pkg, filepath.Join(dir, "sources", name), sources); err != nil {
				return "", err
			}
		}
		for file, source := range sources {
			files[filepath.Join(pkg, file)] = source
		}
	}
	return build(ctx, dir, files)
}

// generateCodec returns a package's generated code, as it is once some files are replaced. It works on a copy in scratch.
func generateCodec(ctx context.Context, pkg, scratch string, replaced map[string][]byte) ([]byte, error) {
	if err := os.CopyFS(scratch, os.DirFS(pkg)); err != nil {
		return nil, err
	}
	for file, source := range replaced {
		if err := os.WriteFile(filepath.Join(scratch, file), source, 0o600); err != nil {
			return nil, err
		}
	}
	codec := filepath.Join(scratch, "codec_gen.go")
	if _, err := goTool(ctx, "tool", "msgp", "-file", scratch, "-o", codec, "-io=false", "-tests=false"); err != nil {
		return nil, err
	}
	return os.ReadFile(codec)
}
