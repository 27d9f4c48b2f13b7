// Package scrub reads everything that a node has stored, again and again, so that a bad block is found and repaired
// while the other replicas are sound. Otherwise bad blocks gather unseen in rows that nobody reads.
package scrub

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/quarrytide/tidemark/internal/storage/store"
	"github.com/quarrytide/tidemark/internal/system/coldread"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// Period is the time within which every block is read.
	Period = 24 * time.Hour
	// The rate would finish in a third of that. The tables share it with the log, and the governor may hold both back.
	slack = 3
	// leastRate is in bytes a second. It costs about a 300th of a core, and gets through a small store in seconds.
	leastRate = 1 << 20
	// rest comes before each pass.
	rest = 20 * time.Second
)

// Tables is the part of a [store.Store] that is scrubbed a file at a time.
type Tables interface {
	TableFiles() []store.TableFile
	ScrubTable(table store.TableFile, pace func(bytes int) error) error
}

// Config is what a scrubber reads, and whom it tells.
type Config struct {
	Tables Tables
	// Bytes returns the size of the tables.
	Bytes func() int64
	// ScrubRest checks the files that the next start needs whole: the log and the manifest.
	ScrubRest func(pace func(bytes int) error) error
	// Permit waits until background work may read so many bytes.
	Permit func(ctx context.Context, bytes int) error
	// IsDamage tells damage from other errors.
	IsDamage func(error) bool
	// BadTable and BadRest are told of damage, at every pass that finds it.
	BadTable, BadRest func(error)

	FS     vfs.FS
	Path   string // of the file that says how far the pass has come
	Logger *slog.Logger
}

// Scrubber checks one node's files.
type Scrubber struct {
	Config
	limiter *rate.Limiter

	// These only grow: the bytes that it has read, the passes over the tables that it has finished, and the damage that it has met.
	Read, Passes, Found atomic.Uint64
	// Left is how many tables the pass has yet to read.
	Left atomic.Int64

	badTables, badRest atomic.Bool
}

// New returns a scrubber that has yet to run.
func New(cfg Config) *Scrubber {
	return &Scrubber{Config: cfg, limiter: rate.NewLimiter(leastRate, coldread.Step)}
}

// Sound reports whether the latest look at each file found no damage.
func (s *Scrubber) Sound() bool { return !s.badTables.Load() && !s.badRest.Load() }

// Run scrubs until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	pace := func(bytes int) error {
		if err := errors.Join(s.limiter.WaitN(ctx, bytes), s.Permit(ctx, bytes)); err != nil {
			return err
		}
		s.Read.Add(uint64(bytes))
		return nil
	}
	var loops sync.WaitGroup
	loops.Go(func() {
		for wait.For(ctx, rest) == nil {
			s.badRest.Store(s.judge(ctx, s.ScrubRest(pace), &s.badRest, s.BadRest))
		}
	})
	for at := s.load(); wait.For(ctx, rest) == nil; at = (cursor{}) {
		s.pass(ctx, at, pace)
	}
	loops.Wait()
}

// cursor is the part of a pass that is left: the files after one, up to the newest that there was when the pass began.
// A later file has been written since then, and waits for the next pass, so every pass ends.
type cursor struct{ after, upTo store.TableFile }

func (s *Scrubber) pass(ctx context.Context, at cursor, pace func(int) error) {
	files := s.Tables.TableFiles()
	if at.after >= at.upTo && len(files) > 0 {
		at = cursor{upTo: files[len(files)-1]}
	}
	files = slices.DeleteFunc(files, func(f store.TableFile) bool { return f <= at.after || f > at.upTo })
	s.limiter.SetLimit(rate.Limit(max(leastRate, slack*float64(s.Bytes())/Period.Seconds())))
	bad := false
	for i, file := range files {
		s.Left.Store(int64(len(files) - i))
		bad = s.judge(ctx, s.Tables.ScrubTable(file, pace), &s.badTables, s.BadTable) || bad
		if ctx.Err() != nil {
			return
		}
		s.save(cursor{file, at.upTo})
	}
	s.save(cursor{})
	s.Left.Store(0)
	s.badTables.Store(bad)
	s.Passes.Add(1)
}

// judge reports whether the result of a check is damage, and if so acts on it.
func (s *Scrubber) judge(ctx context.Context, err error, bad *atomic.Bool, tell func(error)) bool {
	switch {
	case err == nil || ctx.Err() != nil:
		return false
	case !s.IsDamage(err):
		s.Logger.Warn("the scrubber could not check a file", "error", err)
		return false
	}
	s.Logger.Error("the scrubber has found damage", "error", err)
	s.Found.Add(1)
	bad.Store(true)
	tell(err)
	return true
}

const cursorFormat = "%d %d\n"

// load returns the cursor that was saved. If that is lost or torn, a new pass begins.
func (s *Scrubber) load() (at cursor) {
	file, err := s.FS.Open(s.Path)
	if err != nil {
		return cursor{}
	}
	defer file.Close()
	if _, err := fmt.Fscanf(file, cursorFormat, &at.after, &at.upTo); err != nil {
		return cursor{}
	}
	return at
}

// save neither syncs nor fails, since losing the cursor only has some files read again.
func (s *Scrubber) save(at cursor) {
	if file, err := s.FS.Create(s.Path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = fmt.Fprintf(file, cursorFormat, at.after, at.upTo)
		_ = file.Close()
	}
}
