package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/bits"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes the first bad record of its manifest for the end of the file, and deletes every table that the records before
// it do not name. That is right only for a record that was never synced. So the store notes how much of the manifest it has
// synced, before Pebble can act on that, and it does not let Pebble open a manifest that cannot be read as far.

// synced says that a manifest is sound for at least so many bytes. It is kept as the name of an empty file, so it needs no room.
type synced struct{ manifest, bytes int64 }

const (
	manifestFormat = "MANIFEST-%d"
	syncedFormat   = "synced-%d-%d"

	manifestWrites vfs.DiskWriteCategory = "pebble-manifest"
)

func (s synced) name() string { return fmt.Sprintf(syncedFormat, s.manifest, s.bytes) }

// findSynced returns the latest note among some names, or zero if there is none. A power cut during a rename may leave two.
func findSynced(names []string) (latest synced) {
	for _, name := range names {
		var s synced
		_, err := fmt.Sscanf(name, syncedFormat, &s.manifest, &s.bytes)
		if err == nil && name == s.name() && cmp.Or(s.manifest-latest.manifest, s.bytes-latest.bytes) > 0 {
			latest = s
		}
	}
	return latest
}

// manifestWitness keeps the note up to date. A note that lags proves less but nothing false, so a failure to write it stops nothing.
type manifestWitness struct {
	vfs.FS
	dir    string
	logger *slog.Logger

	// These are for [manifestWitness.keepMarks]. Pebble has one writer of manifests at a time.
	plain     vfs.FS // which does not wait for room
	marks     func() []byte
	keptMarks []byte

	mu      sync.Mutex
	noted   synced
	durable synced // what the note should say
	latest  synced // of a manifest that may not be the current one yet
	current int64
}

func (w *manifestWitness) Unwrap() vfs.FS { return w.FS }

func (w *manifestWitness) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(name, category)
	if err != nil || category != manifestWrites {
		return file, err
	}
	witnessed := &witnessedFile{File: file, witness: w}
	_, err = fmt.Sscanf(w.PathBase(name), manifestFormat, &witnessed.written.manifest)
	// Pebble does not sync the manifest's name before it makes the marker, so a power cut could keep only the latter.
	if err := cmp.Or(err, w.syncDir()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return witnessed, nil
}

// makeCurrent hears from Pebble that its marker durably names a new manifest.
func (w *manifestWitness) makeCurrent(info pebble.ManifestCreateInfo) {
	if info.Err == nil {
		w.update(func() { w.current = int64(info.FileNum) })
	}
}

// vouched returns how much of the current manifest is synced.
func (w *manifestWitness) vouched() synced {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.durable
}

func (w *manifestWitness) update(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	if w.latest.manifest != w.current {
		return
	}
	w.durable = w.latest
	if err := w.note(w.latest); err != nil {
		w.logger.Warn("could not note how much of the store's manifest is synced", "error", err)
	}
}

func (w *manifestWitness) note(s synced) error {
	path := w.PathJoin(w.dir, s.name())
	if w.noted == (synced{}) {
		file, err := w.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.noted = s
		if err := file.Close(); err != nil {
			return err
		}
	} else if err := w.Rename(w.PathJoin(w.dir, w.noted.name()), path); err != nil {
		return err
	}
	w.noted = s
	return w.syncDir()
}

