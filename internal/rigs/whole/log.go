package whole

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// logbook has what the story did and what the nodes logged, in one order.
type logbook struct {
	began time.Time

	mu     sync.Mutex
	out    io.Writer
	counts map[string]int    // by message
	alarms map[string]string // each machine's first
}

func (l *logbook) add(who, message, details string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[message]++
	line := fmt.Sprintf("%8.3f %-5s %s%s", time.Since(l.began).Seconds(), who, message, details)
	fmt.Fprintln(l.out, line)
	if l.alarms[who] == "" && alarming.MatchString(message) {
		l.alarms[who] = line
	}
}

// alarming matches what no node may do or log unless its disk was harmed, or another has taken its place.
var alarming = regexp.MustCompile(`damage|aside|cannot go on|panic|the node has failed|starts itself again`)

func (l *logbook) alarm(who string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.alarms[who]
}

func (l *logbook) tally() Tally {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.counts)
}

// Tally says how often each message was logged, by a node or by the rig.
type Tally map[string]int

// Of counts the messages that contain a text.
func (t Tally) Of(text string) (count int) {
	for message, n := range t {
		if strings.Contains(message, text) {
			count += n
		}
	}
	return count
}

// processLog is the [slog.Handler] of one process. It drops what is logged after the process has ended.
type processLog struct {
	book  *logbook
	who   string
	level slog.Level
	ended *atomic.Bool
	attrs string
}

func (p processLog) Enabled(_ context.Context, level slog.Level) bool { return level >= p.level }

func (p processLog) Handle(_ context.Context, r slog.Record) error {
	if !p.ended.Load() {
		for attr := range r.Attrs {
			p.attrs += " " + attr.String()
		}
		p.book.add(p.who, r.Level.String()+" "+r.Message, p.attrs)
	}
	return nil
}

func (p processLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	for _, attr := range attrs {
		p.attrs += " " + attr.String()
	}
	return p
}

func (p processLog) WithGroup(string) slog.Handler { return p }
