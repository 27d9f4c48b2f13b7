package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/durable"
)

const (
	manifestName = "backup.json"
	partSuffix   = ".ndjson.zst"
	private      = 0o700
)

// folder is the path of a backup, with its last slash.
type folder string

func folderAt(dir string) folder { return folder(strings.TrimSuffix(dir, "/") + "/") }

func (f folder) manifest() string { return string(f) + manifestName }
func (f folder) keys() string     { return string(f) + "keys.json" }
func (f folder) tables() string   { return string(f) + "tables/" }

// partial is a backup of its own, of the tables that served while others were down.
func (f folder) partial() string { return string(f) + "partial" }

// work is a folder that is there only while the backup is being taken.
func (f folder) work() string { return string(f) + "backup.unfinished/" }
func (f folder) plan() string { return f.work() + "plan.json" }

// departure is there once a shard has left the finish to others, until it runs again.
func (f folder) departure(s client.Shard) string {
	return fmt.Sprintf("%sshard-%d-of-%d.done", f.work(), s.I%max(s.N, 1), s.N)
}

func partName(instant client.Timestamp, number int) string {
	return fmt.Sprintf("part-%07d-%s", number, instant)
}

func (f folder) part(instant client.Timestamp, table string, number int) string {
	return f.tables() + table + "/" + partName(instant, number) + partSuffix
}

func (f folder) receipt(instant client.Timestamp, number int) string {
	return f.work() + partName(instant, number) + ".json"
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// IsIn reports whether a folder has a backup, whole or not.
func IsIn(dir string) bool { return exists(folderAt(dir).manifest()) || exists(folderAt(dir).work()) }

// writeJSON puts a value in an envelope, and returns its hash.
func (f folder) writeJSON(path string, value any) (sum string, _ error) {
	content, err := json.Marshal(value)
	if err != nil {
		return "", err
	}
	sum = hashOf(content)
	return sum, durable.Write(path, f.work(), func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", " ")
		return encoder.Encode(envelope{currentFormat, sum, content})
	})
}

func (p Part) checkSize(path string) error {
	if p.Rows == 0 {
		return nil
	}
	info, err := os.Stat(path)
	if err == nil && info.Size() != p.FileBytes {
		return fmt.Errorf("%s has %d bytes, not %d", path, info.Size(), p.FileBytes)
	}
	return err
}

// read checks a part's file, and then hands it to use, unless that is nil.
func (p Part) read(ctx context.Context, path string, use func(io.Reader) error) error {
	if err := p.checkSize(path); err != nil || p.Rows == 0 {
		return err
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	hash := sha256.New()
	switch _, err := io.Copy(hash, base.ContextReader(ctx, f)); {
	case err != nil:
		return err
	case hex.EncodeToString(hash.Sum(nil)) != p.SHA256:
		return fmt.Errorf("%s is damaged, or from another backup: its SHA-256 is not the one in %s", path, manifestName)
	case use == nil:
		return nil
	}
	return use(io.NewSectionReader(f, 0, p.FileBytes))
}

// Verify checks every byte of a backup, with no cluster.
func Verify(ctx context.Context, dir string) (Summary, error) {
	f := folderAt(dir)
	m, err := f.readManifest()
	if err == nil {
		_, err = f.readKeys(m)
	}
	if err != nil {
		return Summary{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, t := range m.Tables {
		for _, p := range t.Parts {
			group.Go(func() error { return p.read(ctx, f.part(m.SnapshotTS, t.Definition.Name, p.Number), nil) })
		}
	}
	return m.summary(true), group.Wait()
}
