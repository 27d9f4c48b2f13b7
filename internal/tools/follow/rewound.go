package follow

// A server whose disk has been put back from a copy keeps its identifier, its timeline and the slot. Once it has written enough,
// its log has the source's position too, with other transactions before it.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

// rewound returns what shows that the server's log is not the one that was followed, if anything does. It takes the slot.
func (s *session) rewound(ctx context.Context, source client.Source) (string, error) {
	const verdict = "the server has been put back to an older state: "
	slot, err := s.conn.Slot(ctx, s.note.Slot)
	if err != nil {
		return "", err
	} else if slot.Confirmed < s.note.Stored {
		return fmt.Sprintf(verdict+"the slot %s is at %v, and was past %v", s.note.Slot, slot.Confirmed, s.note.Stored), nil
	}
	// A position's time is just short of its last commit's if that is a schedule's too.
	from, position, followedTo := s.note.start(slot.Confirmed), changes.LSN(source.LSN), source.Time.Add(time.Microsecond)
	started, err := s.conn.Started(ctx)
	if err != nil || from >= position || started.Before(source.Time) {
		return "", err
	}
	s.conn.FreeSlot(ctx, s.note.Slot)
	stream, err := s.server.Stream(ctx, s.note.Slot, s.note.Publication, from)
	if err != nil {
		return "", err
	}
	defer stream.Close()
	sign, errDone := "", errors.New("done")
	err = stream.Run(ctx, changes.NewDecoder(nil), func(_ context.Context, p changes.Piece) error {
		if p.Reach <= position && p.Time.After(followedTo) {
			sign = fmt.Sprintf(verdict+"it has a transaction of %s before %v, which the source had passed by then", p.Time.UTC().Format(time.RFC3339), position)
		} else if max(p.Reach, p.End) < position {
			return nil
		}
		return errDone
	})
	if errors.Is(err, errDone) {
		err = nil
	}
	return sign, err
}