func (w *manifestWitness) syncDir() error {
	dir, err := w.OpenDir(w.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

type witnessedFile struct {
	vfs.File
	witness *manifestWitness
	written synced
}

func (f *witnessedFile) Write(p []byte) (int, error) {
	f.witness.keepMarks()
	n, err := f.File.Write(p)
	f.written.bytes += int64(max(n, 0))
	return n, err
}

func (f *witnessedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	f.witness.update(func() { f.witness.latest = f.written })
	return nil
}

// Check returns the error with which [Open] would refuse a store's manifest, and leaves the store as it is. One that does not exist passes.
func Check(cfg Config) error {
	if _, err := cfg.FS.Stat(cfg.Dir); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if _, err := checkManifest(cfg.rereading(), cfg.Dir); err != nil {
		return blameFiles(cfg.Dir, err)
	}
	return nil
}

// checkManifest returns the note of a closed store, or an error if Pebble would not read all of the manifest that was synced.
func checkManifest(fs vfs.FS, dir string) (synced, error) {
	names, err := fs.List(dir)
	if err != nil {
		return synced{}, err
	}
	note := findSynced(names)
	found, err := pebble.Peek(dir, fs)
	if err != nil {
		return note, err
	}
	if !found.Exists {
		if note != (synced{}) || slices.ContainsFunc(names, isTable) {
			return note, errors.New("the marker that names its manifest is missing")
		}
		return note, nil
	}
	var current int64
	name := fs.PathBase(found.ManifestFilename)
	if _, err := fmt.Sscanf(name, manifestFormat, &current); err != nil {
		return note, err
	}
	data, err := readFile(fs, found.ManifestFilename)
	if err != nil {
		return note, err
	}
	switch sound := soundBytes(bytes.NewReader(data)); {
	case current < note.manifest:
		return note, fmt.Errorf("its marker names %s, but %s shows that there was a later one", name, note.name())
	case current == note.manifest && sound < note.bytes:
		return note, fmt.Errorf("%s can be read only up to byte %d, but %s shows that %d were synced", name, sound, note.name(), note.bytes)
	case sound == 0 || hasRecord(data[min(sound+1, int64(len(data))):]):
		return note, fmt.Errorf("%s has a bad record at byte %d", name, sound)
	case note == (synced{}) && sound < int64(len(data)) && slices.ContainsFunc(names, isTable):
		return note, fmt.Errorf("%s has a bad last record at byte %d, and the earlier release did not note whether that was synced: "+
			"if the machine lost power under that release, start it once more before this one", name, sound)
	}
	return note, nil
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size()), data)
	return data, err
}

// soundBytes returns where the last record that Pebble would read ends.
func soundBytes(manifest io.Reader) int64 {
	end, _ := readSound(manifest)
	return end
}

// readSound is [soundBytes], and also says why it could read no more.
func readSound(manifest io.Reader) (end int64, why error) {
	for records := record.NewReader(manifest, 0); ; end = records.Offset() {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return end, err
		}
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// hasRecord reports whether a sound record begins anywhere in some bytes. Pebble begins one only when it has synced
// the one before. A record's first chunk has a checksum (4 bytes), a length (2), a type (1) and its data.
func hasRecord(data []byte) bool {
	const header, whole, first, checksumMask = 7, 1, 2, 0xa282ead8
	for ; len(data) >= header; data = data[1:] {
		end, kind := header+int(binary.LittleEndian.Uint16(data[4:])), data[header-1]
		if (kind == whole || kind == first) && end <= len(data) &&
			bits.RotateLeft32(crc32.Checksum(data[header-1:end], castagnoli), 17)+checksumMask == binary.LittleEndian.Uint32(data) {
			return true
		}
	}
	return false
}

// dropBadOptions deletes the files in which Pebble has recorded its options, if it would refuse them.
// They have no checksum and hold nothing of value, since every start gives the options anew.
func dropBadOptions(cfg Config, o *pebble.Options) error {
	names, err := cfg.FS.List(cfg.Dir)
	for _, name := range names {
		if !strings.HasPrefix(name, "OPTIONS-") {
			continue
		}
		path := cfg.FS.PathJoin(cfg.Dir, name)
		text, bad := readFile(cfg.FS, path)
		if bad == nil {
			bad = o.CheckCompatibility(cfg.Dir, string(text))
		}
		if bad != nil {
			cfg.Logger.Error("a file of the store is damaged, and is written anew, since it held no data", "file", path, "error", bad)
			err = errors.Join(err, cfg.FS.Remove(path))
		}
	}
	return err
}
