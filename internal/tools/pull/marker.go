package pull

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/term"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A program that reads a stream cannot see its writer's exit code. psql, for one, commits whatever came before the end.
// Three things keep a short stream from passing for a whole one:
//
//   - A pull that fails ends the stream with a marker, which readers of its format refuse.
//   - A guard process writes the marker if the pull dies, even by kill -9.
//   - If the guard dies too, as when a container is killed, the stream most likely ends just after the start of a row.

// A marker must be refused wherever the stream was cut, inside quotes or not.
const (
	// The quote either opens a field that never ends, or closes one too early. The last two lines cannot both have
	// the right number of fields. The byte 0xff is not UTF-8. The first line end stands in for a header that never came.
	csvMarker = "\n\"\xfftidemark pull failed: this stream is incomplete\n,\n,,\n"
	// The quote either opens a string that never ends, or closes one too early.
	ndjsonMarker = "{\"tidemark pull failed: this stream is incomplete\n"
)

// rawBlock returns text as an uncompressed zstd block that is not its frame's last (RFC 8878, 3.1.1.2). Between two blocks it passes the text
// on to whatever reads the decompressor's output, and leaves the frame unfinished. Anywhere else it is not valid zstd either.
func rawBlock(text string) string {
	const headerBytes, sizeShift = 3, 3
	return string(binary.LittleEndian.AppendUint32(nil, uint32(len(text))<<sizeShift)[:headerBytes]) + text
}

// marker is what ends a failed stream. The zero value adds nothing.
type marker struct {
	text   string // follows the export's text
	stored string // follows the stream's bytes
}

func (j Job) markerFor(w io.Writer) marker {
	text := [...]string{base.NDJSON: ndjsonMarker, base.CSV: csvMarker}[j.format()]
	switch file, ok := w.(*os.File); {
	case ok && term.IsTerminal(int(file.Fd())): // a person sees the error message
		return marker{}
	case j.Container == Zstd:
		return marker{text, rawBlock(text)}
	}
	return marker{text, text}
}

func (j Job) format() base.Format {
	format, _ := base.ParseFormat(j.Request.Format) // the cluster refuses an unknown one
	return format
}

// guardScript writes the marker if its input ends without a line. Its output keeps the stream open until then.
const guardScript = `trap '' HUP INT TERM; read -r line || printf "$MARKER"`

// guard is a process that outlives this one, and ends the stream with the marker unless it is dismissed first.
type guard struct {
	process *exec.Cmd
	input   io.WriteCloser
}

// startGuard returns nil if no other process can write to w, or the system has no shell.
func startGuard(w io.Writer, marker string) *guard {
	stream, ok := w.(*os.File)
	if !ok || marker == "" {
		return nil
	}
	variable := []byte("MARKER=")
	for _, b := range []byte(marker) {
		variable = fmt.Appendf(variable, `\%03o`, b) // a variable cannot hold a zero byte
	}
	process := exec.Command("/bin/sh", "-c", guardScript)
	process.Stdout, process.Env = stream, []string{string(variable)}
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // timeout, for one, kills a whole group
	input, err := process.StdinPipe()
	if err != nil || process.Start() != nil {
		return nil
	}
	return &guard{process, input}
}

func (g *guard) dismiss() {
	if g != nil {
		_, _ = io.WriteString(g.input, "\n") // either fails only if the guard has been killed
		_ = g.process.Wait()
	}
}

// withholder takes whole rows. It passes on everything up to the first byte of the last row, and holds back the rest of that row.
type withholder struct {
	w      io.Writer
	format base.Format
	held   []byte
}

func (h *withholder) Write(rows []byte) (int, error) {
	last := 0
	for {
		n := schema.RowLen(h.format, rows[last:])
		if n == 0 || last+n == len(rows) {
			break
		}
		last += n
	}
	cut := min(last+1, len(rows))
	if err := h.flush(); err != nil {
		return 0, err
	}
	if n, err := h.w.Write(rows[:cut]); err != nil {
		return n, err
	}
	h.held = append(h.held, rows[cut:]...)
	return len(rows), nil
}

func (h *withholder) flush() (err error) {
	if len(h.held) > 0 {
		_, err = h.w.Write(h.held)
	}
	h.held = h.held[:0]
	return err
}
