package pull

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/quarrytide/tidemark/client"
)

// partsFolder is the path, with its last slash, of the folder that has one table's Parquet parts.
// Tools read every file in it that is not hidden, so it must show one instant's parts and nothing else.
type partsFolder string

// A part waits under a hidden name until all tables are there.
const stagedPrefix, stagedSuffix = ".", ".part"

// partName is narrow, because pull removes the files that it matches.
var partName = regexp.MustCompile(`^part-\d{7,}-(\d+)-[0-9a-f]{8}\.parquet$`)

func isPartName(name string) bool { return partName.MatchString(name) }

func isPartOf(name string, instant client.Timestamp) bool {
	return partName.ReplaceAllString(name, "$1") == instant.String()
}

func (f partsFolder) placed(name string) string { return string(f) + name }
func (f partsFolder) staged(name string) string { return f.placed(stagedPrefix + name + stagedSuffix) }

// stranger returns an error if the folder has something that a tool would take for a part, and that does not belong.
func (f partsFolder) stranger(belongs func(name string) bool) error {
	entries, err := os.ReadDir(string(f))
	for _, e := range entries {
		hidden := strings.ContainsAny(e.Name()[:1], "._") && !strings.HasSuffix(e.Name(), ".parquet")
		if !hidden && !belongs(e.Name()) {
			return fmt.Errorf("%s is not one of the table's parts, but tools would read it with them", f.placed(e.Name()))
		}
	}
	return err
}

// sweep removes the parts, staged or in place, that are stale. It leaves all other files.
func (f partsFolder) sweep(stale func(name string, staged bool) bool) error {
	entries, err := os.ReadDir(string(f))
	for _, e := range entries {
		name := strings.TrimSuffix(strings.TrimPrefix(e.Name(), stagedPrefix), stagedSuffix)
		staged := f.staged(name) == f.placed(e.Name())
		if (staged || name == e.Name()) && isPartName(name) && stale(name, staged) {
			err = errors.Join(err, removeIfThere(f.placed(e.Name())))
		}
	}
	return err
}

// checkPart returns an error unless the file at path is a part.
func checkPart(ctx context.Context, path string, p client.ManifestPart) error {
	if info, err := os.Stat(path); err != nil {
		return err
	} else if info.Size() != p.Bytes {
		return fmt.Errorf("%s has %d bytes, not %d", path, info.Size(), p.Bytes)
	}
	hash := sha256.New()
	err := readInto(ctx, hash, path, p.Bytes+1)
	if sum := hexSum(hash); err == nil && sum != p.SHA256 {
		return fmt.Errorf("the SHA-256 of %s is %s, not %s", path, sum, p.SHA256)
	}
	return err
}

// namedIn returns a function that reports whether a manifest has a part.
func namedIn(m client.Manifest) func(name string) bool {
	names := make(map[string]bool, len(m.Parts))
	for _, p := range m.Parts {
		names[p.Name] = true
	}
	return func(name string) bool { return names[name] }
}
