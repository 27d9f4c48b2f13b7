package display

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

const (
	// RedrawEvery is how often a line of progress is drawn.
	RedrawEvery = 200 * time.Millisecond
	rateWindow  = 30 * time.Second
	barCells    = 24
	// ClearLine erases the line that a terminal's cursor is on.
	ClearLine = "\r\x1b[K"
	// quietFor is how long a download must stand still before the reason is shown.
	quietFor = 2 * time.Second
)

// Bar shows a download on a terminal. Anywhere else it prints only what println is given.
type Bar struct {
	out      io.Writer
	terminal bool
	fd       int

	mu       sync.Mutex
	redraw   *time.Timer // nil when nothing is drawn any more
	table    string      // which is being pulled, if there are several
	total    int64
	prepared *float64         // the share that has been measured, while the export is preparing
	samples  []progressSample // within rateWindow, and the one before
	problem  error            // why the last attempt failed, if nothing has arrived since
}

type progressSample struct {
	at   time.Time
	done int64
}

// TerminalOf returns the descriptor of the terminal that w is, if it is one.
func TerminalOf(w io.Writer) (fd int, ok bool) {
	f, ok := w.(*os.File)
	if !ok {
		return 0, false
	}
	return int(f.Fd()), term.IsTerminal(int(f.Fd()))
}

// NewBar returns a bar that is drawn until it is closed.
func NewBar(out io.Writer) *Bar {
	b := &Bar{out: out}
	if fd, ok := TerminalOf(out); ok {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.terminal, b.fd = true, fd
		b.redraw = time.AfterFunc(RedrawEvery, b.draw)
	}
	return b
}

// OnTerminal reports whether the bar is drawn at all.
func (b *Bar) OnTerminal() bool { return b.terminal }

// Set takes how many bytes are done, and of how many.
func (b *Bar) Set(done, total int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if len(b.samples) > 0 && done < b.samples[len(b.samples)-1].done {
		b.samples = nil // it has started again
	}
	for len(b.samples) > 1 && now.Sub(b.samples[1].at) > rateWindow {
		b.samples = b.samples[1:]
	}
	b.samples = append(b.samples, progressSample{now, done})
	b.total, b.problem, b.prepared = total, nil, nil
}

// TurnTo says which table the next figures are of.
func (b *Bar) TurnTo(table string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.table != table {
		b.table, b.samples = table, nil
	}
}

// Preparing takes the share of the export that has been measured.
func (b *Bar) Preparing(done float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.prepared, b.samples, b.problem = &done, nil, nil
}

// Waiting takes why the last attempt failed.
func (b *Bar) Waiting(err error, _ time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.problem = err
}

// Println prints a line above the bar.
func (b *Bar) Println(message string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.redraw != nil {
		fmt.Fprint(b.out, ClearLine)
	}
	fmt.Fprintln(b.out, message)
}

// Close takes the bar off the screen. It may be called again.
func (b *Bar) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.redraw != nil {
		b.redraw.Stop()
		b.redraw = nil
		fmt.Fprint(b.out, ClearLine)
	}
}

func (b *Bar) draw() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.redraw == nil {
		return
	}
	line := []rune(b.line(time.Now()))
	if b.table != "" {
		line = append([]rune(b.table+": "), line...)
	}
	if width, _, err := term.GetSize(b.fd); err == nil && width > 1 {
		line = line[:min(len(line), width-1)] // a line that wraps cannot be redrawn
	}
	fmt.Fprint(b.out, ClearLine+string(line))
	b.redraw.Reset(RedrawEvery)
}

func (b *Bar) line(now time.Time) string {
	if len(b.samples) == 0 {
		if b.problem != nil {
			return fmt.Sprintf("waiting: %q", b.problem)
		}
		if b.prepared != nil {
			return fmt.Sprintf("preparing: %d%%", int(100**b.prepared+0.5))
		}
		return "starting"
	}
	first, last := b.samples[0], b.samples[len(b.samples)-1]
	if last.done == b.total {
		return "finishing"
	}
	share := float64(last.done) / float64(b.total)
	if b.problem != nil && now.Sub(last.at) > quietFor {
		return fmt.Sprintf("%3d%%  retrying: %q", int(100*share), b.problem)
	}
	filled := int(share * barCells)
	line := fmt.Sprintf("%3d%% [%s%s] %s of %s", int(100*share),
		strings.Repeat("=", filled), strings.Repeat(" ", barCells-filled), Size(last.done), Size(b.total))
	if rate := float64(last.done-first.done) / now.Sub(first.at).Seconds(); rate >= 1 {
		line += fmt.Sprintf("  %s/s  %s left", Size(int64(rate)), Seconds(float64(b.total-last.done)/rate))
	}
	return line
}
