package pull

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"

	"github.com/quarrytide/tidemark/internal/system/filelock"
)

var tokenPattern = regexp.MustCompile(`^[A-Z2-7]{8}$`)

// claim is a run's right to the files of a target.
//
// Where flock works, it keeps a second run out. Some shared mounts have no flock, and others grant it to every machine.
// So each run also writes a random token to the owner file, and reads it back around every step that another run could
// be harmed by. Without a working lock the newest run takes the download over, and the older one stops at its next check.
// No run has to judge whether another is alive, and so a run that was killed delays nobody.
//
// Between checks an older run may still write to the part file. That is harmless: a part file only ever holds one export,
// and both runs write the same bytes at the same offsets. Where they might not, solewriter.go gives them different files.
type claim struct {
	paths paths
	token string
	lock  filelock.Lock
}

func newClaim(p paths) (*claim, error) {
	c := &claim{paths: p, token: rand.Text()[:8]}
	taken := c.lock.Take(p.lock)
	if !taken {
		return nil, inUseError(p.target)
	}
	last, _ := os.ReadFile(p.owner) // if it cannot be read, the write says why
	if err := os.WriteFile(p.owner, []byte(c.token), 0o666); err != nil {
		c.lock.Release()
		return nil, fmt.Errorf("cannot write beside %s: %w", p.target, err)
	}
	if tokenPattern.Match(last) {
		p.removeOwn(string(last))
	}
	return c, nil
}

// inUseError is a target that another run is known to be writing.
type inUseError string

func (e inUseError) Error() string { return "another tidemark pull is writing " + string(e) }

// check fails once another run has claimed the target, even if that run has finished since.
func (c *claim) check() error {
	owner, err := os.ReadFile(c.paths.owner)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if string(owner) != c.token {
		return fmt.Errorf("another tidemark pull has taken over writing %s", c.paths.target)
	}
	return nil
}

// release gives up the claim. If another run has taken over, it leaves that run's files alone. The next run replaces any file that it fails to remove.
func (c *claim) release() {
	c.paths.removeOwn(c.token)
	if c.check() == nil {
		_ = os.Remove(c.paths.owner)
	}
	c.lock.Release()
}
