package pull

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAReplacedFileKeepsItsPermissions(t *testing.T) {
	for _, mode := range []os.FileMode{0o600, 0o640, 0o666, 0o750} {
		t.Run(mode.String(), func(t *testing.T) {
			p := newPullTest(t)
			p.must(os.WriteFile(p.paths.target, []byte("yesterday\n"), 0o600))
			p.must(os.Chmod(p.paths.target, mode))
			p.job.Progress = func(int64, int64) {
				must.Equal(t, "the part's mode", must.Get(os.Stat(p.paths.part)).Mode().Perm(), 0o600)
			}
			p.finish(1, "")
			must.Equal(t, "the file's mode", must.Get(os.Stat(p.paths.target)).Mode().Perm(), mode)
		})
	}
}

func TestAReplacedFileKeepsItsOwner(t *testing.T) {
	p := newPullTest(t)
	p.must(os.WriteFile(p.paths.target, []byte("yesterday\n"), 0o600))
	if err := os.Chown(p.paths.target, 1234, 5678); err != nil {
		t.Skip("this user cannot give files away:", err)
	}
	p.finish(1, "")
	owner := must.Get(os.Stat(p.paths.target)).Sys().(*syscall.Stat_t)
	must.Equal(t, "the owner and the group", [2]uint32{owner.Uid, owner.Gid}, [2]uint32{1234, 5678})
}

func TestAReplacedFileKeepsItsExtendedAttributes(t *testing.T) {
	p := newPullTest(t)
	p.must(os.WriteFile(p.paths.target, []byte("yesterday\n"), 0o600))
	if err := unix.Setxattr(p.paths.target, "user.team", []byte("risk"), 0); err != nil {
		t.Skip("this file system has no extended attributes:", err)
	}
	p.finish(1, "")
	value := make([]byte, 16)
	must.Equal(t, "the attribute", string(value[:must.Get(unix.Getxattr(p.paths.target, "user.team", value))]), "risk")
}

func TestTheLongestNameCanBePulled(t *testing.T) {
	p := newPullTest(t)
	dir := t.TempDir()
	p.job.Container, p.paths = Parquet, must.Get(pathsFor(filepath.Join(dir, strings.Repeat("é", 127)), p.job.Shard))
	p.interrupt()
	p.finish(1, "")
	must.Equal(t, "the files in the folder", len(must.Get(os.ReadDir(dir))), 1)
}

// A folder in the place of the record stops a run between its two renames, as a kill could.
func TestOnceChangesCanBeSeenTheirCopyFollows(t *testing.T) {
	p := newPullTest(t)
	p.nextNight(true)
	must.Get(p.job.ToWriter(t.Context(), io.Discard)) // the copy that is staged below has been delivered
	record := p.paths.record
	r := must.Get(p.job.newRun(p.paths.target))
	files := plan{Files: []placement{{Name: "delta", Changes: new(changesRecord)}, {Name: "copy"}}}
	for i, text := range []string{threeChanges, string(p.want)} {
		must.Get(files.Files[i].Content.Write([]byte(text)))
		p.must(os.WriteFile(filepath.Join(filepath.Dir(record), files.Files[i].Name+".part"), []byte(text), 0o600))
	}
	p.must(os.MkdirAll(record+"/obstacle", 0o700))
	must.Equal(t, "the run stops", r.publish(t.Context(), filepath.Dir(record)+"/", files) != nil, true)
	r.claim.release()
	must.Equal(t, "the changes", string(p.read(p.job.Changes.Path)), threeChanges)
	must.Do(os.RemoveAll(record), os.Remove(p.job.Changes.Path)) // they have been applied

	p.wantChanges(p.finish(3, ""), "")
}

func TestAFileIsNotOverwrittenWithoutRoom(t *testing.T) {
	dir := t.TempDir()
	var disk syscall.Statfs_t
	must.Do(syscall.Statfs(dir, &disk), os.WriteFile(dir+"/copy", []byte("yesterday\n"), 0o600), os.WriteFile(dir+"/new", nil, 0o600))
	if err := os.Truncate(dir+"/new", int64(float64(disk.Blocks)*float64(disk.Bsize))+1<<20); err != nil || disk.Blocks == 0 {
		t.Skip("this file system has no sparse file that is larger than itself:", err)
	}
	must.Equal(t, "the disk is full", errors.Is(overwrite(dir+"/copy", dir+"/new"), syscall.ENOSPC), true)
	must.Equal(t, "the copy", string(must.Get(os.ReadFile(dir+"/copy"))), "yesterday\n")
}
