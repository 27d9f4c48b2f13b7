package pull

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/client"
)

// maxStemBytes leaves room for the endings of the working files, where a name has at most 255 bytes.
const maxStemBytes = 230

// paths are the files of one pull. Their names are fixed, or contain the token that
// is in the owner file, so the next run can clear away whatever a crash leaves.
type paths struct {
	target, part, state, lock, owner string
}

// pathsFor names the working files of a target. They lie beside it, unless only the target itself may be written.
// Like cp, it refuses a target that may not be written, although a rename could replace it.
// Each shard has its own, so that several machines can write to one folder.
func pathsFor(target string, shard client.Shard) (paths, error) {
	dir, name := filepath.Split(target)
	switch err := unix.Access(target, unix.W_OK); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return paths{}, fmt.Errorf("cannot write %s: %w", target, err)
	case unix.Access(dir+".", unix.W_OK) != nil:
		absolute, absErr := filepath.Abs(target)
		cache, err := os.UserCacheDir()
		if err = errors.Join(absErr, err); err == nil {
			dir, name = cache+"/tidemark/", shortHash(absolute)
			err = os.MkdirAll(dir, 0o700)
		}
		if err != nil {
			return paths{}, fmt.Errorf("cannot write beside %s, nor in a cache folder: %w", target, err)
		}
	}
	if len(name) > maxStemBytes {
		name = strings.ToValidUTF8(name[:maxStemBytes/2], "") + "-" + shortHash(name)
	}
	if shard.N > 0 {
		name += fmt.Sprintf(".%d-of-%d", shard.I, shard.N)
	}
	part := dir + name + ".part"
	return paths{target: target, part: part, state: part + ".json", lock: part + ".lock", owner: part + ".owner"}, nil
}

func shortHash(text string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(text))) }

// newState and newPart are private to the run that has a token.
func (p paths) newState(token string) string { return p.state + "." + token }
func (p paths) newPart(token string) string  { return p.part + "." + token }

func (p paths) removeOwn(token string) {
	_ = errors.Join(removeIfThere(p.newState(token)), removeIfThere(p.newPart(token))) // a leftover costs only space
}

func removeIfThere(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
