package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// offsetVariable names the file that holds a process's [clockOffsets].
const offsetVariable = "TIDEMARK_FAULTS_CLOCK"

// clockEdits are the pieces of package time by which every reading of a clock passes, with their replacements.
var clockEdits = map[string]string{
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
	return build(ctx, dir, map[string]string{"boottime.go": frozenBoottime})
}

// BuildRebooting is [Build], except that each start of a node seems to follow one of its machine, whose uptime then tells it nothing.
func BuildRebooting(ctx context.Context, dir string) (string, error) {
	return build(ctx, dir, map[string]string{"boot.go": unknownBoot})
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

// build takes new sources for some files of package boottime.
func build(ctx context.Context, dir string, boottimeFiles map[string]string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	overlay, err := writeOverlay(ctx, filepath.Join(dir, "overlay"), boottimeFiles)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "tidemark")
	_, err = goTool(ctx, "build", "-overlay", overlay, "-o", path, "github.com/quarrytide/tidemark/cmd/tidemark")
	return path, err
}

// writeOverlay returns the file to give to go build -overlay.
func writeOverlay(ctx context.Context, dir string, boottimeFiles map[string]string) (string, error) {
	library, err := goTool(ctx, "list", "-f", "{{.Dir}}", "time")
	if err != nil {
		return "", err
	}
	source, err := os.ReadFile(filepath.Join(library, "time.go"))
	if err != nil {
		return "", err
	}
	for text, replacement := range clockEdits {
		if n := bytes.Count(source, []byte(text)); n != 1 {
			return "", fmt.Errorf("%s/time.go has %q %d times, not once", library, text, n)
		}
		source = bytes.Replace(source, []byte(text), []byte(replacement), 1)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	files := map[string][]byte{filepath.Join(library, "time.go"): source, filepath.Join(library, "offset.go"): []byte(offsetSource)}
	boottime, err := goTool(ctx, "list", "-f", "{{.Dir}}", "github.com/quarrytide/tidemark/internal/system/boottime")
	if err != nil {
		return "", err
	}
	for name, content := range boottimeFiles {
		files[filepath.Join(boottime, name)] = []byte(content)
	}
	replace := map[string]string{}
	for name, content := range files {
		path := filepath.Join(dir, filepath.Base(name)+".txt")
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
