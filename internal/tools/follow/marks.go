package follow

// A server whose disk has been put back from a copy keeps its identifier, its timeline and the slot. Once it has written enough, its log has
// the source's position too, with other transactions before it. Its slot is then behind the source, but so it is after any crash.
// So the follower puts a mark in the log after all that it takes from there, and looks for that when it connects anew.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const (
	// withinCommit is less than the least that a commit's record and any other take together, which is 40 and 24 bytes.
	// So a position between two records that is no further than this beyond a mark is not beyond the end of the mark's transaction.
	withinCommit = 63
	// farAhead is the distance from which a mark's place is noted, so that a search for it need not be sent the rows in between.
	farAhead = 16 << 20
)

// marks describes those that were made since the log was last proven.
type marks struct {
	// Text is drawn anew after each proof, so that no other log has it.
	Text string
	// From is where one of them is.
	From changes.LSN
}

// beginMarks takes the log for the one that is followed.
func (s *session) beginMarks(ctx context.Context) (err error) {
	s.proven, s.note.Marks.Text = false, rand.Text()
	if s.note.Marks.From, _, err = s.mark(ctx); err != nil {
		return err
	}
	err = s.save(ctx)
	s.proven = err == nil
	return err
}

// mark is [upstream.Conn.Mark] with the text that vouches for the log.
func (s *session) mark(ctx context.Context) (changes.LSN, time.Time, error) {
	at, now, err := s.conn.Mark(ctx, s.note.Marks.Text)
	s.marked = max(s.marked, at)
	return at, now, err
}

// vouchFor returns once the log has a mark for a position. In a server that is idle, the stream's passing of one mark calls for no other.
func (s *session) vouchFor(ctx context.Context, position changes.LSN, idle bool) error {
	if position <= s.marked || idle && position <= s.marked+withinCommit {
		return nil
	}
	at, _, err := s.mark(ctx)
	if err != nil || at < position+farAhead {
		return err
	}
	s.note.Marks.From = at
	return s.save(ctx)
}

// rewound returns why the server's log cannot be taken for the one that was followed, if it cannot. It takes the slot.
func (s *session) rewound(ctx context.Context, source client.Source) (string, error) {
	followed := s.note.furthest(source)
	slot, err := s.conn.Slot(ctx, s.note.Slot)
	if err != nil || slot.Confirmed >= followed || s.note.Marks.Text == "" { // a slot is confirmed only in a log that is proven
		return "", err
	}
	from := max(followed-withinCommit, s.note.Marks.From)
	if source.Reach > source.LSN {
		from = max(from, changes.LSN(source.Reach))
	}
	found, err := s.findMark(ctx, from, followed)
	switch {
	case upstream.IsUnreadable(err):
		return fmt.Sprintf("the log cannot be read far enough to tell that it is the one which was followed (%s)", err.Error()), nil
	case err != nil, found:
		return "", err
	}
	return fmt.Sprintf("the server has been put back to an older state: its log lacks the mark that the follower made after %v", followed), nil
}

// findMark reads the log from a position to its end, and stops at a mark that vouches for what was followed.
func (s *session) findMark(ctx context.Context, from, followed changes.LSN) (found bool, _ error) {
	end, _, err := s.conn.Mark(ctx, "")
	if err != nil {
		return false, err
	}
	defer s.sayIfSlow("PostgreSQL reads its log up to the follower's last mark, which shows that it is the log that was followed")()
	s.conn.FreeSlot(ctx, s.note.Slot)
	stream, err := s.server.Stream(ctx, s.note.Slot, s.note.Publication, min(from, end), upstream.WithMarks)
	if err != nil {
		return false, err
	}
	defer stream.Close()
	errDone := errors.New("done")
	err = stream.Run(ctx, changes.NewDecoder(nil), func(_ context.Context, p changes.Piece) error {
		found = p.Mark == s.note.Marks.Text && p.End >= followed
		if found || p.End > end {
			return errDone
		}
		return nil
	})
	if errors.Is(err, errDone) {
		err = nil
	}
	return found, err
}
