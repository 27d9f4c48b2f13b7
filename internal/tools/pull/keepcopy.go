package pull

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// Changes replace only earlier changes. They are of no use without the copy that they apply to, and its instant may be gone from the cluster.

// startOfChanges matches the first bytes of changes as NDJSON, which may have no rows, or as CSV.
var startOfChanges = regexp.MustCompile(`^(\{"` + schema.OpColumn + `":"(upsert|delete)"|$|` + schema.OpColumn + `,)`)

func errNotChanges(path string) error {
	return fmt.Errorf("changes must not replace %s, which is not from a pull of changes: choose another place for them, or remove it", path)
}

// checkReplaced refuses a job whose changes would replace something else. target is the path of its own file.
func (j Job) checkReplaced(target string) error {
	switch {
	case j.Changes != nil:
		return checkIsChanges(j.Changes.Path)
	case j.Request.Since != "":
		return checkIsChanges(target)
	}
	return nil
}

// checkReplaced is [Job.checkReplaced] for a folder. A copy's manifest is part of it.
func (f *folderRun) checkReplaced(jobs []Job) error {
	if jobs[0].Request.Since == "" {
		return nil
	}
	var old client.FolderManifest[struct{ Since string }]
	switch text, err := os.ReadFile(f.manifest.paths.target); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case json.Unmarshal(text, &old) != nil || slices.Contains(old.Tables, struct{ Since string }{}):
		return errNotChanges(f.manifest.paths.target)
	}
	for _, j := range jobs {
		path := f.path(j.FileName())
		if j.Container == Parts {
			entries, _ := os.ReadDir(string(f.partsOf(j.Request))) // a folder that cannot be listed loses no part
			i := slices.IndexFunc(entries, func(e fs.DirEntry) bool { return isPartName(e.Name()) })
			if i < 0 {
				continue
			}
			path = f.partsOf(j.Request).placed(entries[i].Name())
		}
		if err := checkIsChanges(path); err != nil {
			return err
		}
	}
	return nil
}

// checkIsChanges returns an error if there is a file at path that does not hold changes.
func checkIsChanges(path string) error {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	if !holdsChanges(f) {
		return errNotChanges(path)
	}
	return nil
}

func holdsChanges(f *os.File) bool {
	if file, size := asParquet(f); file != nil {
		name, err := parquetfile.FirstColumn(file, size)
		return err == nil && name == schema.OpColumn
	}
	const enough = 64
	start, err := bufio.NewReader(io.NewSectionReader(f, 0, enough)).Peek(enough)
	if new(zstd.Header).Decode(start) == nil {
		text, _ := zstd.NewReader(f, zstd.WithDecoderConcurrency(1)) // only a bad option makes it fail
		defer text.Close()
		start, err = bufio.NewReader(text).Peek(enough)
	}
	return (err == nil || errors.Is(err, io.EOF)) && startOfChanges.Match(start)
}
