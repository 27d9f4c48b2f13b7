package pull

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/term"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// A program that reads a stream cannot see its writer's exit code. psql, for one, commits whatever came before the end.
// Three things keep a short stream from passing for a whole one:
//
//   - A pull that fails ends the stream with a marker, which readers of its format refuse.
//   - A guard process writes the marker if the pull dies, even by kill -9.
//   - If the guard dies too, as when a container is killed, the stream ends just after the start of a row: see shortwrites.go.
//
// A command that the pull starts itself needs none of them: see command.go.

// A marker must be refused wherever the stream was cut, inside quotes or not. It must also spoil the row that was cut,
// since a reader that acts row by row would otherwise keep a shortened value.
const (
	// The quote stands inside a field, or closes one too early. The last two lines cannot both have the right number of fields.
	// They come twice, so that they stand outside quotes once, even for a reader to which any quote opens or closes a field.
	csvBadLines = "\"x\n,x\n,,x\n" + "\"x\n,x\n,,x\n"
	// The same with every kind of line end. A reader that guesses a dialect can find one in which the lines above fit, but a dialect has only one line end.
	csvBadEnds = "\"x\r,x\r\n,,x\n" + "\"x\r,x\r\n,,x\n"
	// The same with the byte 0xff, which is not UTF-8, for a reader that also takes any line end. They come last,
	// since grep drops such lines and iconv stops at them.
	csvBadBytes    = "\"\xff\n,\xff\n,,\xff\n" + "\"\xff\n,\xff\n,,\xff\n"
	csvMarkerStart = `tidemark pull failed: "this stream is incomplete"`
	// csvPadding is how many spaces follow the marker's words. Python's reader refuses nothing by default but a longer field than this.
	csvPadding = 128 << 10
	// smallestWindow is the most that a block may hold in any zstd frame.
	smallestWindow = 1 << 10
	// The quote either opens a string that never ends, or closes one too early.
	ndjsonMarker = "{\"tidemark pull failed: this stream is incomplete\n"
)

var (
	padding = strings.Repeat(" ", csvPadding)
	// csvMarkerEnd gives the row that was cut more fields than any table has, on either side of a quote.
	csvMarkerEnd  = tooManyFields + `"` + tooManyFields + csvBadLines + csvBadEnds + csvBadBytes
	tooManyFields = strings.Repeat(",", schema.MaxColumns) + "x"
)

// The types of zstd block (RFC 8878, 3.1.1.2).
const rawBlock, repeatedByteBlock = 0, 1

// block returns a zstd block that is not its frame's last, and stands for size bytes. Between two blocks it passes those
// on to whatever reads the decompressor's output, and leaves the frame unfinished. Anywhere else it is not valid zstd either.
func block(kind, size int, content string) string {
	const headerBytes, kindShift, sizeShift = 3, 1, 3
	return string(binary.LittleEndian.AppendUint32(nil, uint32(size<<sizeShift|kind<<kindShift))[:headerBytes]) + content
}

func textBlocks(text string) string {
	var blocks strings.Builder
	for part := range slices.Chunk([]byte(text), smallestWindow) {
		blocks.WriteString(block(rawBlock, len(part), string(part)))
	}
	return blocks.String()
}

// marker is what ends a failed stream. The zero value adds nothing.
type marker struct {
	text   string // follows the export's text
	stored string // follows the stream's bytes
}

func (j Job) markerFor(w io.Writer) marker {
	if file, ok := w.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		return marker{} // a person sees the error message
	}
	text, blocks := ndjsonMarker, textBlocks(ndjsonMarker)
	if j.format() == base.CSV {
		text = csvMarkerStart + padding + csvMarkerEnd
		blocks = textBlocks(csvMarkerStart) + strings.Repeat(block(repeatedByteBlock, smallestWindow, " "), csvPadding/smallestWindow) + textBlocks(csvMarkerEnd)
	}
	if j.Container == Zstd {
		return marker{text: text, stored: blocks}
	}
	return marker{text: text, stored: text}
}

// Spoil writes the stream of a pull that failed before [Job.ToWriter] could be called. It needs only the job's format and container.
func (j Job) Spoil(w io.Writer) {
	s := &stream{Job: j, hashes: j.newHashes(), marker: j.markerFor(w)}
	_ = s.write(context.Background(), w, client.Export{}, cmp.Or(s.open(w), errors.New("the pull has not begun")))
}

func (j Job) format() base.Format {
	format, _ := base.ParseFormat(j.Request.Format) // the cluster refuses an unknown one
	return format
}

// guardScript writes the marker if its input ends without a line. Its output keeps the stream open until then.
const guardScript = `trap '' HUP INT TERM; read -r line && exit; printf "$MARKER"`

// guard is a process that outlives this one, and ends the stream with the marker unless it is dismissed first.
type guard struct {
	process *exec.Cmd
	input   io.WriteCloser
}

// startGuard returns nil if no other process can write to w, or the system has no shell.
func startGuard(w io.Writer, m marker) *guard {
	stream, ok := w.(*os.File)
	if !ok || m.stored == "" {
		return nil
	}
	process := exec.Command("/bin/sh", "-c", guardScript)
	process.Stdout, process.Env = stream, []string{"MARKER=" + printfFormat(m.stored)}
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // timeout, for one, kills a whole group
	input, err := process.StdinPipe()
	if err != nil || process.Start() != nil {
		return nil
	}
	return &guard{process, input}
}

// printfFormat returns a format that prints a marker. A variable can hold neither a zero byte nor as much as the padding.
func printfFormat(marker string) string {
	var parts []string
	for part := range strings.SplitSeq(marker, padding) {
		var escaped []byte
		for _, b := range []byte(part) {
			escaped = fmt.Appendf(escaped, `\%03o`, b)
		}
		parts = append(parts, string(escaped))
	}
	return strings.Join(parts, fmt.Sprintf("%%%ds", len(padding)))
}

func (g *guard) dismiss() {
	if g != nil {
		_, _ = io.WriteString(g.input, "\n") // either fails only if the guard has been killed
		_ = g.process.Wait()
	}
}
