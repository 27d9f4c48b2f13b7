package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
)

// offsetVariable names the file that holds a process's [clockOffsets].
const offsetVariable = "TIDEMARK_FAULTS_CLOCK"

// clockEdits are the pieces of package time by which every reading of a clock passes, with their replacements.
var clockEdits = edits{
	"\tsec, nsec, mono := runtimeNow()\n":     "\tsec, nsec, mono := runtimeNow()\n\tsec += offsets.wall.Load()\n\tmono -= offsets.suspended.Load()\n",
	"subMono(runtimeNano()-startNano, t.ext)": "subMono(runtimeNano()-startNano-offsets.suspended.Load(), t.ext)",
	"subMono(t.ext, runtimeNano()-startNano)": "subMono(t.ext, runtimeNano()-startNano-offsets.suspended.Load())",
}

// offsetSource joins package time. It maps the file, so that a step reaches all goroutines at once.
const offsetSource = `package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

type clockOffsets struct{ wall, suspended atomic.Int64 }

var offsets = func() *clockOffsets {
	path, set := syscall.Getenv("` + offsetVariable + `")
	if !set {
		return new(clockOffsets)
	}
	fd, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		panic(path + ": " + err.Error())
	}
	defer syscall.Close(fd)
	page, err := syscall.Mmap(fd, 0, 16, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(path + ": " + err.Error())
	}
	return (*clockOffsets)(unsafe.Pointer(&page[0]))
}()
`

// Build compiles a tidemark executable into dir, whose wall clock the suite can step, and whose monotonic
// clock it can hold back. The product has no hook for that: the change is an overlay on the standard library,
// so it also holds for every dependency. Timers are left alone.
func Build(ctx context.Context, dir string) (string, error) { return build(ctx, dir, nil) }

// BuildFreezable is [Build], except that [Suspend] holds back the clock that counts suspensions too, as a hypervisor can.
func BuildFreezable(ctx context.Context, dir string) (string, error) {
	return buildWithBoottime(ctx, dir, "boottime.go", frozenBoottime)
}

// BuildRebooting is [Build], except that each start of a node seems to follow one of its machine, whose uptime then tells it nothing.
func BuildRebooting(ctx context.Context, dir string) (string, error) {
	return buildWithBoottime(ctx, dir, "boot.go", unknownBoot)
}

const unknownBoot = `package boottime

import "time"

func Boot() string { return "" }

func Uptime() time.Duration { return read() }
`

// frozenBoottime replaces the source of that clock.
const frozenBoottime = `package boottime

import "time"

var processStart = time.Now()

func Now() time.Duration { return time.Since(processStart) + 1 }
`

// buildWithBoottime takes a new source for a file of package boottime.
func buildWithBoottime(ctx context.Context, dir, file, source string) (string, error) {
	boottime, err := packageDir(ctx, "system/boottime")
	if err != nil {
		return "", err
	}
	return build(ctx, dir, map[string][]byte{filepath.Join(boottime, file): []byte(source)})
}

func packageDir(ctx context.Context, name string) (string, error) {
	return goTool(ctx, "list", "-f", "{{.Dir}}", "github.com/quarrytide/tidemark/internal/"+name)
}

// edits are some pieces of a source file, with their replacements.
type edits map[string]string

func (e edits) apply(path string) ([]byte, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for text, replacement := range e {
		if n := bytes.Count(source, []byte(text)); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once", path, text, n)
		}
		source = bytes.Replace(source, []byte(text), []byte(replacement), 1)
	}
	return source, nil
}

// build takes new sources for some files, by their paths.
func build(ctx context.Context, dir string, sources map[string][]byte) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	overlay, err := writeOverlay(ctx, filepath.Join(dir, "overlay"), sources)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "tidemark")
	_, err = goTool(ctx, "build", "-overlay", overlay, "-o", path, "github.com/quarrytide/tidemark/cmd/tidemark")
	return path, err
}

// writeOverlay returns the file to give to go build -overlay.
func writeOverlay(ctx context.Context, dir string, sources map[string][]byte) (string, error) {
	library, err := goTool(ctx, "list", "-f", "{{.Dir}}", "time")
	if err != nil {
		return "", err
	}
	source, err := clockEdits.apply(filepath.Join(library, "time.go"))
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	files := map[string][]byte{filepath.Join(library, "time.go"): source, filepath.Join(library, "offset.go"): []byte(offsetSource)}
	maps.Copy(files, sources)
	replace := map[string]string{}
	for name, content := range files {
		path := filepath.Join(dir, fmt.Sprintf("%d-%s.txt", len(replace), filepath.Base(name)))
		replace[name] = path
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return "", err
		}
	}
	path := filepath.Join(dir, "overlay.json")
	index, err := json.Marshal(map[string]any{"Replace": replace})
	return path, errors.Join(err, os.WriteFile(path, index, 0o600))
}

func goTool(ctx context.Context, args ...string) (string, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaints)
	}
	return string(bytes.TrimSpace(out)), nil
}
