package lake

// A lock in a bucket would outlive a run that is killed, or need a clock. So a later run takes over from an earlier one instead.
// It creates the record with the next number, as a copy of the last, and writes no other. A run has the target while its number is the greatest.
// That record is never removed, so a run that has lost the target never gets it back.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

const (
	// No table's name begins with a dot.
	stateFolder = ".sync/"
	recordName  = stateFolder + "%020d.json"
	debtName    = stateFolder + "owed"
	// stateFormat changes if an older release must not go on from a record.
	stateFormat = 1
	claimTries  = 5
)

// errTakenOver is not [mirror.ErrInUse], after which a run tries again: two would take the target from each other for ever.
var errTakenOver = errors.New("another tidemark sync has taken the target over")

// state is what one run leaves for the next. The tables' own logs say what they hold, so its loss costs only time.
type state struct {
	Format int    `json:"format"`
	Run    string `json:"run"`
	// Copy is the last that all tables were given.
	Copy mirror.Copy `json:"copy"`
	Memo mirror.Memo `json:"memo"`
	// Drafts has the tables that await a commit, by name.
	Drafts map[string]draft `json:"drafts,omitempty"`
	// Stopped says that a run was stopped, and may have left an unfinished upload.
	Stopped bool `json:"stopped,omitempty"`
}

// lockLocally keeps out the other syncs of this user and machine, so that cron's do not take over from each other. They can do without it.
func (t *Target) lockLocally() error {
	dir, err := os.UserCacheDir()
	if err != nil || os.MkdirAll(filepath.Join(dir, "tidemark"), 0o700) != nil {
		return nil //nolint:nilerr // see above
	}
	url := t.bucket.URL("")
	taken := t.lock.Take(filepath.Join(dir, "tidemark", fmt.Sprintf("sync-%.16x.lock", sha256.Sum256([]byte(url)))))
	if !taken {
		return fmt.Errorf("%w, %s", mirror.ErrInUse, url)
	}
	return nil
}

// oweIfTakenOver passes an error on. If that says that this run's command has run beside another sync, it first makes the command owed, which the memo can no longer do.
func (t *Target) oweIfTakenOver(ctx context.Context, err error) error {
	if !t.lent || !errors.Is(err, errTakenOver) {
		return err
	}
	return errors.Join(err, t.bucket.Put(ctx, debtName, []byte(t.run)))
}

// takeUpDebt moves what [Target.oweIfTakenOver] has left into the memo. Whichever commands left it have ended before this run's begins.
func (t *Target) takeUpDebt(ctx context.Context) error {
	_, err := t.bucket.Get(ctx, debtName)
	if errors.Is(err, fs.ErrNotExist) || err == nil && t.lent {
		return nil
	} else if err != nil {
		return err
	}
	if err := t.record(ctx, func(s *state) { s.Memo.ThenAfter = new("") }); err != nil {
		return err
	}
	return t.bucket.Delete(ctx, debtName)
}

// records returns the numbers of those that there are, in order, after a 0.
func records(ctx context.Context, b *bucket.Bucket) ([]int64, error) {
	objects, err := b.List(ctx, stateFolder)
	numbers := []int64{0}
	for _, o := range objects {
		var n int64
		if _, err := fmt.Sscanf(o.Name, recordName, &n); err == nil && o.Name == fmt.Sprintf(recordName, n) {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}

// lastState returns the greatest number, and its record. If that is damaged, so is the error.
func lastState(ctx context.Context, b *bucket.Bucket) (number int64, s state, _ error) {
	for missing := int64(0); ; missing = number {
		numbers, err := records(ctx, b)
		number = slices.Max(numbers)
		if err != nil || number == 0 {
			return 0, s, err
		}
		name := fmt.Sprintf(recordName, number)
		text, err := b.Get(ctx, name)
		if errors.Is(err, fs.ErrNotExist) && number != missing { // a later run has just removed it
			continue
		} else if err != nil {
			return 0, s, err
		}
		if err := json.Unmarshal(text, &s); err != nil {
			return number, state{}, fmt.Errorf("%s %w: %w", b.URL(name), errDamaged, err)
		} else if s.Format > stateFormat {
			return 0, state{}, fmt.Errorf("%w: a later release of tidemark has written %s", mirror.ErrUnfit, b.URL(""))
		}
		return number, s, nil
	}
}

// claim takes the target over, with the state that it has. It tries again if its number is taken, since that may be by the late request of a run that has died.
func (t *Target) claim(ctx context.Context) error {
	for range claimTries {
		if err := t.claimNext(ctx); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return fmt.Errorf("%w, %s", mirror.ErrInUse, t.bucket.URL(""))
}

func (t *Target) claimNext(ctx context.Context) error {
	last, s, err := lastState(ctx, t.bucket)
	switch {
	case errors.Is(err, errDamaged):
		t.options.Notify(fmt.Sprintf("going on without the last run's record: %v", err))
		s.Stopped, s.Memo.ThenAfter = true, new("") // the command may have been owed
	case err != nil:
		return err
	case t.number > 0 && last > t.number && s.Run != t.run:
		return errTakenOver
	}
	s.Format, s.Run, s.Stopped = stateFormat, t.run, s.Stopped || s.Memo.Key != ""
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := t.bucket.Create(ctx, fmt.Sprintf(recordName, last+1), text); err != nil {
		return err
	}
	t.number = last + 1
	if last == 0 {
		t.state = s
		return nil
	}
	// The earlier run may have recorded more meanwhile, and acted on it. From now on, it finds that it has lost the target before it acts.
	var later state
	text, err = t.bucket.Get(ctx, fmt.Sprintf(recordName, last))
	if err == nil && json.Unmarshal(text, &later) == nil {
		s.Copy, s.Memo, s.Drafts = later.Copy, later.Memo, later.Drafts
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	t.state = s
	return nil
}

// checkClaim fails once another run has taken the target over. It returns the names of earlier runs' records.
func (t *Target) checkClaim(ctx context.Context) (earlier []string, _ error) {
	numbers, err := records(ctx, t.bucket)
	if err != nil {
		return nil, err
	} else if slices.Max(numbers) != t.number {
		return nil, errTakenOver
	}
	for _, n := range numbers[1 : len(numbers)-1] {
		earlier = append(earlier, fmt.Sprintf(recordName, n))
	}
	return earlier, nil
}

// record changes the state durably. If it succeeds, any later run begins from that state or a later one.
// Calls that wait for one write share the next.
func (t *Target) record(ctx context.Context, change func(*state)) error {
	t.mu.Lock()
	change(&t.state)
	t.changes++
	changes := t.changes
	t.mu.Unlock()

	t.recording.Lock()
	defer t.recording.Unlock()
	if t.recorded >= changes {
		return nil
	}
	t.mu.Lock()
	text, err := json.Marshal(t.state)
	changes = t.changes
	t.mu.Unlock()
	if err == nil {
		err = t.bucket.Put(ctx, fmt.Sprintf(recordName, t.number), text)
	}
	if err == nil {
		_, err = t.checkClaim(ctx)
	}
	if err == nil {
		t.recorded = changes
	}
	return err
}
