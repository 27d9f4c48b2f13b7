package whole

import (
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/quarrytide/tidemark/internal/system/bootfile"
)

// bootFiles are the files in a machine's memory, as one process has them. What that writes after its end reaches no other.
type bootFiles struct {
	mu     sync.Mutex
	byName map[string][]byte
}

func (b *bootFiles) clone() *bootFiles {
	b.mu.Lock()
	defer b.mu.Unlock()
	byName := maps.Clone(b.byName)
	for name, content := range byName {
		byName[name] = slices.Clone(content)
	}
	return &bootFiles{byName: byName}
}

func newBootFiles() *bootFiles { return &bootFiles{byName: map[string][]byte{}} }

func (b *bootFiles) open(name string) (bootfile.File, error) { return bootFile{b, name}, nil }

type bootFile struct {
	*bootFiles
	name string
}

func (f bootFile) ReadAt(p []byte, off int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	content := f.byName[f.name]
	n := copy(p, content[min(int(off), len(content)):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f bootFile) WriteAt(p []byte, off int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	content := f.byName[f.name]
	content = append(content, make([]byte, max(int(off)+len(p)-len(content), 0))...)
	f.byName[f.name] = content
	return copy(content[off:], p), nil
}

func (bootFile) Close() error { return nil }

// Hibernation is a machine's disk and the files in its memory, without its process.
type Hibernation struct {
	image  Image
	memory *bootFiles
}

// Hibernate kills the node, and returns the machine as a snapshot with its memory would have it.
func (m *Machine) Hibernate() (h Hibernation) {
	m.do("save the machine with its memory", func() { m.end(false); h = Hibernation{m.stored, m.memory.clone()} })
	return h
}

// Wake cuts the power, and puts the machine back to a snapshot.
func (m *Machine) Wake(h Hibernation) {
	m.PutBack(h.image)
	m.do("put its memory back", func() { m.memory = h.memory.clone() })
}

// HideMemory kills the node, and has the next processes run without the files in the machine's memory, as in another container. The result undoes that.
func (m *Machine) HideMemory() (reveal func()) {
	var hidden *bootFiles
	m.do("hide its memory", func() { m.end(false); hidden, m.memory = m.memory, newBootFiles() })
	return func() { m.do("reveal its memory", func() { m.end(false); m.memory = hidden }) }
}

// PutFolderBack kills the node, and gives the disk the contents of an image. The machine does not reboot.
func (m *Machine) PutFolderBack(image Image) {
	m.do("put a folder back", func() { m.end(false); m.stored, m.Harmed = image, true })
}
