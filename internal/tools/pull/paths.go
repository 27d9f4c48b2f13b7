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
	"github.com/quarrytide/tidemark/internal/system/durable"
)

// maxStemBytes leaves room for the endings of the working files, where a name has at most 255 bytes.
const maxStemBytes = 230

// paths are the files of one pull. Their names are fixed, or contain the token that
// is in the owner file, so the next run can clear away whatever a crash leaves.
type paths struct {
	target, part, state, lock, owner string
	// The shards of a folder have one plan. The record outlasts the run: see keepcopy.go.
	plan, record string
}

var noShard client.Shard

const maxLinks = 40 // as in Linux

// Links returns a path, and then each that its symbolic links lead to. The last need not exist, so [filepath.EvalSymlinks] cannot do this.
// The paths are not cleaned, because ".." after a link is not the folder before it.
func Links(path string) []string {
	chain := []string{path}
	for range maxLinks {
		next, err := os.Readlink(path)
		if err != nil {
			break // it is no link
		}
		if dir, _ := filepath.Split(path); !filepath.IsAbs(next) {
			next = dir + next
		}
		path, chain = next, append(chain, next)
	}
	return chain
}

// Followed returns where a path leads, since a rename or a removal would act on a link itself.
func Followed(path string) string {
	chain := Links(path)
	return chain[len(chain)-1]
}

// pathsFor names the working files of a target. They lie beside it, unless only the target itself may be written.
// Like cp, it refuses a target that may not be written, although a rename could replace it.
// Each shard has its own, so that several machines can write to one folder.
func pathsFor(target string, shard client.Shard) (paths, error) {
	if info, err := os.Stat(target); err == nil && !info.Mode().IsRegular() {
		return paths{}, fmt.Errorf("cannot replace %s, which is not a regular file", target)
	}
	target = Followed(target)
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
	record := recordPath(dir, name)
	name = shortStem(name)
	plan := dir + name + ".part.plan"
	if shard.N > 0 {
		name += fmt.Sprintf(".%d-of-%d", shard.I, shard.N)
	}
	part := dir + name + ".part"
	return paths{target: target, part: part, state: part + ".json", lock: part + ".lock", owner: part + ".owner", plan: plan, record: record}, nil
}

func recordPath(dir, name string) string { return dir + "." + shortStem(name) + ".changes" }

func shortStem(name string) string {
	if len(name) > maxStemBytes {
		return strings.ToValidUTF8(name[:maxStemBytes/2], "") + "-" + shortHash(name)
	}
	return name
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

func removeDurably(path string) error {
	dir, _ := filepath.Split(path)
	return errors.Join(removeIfThere(path), durable.SyncFolder(dir))
}

func isAbsent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// isFileName reports whether a name stays within its folder.
func isFileName(name string) bool { return filepath.IsLocal(name) && filepath.Base(name) == name }

// wayFrom returns a file's path relative to a folder, which holds whatever the working directory is, and wherever the two are mounted.
func wayFrom(dir, path string) (string, error) {
	to, name := filepath.Split(path)
	from, fromErr := realFolder(dir)
	to, toErr := realFolder(to)
	way, err := filepath.Rel(from, filepath.Join(to, name))
	return way, errors.Join(fromErr, toErr, err)
}

// realFolder returns the absolute path, without links, of a folder whose path is empty or ends with a slash.
func realFolder(dir string) (string, error) {
	if !filepath.IsAbs(dir) {
		working, err := os.Getwd()
		if err != nil {
			return "", err
		}
		dir = working + "/" + dir
	}
	return filepath.EvalSymlinks(dir)
}
